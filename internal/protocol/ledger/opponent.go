package ledger

import (
	"slices"

	"github.com/twinstep/twinstep/internal/protocol/game"
	ledgerpb "github.com/twinstep/twinstep/proto/twinstep/ledger"
)

// A verdict takes two traces: the accused's, and that of an opponent, who disputes with it or is the witness against it.
// Without one, a faulty machine would go on working. So there is one rule:
//
//	A job that has ended is owed a trusted replay for as long as that would bring a refuted attempt to its verdict.
//
// It does not matter how the job has ended, and nobody can cancel that replay. If the job has a result that is not refuted,
// the replay could differ from it, and so is an audit. No result rests on the replay. So if no trusted worker takes it soon, the
// search is put off: the job closes, keeps its claims, and opens again when one is free. See journal/owed-opponents.md.

const (
	// A hostile program can silence every witness, so a job with this many roots of trusted workers gets no more.
	maxOpponents = 4
	// A trusted worker may seem free and yet never take the job, whose batch must become whole all the same.
	maxPutOff = 4
)

// owedOpponent is that rule, for a job that can still be run.
func (t *tx) owedOpponent(job *ledgerpb.Job) bool {
	return t.lacksOpponent(job) && replaysFrom(job, 0) < maxOpponents && job.OpponentPutOff < maxPutOff && Checkable(t.store, job)
}

func replaysFrom(job *ledgerpb.Job, attempt uint64) int {
	return game.Count(job.Attempts, func(a *ledgerpb.Attempt) bool { return game.Trusted(a) && game.Committed(a) && a.Id >= attempt })
}

func (t *tx) lacksOpponent(job *ledgerpb.Job) bool {
	unopposed := func(accused *ledgerpb.Attempt) bool {
		opponent := func(a *ledgerpb.Attempt) bool {
			return game.Stands(job, a) && game.Callable(a) && t.gameOf(job).MayDispute(a, accused)
		}
		return accused.Refuted != nil && game.Available(accused) && game.Culprit(job, accused) == accused && !slices.ContainsFunc(job.Attempts, opponent)
	}
	return slices.ContainsFunc(job.Attempts, unopposed) || t.lacksWitness(job)
}

// sought reports whether an attempt is a replay of its job's latest search.
func sought(job *ledgerpb.Job, a *ledgerpb.Attempt) bool {
	return job.OpponentFrom != 0 && game.Trusted(a) && a.Id >= job.OpponentFrom
}

// searchedInVain reports whether a job has had a search that ended by itself, and not because its witness was lost, wrong or barred. Another would end alike.
func (t *tx) searchedInVain(job *ledgerpb.Job) bool {
	lost := func(a *ledgerpb.Attempt) bool {
		return sought(job, a) && (a.Silent || !t.replays(job, a))
	}
	return job.OpponentFrom != 0 && !(slices.ContainsFunc(job.Attempts, lost) && t.lacksWitness(job))
}

// seekOpponent begins the search, if a job is owed one now, and reports whether it did.
func (t *tx) seekOpponent(job *ledgerpb.Job) bool {
	if !t.owedOpponent(job) || t.searchedInVain(job) || t.isPutOff(job) || recallPending(job) {
		return false
	}
	audit := t.auditable(job)
	if !audit && job.StartFreed { // only a recall has the start of a leg computed again
		return false
	}
	if !t.anyTrusted(job) || t.Parked(job.Spec) {
		t.store.Set(putOff.key().job(IDOf(job)), nil)
		return false
	}
	job.OpponentFrom = t.Horizon()
	if audit {
		job.Audited, job.AuditUnasked = true, true
		countAfresh(job)
		t.openRecall(job)
	} else {
		job.AttemptsBeforeRecall, job.DrawsBeforeRecall = uint32(len(job.Attempts)), uint32(len(job.Draws))
		t.borrowInputs(job)
		t.setWantsOpponent(job, true)
	}
	return true
}

// auditable is recallable, or that a job has only inherited its alarm. The start of such a leg may be gone for good.
func (t *tx) auditable(job *ledgerpb.Job) bool {
	return t.recallable(job) || game.Agreed(job) && !game.Overturned(job) && job.Spec.Leg == nil
}

// auditsForOpponent reports whether a job's audit has no other purpose.
func auditsForOpponent(job *ledgerpb.Job) bool {
	return Recalled(job) && job.OpponentFrom != 0 && job.Audited && job.AuditUnasked && !job.Doubted
}

// SeeksOpponent reports whether a job is open for that search alone.
func SeeksOpponent(job *ledgerpb.Job) bool { return job.WantsOpponent || auditsForOpponent(job) }

// ReadRechecking reports whether a batch has an open recall that is more than such a search.
func ReadRechecking(r Reader, batch uint32) bool {
	for id, recall := range ReadPendingRecalls(r, batch) {
		if !recall.Blocked && !SeeksOpponent(ReadJob(r, id)) {
			return true
		}
	}
	return false
}

func (t *tx) setWantsOpponent(job *ledgerpb.Job, wants bool) {
	b := t.batches[job.Batch]
	if job.WantsOpponent {
		b.WantedOpponents--
	}
	if job.WantsOpponent = wants; wants {
		b.WantedOpponents++
	}
	t.dirtyBatches.add(b)
}

// settleOpponent ends a search that is no audit, once it has its replay or can have none.
func (t *tx) settleOpponent(job *ledgerpb.Job) {
	switch {
	case !job.WantsOpponent:
	case replaysFrom(job, job.OpponentFrom) > 0 || !game.MayReplay(job) || game.Exhausted(job):
		t.setWantsOpponent(job, false)
		t.stopNeedlessRuns(job)
	case !t.lacksOpponent(job) || t.Parked(job.Spec):
		t.forgetSearch(job)
		t.stopNeedlessRuns(job)
	}
}

// forgetSearch leaves a job as if its search had not begun.
func (t *tx) forgetSearch(job *ledgerpb.Job) {
	job.Audited, job.AuditUnasked, job.OpponentFrom = false, false, 0
	t.setWantsOpponent(job, false)
}

func (t *tx) putOffSearch(job *ledgerpb.Job) {
	job.OpponentPutOff++
	t.forgetSearch(job)
	t.store.Set(putOff.key().job(IDOf(job)), nil)
	t.callOff(job)
}

func (t *tx) isPutOff(job *ledgerpb.Job) bool {
	_, listed := t.store.Get(putOff.key().job(IDOf(job)))
	return listed
}

// resumeSearch has a job settled afresh, if its search was put off.
func (t *tx) resumeSearch(job *ledgerpb.Job) {
	if job != nil && t.isPutOff(job) {
		t.store.Delete(putOff.key().job(IDOf(job)))
		if !judgedByOutput(job) && Checkable(t.store, job) {
			t.reopen(job)
		}
	}
}
