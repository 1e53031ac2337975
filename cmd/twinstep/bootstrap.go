package main

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"os"
	"path/filepath"
	"runtime"
	"runtime/debug"
	"slices"
	"syscall"
	"time"

	"github.com/spf13/cobra"

	"github.com/twinstep/twinstep/cmd/twinstep/internal/cli"
	"github.com/twinstep/twinstep/cmd/twinstep/internal/terminal"
	"github.com/twinstep/twinstep/internal/coordinator"
	"github.com/twinstep/twinstep/internal/coordinator/config"
	"github.com/twinstep/twinstep/internal/coordinator/rollback"
	"github.com/twinstep/twinstep/internal/machine"
	"github.com/twinstep/twinstep/internal/sandbox"
	"github.com/twinstep/twinstep/internal/storage/blob/s3"
	"github.com/twinstep/twinstep/internal/storage/replica"
)

// seedVariable names the variable from which a node takes a fixed seed for its draws. A test that needs its colluders to escape
// every sample then cannot fail by chance. It is empty in every build for real use, since colluders could foresee the draws.
// Tests set it with -ldflags=-X=main.seedVariable=TWINSTEP_TEST_SEED. See journal/the-gate.md.
var seedVariable string

func initCommand(a *cli.App) *cobra.Command {
	var (
		nodes  []string
		bucket s3.Config
	)
	command := &cobra.Command{
		Use:   "init DIR --nodes HOST:PORT,...",
		Short: "Write the configuration of a new cluster",
		Long: `Makes a new cluster's CA, and writes node-1.conf, node-2.conf, ... and admin.token in
DIR. All of them are secret. A cluster has 1, 3, 5 or 7 nodes, and each may use its
port and the nine after it.

Start the nodes within a day. After that, they take empty disks for lost ones.`,
		Example: `  twinstep init config --nodes localhost:7400
  twinstep init config --nodes a.lab.example:7400,b.lab.example:7400,c.lab.example:7400`,
		Args: cli.Arguments("DIR"),
		RunE: func(_ *cobra.Command, args []string) error {
			dir := args[0]
			useBucket := func(c *config.Config) {
				if bucket.URL != "" {
					bucket.Region = os.Getenv("AWS_REGION") // without it, the store is asked
					c.Bucket = &bucket
				}
			}
			if err := config.Init(dir, nodes, useBucket); errors.Is(err, config.ErrBad) || errors.Is(err, fs.ErrExist) {
				return cli.BadInput(err)
			} else if err != nil {
				return err
			}
			a.Out.Line("Wrote the configuration of %s in %s. Start each on its machine:", terminal.Count(len(nodes), "node"), dir)
			for i, address := range nodes {
				path := filepath.Join(dir, fmt.Sprintf("node-%d.conf", i+1))
				a.Out.Line("  twinstep coordinator --config %s --data node-%d    # on %s", path, i+1, address)
			}
			a.Out.Line("Then:")
			a.Out.Line("  export %s=$(cat %s)", cli.TokenVariable, filepath.Join(dir, "admin.token"))
			a.Out.Line("  twinstep cluster status")
			return nil
		},
	}
	command.Flags().StringSliceVar(&nodes, "nodes", nil, "where workers and clients reach each node, as `HOST:PORT,...` (required)")
	// Gains room: each node's disk is then only a cache. It is off because it needs an S3 store, and jobs with large outputs wait while that
	// is down. Turn it on if the nights that you keep do not fit a node's disk. The gain was not measured. See journal/bucket.md.
	command.Flags().StringVar(&bucket.URL, "bucket", "", "keep large inputs and outputs in the S3-compatible bucket at `https://HOST/BUCKET`, in $AWS_REGION if that is set")
	command.MarkFlagRequired("nodes")
	return command
}

// With a small fleet a node's heap is a few megabytes, which Go would collect every second. The ballast makes the
// heap look larger. It is never touched, so it uses no physical memory itself.
const ballastBytes = 48 << 20

