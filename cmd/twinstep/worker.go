package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/signal"
	"path/filepath"
	"runtime"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/spf13/cobra"
	"golang.org/x/mod/sumdb/note"

	"github.com/twinstep/twinstep/cmd/twinstep/internal/cli"
	"github.com/twinstep/twinstep/cmd/twinstep/internal/terminal"
	"github.com/twinstep/twinstep/internal/machine/spot"
	"github.com/twinstep/twinstep/internal/network/identity"
	"github.com/twinstep/twinstep/internal/network/transfer"
	"github.com/twinstep/twinstep/internal/protocol/format"
	"github.com/twinstep/twinstep/internal/protocol/program"
	"github.com/twinstep/twinstep/internal/protocol/trace"
	"github.com/twinstep/twinstep/internal/testbed/cheat"
	"github.com/twinstep/twinstep/internal/testbed/lossy"
	"github.com/twinstep/twinstep/internal/worker"
)

// Slurm, Kubernetes and some clouds kill a process 30 s after their SIGTERM.
const defaultGrace = 25 * time.Second

func workerCommand(a *cli.App) *cobra.Command {
	var (
		config    = worker.Config{Controls: new(worker.Controls)}
		logs      cli.Logging
		drop      float64
		misbehave string
		nice      int
		timeLimit time.Duration
		followKey string
		cloud     spot.Service
		ifStopped uint8
	)
	command := &cobra.Command{
		Use:   "worker",
		Short: "Lend this machine to a cluster, see what it is doing, or pause it",
		Long: `Runs jobs until it is stopped. It needs an invitation or a join token, and only dials out.
An invitation is exchanged for a join token of your own, in DIR/owner.token, which it uses
when you give it none. Keep a copy: it reads your account, and adds machines to it. The same
token and --name enrol again after the disk is lost.

The machine's own work comes first: unless told otherwise, the worker runs at a low
priority, within half of the memory and half of the free disk. Outside its --hours, and once
it has sent its --upload, it takes no more work. It finishes what it has, and hands that over.

On SIGTERM it saves the runs in hand, finishes and delivers those that it can, and exits
within its --grace. Ctrl-C, or a second SIGTERM, stops it at once.
Started again on the same directory, it resumes each run from its last checkpoint.

Under a batch scheduler, give it --time-limit and --idle-exit. It then takes no run
that it could not finish, and exits with status 0 when it is no longer needed. It is
not idle while it keeps the trace of a job that is still open, or may yet be asked to
check one.`,
		Example: `  twinstep worker --token-file invitation.token
  twinstep worker --slots 2 --hours 22:00-07:00 --upload 2GB
  twinstep worker --data "$TMPDIR/twinstep" --time-limit 8h --idle-exit 10m --nice 0`,
	}
	cli.Over(command, workerStatusCommand(a), workerPauseCommand(a), workerResumeCommand(a))
	flags := command.Flags()
	flags.StringVar(&config.Name, "name", "", "this worker's `NAME` (default: the host's, and digits that make it unique)")
	addDataFlag(command, &config.Dir)
	flags.IntVar(&config.Slots, "slots", runtime.GOMAXPROCS(0), "run this many jobs at once")
	flags.Var((*cli.Size)(&config.MemoryBytes), "memory", "take only jobs that keep it within this much memory, such as 8GB; 0 for no limit (default: half)")
	flags.Var((*cli.Size)(&config.DiskBytes), "disk", "take only jobs that keep it within this much disk, such as 100GB; 0 for no limit (default: half of what is free)")
	// This and --upload keep a volunteer's machine and link free for their owner. They are off because they cost the fleet work. Turn them on
	// for a machine that is used by day, or a metered link. The gain was not measured. See journal/handing-back.md.
	flags.Var(&config.Controls.Hours, "hours", "take work only at these local times of day, such as 22:00-07:00")
	flags.Var((*cli.Size)(&config.Controls.DailyUploadBytes), "upload", "take no more work on a day on which it has sent this much, such as 2GB")
	flags.Func("cache", "fetch inputs through the site's cache at this `URL`", func(url string) error {
		config.Cache = url
		return transfer.CheckCacheURL(url)
	})
	flags.IntVar(&nice, "nice", defaultNice, "lower its priority to `N`, from 0 (not at all) to 19")
	// Saves runs that would be cut off, and their timeouts. It is off because most machines have no end. Turn it on under a scheduler such as
	// Slurm. The gain was not measured. See journal/bugs/liveness-7-time-limit.md.
	flags.DurationVar(&timeLimit, "time-limit", 0, "exit after this long, and take no run that would outlast that")
	// Gives a rented machine back when there is no work. It is off because the worker is then not there for the next batch. Turn it on if the
	// machine costs by the hour. The gain was not measured. See journal/bugs/liveness-2-idle-exit.md.
	flags.DurationVar(&config.IdleExit, "idle-exit", 0, "exit after this long without work")
	flags.DurationVar(&config.Grace, "grace", defaultGrace, "exit this long after SIGTERM at the latest; 0 to finish every run in hand")
	// Gives a spot machine the whole of its notice to save its runs. It is off because no other machine should ask a metadata service.
	// Turn it on for spot machines. The gain was not measured. See journal/notices.md.
	flags.Var(&cloud, "spot", "leave as on SIGTERM when the cloud (aws, gcp or azure) gives notice at its metadata service's URL")
	// Has a Kubernetes Job replace an evicted pod, which it does only if that fails. It is off because other schedulers would report a fault.
	// Turn it on in a Job. The gain was not measured. See journal/bugs/b2-outside-3-evicted-pod-is-not-replaced.md.
	flags.Uint8Var(&ifStopped, "stopped-status", 0, "exit with status `N` after a signal or a cloud's notice")
	// Saves the work of a machine that is lost. It is off because only the machines of an interchangeable owner can use each other's checkpoints.
	// Turn it on for a rented fleet that has a network file system. See journal/snapshots.md.
	flags.StringVar(&config.SharedDir, "shared", "", "leave checkpoints in `DIR`, which all machines of an interchangeable owner share")
	// Keeps a machine working through the cluster's upgrades. It is off because whoever has that key can then run any code here, outside
	// the jail. Turn it on if you would install whatever the operator sends in any case. The gain was not measured. See journal/following.md.
	flags.StringVar(&followKey, "follow", "", "when the cluster is upgraded, fetch and run the twinstep that the operator has signed with this `KEY`")
	// This and --misbehave show how a cluster copes with faults and cheats. They are off because they lose messages, and get the worker
	// convicted. Turn them on only in a rehearsal. The gain was not measured. See journal/drills.md.
	flags.Float64Var(&drop, "drop", 0, "rehearse: lose each request, and each reply, with probability `P`")
	flags.StringVar(&misbehave, "misbehave", "", "rehearse: cheat or fail in the way of `KIND`")
	flags.MarkHidden("drop") // `twinstep drill --help` explains these two
	flags.MarkHidden("misbehave")
	cli.AddSandboxFlags(command, &config.Programs)
	a.AddTokenFlags(command)
	logs.AddFlags(command)

	command.RunE = func(cmd *cobra.Command, _ []string) error {
		if err := identity.CheckName("worker", config.Name); config.Name != "" && err != nil {
			return cli.BadInput(err)
		}
		var operator note.Verifier
		if cmd.Flags().Changed("follow") { // the error of a flag quotes its value, which may be the private key
			var err error
			if operator, err = parseFollowKey(followKey); err != nil {
				return cli.BadInput(fmt.Errorf("--follow: %w", err))
			}
		}
		if config.Slots < 1 {
			return cli.BadInput(errors.New("--slots must be at least 1"))
		}
		if nice < 0 || nice > 19 {
			return cli.BadInput(errors.New("--nice must be from 0 to 19"))
		}
		if timeLimit < 0 || config.IdleExit < 0 || config.Grace < 0 {
			return cli.BadInput(errors.New("--grace, --time-limit and --idle-exit cannot be negative"))
		}
		if config.SharedDir != "" {
			if err := worker.CheckShared(config.SharedDir); err != nil {
				return cli.BadInput(fmt.Errorf("--shared must be a folder that exists, and that this worker can write to: %w", err))
			}
		}
		if timeLimit > 0 {
			config.Deadline = time.Now().Add(timeLimit)
		}
		if config.MemoryBytes != 0 && config.MemoryBytes <= worker.OwnBytes {
			return cli.BadInput(fmt.Errorf("--memory must be over the %v that the worker itself needs", cli.Size(worker.OwnBytes)))
		}
		if err := rehearse(&config, drop, misbehave); err != nil {
			return cli.BadInput(err)
		}
		if config.Dir == "" {
			return cli.BadInput(errors.New("give a directory as --data"))
		}
		token, err := a.ReadToken()
		if own, unreadable := os.ReadFile(filepath.Join(config.Dir, worker.OwnTokenFile)); !a.HasToken() && unreadable == nil {
			token = string(own)
		} else if !a.HasToken() {
			return cli.Exit(err, cli.ExitBadInput, "Pass your invitation or join token as --token, or its file as --token-file. The cluster's operator makes those.")
		} else if err != nil {
			return err
		}
		if config.Token, err = identity.ParseToken(token); err != nil {
			return cli.BadInput(err)
		}
		config.Log = logs.Logger()
		config.Programs.Report(config.Log)
		leaveRoom(&config, flags)
		if nice > 0 {
			if err := lowerPriority(nice); err != nil {
				config.Log.Warn("cannot lower the worker's priority", "error", err)
			}
		}
		stopped, err := work(cmd.Context(), config, operator, cloud.Watch(cmd.Context(), config.Log))
		if err == nil && stopped && ifStopped != 0 {
			return cli.Exit(errors.New("the worker was told to leave"), int(ifStopped), "")
		} else if errors.Is(err, worker.ErrReplaced) {
			return cli.Exit(err, cli.ExitBadInput, "Two workers cannot share a name. Give each its own --name, or leave that flag out.")
		} else if errors.Is(err, format.ErrOtherVersion) {
			return cli.Exit(err, cli.ExitFailed, "Ask the operator which version of twinstep to install. Nothing is held against this worker.")
		}
		return cli.WithHint(err, worker.ErrRefused, "Ask the operator for a join token from `twinstep owner add`, or for an invitation. A name that has enrolled before needs the token that it used then.")
	}
	return command
}

