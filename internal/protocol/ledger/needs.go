package ledger

import (
	"slices"

	"github.com/twinstep/twinstep/internal/protocol/game"
	"github.com/twinstep/twinstep/internal/protocol/trust"
	ledgerpb "github.com/twinstep/twinstep/proto/twinstep/ledger"
)

const (
	// A job that has lost many draws makes up for them this many at a time.
	maxChecksAtOnce = 2
	// A job that lacks more checks than this may never catch up, because parties with most of the weight keep
	// failing it. It is offered to a trusted replay. A minority is very unlikely to win so many draws in a row, so
	// it cannot cause that.
	maxChecksLacking = 5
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

// Needs returns what a job lacks, if every run that it waits for goes well.
func (l *Ledger) Needs(job *ledgerpb.Job) Need {
	switch {
	case job.Result == nil:
		return l.withDebts(job, l.runsLacking(job))
	case len(l.stillChecked(job)) > 0 && len(game.Unheard(job)) > 0 && !game.Replaying(job):
		return Need{Replay: true, Hearing: true}
	case job.WantsOpponent && !game.Replaying(job):
		return Need{Replay: true, Background: true}
	}
	return l.recallNeeds(job)
}

// takesRuns reports whether another party may be given a job. The leader does not ask for that while a member is
// unheard, but nothing rests on its not doing so.
func (l *Ledger) takesRuns(job *ledgerpb.Job) bool {
	if job.Result == nil {
		return l.runsLacking(job).Runs > 0
	}
	need := l.recallNeeds(job)
	return need.Runs > 0 || need.Hearing
}

// runsLacking is Needs for a job with no result, as if nobody were unheard.
func (l *Ledger) runsLacking(job *ledgerpb.Job) Need {
	if l.Parked(job.Spec) || l.HeldBack(job) {
		return Need{}
	}
	if game.AwaitsReplay(job) {
		return Need{Replay: !game.Replaying(job)}
	}
	vouchers, lacking := l.gameOf(job).Vouchers(), 1
	for _, a := range vouchers {
		same := slices.DeleteFunc(slices.Clone(vouchers), func(b *ledgerpb.Attempt) bool { return game.Differ(a, b) })
		checks := l.gameOf(job).ChecksLacking(same)
		// Agreement is no use unless one of those who agree can hand over the output.
		if checks <= 0 && game.CanDeliver(job, a) {
			return Need{}
		}
		if len(same) == len(vouchers) {
			lacking = max(lacking, checks)
		}
	}
	switch bothAtOnce := l.options(job).GetBothAtOnce(); {
	case bothAtOnce && len(vouchers) == 0:
		lacking = 2
	case !bothAtOnce && len(vouchers) > 0 && game.Opposed(job, vouchers[0]) && game.Busy(job):
		lacking = 0 // the referee is about to say which root is worth checking
	case replayInQuestion(job):
		lacking = 0
	}
	// Liars and give-backs can use up a job's attempts without any draw counting as missed, and so
	// can lapses its draws.
	stuck := (lacking > maxChecksLacking || muchTried(job) || game.LiarIsBack(job)) && !game.Replayed(job)
	if halfSpent := len(job.Attempts) >= game.MaxAttempts/2 || len(job.Draws) >= game.MaxDraws/2; stuck && halfSpent && l.anyTrusted(job) {
		lacking = 0 // or the job could be given up before its replay has ended
	}
	return Need{Runs: max(0, min(lacking, maxChecksAtOnce)-game.ExpectedRuns(job)), Replay: stuck && !game.Replaying(job)}
}

// replayInQuestion reports whether a replay that overrules more than a pair's roots owes an answer. Until it gives that
// or falls silent, it would overrule further runs too, and short ones would use up the job's attempts.
func replayInQuestion(job *ledgerpb.Job) bool {
	return slices.ContainsFunc(job.Attempts, func(replay *ledgerpb.Attempt) bool {
		overruled := func(a *ledgerpb.Attempt) bool { return game.Committed(a) && !game.Refuted(a) && game.Differ(a, replay) }
		return game.Trusted(replay) && game.Stands(job, replay) && game.Awaited(replay) && game.Count(job.Attempts, overruled) > 2
	})
}

// muchTried reports whether untrusted workers have had so many goes at a job, or at its latest recall, that a trusted one should.
func muchTried(job *ledgerpb.Job) bool {
	attempts := game.RecentAttempts(job)
	timeouts := game.Count(attempts, func(a *ledgerpb.Attempt) bool { return a.State == TimedOut })
	return max(len(attempts), game.RecentDraws(job)) >= maxAttemptsBeforeReplay || timeouts >= maxTimeoutsBeforeReplay
}

// Barred reports whether a run by a party would add nothing to a job, because it, or a
// party that it may not check, already has an attempt that counts.
func (l *Ledger) Barred(job *ledgerpb.Job, party string) bool {
	return l.barredFromRecall(job, party) || slices.ContainsFunc(job.Attempts, func(a *ledgerpb.Attempt) bool {
		return !l.Independent(a.Party, party) && (game.UnderWay(a) || l.gameOf(job).Vouches(a) && !game.Unresponsive(a))
	})
}

// hasFreePlace reports whether w may be given a job although its party was not drawn.
func (l *Ledger) hasFreePlace(job *ledgerpb.Job, w *Worker) bool {
	switch {
	case !Undecided(job) && !job.WantsOpponent && len(l.stillChecked(job)) == 0, l.lacksInput(job), l.Barred(job, w.Party()):
		return false
	case w.Trusted:
		return trust.With(w.Worker, job.Spec)
	}
	return job.Result == nil && len(l.Checkable(job)) == 0 && l.takesRuns(job) && !l.leftOut(job, w.Party())
}
