package schedule

import (
	"slices"
	"time"

	"github.com/twinstep/twinstep/internal/protocol/content"
	"github.com/twinstep/twinstep/internal/protocol/game"
	"github.com/twinstep/twinstep/internal/protocol/ledger"
	"github.com/twinstep/twinstep/internal/protocol/program"
	"github.com/twinstep/twinstep/internal/protocol/resources"
	"github.com/twinstep/twinstep/internal/protocol/trace"
	ledgerpb "github.com/twinstep/twinstep/proto/twinstep/ledger"
)

// An answer is waited for in two ways. Its timeout is long, because that ends the
// questioning and brings suspicion. Much sooner, a batch that has started all its jobs
// bypasses the answer: the job goes on without it, and the question stays open.

// overdue reports whether a wait has passed its limit, and the leader may act on that.
//
// When the whole fleet is slow to answer, as behind a congested link, a fixed limit would fail honest workers by
// the hundred. So the limit grows with the fleet's lag. It never shrinks during one wait, because the last worker
// to recover from congestion is still slow when the lag is back to normal.
func (s *Scheduler) overdue(w *worker, a *attempt, waited, limit time.Duration) bool {
	a.congestion = max(a.congestion, min(congestionFactor*(s.lag-usualDelay), 2*DefaultTimeouts.Answer))
	if w.present {
		limit += a.congestion
	}
	return waited > limit && waited > limit+s.crowding(w) && s.now >= w.excusedUntil && !s.full()
}

// hearAnswering stops the clock on the answers that a node has in hand. A worker gives
// one large answer at a time, so that also stops the clock on its other large ones.
func (s *Scheduler) hearAnswering(w *worker, answering []uint64) {
	blocked := false
	for _, id := range answering {
		a := w.attempt(id)
		if a != nil && len(a.Job.Disputes) > 0 {
			w.disputedAt = s.now
		}
		if a != nil && game.Awaited(a.Attempt) {
			a.since, blocked = s.now, blocked || a.hasLargeStates()
		}
	}
	for i := 0; blocked && i < len(w.attempts); i++ {
		if a := w.attempts[i]; a.hasLargeStates() && game.Awaited(a.Attempt) {
			a.since = s.now
		}
	}
}

// checkAnswers gives up on questions that have gone unanswered. An answer may
// mean rebuilding states from a checkpoint, and may wait behind others.
func (s *Scheduler) checkAnswers(w *worker) {
	var making, usualMaking, uploading, usualUploading time.Duration
	var asks int
	var evasive bool
	for _, a := range w.attempts {
		if !game.Awaited(a.Attempt) {
			continue
		}
		if a.serial != a.Serial || a.heldUp {
			a.serial, a.congestion, a.began, a.since = a.Serial, 0, s.now, s.now
			a.behind, a.backlog, a.uploads, a.askedEarly = 0, 0, 0, a.askedEarly || a.Purpose == game.DeliveringEarly
			if a.hasLargeStates() {
				a.behind = w.longestReplay(a)
			}
		}
		run := a.believedRun()
		making += timeToAnswer(a, run)
		usualMaking += timeToAnswer(a, a.usualRun())
		uploading += a.believedUpload()
		if a.uploads = max(a.uploads, uploading); a.Refuted != nil {
			a.uploads = uploading
		}
		usualUploading += a.usualUpload()
		limit := s.timeouts.Answer
		// Once a job has its outcome and one side is silent, the others may well have gone too.
		if a.Job.Result != nil && slices.ContainsFunc(a.Job.Attempts, (*ledgerpb.Attempt).GetSilent) {
			limit = scale(limit, shareOfWaitAfterSilence)
		}
		// A worker can keep an answer on its way for ever, so that too has a limit.
		onItsWay := (giveUpAfterAnswers-1)*(limit+a.usualRun()/2+usualMaking) + a.uploads
		limit += run/2 + making + a.behind
		if asks++; asks > ledger.MaxAsks {
			a.unsentAt = s.now
		}
		waited := s.now - a.since
		if len(a.Job.Disputes) > 0 || a.unsentAt > 0 {
			// Disputes come by the thousand, and other questions can wait behind them. A worker that is answering in
			// them is not silent, and the time that those were allowed still counts for this one when they are over.
			if a.backlog = max(a.backlog, usualMaking); !w.present && s.otherSideIsBusy(a) {
				a.neededFrom = s.now
			}
			waited, onItsWay = s.now-max(a.since, a.neededFrom, w.disputedAt), onItsWay+giveUpAfterAnswers*(a.backlog-usualMaking)
		}
		evasive = evasive || s.evades(w, a, waited, usualMaking)
		if s.mayReturnToBeJudged(w, a) {
			a.began, a.since = s.now, s.now
		} else if s.overdue(w, a, s.now-a.since, limit) && !w.present && a.Purpose == ledgerpb.Purpose_PURPOSE_DISPUTE && !game.Is(a.Attempt, game.Bypassed) && s.hasWitness(a) {
			// Its root is judged in its absence first. If that refutes it, the question stays open.
			a.since += scale(limit, shareOfWaitAfterSilence)
			s.propose(&ledgerpb.Command{Kind: &ledgerpb.Command_Bypass{Bypass: &ledgerpb.Bypass{Attempt: a.Id, Serial: a.Serial}}})
		} else if s.overdue(w, a, waited, limit) || s.overdue(w, a, s.now-max(a.began, a.unsentAt), limit+onItsWay) {
			s.propose(&ledgerpb.Command{Kind: &ledgerpb.Command_Silence{Silence: &ledgerpb.Silence{Attempt: a.Id, Serial: a.Serial, Unjudged: a.unjudged}}})
		} else {
			s.bypassIfLate(w, a, usualMaking, usualUploading)
		}
	}
	if evasive != w.evasive {
		w.evasive = evasive
		s.stir(s.partyOf(w))
	}
}

