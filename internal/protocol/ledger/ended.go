package ledger

import (
	"slices"

	"github.com/twinstep/twinstep/internal/protocol/game"
	ledgerpb "github.com/twinstep/twinstep/proto/twinstep/ledger"
)

// Three things keep a job open after it has its outcome, besides its disputes and recalls: a check that is still owed,
// a late run, and the search for a liar's opponent.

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

// A run that misses its deadline goes on. No job is accepted and no doubt is cleared without its root (package game).
// But a recall can be blocked, or can end because a lost output has come back, while such a run goes on.

// wantsLateRuns reports whether a run that ends after a job has ended could still matter.
func (t *tx) wantsLateRuns(job *ledgerpb.Job) bool {
	return game.Agreed(job) && !job.Alarm && !game.Replayed(job) && !t.Parked(job.Spec)
}

// hearLateRoots recalls an accepted job for which a late run has given another root, and reports whether the job
// is now recalled. So nobody is told that all is well while that root stands.
func (t *tx) hearLateRoots(job *ledgerpb.Job) bool {
	if !game.Agreed(job) || !hasLateChallenger(job) {
		return false
	}
	t.judgeInAbsence(job)
	t.recall(job)
	return Recalled(job)
}

func hasLateChallenger(job *ledgerpb.Job) bool {
	return slices.ContainsFunc(job.Attempts, func(a *ledgerpb.Attempt) bool { return a.Late && game.Stands(job, a) && !game.HoldsAccepted(job, a) })
}

// stopLateRuns lets a batch's accepted jobs close, so that a worker which never finishes
// cannot keep the batch from being cancelled or dropped.
func (t *tx) stopLateRuns(batch uint32) {
	for _, id := range t.OpenJobs() {
		if job := t.jobs[id]; id.Batch == batch && job != nil && !Undecided(job) && game.Agreed(job) {
			for _, a := range job.Attempts {
				if game.Granted(a) {
					t.takeBack(Held{a, job}, cancelled)
				}
			}
		}
	}
}

// A verdict takes a dispute, and a dispute takes two traces. If every holder of the accepted root has lost its own, a
// faulty machine that still answers would never be named, and would go on working. So the job is audited, and that replay is the
// other side. This happens once for a job, and nothing rests on it: the leader gives it up if no trusted worker takes it soon.

// seekOpponent begins that audit of a job that is about to close, if it needs one, and reports whether it did.
func (t *tx) seekOpponent(job *ledgerpb.Job) bool {
	accused := func(a *ledgerpb.Attempt) bool { return a.Refuted != nil && game.Available(a) }
	opponent := func(a *ledgerpb.Attempt) bool { return game.Stands(job, a) && game.Available(a) }
	if !slices.ContainsFunc(job.Attempts, accused) || slices.ContainsFunc(job.Attempts, opponent) ||
		job.OpponentFrom != 0 || recallPending(job) || game.Overturned(job) || !t.recallable(job) || !t.anyTrusted(job) {
		return false
	}
	job.Audited, job.AuditUnasked, job.OpponentFrom = true, true, t.Horizon()
	countAfresh(job)
	t.openRecall(job)
	return true
}

// SeeksOpponent reports whether a job is open for that audit alone.
func SeeksOpponent(job *ledgerpb.Job) bool {
	return Recalled(job) && job.OpponentFrom != 0 && job.Audited && job.AuditUnasked && !job.Doubted
}
