// Package drills has the commands that start a cluster of their own and put it
// through something: the demo, and the drills. Package drill does the work.
package drills

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/signal"
	"slices"
	"syscall"
	"time"

	"github.com/spf13/cobra"

	"github.com/twinstep/twinstep/cmd/twinstep/internal/cli"
	"github.com/twinstep/twinstep/cmd/twinstep/internal/terminal"
	"github.com/twinstep/twinstep/internal/testbed/drill"
)

// Drill returns `twinstep drill`.
func Drill(a *cli.App) *cobra.Command {
	command := cli.Parent("drill", "Rehearse faults and load, and check the promises",
		disputesCommand(), stormCommand(), disksCommand(), chaosCommand(), rehearsalCommand(), attackCommand(), loadCommand(a), fleetCommand(a), hostCommand(a),
		herdCommand(), herdHostCommand(), misfitsCommand(), batchesCommand(), recallsCommand())
	command.Hidden = true // docs/recovery.md leads those who need it here
	command.Long = `Each drill starts a cluster of its own on loopback, acts as a lab, and records what it
sent and got back. It then holds the record against the five promises: outputs against
a local replay, and verdicts against what the cheats confessed. It exits 1 on a
violation, and leaves nothing behind but the record of a drill that failed.

To rehearse on a cluster of your own, "twinstep worker" has two hidden flags. --drop P loses
each request and each reply with probability P. --misbehave takes KIND[:key=value,...], such as
lie:rate=0.1,seed=7. The kinds are lie, flip, lazy, fail, badproof, badoutput, mute, withhold,
stall, slow and reorder, and for the exit of an executable early and endless. The keys are rate,
step, seed and factor. The worker then confesses each misdeed on standard output.`
	return command
}

// staged makes command play a scenario, which prepare returns once the flags are read.
func staged(command *cobra.Command, prepare func(*drill.Stage) (drill.Scenario, error)) *cobra.Command {
	stage := drill.Stage{Say: func(format string, args ...any) { fmt.Println(terminal.Printable(fmt.Sprintf(format, args...))) }}
	command.Flags().IntVar(&stage.Nodes, "coordinators", 3, "run this many nodes: 1, 3 or 5")
	command.Args = cli.Arguments()
	command.RunE = func(cmd *cobra.Command, _ []string) error {
		if !slices.Contains([]int{1, 3, 5}, stage.Nodes) {
			return cli.BadInput(errors.New("--coordinators must be 1, 3 or 5"))
		}
		scenario, err := prepare(&stage)
		if err != nil {
			return cli.BadInput(err)
		}
		if stage.Binary, err = os.Executable(); err != nil {
			return err
		}
		ctx, stop := untilSignal(cmd.Context())
		defer stop()
		return stage.Play(ctx, scenario)
	}
	return command
}

// untilSignal ends the context at any signal that asks for an end. A closed
// terminal or pipe must not stop a command from cleaning up.
func untilSignal(ctx context.Context) (context.Context, context.CancelFunc) {
	signal.Ignore(syscall.SIGPIPE)
	return signal.NotifyContext(ctx, os.Interrupt, syscall.SIGTERM, syscall.SIGHUP)
}

func disputesCommand() *cobra.Command {
	var disputes drill.Disputes
	command := &cobra.Command{
		Use:   "disputes",
		Short: "Kill the coordinators with thousands of disputes in mid-bisection",
		Long: `Holds many disputes at mixed depths, and kills the leader with SIGKILL. Then it does so
again, and kills every coordinator. Each dispute must resume at its logged round, and
end in exactly one verdict, at the step that the liar confessed to.`,
	}
	command.Flags().IntVar(&disputes.Count, "jobs", 6000, "hold this many jobs in dispute at once")
	command.Flags().Uint64Var(&disputes.Steps, "steps", 20_000, "the length of each run")
	// Also tests that no honest worker times out across a crash. It is off so that the plain drill does not depend on the machine's speed.
	// Turn it on where the machine is quiet, as CI does. The gain was not measured. See journal/drills.md.
	command.Flags().BoolVar(&disputes.UsualTimeouts, "usual-timeouts", false, "have the default timeouts from each crash on, instead of none")
	return staged(command, func(*drill.Stage) (drill.Scenario, error) {
		if disputes.Count < 1 || disputes.Steps < 1 {
			return nil, errors.New("--jobs and --steps must be at least 1")
		}
		return disputes, nil
	})
}

