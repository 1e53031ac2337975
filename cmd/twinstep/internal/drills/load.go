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
		default:
			stage.Token, err = namedToken(a, command, load.Others)
		}
		return load, err
	})
}

// namedToken returns the token that the flags give, if any. It ignores the variable, which may name a cluster that does real work.
func namedToken(a *cli.App, command *cobra.Command, others int) (string, error) {
	switch flags := command.Flags(); {
	case flags.Changed("token") || flags.Changed("token-file"):
		return a.ReadToken()
	case others > 0:
		return "", errors.New("--others needs --token-file")
	}
	return "", nil
}

func fleetCommand(a *cli.App) *cobra.Command {
	var fleet drill.Fleet
	command := &cobra.Command{
		Use:   "fleet",
		Short: "Fill every slot of a large fleet with long runs",
		Long: `Submits more jobs than the fleet has slots. Their runs sleep. It prints how many workers
are connected and how many slots run, what the coordinators use, and how long "status"
takes. Then it checks every answer.

With an operator's --token-file it drives that cluster instead, as "drill load" does.
Start its nodes with --rehearsed-run, and each "drill host" with a --pace of a 64th of that.`,
		Example: `  twinstep drill fleet --workers 10000
  twinstep drill fleet --token-file admin.token --workers 0 --others 100000 --run-time 3m`,
	}
	flags := command.Flags()
	flags.IntVar(&fleet.Workers, "workers", 3000, "start this many workers")
	flags.IntVar(&fleet.Others, "others", 0, "wait for this many more, from other machines")
	flags.IntVar(&fleet.Slots, "slots", 4, "the slots of each")
	flags.IntVar(&fleet.Jobs, "jobs", 0, "submit this many jobs (default: an eighth more than there are slots)")
	flags.DurationVar(&fleet.Run, "run-time", time.Minute, "the mean time of a run")
	flags.DurationVar(&fleet.Spell, "every", 10*time.Second, "print a line this often")
	a.AddTokenFlags(command)
	return staged(command, func(stage *drill.Stage) (_ drill.Scenario, err error) {
		if !flags.Changed("jobs") {
			fleet.Jobs = (fleet.Workers + fleet.Others) * fleet.Slots * 9 / 8
		}
		switch {
		case min(fleet.Workers, fleet.Others) < 0 || fleet.Workers+fleet.Others < 2 || fleet.Slots < 1 || min(fleet.Run, fleet.Spell) < time.Second:
			err = errors.New("it takes at least 2 workers, a slot for each, times of a second, and no negative number")
		case fleet.Jobs < 1 || fleet.Jobs > batchfile.MaxJobs:
			err = fmt.Errorf("--jobs must be from 1 to %d", batchfile.MaxJobs)
		default:
			stage.Token, err = namedToken(a, command, fleet.Others)
		}
		return fleet, err
	})
}

func hostCommand(a *cli.App) *cobra.Command {
	var (
		name, dir              string
		workers, slots, owners int
		pace, arrival          time.Duration
		events                 bool
	)
	command := &cobra.Command{
		Use:   "host --name NAME --workers N --data DIR",
		Short: "Run many honest workers in one process, for a load drill",
		Long: `Runs workers named NAME-1 and up until it is stopped. It needs an operator's token, to
register their owners: drill-1 to drill-8. Since one machine then speaks for several
owners, keep it away from a cluster that does real work. Each worker needs about three
file descriptors, and one for each slot.`,
		Example: `  twinstep drill host --name "$(hostname)" --workers 300 --data /tmp/host --token-file admin.token`,
		Args:    cli.Arguments(),
	}
	command.Flags().StringVar(&name, "name", "", "what its workers' names start with: a `NAME` of its own (required)")
	command.Flags().StringVar(&dir, "data", "", "keep the workers' directories in `DIR` (required)")
	command.Flags().IntVar(&workers, "workers", 100, "run this many workers")
	command.Flags().DurationVar(&pace, "pace", 0, "sleep this long in each step, and tell of each run on standard output")
	command.Flags().IntVar(&slots, "slots", 1, "give each worker this many slots")
	command.Flags().IntVar(&owners, "owners", 0, "share the workers unevenly among this many owners of the host's own, NAME-owner-1 and up")
	command.Flags().DurationVar(&arrival, "arrival", 0, "start the workers over this long, and not all at once")
	command.Flags().BoolVar(&events, "events", false, "print the worker and the time of each start and end of a stream or a paced run")
	command.MarkFlagRequired("name")
	command.MarkFlagRequired("data")
	return a.Remote(command, func(ctx context.Context, c *client.Client, _ []string) error {
		if err := identity.CheckName("host", name); err != nil {
			return cli.BadInput(err)
		}
		if workers < 1 || slots < 1 || owners < 0 || arrival < 0 {
			return cli.BadInput(errors.New("it takes at least a worker and a slot, and no negative number"))
		}
		members := crowd.Honest(name, workers)
		for i := range members {
			m := &members[i]
			if m.Slots = slots; owners > 0 {
				m.Owner = fmt.Sprint(name, "-owner-", crowd.OwnerOf(i, workers, owners)+1)
			}
			if events {
				m.Wrap = crowd.WatchStreams(crowd.Teller(m.Name, os.Stdout))
			}
		}
		confess := func(_ string, m cheat.Misdeed) { terminal.WriteJSON(os.Stdout, m) }
		if events {
			confess = func(worker string, m cheat.Misdeed) { crowd.Teller(worker, os.Stdout)(crowd.Event{What: m.Misdeed}) }
		}
		ctx, stop := cli.Interruptible(ctx)
		defer stop()
		logs := cli.Logging{Level: slog.LevelWarn}
		return crowd.Crowd{Members: members, Dir: dir, Pace: pace, Arrival: arrival, Confess: confess, Log: logs.Logger()}.Run(ctx, c)
	})
}