// work runs a worker. SIGTERM or a cloud's notice drains it; Ctrl-C, or a second SIGTERM, stops it. It reports whether any of those came.
func work(ctx context.Context, config worker.Config, followKey note.Verifier, notice <-chan time.Duration) (stopped bool, err error) {
	ctx, stop := context.WithCancel(ctx)
	defer stop()
	signals, drain, evicted := make(chan os.Signal, 2), make(chan struct{}), make(chan time.Duration, 1)
	config.Drain, config.Evicted = drain, evicted
	var told atomic.Bool
	signal.Notify(signals, os.Interrupt, syscall.SIGTERM)
	go func() {
		first := <-signals
		if told.Store(true); first == syscall.SIGTERM {
			close(drain)
			<-signals
		}
		signal.Stop(signals)
		stop()
	}()
	go func() {
		select {
		case left := <-notice:
			told.Store(true)
			evicted <- left
		case <-ctx.Done():
		}
	}()
	if followKey != nil {
		err = follow(ctx, config, followKey)
	} else {
		err = worker.Run(ctx, config)
	}
	return told.Load(), err
}

// rehearse wraps the honest worker in the faults that the flags ask for.
func rehearse(config *worker.Config, drop float64, misbehave string) error {
	if !(0 <= drop && drop <= 1) {
		return errors.New("--drop must be from 0 to 1")
	}
	if drop > 0 {
		config.Wrap = lossy.Wrap(drop)
	}
	if misbehave == "" {
		return nil
	}
	plan, err := cheat.Parse(misbehave)
	if err != nil {
		return fmt.Errorf("--misbehave: %w", err)
	}
	// Each line is one unbuffered write. The record of a lie must be written before the commitment is sent, even if
	// the process is killed right after.
	confess := func(m cheat.Misdeed) { terminal.WriteJSON(os.Stdout, m) }
	config.Prover = func(p program.Program) trace.Prover { return plan.Prover(p, confess, cheat.Sleep) }
	config.Programs.ChildArgs = []string{misbehave}
	config.Programs.Said = func(line []byte) { os.Stdout.Write(line) }
	return nil
}
