package ledger

import (
	"github.com/twinstep/twinstep/internal/protocol/game"
	ledgerpb "github.com/twinstep/twinstep/proto/twinstep/ledger"
	pb "github.com/twinstep/twinstep/proto/twinstep/v1"
)

// These are package game's, under the names by which the ledger's readers know them.

const (
	// Referee is [game.Referee].
	Referee = game.Referee
	// MaxLegs is [game.MaxLegs].
	MaxLegs = game.MaxLegs
	// MaxHintsGiven is [game.MaxHintsGiven].
	MaxHintsGiven = game.MaxHintsGiven
)

// RunSpec is [game.RunSpec].
func RunSpec(job *ledgerpb.Job) *pb.Spec { return game.RunSpec(job) }

// Recalled is [game.Recalled].
func Recalled(job *ledgerpb.Job) bool { return game.Recalled(job) }

// Undecided is [game.Undecided].
func Undecided(job *ledgerpb.Job) bool { return game.Undecided(job) }

// SeeksOpponent is [game.SeeksOpponent].
func SeeksOpponent(job *ledgerpb.Job) bool { return game.SeeksOpponent(job) }

// IsEarlierLeg is [game.IsEarlierLeg].
func IsEarlierLeg(job *ledgerpb.Job) bool { return game.IsEarlierLeg(job) }

// Spent is [game.Spent].
func Spent(h Held) bool { return game.Spent(h.Job, h.Attempt) }

// HeldMs is [game.HeldMs].
func (h Held) HeldMs() int64 { return game.HeldMs(h.Job, h.Attempt) }

// WantsHint is [game.WantsHint].
func (h Held) WantsHint() bool { return game.WantsHint(h.Job, h.Attempt) }

// TakesHint is [game.TakesHint].
func (h Held) TakesHint(hint *pb.Hint) bool { return game.TakesHint(h.Job, h.Attempt, hint) }

// HeldBack is [game.Game.HeldBack].
func (l *Ledger) HeldBack(job *ledgerpb.Job) bool { return l.gameOf(job).HeldBack() }

// Barred is [game.Game.Barred].
func (l *Ledger) Barred(job *ledgerpb.Job, party string) bool { return l.gameOf(job).Barred(party) }

// Yields is [game.Game.Yields].
func (l *Ledger) Yields(job *ledgerpb.Job) bool { return l.gameOf(job).Yields() }

// LeftOut is [game.LeftOut], now.
func (l *Ledger) LeftOut(job *ledgerpb.Job, party string) bool {
	return game.LeftOut(job, party, l.ClockMs())
}

// RestsAfterRepeats is [game.RestsAfterRepeats], now.
func (l *Ledger) RestsAfterRepeats(job *ledgerpb.Job, party string) bool {
	return game.RestsAfterRepeats(job, party, l.ClockMs())
}
