package ledger

import (
	"slices"

	ledgerpb "github.com/twinstep/twinstep/proto/twinstep/ledger"
)

// bypass lets a job go on without a late answer, while the question stays open. The worker is not penalised, so the
// leader may do this early. It is logged so that the next leader does not begin the wait again.
func (t *tx) bypass(c *ledgerpb.Bypass) {
	if h, ok := t.awaited(c.Attempt, c.Serial); ok {
		h.Bypassed = true
		t.reconsider(h.Job)
	}
}

// unresponsive reports whether a job has stopped counting on a's answers.
func unresponsive(a *ledgerpb.Attempt) bool { return a.Silent || a.Bypassed || a.Released }

// canDeliver reports whether a can be expected to hand over its output. It cannot
// while it waits in a dispute for a side that does not answer.
func (l *Ledger) canDeliver(job *ledgerpb.Job, a *ledgerpb.Attempt) bool {
	if d := disputeOf(Held{a, job}); d != nil {
		return !l.attempts[d.Left].Bypassed && !l.attempts[d.Right].Bypassed
	}
	return !unresponsive(a)
}

// HasOtherHolder reports whether the output that h is asked for could be had
// from another attempt, with nothing run again.
func (l *Ledger) HasOtherHolder(h Held) bool {
	return h.Purpose == delivery && slices.ContainsFunc(l.agreement(h.Job), available)
}
