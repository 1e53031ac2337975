package ledger

import (
	"bytes"
	"slices"

	"github.com/twinstep/twinstep/internal/protocol/game"
	ledgerpb "github.com/twinstep/twinstep/proto/twinstep/ledger"
)

// A trusted worker stands in for a member of a pair whose run was closed. That member may only have been cut off, and
// come back with its root. If that is not the trusted worker's, one of the two is wrong.
//
// The late root cannot be judged, since its trace is let go, and it never counts as a commitment: its worker may have
// waited to see what the others would do. But it takes the trust from the run that stood in. The job then lacks that
// member's word again, and is recalled if it was accepted. A cheat gains one more replay by this, once for each job.

// maxClosedRuns bounds those of one worker whose roots are looked out for.
const maxClosedRuns = 256

// MaySendLateRoot reports whether an attempt of a worker's is closed, and its root would still be news.
func (w *Worker) MaySendLateRoot(attempt uint64) bool { return w.closedRun(attempt) >= 0 }

func (w *Worker) closedRun(attempt uint64) int {
	return slices.IndexFunc(w.ClosedRuns, func(c *ledgerpb.ClosedRun) bool { return c.Attempt == attempt })
}

// expectLateRoot is for a run that the cluster has closed. One that its worker gave back has an error.
func (t *tx) expectLateRoot(h Held) {
	if game.Trusted(h.Attempt) || h.Error != "" || h.Job.Result != nil && (!game.Agreed(h.Job) || recallPending(h.Job)) {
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
	if a != nil && (job.Result == nil || t.recallable(job) && !bytes.Equal(c.Root, job.Result.Root)) {
		a.LateRoot = c.Root
		t.reopen(job)
	}
}

// heedLateRoots is part of settle.
func (t *tx) heedLateRoots(job *ledgerpb.Job) {
	for _, late := range job.Attempts {
		if late.LateRoot == nil || job.Result != nil && !t.recallable(job) {
			continue
		}
		for _, a := range t.contradicted(job, late) {
			late.SinceMs = t.ClockMs() // the leader waits for its worker anew
			a.Gainsaid, job.LateRootHeeded = true, job.LateRootHeeded || a.Finishes == 0
			t.Worker(a.Worker).demote(a)
			if t.updateParties(job); job.Result != nil {
				t.recall(job)
			}
		}
	}
}

// contradicted returns the trusted runs that have stood in for a late attempt, and come to another root.
func (t *tx) contradicted(job *ledgerpb.Job, late *ledgerpb.Attempt) []*ledgerpb.Attempt {
	heard := func(a *ledgerpb.Attempt) bool {
		return a.Worker == late.Worker && game.Committed(a) && !game.Is(a, game.Finished)
	}
	if late.Excused || game.Refuted(late) || slices.ContainsFunc(job.Attempts, heard) {
		return nil
	}
	return slices.DeleteFunc(slices.Clone(job.Attempts), func(a *ledgerpb.Attempt) bool {
		if late.FinishedBy != 0 {
			return a.Id != late.FinishedBy || !game.Trusted(a) || bytes.Equal(late.Root, late.LateRoot)
		}
		return job.LateRootHeeded || !game.Trusted(a) || !game.Stands(job, a) || bytes.Equal(a.Root, late.LateRoot)
	})
}
