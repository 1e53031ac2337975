package ledger

import (
	"iter"

	"github.com/twinstep/twinstep/internal/protocol/game"
	ledgerpb "github.com/twinstep/twinstep/proto/twinstep/ledger"
)

// This file keeps the lists of the recalls that are pending (game/review.go), and of the searches for an opponent that are put off.

func (t *tx) listRecall(job *ledgerpb.Job, pending *ledgerpb.PendingRecall) {
	if k := pendingRecalls.key().job(IDOf(job)); pending != nil {
		t.restOn(job)
		put(t.store, k, pending)
	} else {
		t.store.Delete(k)
	}
}

// ReadPendingRecalls yields the recalls that are open or blocked, in one batch or, if
// that is zero, in all.
func ReadPendingRecalls(r Reader, batch uint32) iter.Seq2[JobID, *ledgerpb.PendingRecall] {
	prefix := pendingRecalls.within(batch)
	return func(yield func(JobID, *ledgerpb.PendingRecall) bool) {
		for k, data := range r.Scan(prefix, prefix.end()) {
			if !yield(lastJobID(k), decode[ledgerpb.PendingRecall](k, data)) {
				return
			}
		}
	}
}

// ReadRechecking reports whether a batch has an open recall that is more than the search for an opponent.
func ReadRechecking(r Reader, batch uint32) bool {
	for id, recall := range ReadPendingRecalls(r, batch) {
		if !recall.Blocked && !game.SeeksOpponent(ReadJob(r, id)) {
			return true
		}
	}
	return false
}

func (t *tx) audit(c *ledgerpb.Audit) {
	reason := game.ForAudit
	if c.Unasked {
		reason = game.ForOwnAudit
	}
	for _, index := range c.Jobs {
		if job := t.findJob(JobID{c.Batch, index}); job != nil {
			t.turn(job).Audit(reason)
		}
	}
}

func (t *tx) cancelAudits(batch uint32) {
	for _, id := range readJobIDs(t.store, pendingRecalls.key().u32(batch)) {
		t.turn(t.findJob(id)).CancelAudit()
	}
}

func (t *tx) giveUp(c *ledgerpb.GiveUp) {
	if id := (JobID{c.Batch, c.Index}); c.TakeBack {
		t.takeUpAgain(id)
	} else if job := t.jobs[id]; job != nil {
		t.turn(job).GiveUp(c)
	}
}

// ReadGivenUp returns the recalls, and the searches for an opponent, whose wait for a trusted worker was given up.
func ReadGivenUp(r Reader) (ids []JobID) {
	for id, recall := range ReadPendingRecalls(r, 0) {
		if recall.Obstacle == game.GivenUp {
			ids = append(ids, id)
		}
	}
	return append(ids, readJobIDs(r, putOff.key())...)
}

// takeUpAgain has such a job wait for a replay once more. If none can be had, the leader gives it up again.
func (t *tx) takeUpAgain(id JobID) {
	job := t.findJob(id)
	if job == nil {
		return
	}
	if t.searchWaits(job) {
		t.store.Delete(putOff.key().job(id))
		t.turn(job).ResumeSearch()
	}
	t.turn(job).TakeUp()
}

func (t *tx) searchWaits(job *ledgerpb.Job) bool {
	_, listed := t.store.Get(putOff.key().job(IDOf(job)))
	return listed
}
