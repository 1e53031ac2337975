package main

import (
	"errors"

	"github.com/spf13/cobra"

	"github.com/twinstep/twinstep/cmd/twinstep/internal/cli"
	"github.com/twinstep/twinstep/cmd/twinstep/internal/terminal"
	"github.com/twinstep/twinstep/internal/storage/batchfile"
)

func sweepCommand(a *cli.App) *cobra.Command {
	var job struct {
		Name    string `json:"name"`
		Program string `json:"program"`
		Steps   uint64 `json:"steps"`
		Input   string `json:"input"`
	}
	command := &cobra.Command{
		Use:   "sweep PROGRAM INPUT --steps N",
		Short: "Print a batch file with a job for every combination of parameters",
		Long: `Prints a batch file with one job for every combination of the values in INPUT. It
needs no cluster. Put INPUT in quotes, or the shell will expand the braces itself.

  {50,100,150}     a list
  {1..100}         a range; {001..100} keeps the zeros
  {0.5..2..0.25}   a range with a step

Each job is named after its values, such as seed=7,wind=100.`,
		Example: `  twinstep sweep ocean 'nx=16 ny=16 seed={1..50} wind={50,100}' --steps 200000 |
    twinstep submit - --batch winds --wait`,
		Args: func(cmd *cobra.Command, args []string) error {
			if len(args) > 2 {
				return errors.New("INPUT is one argument: put it in single quotes")
			}
			return cli.Arguments("PROGRAM", "INPUT")(cmd, args)
		},
		RunE: func(_ *cobra.Command, args []string) error {
			if job.Steps < 1 {
				return cli.BadInput(errors.New("--steps must be at least 1"))
			}
			jobs, err := batchfile.Sweep(args[1])
			if err != nil {
				return cli.BadInput(err)
			}
			// Half a sweep, piped to submit, would pass for a whole one.
			for name := range jobs {
				if err := batchfile.CheckJobName(name); err != nil {
					return cli.BadInput(err)
				}
			}
			job.Program = args[0]
			for job.Name, job.Input = range jobs {
				if err := terminal.WriteJSON(a.Out, job); err != nil {
					return err
				}
			}
			return nil
		},
	}
	command.Flags().Uint64Var(&job.Steps, "steps", 0, "run each job for `N` steps (required)")
	command.MarkFlagRequired("steps")
	return command
}
