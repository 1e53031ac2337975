package ledgertest

import (
	"github.com/twinstep/twinstep/internal/protocol/game"
	ledgerpb "github.com/twinstep/twinstep/proto/twinstep/ledger"
)

// A Need sums up the wants that a job waits for, as one value that a test can compare.
type Need struct {
	// Runs on untrusted workers, for which nobody has been drawn.
	Runs int
	// A run on a trusted one. Its class may be [game.Spare] or [game.Patient].
	Replay, Background, Hearing bool
}

// NeedOf returns that of some wants.
func NeedOf(wants game.Wants) Need {
	class := wants.Replay().Class
	return Need{Runs: wants.Runs(), Replay: class > game.Optional, Background: class == game.Spare, Hearing: class == game.Patient}
}

// Needs returns that of a job.
func (t *Table) Needs(job *ledgerpb.Job) Need { return NeedOf(t.Wants(job)) }
