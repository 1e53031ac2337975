package ledger

import (
	"github.com/twinstep/twinstep/internal/protocol/game"
	"github.com/twinstep/twinstep/internal/protocol/trust"
	ledgerpb "github.com/twinstep/twinstep/proto/twinstep/ledger"
	pb "github.com/twinstep/twinstep/proto/twinstep/v1"
)

// This file applies what package trust says of a worker's word.

func (l *Ledger) fleet() trust.Fleet { return trust.Fleet{Roster: l.Roster} }

// believedAgreement returns the attempts on whose word a job may be accepted. If they may all err alike, it has the job wait for a replay instead.
func (t *tx) believedAgreement(job *ledgerpb.Job) []*ledgerpb.Attempt {
	// Marks are read afresh until a replay has begun. Otherwise two marked workers could queue any number of replays before the first had ended.
	job.NeedsReplay, job.AllMarked = job.NeedsReplay || job.AllMarked && game.Replaying(job), false
	switch vouchers := t.gameOf(job).Agreement(); {
	case t.fleet().MayErrAlike(job, vouchers):
		job.NeedsReplay = true
	case t.fleet().AllMarked(job, vouchers):
		job.AllMarked = true
	default:
		return vouchers
	}
	return nil
}

// tested records an admission test. A failure may take the trust from the worker's replays in jobs that are still undecided.
func (t *tx) tested(c *ledgerpb.Tested) {
	t.edit.Tested(c)
	if w := t.Worker(c.Worker); w != nil && w.Trusted && !c.Passed && !c.Unfinished {
		t.review(w.Id)
	}
}

// formerReferee is the owner of a pool's replay that has lost its trust. No real owner can have such a name.
const formerReferee = Referee + " (barred)"

// demote makes an ordinary run of a replay that has lost its trust, so that it overrules no root and stands in for nobody.
// It counts as its owner's run. The pool has no other owner, so its run counts for nobody.
func (w *Worker) demote(a *ledgerpb.Attempt) {
	if a.Owner = w.Owner; w.Owner == Referee {
		a.Owner = formerReferee
	}
}

func (t *tx) raise(w *Worker, horizon *uint64, to uint64) {
	if *horizon < to {
		*horizon = to
		t.dirtyWorkers.add(w)
	}
}

// doubtRuns is for a worker that is found wrong. It reaches every run that the worker has been given, in jobs with no result too.
func (t *tx) doubtRuns(w *Worker) {
	if w.VouchedBefore != 0 {
		w.VouchedBefore = 0
		t.dirtyWorkers.add(w)
	}
	if t.raise(w, &w.SoundFrom, t.Horizon()); w.Trusted {
		t.review(w.Id)
	}
}

// takeAction does to a worker what the operator has asked for.
func (t *tx) takeAction(c *ledgerpb.TakeAction) {
	w := t.Worker(c.Worker)
	if w == nil {
		return
	}
	wasTrusted, wasConvicted := w.Trusted, w.Hold == pb.Hold_HOLD_CONVICTED
	if t.edit.TakeAction(c); w.Trusted && !wasTrusted {
		t.raise(w, &w.ReplaysFrom, t.Horizon())
		// The leader cannot tell whether it could run these, since nobody is tested on the program of a blocked recall.
		for _, id := range ReadGivenUp(t.store) {
			t.takeUpAgain(id)
		}
	}
	t.news.inputs = t.news.inputs || c.Action == pb.Action_ACTION_VOUCH || c.Action == pb.Action_ACTION_REINSTATE
	if c.Action == pb.Action_ACTION_VOUCH && w.Faults == c.Faults {
		for _, m := range append(w.OtherNamesEver(), w.Member) {
			t.raise(t.Worker(m.Id), &m.VouchedBefore, t.Horizon())
		}
	}
	if c.Action == pb.Action_ACTION_REINSTATE && w.Faults == c.Faults {
		w.ConfirmsFrom = min(w.ConfirmsFrom, t.Horizon())
		if wasConvicted { // a repair says nothing for what it ran before
			w.ConfirmsFrom = t.Horizon()
		}
	}
}
