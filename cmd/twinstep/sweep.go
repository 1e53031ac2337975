package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"unicode/utf8"

	"github.com/spf13/cobra"

	"github.com/twinstep/twinstep/client"
	"github.com/twinstep/twinstep/cmd/twinstep/internal/capture"
	"github.com/twinstep/twinstep/cmd/twinstep/internal/cli"
	"github.com/twinstep/twinstep/cmd/twinstep/internal/ensemble"
	"github.com/twinstep/twinstep/cmd/twinstep/internal/terminal"
	"github.com/twinstep/twinstep/internal/storage/batchfile"
	"github.com/twinstep/twinstep/internal/storage/hostpath"
)

func sweepCommand(a *cli.App) *cobra.Command {
	var job struct {
		Name    string `json:"name"`
		Program string `json:"program"`
		Steps   uint64 `json:"steps,omitzero"`
		Input   string `json:"input"`

		Args    []string         `json:"args,omitempty"`
		Files   []batchfile.File `json:"files,omitempty"`
		RunTime string           `json:"run_time,omitempty"`
		Leg     batchfile.Leg    `json:"leg,omitzero"`
		Row     batchfile.Row    `json:"row,omitempty"`
		Cells   string           `json:"cells,omitempty"`
		After   string           `json:"after,omitempty"`
	}
	var (
		arguments, paths, taken           []string
		asFile, after, tablePath, runTime string
		asArgs                            bool
	)
	command := &cobra.Command{
		Use:   "sweep PROGRAM INPUT [--steps N]",
		Short: "Print a batch file with a job for every combination of parameters",
		Long: `Prints a batch file with one job for every combination of the values in INPUT. It
needs no cluster. Put INPUT in quotes, or the shell will expand the braces itself.

  {50,100,150}     a list
  {1..100}         a range; {001..100} keeps the zeros
  {0.5..2..0.25}   a range with a step
  {2024-01-01..2024-03-01..7d}   dates
  {n=1..9}         a pattern with a name; {n} repeats its value, and {n:03} pads that
  {kappa}          with --table, each row's cell in the column kappa

Each job is named after its values, such as seed=7,wind=100.

An executable gets INPUT on its standard input, unless --as-file or --as-args says
otherwise. With --after, each job is also given the output of the job of the same
name in an earlier batch, but for the files that --file gives. With --take it gets only the
files that you name, also in place of those in a directory from --file, and NAME=FILE renames one.
If there is a token, --after also asks the cluster which of the earlier
jobs have an output with no alarm, there or in a retry. It leaves out the others that have
ended or are not in that batch, and names each on standard error.`,
		Example: `  twinstep sweep ocean 'nx=16 ny=16 seed={1..50} wind={50,100}' --steps 200000 |
    twinstep submit - --batch winds --wait
  twinstep sweep gyre "$(cat data.template)" --as-file data --file input/ \
    --after mon --take restart.in=restart.out`,
		Args: func(cmd *cobra.Command, args []string) error {
			if len(args) > 2 {
				return errors.New("INPUT is one argument: put it in single quotes")
			}
			return cli.Arguments("PROGRAM", "INPUT")(cmd, args)
		},
	}
	// With no earlier runs, write leaves out no job.
	write := func(ctx context.Context, c *client.Client, args []string, earlier map[string]client.Run) error {
		if job.Steps < 1 && command.Flags().Changed("steps") {
			return cli.BadInput(errors.New("--steps must be at least 1"))
		}
		table, err := batchfile.OpenTable(tablePath)
		if err != nil {
			return err
		}
		sweep, err := batchfile.NewSweep([]string{args[1], runTime}, 1, table)
		if err != nil {
			return cli.BadInput(err)
		} else if sweep.IsPlain() {
			return cli.BadInput(errors.New("the input has nothing to vary: write a range as {1..100}, or a list as {50,100} with no spaces"))
		}
		for _, word := range slices.Concat(arguments, paths, taken, []string{asFile}) {
			if sweep.IsMeantIn(word, table) {
				return cli.BadInput(fmt.Errorf("every job would get the same %q, since sweep varies only INPUT: for arguments add --as-args, and for files use exec", word))
			}
		}
		// Half a sweep, piped to submit, would pass for a whole one.
		for p := range sweep.Points() {
			if err := batchfile.CheckJobName(p.Name); err != nil {
				return cli.BadInput(err)
			} else if _, err := batchfile.ParseRunTime(cmp.Or(p.Word(1), runTime)); err != nil && runTime != "" {
				return cli.BadInput(fmt.Errorf("%s: %w", p.Name, err))
			}
		}
		tonight := func(yield func(name, text string) bool) {
			for p := range sweep.Points() {
				if !yield(p.Name, strings.Join(arguments, " ")+" "+p.Word(0)) {
					return
				}
			}
		}
		cells := table.Cells()
		if err := ensemble.JobsOf(c, after, earlier).CheckRows(ctx, cells, tonight, asFile); err != nil {
			return err
		}
		job.Program, job.After = args[0], after
		var shared []batchfile.File
		texts := slices.Concat(args, arguments, taken, []string{asFile})
		for _, path := range paths {
			f := batchfile.ParseFile(path)
			if f.Path, err = hostpath.Abs(f.Path); err != nil { // the batch file may be kept anywhere
				return err
			}
			shared, texts = append(shared, f), append(texts, f.Name, f.Path)
		}
		// JSON would put another character in place of such a byte, and so shift a namelist's columns.
		if i := slices.IndexFunc(texts, func(text string) bool { return !utf8.ValidString(text) }); i >= 0 {
			return cli.Exit(fmt.Errorf("a batch file holds only UTF-8, and this is not: %.60q", texts[i]), cli.ExitBadInput,
				`Write each job's text to a file, and give that by its "path".`)
		}
		var inherited []batchfile.Job
		for name := range tonight {
			if run := earlier[name]; len(taken) == 0 && run.JobResult != nil && run.IsSound() && run.Result.Files != nil {
				files := batchfile.WithInherited(shared, run.Batch+"/"+name, nil)
				if asFile != "" {
					files = append(files, batchfile.File{Name: asFile, Text: new("")})
				}
				inherited = append(inherited, batchfile.Job{Program: job.Program, Files: files, After: after})
			}
		}
		// This only refuses early. submit states the edits, since the program may change until then.
		if err := ensemble.StateEdits(ctx, c, inherited); err != nil {
			return err
		}
		carried := cells.Carrier(sweep.Sources(), after != "")
		for p := range sweep.Points() {
			name, input := p.Name, p.Word(0)
			job.Name, job.Args, job.Files = name, slices.Clip(arguments), slices.Clip(shared)
			job.RunTime, job.Cells = p.Word(1), carried(name)
			run := earlier[name]
			if reason := whyUnusable(run); earlier != nil && reason != "" {
				terminal.Note("Leaving out %s, which has no output in %s: %s", name, after, reason)
				continue
			}
			if after != "" {
				job.Files = batchfile.WithInherited(shared, cmp.Or(run.Batch, after)+"/"+name, taken)
			}
			if after != "" && earlier == nil { // so submit must check that no row has moved
				job.Row = cells.Row(name)
			}
			switch {
			case asFile != "":
				input = strings.TrimSuffix(input, "\n") + "\n" // which a shell's $(...) has dropped
				job.Files = append(job.Files, batchfile.File{Name: asFile, Text: &input})
			case asArgs:
				job.Args = append(job.Args, p.Fields(0)...)
			default:
				job.Input = input
			}
			if err := terminal.WriteJSON(a.Out, job); err != nil {
				return err
			}
		}
		return nil
	}
	a.Remote(command, func(ctx context.Context, c *client.Client, args []string) error {
		// A batch file may be written ahead of time, so the batch need not exist.
		runs, err := c.BestRuns(ctx, after)
		if err != nil && !errors.Is(err, client.ErrNotFound) {
			return err
		}
		return write(ctx, c, args, runs)
	})
	withCluster := command.RunE
	command.RunE = func(cmd *cobra.Command, args []string) error {
		switch {
		case after == "" && len(taken) > 0:
			return cli.BadInput(errors.New("--take goes with --after"))
		case after != "" && a.HasToken():
			return withCluster(cmd, args)
		}
		return write(cmd.Context(), nil, args, nil)
	}
	command.Flags().Uint64Var(&job.Steps, "steps", 0, "run each job for `N` steps; an executable runs to its exit, and for it this is an optional upper bound")
	command.Flags().Var(&job.Leg, "leg", cli.LegUsage) // it is off for the reasons that cli.AddBatchFlags gives
	capture.AddFileFlags(command, &arguments, &paths)
	command.Flags().StringVar(&tablePath, "table", "", "make a job for each row of this `FILE` of CSV or TSV")
	command.Flags().StringVar(&runTime, "run-time", "", "say how long each run takes, as a `duration` such as '{hours}h'; the longest start first")
	command.Flags().StringVar(&asFile, "as-file", "", "give INPUT to each job as a file with this `NAME`")
	// Varies a model that takes its parameters as arguments. It is off because a step function takes only an input. Turn it on for such an
	// executable. The gain was not measured. No journal entry is about it.
	command.Flags().BoolVar(&asArgs, "as-args", false, "give the words of INPUT to each job as arguments")
	command.Flags().StringVar(&after, "after", "", "give each job the output of its namesake in this `BATCH`")
	command.Flags().StringArrayVar(&taken, "take", nil, "with --after, give it only this file or directory of that output, as `[NAME=]FILE` (repeatable)")
	command.MarkFlagsMutuallyExclusive("as-file", "as-args")
	return command
}

// whyUnusable returns "" for a run that has a sound output, or may yet get one.
func whyUnusable(r client.Run) string {
	switch {
	case r.JobResult == nil:
		return "that batch has no such job"
	case r.Alarm:
		return "it has an alarm"
	case r.Result == nil || r.IsSound():
		return ""
	}
	return cmp.Or(r.Result.Reason, "it was not accepted")
}
