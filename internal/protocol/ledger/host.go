package ledger

import (
	"math/rand/v2"
	"slices"

	"github.com/twinstep/twinstep/internal/protocol/game"
	"github.com/twinstep/twinstep/internal/protocol/trace"
	ledgerpb "github.com/twinstep/twinstep/proto/twinstep/ledger"
	pb "github.com/twinstep/twinstep/proto/twinstep/v1"
)

// This file tells package game what it needs beyond a job's record. effects.go does what the game asks for.

func (l *Ledger) GameOf(job *ledgerpb.Job) game.Game {
	return game.Game{Job: job, Host: host{l}, Trust: l.fleet()}
}

func (t *tx) turn(job *ledgerpb.Job) game.Turn {
	return game.Turn{Game: t.GameOf(job), Clerk: clerk{t}}
}

// host implements [game.Host].
type host struct{ *Ledger }

func (l host) Batch(job *ledgerpb.Job) *ledgerpb.Batch { return l.batchOf(job) }

// Outline works only during Apply.
func (l host) Outline(job *ledgerpb.Job, c game.Commitment) trace.Outline {
	outline, _ := l.applying.Get(outlineKey(job, c))
	return outline
}

// clerk implements [game.Clerk].
type clerk struct{ *tx }

func (t clerk) Now() game.Now { return t.now() }

func (t *tx) now() game.Now {
	c := t.counters
	return game.Now{WallMs: t.nowMs, ClockMs: c.ClockMs, AccountsMs: max(t.nowMs, c.AccountsClosedMs), Attempt: t.Horizon(), Verdict: c.Verdict + 1, Statement: c.Statements}
}

func (t clerk) Chance() *rand.Rand { return t.rand }

func (t clerk) Leg(of *ledgerpb.Job, number uint32) *ledgerpb.Job {
	return t.findJob(legID(t.store, RunOf(of), number))
}

func (t clerk) Signed(job *ledgerpb.Job, a *ledgerpb.Attempt) *pb.Commitment {
	return readCommitment(t.store, Held{a, job})
}

func (t clerk) Checkable(job *ledgerpb.Job) bool { return Checkable(t.store, job) }

func (t clerk) SearchWaits(job *ledgerpb.Job) bool { return t.searchWaits(job) }

// HasOtherHolder reports whether the output that h is asked for could be had
// from another attempt, with nothing run again.
func (l *Ledger) HasOtherHolder(h Held) bool {
	return h.Purpose == game.Delivering && slices.ContainsFunc(l.GameOf(h.Job).Agreement(), game.Available)
}