func coordinatorCommand() *cobra.Command {
	var (
		releaseDir          string
		rehearsedRun        time.Duration
		configFile, dataDir string
		lost, noMachine     []int
		programs            sandbox.Config
		logs                cli.Logging
	)
	command := &cobra.Command{
		Use:   "coordinator --config FILE --data DIR",
		Short: "Run one node of the cluster",
		Long: `Runs one node until it is stopped. The same command serves the first start, a
restart, and a start on an empty or old disk.

A node that starts must hear from a leader, or else from every other node, since any
of them may hold a confirmed write that it lacks. ` + "`twinstep cluster status`" + ` says whom
it waits for. If those disks are gone for good, --lost lets it go on without them, and
whatever only they held is lost. Read docs/recovery.md first, and never put --lost in
a service file.

A node notes what it has confirmed in DIR-notes, if that folder exists. Otherwise
it does so beside FILE or, if it cannot write there, in $XDG_STATE_HOME/twinstep
or ~/.local/state/twinstep. If every disk is old or empty, the nodes see that from
their notes, and wait. Keep that folder off the disk of DIR.`,
		Example: `  twinstep coordinator --config config/node-1.conf --data /var/lib/twinstep`,
		Args:    cli.Arguments(),
		RunE: func(cmd *cobra.Command, _ []string) error {
			cfg, err := config.Load(configFile)
			if err != nil {
				return cli.Exit(err, cli.ExitBadInput, "`twinstep init` writes each node's configuration.")
			}
			for _, node := range lost {
				if node < 1 || node > len(cfg.Nodes) {
					return cli.BadInput(fmt.Errorf("--lost: there is no node %d in a cluster of %d", node, len(cfg.Nodes)))
				}
			}
			for _, node := range noMachine {
				if !slices.Contains(lost, node) {
					return cli.BadInput(fmt.Errorf("--no-machine: node %d must also be in --lost", node))
				}
			}
			if _, err := os.ReadDir(releaseDir); releaseDir != "" && err != nil {
				return cli.BadInput(fmt.Errorf("--releases: %w", err))
			}
			cfg.ReleaseDir, cfg.RehearsedRun = releaseDir, rehearsedRun
			cfg.Lost, cfg.NoMachine, cfg.Programs, cfg.NoteFolders = lost, noMachine, programs, noteFolders(configFile, dataDir)
			if path := cli.StateFile(cfg.CA.Pin(), ""); path != "" {
				cfg.StateFolder = filepath.Dir(path)
			}
			ctx, stop := cli.Interruptible(cmd.Context())
			defer stop()
			context.AfterFunc(ctx, stop) // so that a second signal kills at once
			defer runtime.KeepAlive(make([]byte, ballastBytes))
			if bytes := machine.MemoryBytes(); bytes > 0 && os.Getenv("GOMEMLIMIT") == "" {
				debug.SetMemoryLimit(int64(bytes / 4 * 3)) // or Go lets its heap grow to twice what is in use
			}
			log := logs.Logger()
			if len(lost) == 0 { // which is an order for one start only
				cfg.OnDamage = func(damage error) { startAgain(log, damage) }
			}
			cfg.OnFailedView = func(err error) { cli.ExitNow(fmt.Errorf("node %d has stopped: %w", cfg.Node, err)) }
			if seedVariable != "" {
				cfg.FixedSeed = os.Getenv(seedVariable)
			}
			switch err := coordinator.Run(ctx, cfg, dataDir, log); {
			case errors.Is(err, replica.ErrBeyondRepair):
				// With this status, a service manager does not keep starting the node.
				return cli.Exit(err, cli.ExitBadInput, `See "A damaged ledger" in docs/recovery.md.`)
			case errors.Is(err, config.ErrBad), errors.Is(err, replica.ErrLacksBucket):
				return cli.BadInput(err)
			case errors.Is(err, replica.ErrUnseated):
				return cli.Exit(err, cli.ExitBadInput, "Leave this one off. If it is the right one, stop the other first, and then start this one.")
			case errors.Is(err, rollback.ErrOvertaken):
				return cli.Exit(err, cli.ExitBadInput, "Leave this one off. If it has the right ledger, switch the restored nodes off, and "+
					"start every node once with --lost "+replica.EveryNode(len(cfg.Nodes))+".")
			case errors.Is(err, rollback.ErrRival):
				return cli.Exit(err, cli.ExitBadInput, "Leave this one off. If it has the right ledger, switch that node off first, and then start this one.")
			case errors.Is(err, rollback.ErrBehind):
				return cli.Exit(err, cli.ExitBadInput, "Start on the right disks, or restore a backup. To keep this ledger and give up what it lacks, switch off any other, and "+
					"start every node once with --lost "+replica.EveryNode(len(cfg.Nodes))+".")
			case ctx.Err() == nil || !errors.Is(err, context.Canceled):
				return err
			}
			return nil
		},
	}
	command.Flags().StringVar(&configFile, "config", "", "this node's `FILE` from init (required)")
	command.Flags().StringVar(&dataDir, "data", "", "keep the log, the ledger and the blobs in `DIR` (required)")
	// Lets the cluster go on when it would wait for ever for disks that are gone. It is off because writes that only those disks held are
	// then lost. Turn it on for one start, once you are sure that they will not come back. The gain was not measured. See
	// journal/vote-gate.md.
	command.Flags().IntSliceVar(&lost, "lost", nil, "for this start, give up on the data of `NODE,...`")
	// Lets a cluster whose disks are all old go on without one of its machines. It is off because that machine's disk may be the newest.
	// Turn it on beside --lost, when the nodes ask for it. See journal/bugs/break-storage3-3-advice-for-five-nodes.md.
	command.Flags().IntSliceVar(&noMachine, "no-machine", nil, "with --lost: do not wait for `NODE,...`, which can never start")
	// Spares owners who have opted in from installing each upgrade. It is off because it needs binaries that the operator has signed.
	// Turn it on for a fleet of volunteers. The gain was not measured. See journal/following.md.
	command.Flags().StringVar(&releaseDir, "releases", "", "give workers that follow the cluster's version the signed binaries in `DIR`")
	// Lets a drill's sleeping runs be scheduled as long ones. It is off because it falsifies the referee's timing. Turn it on only in
	// a rehearsal. Without it, a quarter of 30,000 workers got work. See journal/herd.md.
	command.Flags().DurationVar(&rehearsedRun, "rehearsed-run", 0, "rehearse: take every run to last at least this long")
	command.Flags().MarkHidden("rehearsed-run")
	command.MarkFlagRequired("config")
	command.MarkFlagRequired("data")
	cli.AddSandboxFlags(command, &programs)
	logs.AddFlags(command)
	return command
}

// startAgain replaces this process with a new one, as if it had crashed and been
// started again. Nothing that was read from a damaged disk survives that. Where it
// cannot, as on Windows, it returns and the node stops.
func startAgain(log *slog.Logger, damage error) {
	log.Error("the ledger is damaged: starting again", "error", damage)
	binary, err := os.Executable()
	if err == nil {
		err = syscall.Exec(binary, os.Args, os.Environ())
	}
	log.Error("cannot start again: the node stops, and its next start deals with the damage", "error", err)
}

// noteFolders lists where a node may keep its notes, the best first. The service's folder is
// known by its name, so that a start by hand, which lacks the service's variables, uses the same notes.
func noteFolders(configFile, dataDir string) (folders []string) {
	dataDir, _ = filepath.Abs(dataDir)
	if info, err := os.Stat(dataDir + "-notes"); err == nil && info.IsDir() {
		folders = append(folders, filepath.Join(dataDir+"-notes", "twinstep"))
	}
	return append(folders, filepath.Dir(configFile))
}
