package game

import (
	"slices"

	"github.com/twinstep/twinstep/internal/protocol/program"
	ledgerpb "github.com/twinstep/twinstep/proto/twinstep/ledger"
)

// This file has the events that give a result a reason for a recall (review.go), or take one back.

func (t Turn) recallable() bool { return Agreed(t.Job) && !t.Job.Alarm && t.Clerk.Checkable(t.Job) }

// Doubt has an accepted job checked by a third party, unless that could show nothing new.
func (t Turn) Doubt() {
	job := t.Job
	if yielding(job) {
		job.Since.Reason = uint32(ForDoubt)
		t.do(Reopen{})
	}
	// A job whose inputs are gone can never be cleared, so its recall waits for the operator.
	gone := Agreed(job) && !job.Alarm && !t.recallable() && t.Trust.NeedsVouching(job) && !Overturned(job)
	// A job may inherit an alarm while it is replayed. If the replay then differs, only this lets the recall end.
	replayed := Recalled(job) && ReviewedFor(job, forReplay)
	if (t.recallable() || gone || replayed) && !Doubted(job) && !t.clearedAlready() {
		obstruct(job, InputsGone, gone)
		t.raise(ForDoubt)
	}
}

// DoubtAtLeisure is Doubt for a result whose recall may wait for an idle slot.
func (t Turn) DoubtAtLeisure() {
	if !Doubted(t.Job) {
		if t.Doubt(); Doubted(t.Job) {
			t.Job.Since.Reason = uint32(atLeisure)
		}
	}
}

func yielding(job *Job) bool { return Doubted(job) && latestReason(job) == atLeisure }

// Yields reports whether such a recall has yet to begin, and has no other reason.
func (g Game) Yields() bool {
	job := g.Job
	return yielding(job) && Recalled(job) && g.review() == ForDoubt && recentDraws(job) == 0 && len(RecentAttempts(job)) == 0
}

// ReplayIfAlike reports whether all that vouch for an accepted result may err alike. It then has the job wait for a replay.
func (t Turn) ReplayIfAlike() bool {
	job := t.Job
	if !t.tooAlike(slices.DeleteFunc(slices.Clone(job.Attempts), func(a *Attempt) bool { return !HoldsAccepted(job, a) })) || !t.recallable() {
		return false
	}
	if requireReplay(job, replayAlike); Doubted(job) {
		t.Reopen() // it may be blocked
	}
	return true
}

// VoidReplay is for an attempt by a worker that has since been seen to drift. It reports whether an accepted result rests on that
// as its replay. It then has the job wait for another, since the replay may have taken the place of an honest worker's root.
func (t Turn) VoidReplay(a *Attempt) bool {
	if !Trusted(a) || program.KindOf(t.Job.Spec) == program.Executable || t.BelievedReplay() != nil || !t.recallable() {
		return false
	}
	requireReplay(t.Job, replayTrustInDoubt)
	t.Reopen()
	return true
}

// Audit has an accepted job replayed on a trusted worker, [ForAudit] or [ForOwnAudit]. One that has had a trusted replay is not replayed again.
func (t Turn) Audit(reason Review) {
	job := t.Job
	if !t.recallable() || has(job, func(a *Attempt) bool { return t.replays(a) && !failedAsWitness(job, a) }) {
		return
	}
	if !ReviewedFor(job, forReplay) || reason == ForAudit && (!ReviewedFor(job, ForAudit) || PhaseOf(job) == Blocked) {
		t.raise(reason)
	}
}

// CancelAudit gives up a check that was only asked for. Nobody can give up a recall that has another reason.
// A result that an exposed liar vouched for would then pass for a good one, in its own batch and in all
// that were built on it, and other jobs may wait for a lost output.
func (t Turn) CancelAudit() {
	if ReviewedFor(t.Job, ForAudit|ForOwnAudit) {
		t.dropReasons(forReplay)
		if t.Reopen(); t.review() == 0 {
			t.endReview()
		}
	}
}

// GiveUp ends the wait for a trusted worker. If a root is owed, a job with no result ends as unresolved, and a
// recall is blocked. The search for a liar's opponent is put off.
func (t Turn) GiveUp(c *ledgerpb.GiveUp) {
	switch job := t.Job; {
	case len(job.Attempts) != int(c.After) || job.Spec.Leg.GetNumber() != c.Leg:
	case SeeksOpponent(job):
		t.putOffSearch()
	default:
		// A job that has been tried so often that it wants a replay anyway is held up by its debts all the same.
		if wants := t.Wants(); wants.Has(Replay, MemberUnheard) || wants.Has(Replay, NoThirdParty) {
			obstruct(job, GivenUp, true)
			t.do(Reconsider{})
		}
	}
}

// TakeUp has a recall that was given up wait for a replay once more.
func (t Turn) TakeUp() {
	if t.Job.Obstacle == GivenUp && UnderReview(t.Job) {
		obstruct(t.Job, GivenUp, false)
		t.Reopen()
	}
}