// evades reports whether a worker that is there has let the usual time for an answer pass, in a dispute whose other side has
// answered. It is probably a liar, and all that it adds until its timeout will then be recalled. So meanwhile it gets only the
// work that nobody else takes. That costs it no standing, and ends when it answers. See journal/evasive-workers.md.
func (s *Scheduler) evades(w *worker, a *attempt, waited, making time.Duration) bool {
	return w.present && a.Purpose == game.Disputing && s.hasWitness(a) &&
		s.overdue(w, a, waited, scale(s.timeouts.Answer, evasiveShare)+making+a.behind+2*s.lag)
}

// mayReturnToBeJudged reports whether to keep a dispute open for a worker that is away. Its root is refuted and its
// job has gone on, but only its answer can name the step. Hardware that flips bits also tends to crash.
// In an executable, a trusted replay names it without that.
func (s *Scheduler) mayReturnToBeJudged(w *worker, a *attempt) bool {
	return !w.present && game.DisputeOf(a.Job, a.Attempt) != nil && a.Refuted != nil && game.Is(a.Attempt, game.Bypassed) && s.now-s.at(a.SinceMs) < timeToReturn &&
		(program.KindOf(a.Job.Spec) == program.StepFunction || !s.canReplay(a.Job))
}

// otherSideIsBusy reports whether a worker that is there owes an answer about a's job. Until it gives that or falls
// silent, an absent side holds up nothing.
func (s *Scheduler) otherSideIsBusy(a *attempt) bool {
	return slices.ContainsFunc(a.Job.Attempts, func(b *ledgerpb.Attempt) bool { return game.Awaited(b) && s.worker(b.Worker).present })
}

// hasWitness reports whether the other side of a's dispute has answered, and is still there.
func (s *Scheduler) hasWitness(a *attempt) bool {
	return slices.ContainsFunc(a.Job.Attempts, func(b *ledgerpb.Attempt) bool { return b.Finding != nil && s.worker(b.Worker).present })
}

// timeToAnswer returns how long a worker may need for an attempt's question, if the run took this long.
func timeToAnswer(a *attempt, run time.Duration) time.Duration {
	// An answer is made beside the worker's runs, so it may get only half of a core.
	const sharing = 2
	if a.Inherits != 0 && (a.Purpose == game.Witnessing || a.Purpose == game.Opening || a.Job.Sampled) { // it has no checkpoint in what it inherited
		return sharing*run + handling(a.Job.Spec) + shortCommitInterval
	}
	return sharing*trace.ReplayTime(a.Job.Spec, a.Question, run) + handling(a.Job.Spec) + shortCommitInterval
}

// longestReplay returns how long the worker may be busy with a large answer that it has begun
// already. It works on one at a time, and does not put that one aside for a new question.
func (w *worker) longestReplay(besides *attempt) (longest time.Duration) {
	for _, a := range w.attempts {
		if a != besides && a.hasLargeStates() && game.Awaited(a.Attempt) {
			longest = max(longest, timeToAnswer(a, a.believedRun()))
		}
	}
	return longest
}

func (a *attempt) hasLargeStates() bool {
	return resources.StateBytes(a.Job.Spec) > content.MaxInlineBytes
}

// believedRun returns the time that an attempt's run took. For a refuted attempt it is capped, as by usualRun.
func (a *attempt) believedRun() time.Duration {
	if a.Refuted != nil { // it is not a slow honest run, whose worker must be waited for
		return a.usualRun()
	}
	return time.Duration(a.RunUs) * time.Microsecond
}

// usualRun returns the time that an attempt's run took, but no more than a deadline allows for.
// A worker can drag its run out, and must not hold up its job's questions for longer by that.
func (a *attempt) usualRun() time.Duration {
	return min(time.Duration(a.RunUs)*time.Microsecond, scale(a.timing.allowedRun(a.Job, maxAllowedSlowness), a.turns()))
}