func stormCommand() *cobra.Command {
	var storm drill.Storm
	command := &cobra.Command{
		Use:   "storm",
		Short: "Run disputes over links that lose messages",
		Long: `Runs a batch with many cheats in it, while every worker's link loses messages both
ways. The timeouts are the usual ones. No dispute may end in a timeout, and no honest
worker may be blamed.`,
	}
	command.Flags().Float64SliceVar(&storm.Losses, "drop", []float64{0.05, 0.2}, "run once with each share `P,...` of messages lost")
	command.Flags().IntVar(&storm.Workers, "workers", 200, "run this many honest workers, and as many cheats")
	command.Flags().IntVar(&storm.Jobs, "jobs", 4000, "run this many jobs each time")
	command.Flags().Uint64Var(&storm.Steps, "steps", 20_000, "the length of each run")
	return staged(command, func(*drill.Stage) (drill.Scenario, error) {
		switch {
		case slices.ContainsFunc(storm.Losses, func(p float64) bool { return !(0 <= p && p < 1) }):
			return nil, errors.New("--drop must be at least 0, and less than 1")
		case storm.Workers < 2 || storm.Jobs < 1 || storm.Steps < 1:
			return nil, errors.New("it takes at least 2 workers, a job and a step")
		}
		return storm, nil
	})
}

func disksCommand() *cobra.Command {
	var disks drill.Disks
	command := &cobra.Command{
		Use:   "disks",
		Short: "Bring a coordinator back with an old disk, and with an empty one",
		Long: `Plays the case in which plain Raft loses a confirmed write. With one of three nodes
down, the other two accept results and die. One returns with an old or empty disk, and
with the first it makes a majority that knows nothing of those results. They must wait
for the third, and then catch up with every result and blob.`,
	}
	command.Flags().IntVar(&disks.Jobs, "jobs", 200, "confirm this many results each time")
	command.Flags().DurationVar(&disks.Wait, "wait", 10*time.Second, "give the two nodes this long to go wrong")
	return staged(command, func(stage *drill.Stage) (drill.Scenario, error) {
		if stage.Nodes != 3 || disks.Jobs < 1 {
			return nil, errors.New("it takes 3 coordinators, and at least one job")
		}
		return disks, nil
	})
}

func chaosCommand() *cobra.Command {
	chaos := drill.Chaos{Rounds: 1}
	command := &cobra.Command{
		Use:   "chaos",
		Short: "Run chains of jobs through drops, backups, restores and faults",
		Long: `Two labs run an unmodified executable night after night, each on the outputs of the night
before, and drop old nights in the middle of backups. Meanwhile nodes and workers are
killed, paused, wiped, rolled back and damaged, and the cluster is restored. Every output
must equal that of a run outside the jail, and the backups must restore all that the
labs had seen. It needs a C compiler and the jail.`,
	}
	command.Flags().Uint64Var(&chaos.Seed, "seed", 1, "draw the order and the targets of the faults from this")
	return staged(command, func(stage *drill.Stage) (drill.Scenario, error) {
		if stage.Nodes < 3 {
			return nil, errors.New("it takes at least 3 coordinators")
		}
		return chaos, nil
	})
}

func rehearsalCommand() *cobra.Command {
	night := drill.RealTime{Outage: 2 * time.Minute}
	command := &cobra.Command{
		Use:   "rehearsal",
		Short: "Play a night of long runs in real time, with restarts and an outage",
		Long: `Gives each worker two runs that take minutes, paced by sleeping. A tenth of the workers
are killed with SIGKILL and started again, and so is every coordinator, after two minutes. No run that began
may be thrown away, each interrupted one must resume from a checkpoint, and the
coordinators must use under one core in all. It takes about three times --run-time.`,
	}
	command.Flags().IntVar(&night.Workers, "workers", 3000, "run this many workers, and as many jobs")
	command.Flags().DurationVar(&night.Run, "run-time", 5*time.Minute, "the time of the shortest run")
	return staged(command, func(*drill.Stage) (drill.Scenario, error) {
		if night.Workers < 30 || night.Run < time.Minute {
			return nil, errors.New("it takes at least 30 workers, and runs of a minute")
		}
		return night, nil
	})
}
