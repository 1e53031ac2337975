package ledger

import (
	"slices"

	"github.com/twinstep/twinstep/internal/protocol/game"
	ledgerpb "github.com/twinstep/twinstep/proto/twinstep/ledger"
)

// Two things keep a job open after it has its outcome, besides its disputes and recalls: a check that is still owed,
// and the search for a liar's opponent.

// stillChecked returns the debts of a job if it has ended with no root, and they can be paid.
func (l *Ledger) stillChecked(job *ledgerpb.Job) []game.Debt {
	if job.Result == nil || game.Agreed(job) || l.Parked(job.Spec) {
		return nil
	}
	return game.Debts(job)
}

// settleUnended is settle for a job that has ended with no root.
func (t *tx) settleUnended(job *ledgerpb.Job) {
	t.stopNeedlessRuns(job)
	if !slices.ContainsFunc(job.Draws, func(d *ledgerpb.Draw) bool { return d.Checks != 0 }) && !job.StoodIn {
		return // no root was a gamble
	}
	t.openDisputes(job)
	t.judgeInAbsence(job)
	if !game.Idle(job) {
		return
	}
	for _, a := range job.Attempts {
		if game.Stands(job, a) && !game.Opposed(job, a) {
			t.refuteOverruled(job, a)
			t.exposeFalseDrift(Held{a, job})
		}
	}
}

// A verdict takes a dispute, and a dispute takes two traces. If every holder of the accepted root has lost its own, a
// faulty machine that still answers would never be named, and would go on working. So the job is audited, and that replay is the
// other side, or the witness against one that does not answer. Nothing rests on it: the leader gives it up if no trusted worker takes it soon.

// A job that has this many roots of trusted workers is not audited for one more.
const maxOpponents = 4

// seekOpponent begins that audit of a job, if it needs one, and reports whether it did.
func (t *tx) seekOpponent(job *ledgerpb.Job) bool {
	if !t.lacksOpponent(job) || !t.maySeekOpponent(job) || recallPending(job) || game.Overturned(job) && !t.lacksWitness(job) || !t.replayable(job) || !t.anyTrusted(job) {
		return false
	}
	job.Audited, job.AuditUnasked, job.OpponentFrom = true, true, t.Horizon()
	countAfresh(job)
	t.openRecall(job)
	return true
}

// maySeekOpponent reports whether a job has had no such audit, or the witness that the last one brought is lost. So to give one up is final.
func (t *tx) maySeekOpponent(job *ledgerpb.Job) bool {
	lost := func(a *ledgerpb.Attempt) bool { return game.Trusted(a) && a.Id >= job.OpponentFrom && a.Silent }
	replays := game.Count(job.Attempts, func(a *ledgerpb.Attempt) bool { return game.Trusted(a) && game.Committed(a) })
	return replays < maxOpponents && (job.OpponentFrom == 0 || slices.ContainsFunc(job.Attempts, lost) && t.lacksWitness(job))
}

// replayable is recallable, or that a job ran rightly and only inherited its alarm. The start of such a leg may be gone for good.
func (t *tx) replayable(job *ledgerpb.Job) bool {
	return t.recallable(job) || game.Agreed(job) && !game.Overturned(job) && job.Spec.Leg == nil && Checkable(t.store, job)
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

// SeeksOpponent reports whether a job is open for that audit alone.
func SeeksOpponent(job *ledgerpb.Job) bool {
	return Recalled(job) && job.OpponentFrom != 0 && job.Audited && job.AuditUnasked && !job.Doubted
}
