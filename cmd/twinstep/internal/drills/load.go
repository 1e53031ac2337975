package drills

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"time"

	"github.com/spf13/cobra"

	"github.com/twinstep/twinstep/client"
	"github.com/twinstep/twinstep/cmd/twinstep/internal/cli"
	"github.com/twinstep/twinstep/cmd/twinstep/internal/terminal"
	"github.com/twinstep/twinstep/internal/network/identity"
	"github.com/twinstep/twinstep/internal/storage/batchfile"
	"github.com/twinstep/twinstep/internal/testbed/cheat"
	"github.com/twinstep/twinstep/internal/testbed/crowd"
	"github.com/twinstep/twinstep/internal/testbed/drill"
)

func loadCommand(a *cli.App) *cobra.Command {
	var load drill.Load
	command := &cobra.Command{
		Use:   "load",
		Short: "Measure how many short jobs the coordinators accept",
		Long: `Runs many real workers, each with its own key and TLS connection, in a few processes,
on short jobs of uneven size. It prints the rate and latency while from 20% to 80% of
the jobs have ended, and what the coordinators used. Then it checks every answer.

With an operator's --token-file it drives that cluster instead, and leaves its batches,
owners and workers in that cluster's history. ` + "`twinstep drill host`" + ` adds workers from
other machines.`,
		Example: `  twinstep drill load --workers 3000
  twinstep drill load --workers 3000 --history 2000000
  twinstep drill load --token-file admin.token --workers 0 --others 30000`,
	}
	flags := command.Flags()
	flags.IntVar(&load.Workers, "workers", 300, "start this many workers")
	flags.IntVar(&load.Others, "others", 0, "wait for this many more, from other machines")
	flags.IntVar(&load.Jobs, "jobs", 0, "measure this many jobs (default 100,000, or 15 a worker if that is more)")
	flags.IntVar(&load.History, "history", 0, "first run this many jobs, and afterwards time a node's restart")
	a.AddTokenFlags(command)
	return staged(command, func(stage *drill.Stage) (_ drill.Scenario, err error) {
		if !flags.Changed("jobs") {
			load.Jobs = min(max(100_000, 15*(load.Workers+load.Others)), batchfile.MaxJobs)
		}
		switch {
		case min(load.Workers, load.Others, load.History) < 0 || load.Workers+load.Others < 2:
			err = errors.New("it takes at least 2 workers, and no negative number")
		case load.Jobs < 1 || load.Jobs > batchfile.MaxJobs:
			err = fmt.Errorf("--jobs must be from 1 to %d", batchfile.MaxJobs)
		case flags.Changed("token") || flags.Changed("token-file"): // not the variable, which may name a cluster that does real work
			stage.Token, err = a.ReadToken()
		case load.Others > 0:
			err = errors.New("--others needs --token-file")
		}
		return load, err
	})
}

func hostCommand(a *cli.App) *cobra.Command {
	var (
		name, dir string
		workers   int
		pace      time.Duration
	)
	command := &cobra.Command{
		Use:   "host --name NAME --workers N --data DIR",
		Short: "Run many honest workers in one process, for a load drill",
		Long: `Runs workers named NAME-1 and up until it is stopped. It needs an operator's token, to
register their owners: drill-1 to drill-8. Since one machine then speaks for several
owners, keep it away from a cluster that does real work. Each worker needs about four
file descriptors.`,
		Example: `  twinstep drill host --name "$(hostname)" --workers 300 --data /tmp/host --token-file admin.token`,
		Args:    cli.Arguments(),
	}
	command.Flags().StringVar(&name, "name", "", "what its workers' names start with: a `NAME` of its own (required)")
	command.Flags().StringVar(&dir, "data", "", "keep the workers' directories in `DIR` (required)")
	command.Flags().IntVar(&workers, "workers", 100, "run this many workers")
	command.Flags().DurationVar(&pace, "pace", 0, "sleep this long in each step, and tell of each run on standard output")
	command.MarkFlagRequired("name")
	command.MarkFlagRequired("data")
	return a.Remote(command, func(ctx context.Context, c *client.Client, _ []string) error {
		if err := identity.CheckName("host", name); err != nil {
			return cli.BadInput(err)
		}
		if workers < 1 {
			return cli.BadInput(errors.New("--workers must be at least 1"))
		}
		confess := func(_ string, m cheat.Misdeed) { terminal.WriteJSON(os.Stdout, m) }
		ctx, stop := cli.Interruptible(ctx)
		defer stop()
		logs := cli.Logging{Level: slog.LevelWarn}
		return crowd.Crowd{Members: crowd.Honest(name, workers), Dir: dir, Pace: pace, Confess: confess, Log: logs.Logger()}.Run(ctx, c)
	})
}
