package ensemble

import (
	"context"
	"errors"
	"maps"
	"os"
	"runtime"
	"time"

	"github.com/twinstep/twinstep/cmd/twinstep/internal/terminal"
	"github.com/twinstep/twinstep/internal/testbed/local"
	pb "github.com/twinstep/twinstep/proto/twinstep/v1"
)

// runLocally is [execution.run] on a cluster that lasts only as long as the command.
func (e *execution) runLocally(ctx context.Context) error {
	const warning = "There is no token, so both runs of each job are on this machine. That shows the mechanism, and verifies nothing."
	terminal.Note(warning)
	e.local, e.memo.Batch = true, ""
	maps.DeleteFunc(e.memo.Batches, func(name, batch string) bool { return e.memo.Folders[name].Batch != batch || !e.isIntact(name) })
	if len(e.disagreements()) > 0 { // only its cluster could have explained those
		delete(e.memo.Batches, e.memo.Agreed.Member)
	}
	if len(e.unassigned()) == 0 {
		if err := e.requireComparison(ctx); err != nil {
			return err
		}
		return e.finish()
	} else if e.spentInputs {
		return e.cannotRepeat()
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
	if err = e.run(ctx, cluster.Client); ctx.Err() != nil && e.memo.Batch != "" && !e.lacksShortComparison() {
		// What has been accepted would go with the cluster.
		const patience = time.Minute
		ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), patience)
		defer cancel()
		e.download(ctx, cluster.Client, &pb.Batch{Name: e.memo.Batch}, func(context.Context) error { return nil })
	}
	terminal.Note("These outputs are not verified. For that, set TWINSTEP_TOKEN to the token of a cluster with workers of several parties.")
	return errors.Join(err, cluster.Check())
}
