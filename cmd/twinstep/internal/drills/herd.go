package drills

import (
	"errors"
	"log/slog"
	"os"
	"time"

	"github.com/spf13/cobra"

	"github.com/twinstep/twinstep/cmd/twinstep/internal/cli"
	"github.com/twinstep/twinstep/internal/testbed/drill"
)

func herdCommand() *cobra.Command {
	var herd drill.Herd
	command := &cobra.Command{
		Use:   "herd",
		Short: "Have all runs of a large fleet end at the same moment",
		Long: `Starts many real workers at once, each with its own key and TLS connection, and submits
a job for each. Their runs sleep so that all end together. No stream may end, except those
of a leader that was killed. It prints what the coordinators used, and checks every answer.
A worker takes about 0.5 MB in all, and a file descriptor on its node.`,
		Example: `  twinstep drill herd --workers 30000 --owners 1000 --node-cores 2 --workers-dir /dev/shm --kill-leader
  twinstep drill herd --workers 50000 --owners 1000 --idle 1m`,
	}
	flags := command.Flags()
	flags.IntVar(&herd.Workers, "workers", 3000, "run this many workers, and as many jobs")
	flags.IntVar(&herd.Owners, "owners", 100, "share them unevenly among this many owners")
	flags.DurationVar(&herd.Arrival, "arrival", 0, "start the workers over this long, and not all at once")
	flags.DurationVar(&herd.Run, "run-time", 30*time.Second, "the time between the moments at which runs end")
	flags.DurationVar(&herd.Idle, "idle", 0, "submit nothing, and watch the fleet for this long")
	flags.BoolVar(&herd.KillLeader, "kill-leader", false, "kill the leader as the first results come")
	flags.IntVar(&herd.NodeCores, "node-cores", 0, "give each node this many cores of its own, and the workers the rest (Linux)")
	flags.StringVar(&herd.WorkersDir, "workers-dir", "", "keep the workers' files under `DIR`, off the nodes' disk")
	return staged(command, func(stage *drill.Stage) (drill.Scenario, error) {
		switch {
		case herd.Owners < 2 || herd.Workers < herd.Owners || herd.Run < time.Second || herd.NodeCores < 0 || min(herd.Idle, herd.Arrival) < 0:
			return nil, errors.New("it takes at least 2 owners, a worker for each, runs of a second, and no negative number")
		case herd.KillLeader && (stage.Nodes < 3 || herd.Idle > 0):
			return nil, errors.New("--kill-leader takes at least 3 coordinators, and no --idle")
		}
		return herd, nil
	})
}

func herdHostCommand() *cobra.Command {
	var dir string
	command := &cobra.Command{
		Use: "herd-host FILE", Short: "Run some of the workers of a herd drill", Hidden: true, Args: cli.Arguments("FILE"),
		RunE: func(cmd *cobra.Command, args []string) error {
			logs := cli.Logging{Level: slog.LevelWarn}
			return drill.HostHerd(cmd.Context(), args[0], dir, os.Stdout, logs.Logger())
		},
	}
	command.Flags().StringVar(&dir, "data", "", "keep the workers' directories in `DIR`")
	return command
}
