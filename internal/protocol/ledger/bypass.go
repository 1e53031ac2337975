package ledger

import (
	"slices"

	"github.com/twinstep/twinstep/internal/protocol/game"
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

// HasOtherHolder reports whether the output that h is asked for could be had
// from another attempt, with nothing run again.
func (l *Ledger) HasOtherHolder(h Held) bool {
	return h.Purpose == game.Delivering && slices.ContainsFunc(l.gameOf(h.Job).Agreement(), game.Available)
}