// believedUpload returns the time for the largest answer on the slowest link. A refuted attempt gets only the usual
// time.
func (a *attempt) believedUpload() time.Duration {
	if a.Refuted != nil {
		return a.usualUpload()
	}
	return slowestTransfer(trace.MaxReruns*a.Job.Spec.StateBytes + trace.MaxPackBytes(a.Job.Spec))
}

// usualUpload returns the time for an answer with all of a job's memory and files, on a usual link.
func (a *attempt) usualUpload() time.Duration {
	return timeToMove(trace.MaxReruns*resources.StateBytes(a.Job.Spec)+a.Job.Spec.Bundle.GetDiskBytes(), usualLinkBytesPerSecond)
}

// bypassIfLate has a job go on without an answer that is late. making and uploading are the
// times that a usual worker needs for it. A slower one loses nothing, since its question stays open.
func (s *Scheduler) bypassIfLate(w *worker, a *attempt, making, uploading time.Duration) {
	if w.Trusted && (w.present || ledger.Recalled(a.Job)) && a.Purpose == ledgerpb.Purpose_PURPOSE_WITNESS {
		return // no other witness would be quicker, and in a recall only a second replay could take its place
	}
	q := s.queues[a.Job.Batch]
	if q == nil || !s.nearsEnd(a.Job) && !s.hasLeft(w, a) && !s.outlastsSlowLink(a) || game.Is(a.Attempt, game.Bypassed) || s.full() || !holdsUpJob(a) {
		return
	}
	late := s.now - a.since - s.timeouts.delay()
	if w.present {
		late -= making + 2*s.lag
	}
	// Asking the output's other holder is cheap, even beside an answer that is on its way.
	// Anything else costs more, and waits longer.
	if s.ledger.HasOtherHolder(a.Held) {
		late = max(late, s.now-a.began-s.timeouts.Answer-making)
	} else {
		// Half of a job's attempts are kept for the runs that it cannot do without. The
		// cluster's clock ends the wait for a worker that never finds any of the leaders.
		if s.findingUs(w) && s.now-s.at(a.SinceMs) < s.timeouts.Answer || len(a.Job.Attempts) >= game.MaxAttempts/2 {
			return
		}
		if !w.present {
			late = max(late, s.now-s.at(a.SinceMs)-s.timeouts.Answer)
		}
		// A worker can keep an answer on its way for ever, by sending what the referee must drop.
		late = max(late, s.now-a.began-s.timeouts.Answer-2*making-max(uploading, s.waitForOutput(w, a))-2*s.lag)
		late -= s.timeouts.delay() + time.Duration(q.batch.OpenDisputes)*timePerDispute
		if opening := a.Purpose == game.Opening && w.present; opening && a.Late || (opening || a.Job.Sampled && a.Purpose == game.Delivering && w.present) && !a.timing.knowsLength() {
			late -= scale(a.believedRun(), aboutAsFast) // no estimate says how long its state takes to rebuild
		} else if opening || a.Purpose == game.Delivering && !s.hasLeft(w, a) {
			late -= a.usualRun() / 2
		}
	}
	if late >= 0 {
		s.propose(&ledgerpb.Command{Kind: &ledgerpb.Command_Bypass{Bypass: &ledgerpb.Bypass{Attempt: a.Id, Serial: a.Serial}}})
	}
}

// hasLeft reports whether a worker has been away for so long that its job should look elsewhere for the answer. Its timeout allows
// for rebuilding a state, which can be hours, and the job's other machines may leave meanwhile.
func (s *Scheduler) hasLeft(w *worker, a *attempt) bool {
	wait := 2*absentAfter + s.crowding(w)
	if w.present || s.now < w.excusedUntil || s.now-w.heardAt <= wait {
		return false
	}
	return a.Interchangeable || s.now-w.heardAt > wait+a.usualRun()/progressPerRun || s.ledger.HasOtherHolder(a.Held)
}

func holdsUpJob(a *attempt) bool {
	return ledger.Undecided(a.Job) && a.Purpose != game.SpotCheck && a.Purpose != game.DeliveringEarly
}

// learnLag moves the fleet's lag one small step toward the time that an output took to arrive. Steps that do not
// depend on that time make the lag follow the median, which a few workers cannot move.
func (s *Scheduler) learnLag(a *attempt) {
	if a.serial == 0 && a.Serial > 0 {
		a.began = s.now // it was asked and answered between two sweeps
	}
	switch step := max(scale(s.lag, lagStep), briefRun); {
	case a.Serial == 0 || len(a.Job.Disputes) > 0: // in a dispute, a side may be stalling
	case a.Attempt == a.Job.Attempts[0] || a.askedEarly: // it may have delivered early, long ago
	case s.now-a.began-handling(a.Job.Spec)-shortCommitInterval > s.lag: // few deliveries replay anything
		s.lag += step
	default:
		s.lag = max(0, s.lag-step)
	}
}
