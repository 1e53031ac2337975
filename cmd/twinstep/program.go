package main

import (
	"context"

	"github.com/spf13/cobra"

	"github.com/twinstep/twinstep/client"
	"github.com/twinstep/twinstep/cmd/twinstep/internal/capture"
	"github.com/twinstep/twinstep/cmd/twinstep/internal/cli"
	"github.com/twinstep/twinstep/cmd/twinstep/internal/show"
	"github.com/twinstep/twinstep/cmd/twinstep/internal/terminal"
)

func programCommand(a *cli.App) *cobra.Command {
	return cli.Over(a.Listing(&cobra.Command{
		Use:   "program",
		Short: "List, add and check your own models",
		Long:  "By itself, it lists the programs, the latest version of each first.",
	}, func(ctx context.Context, c *client.Client, _ []string) error {
		return show.Programs.Print(a.Out, c.Programs(ctx))
	}), programAddCommand(a), programCheckCommand(a))
}

func programAddCommand(a *cli.App) *cobra.Command {
	check := capture.Check{Say: terminal.Note}
	command := &cobra.Command{
		Use:   "add NAME {-- COMMAND [ARG...] | FILE...}",
		Short: "Store a program, for jobs to name",
		Long: `Runs the command as a short trial in the jail, and stores it with the libraries and data that it
opened, at their real paths. It lists those first, because every worker can read them, and
refuses keys and tokens. A job's "args" take the place of all the trial's arguments. The limits on
memory and disk come from the trial. If that ends within --trial-time, the command is
also run OUTSIDE the jail, in a temporary folder, and the outputs are compared.

A FILE with --function is such a command, whose arguments are given with --arg. It keeps the
default limits, and is added even if it fails, provided that no flag has described a job.

Otherwise it stores the builds of a program that is written to twinstep.h: a WebAssembly
module, an executable that is linked statically with twinstep.c, or both. They must give
the same bits.

The builds and the limits together have one digest. A job that says NAME is pinned,
when it is submitted, to the version added last; one that says NAME@DIGEST chooses.
A command whose trial finds just what that of the last version did makes no new one.`,
		Example: `  twinstep program add gyre --file input -- build/mitgcmuv
  twinstep program add heat -- python3 heat.py --steps 100
  twinstep program add gyre build/mitgcmuv --function forward_step --every 20 --file input
  twinstep program add ice ice ice.wasm`,
		Args: cobra.MinimumNArgs(2),
	}
	check.AddFlags(command)
	return a.Listing(command, func(ctx context.Context, c *client.Client, args []string) error {
		args, tried, err := check.CommandIn(command, args, 1)
		if len(tried) > 0 {
			err = check.BeforeAdding(ctx, tried)
		}
		if err != nil {
			return err
		}
		added, err := check.Limits.Add(ctx, c, args[0], args[1:])
		if err != nil {
			return err
		}
		return show.Programs.Print(a.Out, show.These(added))
	})
}
