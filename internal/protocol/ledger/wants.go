package ledger

import (
	"slices"

	"github.com/twinstep/twinstep/internal/protocol/game"
	"github.com/twinstep/twinstep/internal/protocol/trust"
	ledgerpb "github.com/twinstep/twinstep/proto/twinstep/ledger"
)

// Package game says what a job wants. This file says which workers meet a want.

// Wants returns all that an open job lacks or would take.
func (l *Ledger) Wants(job *ledgerpb.Job) game.Wants { return l.gameOf(job).Wants() }

// Meets reports whether a job wants a run that w may make.
func (l *Ledger) Meets(job *ledgerpb.Job, w *Worker) bool {
	return slices.ContainsFunc(l.Wants(job), func(want game.Want) bool { return l.meets(job, want, w) })
}

func (l *Ledger) meets(job *ledgerpb.Job, want game.Want, w *Worker) bool {
	switch party := w.Party(); want.Who {
	case game.Drawn:
		return want.Party == party
	case game.Anyone:
		return !w.Trusted && !l.Barred(job, party) && !l.leftOut(job, party)
	case game.Member:
		closed := game.WithID(job.Attempts, want.Attempt)
		return !w.Trusted && (closed == nil && want.Party == party || closed != nil && game.SameMember(closed, l.attemptBy(w))) && !l.leftOut(job, party)
	case game.TrustedWorker:
		return trust.With(w.Worker, job.Spec) && !l.Barred(job, party)
	}
	return false
}
