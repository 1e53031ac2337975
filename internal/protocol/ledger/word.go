package ledger

import (
	"math"

	"github.com/twinstep/twinstep/internal/protocol/game"
	ledgerpb "github.com/twinstep/twinstep/proto/twinstep/ledger"
	pb "github.com/twinstep/twinstep/proto/twinstep/v1"
)

// A worker's standing can come back, but that must not bring back its word on what it ran before. So its record has
// four horizons. An attempt from before one has lost one kind of credit. Its root still blocks every other.
//
//	vouches_from_key  to vouch                the worker has been barred since, and that key may be a thief's
//	replays_from      to be a trusted replay  the worker has been barred or untrusted since
//	confirms_from     to end a recall         the worker has been exposed since, or had yet to get its verdict
//	believed_from     to satisfy a report     the worker has been convicted, quarantined or suspended since

// noAttempt is a horizon above every attempt, past or future.
const noAttempt = math.MaxUint64

// StillTrusted reports whether an attempt by this worker was a trusted replay, and still counts as one.
func StillTrusted(w *ledgerpb.Worker, job *ledgerpb.Job, a *ledgerpb.Attempt) bool {
	return game.Trusted(a) && a.Id >= w.ReplaysFrom && TrustedWith(w, job.Spec)
}

// MayConfirm reports whether an attempt by this worker can end a recall, as far as these horizons go.
func MayConfirm(w *ledgerpb.Worker, job *ledgerpb.Job, a *ledgerpb.Attempt) bool {
	return StillTrusted(w, job, a) || !game.Trusted(a) && a.Id >= w.ConfirmsFrom && !disowned(w, a)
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

// disowned reports whether an attempt no longer speaks for its worker.
func disowned(w *ledgerpb.Worker, a *ledgerpb.Attempt) bool {
	return a.KeyChanges < w.VouchesFromKey || w.Owner == Referee && a.Id < w.ReplaysFrom
}

func (t *tx) raise(w *Worker, horizon *uint64, to uint64) {
	if *horizon < to {
		*horizon = to
		t.dirtyWorkers.add(w)
	}
}

// takeAction does to a worker what the operator has asked for.
func (t *tx) takeAction(c *ledgerpb.TakeAction) {
	w := t.Worker(c.Worker)
	if w == nil {
		return
	}
	wasTrusted, wasConvicted := w.Trusted, w.Hold == pb.Hold_HOLD_CONVICTED
	wasQuarantined := w.Hold == pb.Hold_HOLD_QUARANTINED
	if t.edit.TakeAction(c); w.Trusted && !wasTrusted {
		t.raise(w, &w.ReplaysFrom, t.Horizon())
		// The leader cannot tell whether it could run these, since nobody is tested on the program of a blocked recall.
		for _, id := range ReadGivenUp(t.store) {
			t.takeUpAgain(id)
		}
	}
	if c.Action == pb.Action_ACTION_REINSTATE && w.Faults == c.Faults {
		w.ConfirmsFrom = min(w.ConfirmsFrom, t.Horizon())
		if wasConvicted { // the operator has seen the evidence, and believes it all the same
			w.ConfirmsFrom = 0
		}
		if wasConvicted || wasQuarantined && w.Drifts > 0 {
			t.giveUpBacklog(w)
		}
	}
}
