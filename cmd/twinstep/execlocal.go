package main

import (
	"context"
	"errors"
	"os"
	"runtime"
	"time"

	"github.com/twinstep/twinstep/cmd/twinstep/internal/terminal"
	"github.com/twinstep/twinstep/internal/testbed/local"
)

// runLocally is [execution.run] on a cluster that lasts only as long as the command.
func (e *execution) runLocally(ctx context.Context) error {
	const warning = "There is no token, so both runs of each job are on this machine. That shows the mechanism, and verifies nothing."
	terminal.Note(warning)
	if e.memo.Batch = ""; e.isDone() {
		return nil
	}
	if err := e.prepare(ctx); err != nil {
		return err
	}
	binary, err := os.Executable()
	if err != nil {
		return err
	}
	dir, err := os.MkdirTemp("", "twinstep-exec-")
	if err != nil {
		return err
	}
	defer os.RemoveAll(dir)
	cluster, err := local.Start(ctx, binary, dir, 1)
	if err != nil {
		return err
	}
	defer cluster.Stop()
	owners := []string{"here-1", "here-2"}
	for _, owner := range owners {
		if _, err := cluster.AddWorker(ctx, local.Worker{Name: owner, Owner: owner, Slots: runtime.NumCPU() / len(owners)}); err != nil {
			return err
		}
	}
	if err := cluster.Enrolled(ctx); err != nil {
		return err
	}
	if err = e.run(ctx, cluster.Client); ctx.Err() != nil && e.memo.Batch != "" {
		// What has been accepted would go with the cluster.
		const patience = time.Minute
		ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), patience)
		defer cancel()
		e.download(cluster.Client.Download(ctx, e.memo.Batch, e.dir))
	}
	terminal.Note("These outputs are not verified. For that, set TWINSTEP_TOKEN to the token of a cluster with workers of several parties.")
	return errors.Join(err, cluster.Check())
}
