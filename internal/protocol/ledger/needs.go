package ledger

import (
	"github.com/twinstep/twinstep/internal/protocol/game"
	ledgerpb "github.com/twinstep/twinstep/proto/twinstep/ledger"
)

// A Need is the attempts that a job lacks.
type Need struct {
	// Runs on untrusted workers.
	Runs int
	// A run on a trusted one.
	Replay bool
	// The replay is only for an audit, so every other replay goes ahead of it.
	Background bool
	// The replay is only for a member of the pair that is unheard, so the leader may first wait for that member.
	Hearing bool
}

// Needs sums up a job's wants.
func (l *Ledger) Needs(job *ledgerpb.Job) Need {
	wants := l.Wants(job)
	class := wants.Replay().Class
	return Need{Runs: wants.Runs(), Replay: class > game.Optional, Background: class == game.Spare, Hearing: class == game.Patient}
}

// LacksThirdParty reports whether a recall with this need waits for an idle trusted worker, since no party could make it.
func LacksThirdParty(job *ledgerpb.Job, need Need) bool {
	return need.Background && Recalled(job) && !job.Audited && !job.WantsOpponent && !judgedByOutput(job)
}
