package main

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"time"

	"github.com/spf13/cobra"

	"github.com/twinstep/twinstep/cmd/twinstep/internal/cli"
	"github.com/twinstep/twinstep/cmd/twinstep/internal/show"
	"github.com/twinstep/twinstep/internal/protocol/messaging/workerside"
	"github.com/twinstep/twinstep/internal/worker"
)

func addDataFlag(command *cobra.Command, dir *string) {
	usual, err := os.UserHomeDir()
	if err == nil {
		usual = filepath.Join(usual, ".twinstep")
	}
	command.Flags().StringVar(dir, "data", usual, "the `DIR` in which the worker keeps its key and its traces")
}

// ofLocalWorker makes a command that does something to the worker on this machine, and then shows its status.
func ofLocalWorker(a *cli.App, command *cobra.Command, do func(dir string, args []string) error) *cobra.Command {
	var dir string
	addDataFlag(command, &dir)
	// Gains output that a program can parse. It is off because people read the default; turn it on in scripts. The gain was not measured. No
	// journal entry is about it.
	command.Flags().BoolVar(&a.Out.JSON, "json", false, "print one JSON object")
	command.RunE = func(_ *cobra.Command, args []string) error {
		if _, err := worker.ReadStatus(dir); errors.Is(err, fs.ErrNotExist) {
			return cli.Exit(fmt.Errorf("no worker has run in %s", dir), cli.ExitFailed,
				"Give the same --data as to `twinstep worker`. The service that join.sh installs has /var/lib/twinstep-worker.")
		}
		if err := do(dir, args); err != nil {
			return err
		}
		status, err := worker.ReadStatus(dir)
		if err != nil {
			return err
		}
		return show.LocalWorker(a.Out, status)
	}
	return command
}

func workerStatusCommand(a *cli.App) *cobra.Command {
	return ofLocalWorker(a, &cobra.Command{
		Use:   "status",
		Short: "Say what this machine is doing, what it has contributed, and why it gets no work",
		Long: `Shows the worker on this machine. It needs no token and no cluster. The core-hours are
the worker's own count of its finished runs; "twinstep accounts" has what the cluster confirmed.`,
		Args: cli.Arguments(),
	}, func(string, []string) error { return nil })
}

func workerPauseCommand(a *cli.App) *cobra.Command {
	return ofLocalWorker(a, &cobra.Command{
		Use:   "pause [now]",
		Short: "Take no more work until you resume",
		Long: `The worker finishes the runs that it has, and takes no more, even after a restart. With "now"
it stops those runs and hands them back, so that what they have computed is lost.

Neither costs it any standing. (Handing work back again before it has had another result
confirmed counts as a quarter of a timeout.) It goes on answering questions about the runs that
it has finished, which takes a little work. So leave it running until it keeps none.`,
		Args:      cobra.MatchAll(cli.Arguments("[now]"), cobra.OnlyValidArgs),
		ValidArgs: []string{"now"},
	}, func(dir string, args []string) error {
		if len(args) > 0 {
			return setPause(dir, workerside.HandingBack)
		}
		return setPause(dir, workerside.Finishing)
	})
}

func workerResumeCommand(a *cli.App) *cobra.Command {
	return ofLocalWorker(a, &cobra.Command{
		Use:   "resume",
		Short: "Take work again after a pause",
		Args:  cli.Arguments(),
	}, func(dir string, _ []string) error { return setPause(dir, workerside.NotPaused) })
}

// setPause also gives the worker time to obey, so that the status which follows shows the change.
func setPause(dir string, kind workerside.Pause) error {
	const patience, looksPerPeriod = 30 * worker.ControlPeriod, 20
	if err := worker.SetPause(dir, kind); err != nil {
		return err
	}
	for began := time.Now(); time.Since(began) < patience; time.Sleep(worker.ControlPeriod / looksPerPeriod) {
		s, _ := worker.ReadStatus(dir)
		obeyed := (s.State == worker.Paused) == (kind != workerside.NotPaused) && (kind != workerside.HandingBack || s.Running == 0)
		if obeyed || s.State == worker.Stopped || s.State == worker.Waiting {
			break
		}
	}
	return nil
}
