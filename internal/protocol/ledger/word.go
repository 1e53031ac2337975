package ledger

import (
	"github.com/twinstep/twinstep/internal/protocol/trust"
	ledgerpb "github.com/twinstep/twinstep/proto/twinstep/ledger"
	pb "github.com/twinstep/twinstep/proto/twinstep/v1"
)

// This file applies what package trust says of a worker's word.

func (l *Ledger) fleet() trust.Fleet { return trust.Fleet{Roster: l.Roster} }

// tested records an admission test. A failure may take the trust from the worker's replays in jobs that are still undecided.
func (t *tx) tested(c *ledgerpb.Tested) {
	t.edit.Tested(c)
	if w := t.Worker(c.Worker); w != nil && w.Trusted && !c.Passed && !c.Unfinished {
		t.review(w.Id)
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
