package ledger

import (
	"slices"

	"github.com/twinstep/twinstep/internal/protocol/game"
	ledgerpb "github.com/twinstep/twinstep/proto/twinstep/ledger"
)

// One flipped bit recalls all that a machine has ever vouched for. The recalls of earlier nights yield: the leader puts off
// their draws until slots are idle. That is all that differs. Such a result counts as recalled from the start, and the draw is the usual one.

// nightOf returns the time before which a batch must have ended, for the recalls of a finding to yield. That is when
// the wrong root was committed, since its worker can put the verdict off. Nothing yields once a wrong root has been accepted.
func nightOf(found Held) int64 {
	if slices.Contains(game.TakersOfResult(found.Job), found.Attempt) {
		return 0
	}
	return found.CommittedAt.GetClockMs()
}

func endedBefore(b *ledgerpb.Batch, nightMs int64) bool {
	return b != nil && !Running(b) && b.EndedClockMs < nightMs
}

// ofTonight returns a pick for recallFrom, which itself recalls the results of earlier nights.
func (t *tx) ofTonight(nightMs int64) func(Held) bool {
	return func(h Held) bool {
		if !endedBefore(t.batchRecord(h.Job.Batch), nightMs) {
			return true
		}
		t.turn(h.Job).DoubtAtLeisure()
		return false
	}
}

// MayBeWonGamble reports whether the root that was checked for a job's result came from a worker that has since been found wrong.
func (l *Ledger) MayBeWonGamble(job *ledgerpb.Job) bool {
	found := func(a *ledgerpb.Attempt) bool {
		w := l.Worker(a.Worker)
		return w.Barred() || a.Id < max(w.ConfirmsFrom, w.SoundFrom)
	}
	return slices.ContainsFunc(job.Attempts, func(a *ledgerpb.Attempt) bool {
		return a.VouchedAs != "" && game.AnyTaker(job, a, found) && wasChecked(Held{a, job})
	})
}
