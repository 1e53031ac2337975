package ledger

import (
	"iter"
	"maps"
	"slices"

	"github.com/twinstep/twinstep/internal/protocol/game"
	"github.com/twinstep/twinstep/internal/protocol/trust"
	ledgerpb "github.com/twinstep/twinstep/proto/twinstep/ledger"
)

// Package game says what a job wants. This file says which workers meet a want.

// Wants returns all that an open job lacks or would take.
func (l *Ledger) Wants(job *ledgerpb.Job) game.Wants { return l.GameOf(job).Wants() }

// Meets reports whether a job wants a run that w may make.
func (l *Ledger) Meets(job *ledgerpb.Job, w *Worker) bool {
	return slices.ContainsFunc(l.Wants(job), func(want game.Want) bool { return l.meets(job, want, w) })
}

// MayInherit reports whether w may be given a job with no draw, in order to pay a debt.
func (l *Ledger) MayInherit(job *ledgerpb.Job, w *Worker) bool {
	return slices.ContainsFunc(l.Wants(job), func(want game.Want) bool { return want.Kind == game.Heir && l.meets(job, want, w) })
}

func (l *Ledger) meets(job *ledgerpb.Job, want game.Want, w *Worker) bool {
	switch party := w.Party(); want.Who {
	case game.Drawn:
		return want.Party == party
	case game.Anyone:
		return !w.Trusted && !l.GameOf(job).Barred(party) && !game.LeftOut(job, party, l.ClockMs())
	case game.Member:
		closed := game.WithID(job.Attempts, want.Attempt)
		return !w.Trusted && (closed == nil && want.Party == party || closed != nil && l.runner(w).SpeaksFor(closed)) && !game.LeftOut(job, party, l.ClockMs())
	case game.TrustedWorker:
		return trust.With(w.Worker, job.Spec) && !l.GameOf(job).Barred(party)
	}
	return false
}

// MayYetNeed reports whether a job that w can run may still want a run from w's party. The batches are the working ones
// in which some job fits w, and canRun says which do.
func (l *Ledger) MayYetNeed(w *Worker, fitting iter.Seq[*Batch], canRun func(*ledgerpb.Job) bool) bool {
	// A worker asks this with each of its orders, so no more jobs than this are searched. Among more, some are nearly sure to need it.
	const mostToSearch = 256
	for b := range fitting {
		if Starting(b.Batch) && b.Started < b.Jobs || len(l.jobs) > mostToSearch {
			return true
		}
	}
	searched := maps.Values(l.jobs)
	if len(l.jobs) > mostToSearch { // none of which fits, unless it has ended and is still owed a check
		if searched = maps.Keys(l.drawn[w.Party()]); len(l.drawn[w.Party()]) > mostToSearch {
			return false
		}
	}
	for job := range searched {
		if canRun(job) && l.takesUntrustedRuns(job) && (game.Undecided(job) && !l.GameOf(job).Barred(w.Party()) || l.Meets(job, w) && !w.Trusted) {
			return true
		}
	}
	return false
}

// AwaitsWorker reports whether a batch has a job that could be given a run, and has none under way.
func (l *Ledger) AwaitsWorker(b *Batch) bool {
	if Starting(b.Batch) && b.Started < b.Jobs {
		return true
	}
	for _, job := range b.open {
		if game.Undecided(job) && game.Quiet(job) && l.takesUntrustedRuns(job) {
			return true
		}
	}
	return false
}

func (l *Ledger) takesUntrustedRuns(job *ledgerpb.Job) bool {
	return !l.Parked(job.Spec) && !l.GameOf(job).HeldBack() && !game.AwaitsReplay(job)
}
