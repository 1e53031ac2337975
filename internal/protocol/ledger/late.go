package ledger

import (
	"slices"

	"github.com/twinstep/twinstep/internal/protocol/game"
	ledgerpb "github.com/twinstep/twinstep/proto/twinstep/ledger"
)

// This file looks out for the roots of runs that the cluster has closed. Each becomes an objection (game/objection.go).

// maxClosedRuns bounds those of one worker whose roots are looked out for.
const maxClosedRuns = 256

// MaySendLateRoot reports whether an attempt of a worker's is closed, and its root would still be news.
func (w *Worker) MaySendLateRoot(attempt uint64) bool { return w.closedRun(attempt) >= 0 }

func (w *Worker) closedRun(attempt uint64) int {
	return slices.IndexFunc(w.ClosedRuns, func(c *ledgerpb.ClosedRun) bool { return c.Attempt == attempt })
}

func (t *tx) expectLateRoot(h Held) {
	w, run := t.Worker(h.Worker), RunOf(h.Job)
	w.ClosedRuns = append(w.ClosedRuns[max(0, len(w.ClosedRuns)+1-maxClosedRuns):], &ledgerpb.ClosedRun{
		Attempt: h.Id, Batch: run.Batch, Index: run.Index, Leg: h.Job.Spec.Leg.GetNumber(), Horizon: t.Horizon(),
	})
	t.dirtyWorkers.add(w)
}

// forgetClosedRuns follows a commit. The orders that brought that attempt have called off all runs that were closed before.
func (t *tx) forgetClosedRuns(h Held) {
	if w := t.Worker(h.Worker); len(w.ClosedRuns) > 0 {
		w.ClosedRuns = slices.DeleteFunc(w.ClosedRuns, func(c *ledgerpb.ClosedRun) bool { return c.Horizon <= h.Id })
		t.dirtyWorkers.add(w)
	}
}

func (t *tx) noteLateRoot(c *ledgerpb.LateRoot) {
	w := t.Worker(c.Worker)
	if w == nil || !w.MaySendLateRoot(c.Attempt) {
		return
	}
	at := w.closedRun(c.Attempt)
	closed := w.ClosedRuns[at]
	w.ClosedRuns = slices.Delete(w.ClosedRuns, at, at+1)
	t.dirtyWorkers.add(w)

	job := t.findJob(legID(t.store, JobID{closed.Batch, closed.Index}, closed.Leg))
	if a := game.WithID(job.GetAttempts(), c.Attempt); a != nil {
		t.turn(job).Object(a, c.Root, c.Outline)
	}
}
