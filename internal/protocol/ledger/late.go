package ledger

import (
	"bytes"
	"slices"

	"github.com/twinstep/twinstep/internal/protocol/game"
	"github.com/twinstep/twinstep/internal/protocol/trace"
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

// expectLateRoot is for a run that the cluster has closed. One that its worker gave back has an error.
func (t *tx) expectLateRoot(h Held) {
	if game.Trusted(h.Attempt) || h.Error != "" || h.Job.Result != nil && !game.Agreed(h.Job) {
		return
	}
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
	a := game.WithID(job.GetAttempts(), c.Attempt)
	if a == nil || !game.MayObject(job, a) || judgedByOutput(job) || !trace.Outline(c.Outline).Fits(job.Spec, c.Root) {
		return
	}
	if job.Result != nil && (!t.recallable(job) || bytes.Equal(c.Root, job.Result.Root)) {
		return
	}
	// An heir's owner is one member as a whole, so its machine may not have a result held that no trusted worker had a part in.
	byTrusted := func(b *ledgerpb.Attempt) bool { return b.Party == Referee || b.Finishes != 0 }
	if job.Result != nil && !recallPending(job) && !slices.ContainsFunc(job.Attempts, byTrusted) {
		return
	}
	game.Object(a, c.Root, c.Outline)
	if t.reopen(job); job.Result != nil {
		t.recall(job)
		t.reviewRecall(job, false) // it may have been blocked for want of a third party
	}
}
