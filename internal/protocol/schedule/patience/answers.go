package patience

import (
	"slices"
	"time"

	"github.com/twinstep/twinstep/internal/protocol/resources"
	"github.com/twinstep/twinstep/internal/protocol/schedule/estimate"
	"github.com/twinstep/twinstep/internal/protocol/trace"
	"github.com/twinstep/twinstep/internal/protocol/view"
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
func (s *Supervisor) overdue(w *estimate.Worker, a *estimate.Attempt, waited, limit time.Duration) bool {
	if s.noteCongestion(a); w.Present {
		limit += a.Congestion
	}
	return waited > limit && waited > limit+s.Crowding(w) && s.Now >= w.ExcusedUntil && !s.Full()
}

func (s *Supervisor) congestion() time.Duration {
	return min(congestionFactor*(s.Lag-estimate.UsualDelay), mostCongestion)
}

func (s *Supervisor) noteCongestion(a *estimate.Attempt) {
	if a.Congestion = max(a.Congestion, s.congestion()); s.peakAt > a.Began {
		a.Congestion = max(a.Congestion, s.peakCongestion)
	}
}

// NotePeakCongestion remembers it for the runs of calm workers, which are not looked at until their time is nearly up.
func (s *Supervisor) NotePeakCongestion() {
	if s.congestion() >= s.peakCongestion || s.Now-s.peakAt > estimate.AbsentAfter+mostCongestion {
		s.peakCongestion, s.peakAt = s.congestion(), s.Now
	}
}

// checkAnswers gives up on questions that have gone unanswered. An answer may
// mean rebuilding states from a checkpoint, and may wait behind others.
func (s *Supervisor) checkAnswers(w *estimate.Worker) {
	var making, usualMaking, uploading, usualUploading time.Duration
	var asks int
	var evasive bool
	for _, a := range w.Attempts {
		if !a.Awaited() {
			continue
		}
		if a.SeenSerial != a.Serial || a.HeldUp {
			if isPart := a.Question.GetPart() != nil; a.HeldUp || !isPart || !a.WasPart { // all the parts of a state count as one answer
				a.Began, a.WasPart = s.Now, isPart
			}
			a.SeenSerial, a.Congestion, a.Since, a.WasAway = a.Serial, 0, s.Now, false
			a.Behind, a.Backlog, a.Uploads, a.AskedEarly = 0, 0, 0, a.AskedEarly || a.Purpose == view.DeliveringEarly
			if a.HasLargeStates() {
				a.Behind = longestReplay(w, a)
			}
		}
		run := believedRun(a)
		making += timeToAnswer(a, run)
		usualMaking += timeToAnswer(a, usualRun(a))
		uploading += believedUpload(a)
		if a.Uploads = max(a.Uploads, uploading); a.Refuted {
			a.Uploads = uploading
		}
		usualUploading += usualUpload(a)
		limit := s.Timeouts.Answer
		// Once a job has its outcome and one side is silent, the others may well have gone too.
		if a.Job.Ended && slices.ContainsFunc(a.Job.Attempts, func(b *estimate.Attempt) bool { return b.WasSilent }) {
			limit = estimate.Scale(limit, shareOfWaitAfterSilence)
		}
		// A worker can keep an answer on its way for ever, so that too has a limit.
		onItsWay := (giveUpAfterAnswers-1)*(limit+usualRun(a)/2+usualMaking) + a.Uploads
		if a.WasAway = a.WasAway || !w.Present; a.WasAway || !a.IsSlight() {
			limit += run/2 + making + a.Behind
		}
		if asks++; asks > view.MaxAsks {
			a.UnsentAt = s.Now
		}
		waited := s.Now - a.Since
		if a.Job.Disputed || a.UnsentAt > 0 {
			// Disputes come by the thousand, and other questions can wait behind them. A worker that is answering in
			// them is not silent, and the time that those were allowed still counts for this one when they are over.
			if a.Backlog = max(a.Backlog, usualMaking); !w.Present && s.otherSideIsBusy(a) {
				a.NeededFrom = s.Now
			}
			waited, onItsWay = s.Now-max(a.Since, a.NeededFrom, w.DisputedAt), onItsWay+giveUpAfterAnswers*(a.Backlog-usualMaking)
		}
		evasive = evasive || s.evades(w, a, waited, usualMaking)
		if s.mayReturnToBeJudged(w, a) {
			a.Began, a.Since = s.Now, s.Now
		} else if s.overdue(w, a, s.Now-a.Since, limit) && !w.Present && a.Purpose == view.Disputing && !a.Is(view.Bypassed) && s.hasWitness(a) {
			// Its root is judged in its absence first. If that refutes it, the question stays open.
			a.Since += estimate.Scale(limit, shareOfWaitAfterSilence)
			s.bypass(a)
		} else if s.overdue(w, a, waited, limit) || s.overdue(w, a, s.Now-max(a.Began, a.UnsentAt), limit+onItsWay) {
			s.Propose(&ledgerpb.Command{Kind: &ledgerpb.Command_Silence{Silence: &ledgerpb.Silence{Attempt: a.Id, Serial: a.Serial, Unjudged: a.Unjudged}}})
		} else if left := s.holdsUpVerdict(w, a); left && a.Purpose == view.Naming {
			// Only one witness is heard at a time. This one has not had its whole wait, so it earns no suspicion.
			s.Propose(&ledgerpb.Command{Kind: &ledgerpb.Command_Silence{Silence: &ledgerpb.Silence{Attempt: a.Id, Serial: a.Serial, Unjudged: true}}})
		} else if left || s.isLate(w, a, usualMaking, usualUploading) || s.holdsUpHearing(w, a) || s.otherIsQuicker(w, a, asks, timeToAnswer(a, usualRun(a))-a.Job.Handling) {
			s.bypass(a)
		}
	}
	if evasive != w.Evasive {
		w.Evasive = evasive
		s.Stir(w.Party)
	}
}

// holdsUpVerdict reports whether a worker has left an executable that is decided. The lab waits for the verdict, which a trusted
// replay can give without that worker. But no witness is called until the other side has answered. See journal/leaving-a-dispute.md.
func (s *Supervisor) holdsUpVerdict(w *estimate.Worker, a *estimate.Attempt) bool {
	return (a.Purpose == view.Disputing || a.Purpose == view.Supplying || a.Purpose == view.Naming) && a.Job.Executable && !a.Job.Undecided &&
		!a.Is(view.Bypassed) && !s.Full() && s.hasLeft(w, a) && !s.otherSideIsBusy(a) && s.CanReplay(a.Job)
}

// holdsUpHearing reports whether the other side of a dispute should have its step judged too. That takes only an empty answer.
// Once a node has it, the wait is for the referee. But a liar can make that start again, by breaking its stream.
func (s *Supervisor) holdsUpHearing(w *estimate.Worker, a *estimate.Attempt) bool {
	if a.Purpose != view.Supplying || a.Question.Part != nil || a.Is(view.Bypassed) || s.Full() ||
		!slices.ContainsFunc(a.Job.Attempts, func(b *estimate.Attempt) bool { return b.Purpose == view.Supplying && b.HasAnswered }) {
		return false
	}
	if a.InHand && w.Present { // the steps of a large state are long, however many short ones came before it was filled
		return s.overdue(w, a, s.Now-a.Began, s.Timeouts.Answer+max(a.Job.Handling, stepsPerHearing*usualRun(a)/time.Duration(max(a.Job.Steps, 1))))
	}
	return s.Now-a.Began > estimate.Scale(s.Timeouts.Answer, evasiveShare)+2*(s.Timeouts.Delay()+s.Lag)
}

// evades reports whether a worker that is there has let the usual time for an answer pass, in a dispute whose other side has
// answered. It is probably a liar, and all that it adds until its timeout will then be recalled. So meanwhile it gets only the
// work that nobody else takes. That costs it no standing, and ends when it answers. See journal/evasive-workers.md.
func (s *Supervisor) evades(w *estimate.Worker, a *estimate.Attempt, waited, making time.Duration) bool {
	return w.Present && a.Purpose == view.Disputing && s.hasWitness(a) &&
		s.overdue(w, a, waited, estimate.Scale(s.Timeouts.Answer, evasiveShare)+making+a.Behind+2*s.Lag)
}

// mayReturnToBeJudged reports whether to keep a dispute open for a worker that is away. Its root is refuted and its
// job has gone on, but only its answer can name the step. Hardware that flips bits also tends to crash.
// In an executable, a trusted replay names it without that.
func (s *Supervisor) mayReturnToBeJudged(w *estimate.Worker, a *estimate.Attempt) bool {
	return !w.Present && a.InDispute && a.Refuted && a.Is(view.Bypassed) && s.Now-s.At(a.SinceMs) < timeToReturn &&
		(!a.Job.Executable || !s.CanReplay(a.Job))
}

// otherSideIsBusy reports whether a worker that is there owes an answer about a's job. Until it gives that or falls
// silent, an absent side holds up nothing.
func (s *Supervisor) otherSideIsBusy(a *estimate.Attempt) bool {
	return slices.ContainsFunc(a.Job.Attempts, func(b *estimate.Attempt) bool { return b.Awaited() && b.Worker.Present })
}

// hasWitness reports whether the other side of a's dispute has answered, and is still there.
func (s *Supervisor) hasWitness(a *estimate.Attempt) bool {
	return slices.ContainsFunc(a.Job.Attempts, func(b *estimate.Attempt) bool { return b.HasAnswered && b.Worker.Present })
}

// timeToAnswer returns how long a worker may need for an attempt's question, if the run took this long.
func timeToAnswer(a *estimate.Attempt, run time.Duration) time.Duration {
	// An answer is made beside the worker's runs, so it may get only half of a core.
	const sharing = 2
	if a.IsSlight() && a.Purpose != view.Supplying { // which has the time of the step, for the referee
		return estimate.ShortCommitInterval
	}
	if a.Inherits && (a.Purpose == view.Witnessing || a.Purpose == view.Opening || a.Job.Sampled) { // it has no checkpoint in what it inherited
		return sharing*run + a.Job.Handling + estimate.ShortCommitInterval
	}
	return sharing*trace.ReplayTime(a.Job.Spec, a.Question, run) + a.Job.Handling + estimate.ShortCommitInterval
}

// longestReplay returns how long the worker may be busy with a large answer that it has begun
// already. It works on one at a time, and does not put that one aside for a new question.
func longestReplay(w *estimate.Worker, besides *estimate.Attempt) (longest time.Duration) {
	for _, a := range w.Attempts {
		if a != besides && a.HasLargeStates() && a.Awaited() {
			longest = max(longest, timeToAnswer(a, believedRun(a)))
		}
	}
	return longest
}

// believedRun returns the time that an attempt's run took. For a refuted attempt it is capped, as by usualRun.
func believedRun(a *estimate.Attempt) time.Duration {
	if a.Refuted { // it is not a slow honest run, whose worker must be waited for
		return usualRun(a)
	}
	return a.Run
}

// usualRun returns the time that an attempt's run took, but no more than a deadline allows for.
// A worker can drag its run out, and must not hold up its job's questions for longer by that.
func usualRun(a *estimate.Attempt) time.Duration {
	return min(a.Run, estimate.Scale(AllowedRun(a.Timing, a.Job, MaxAllowedSlowness), a.Turns()))
}

// believedUpload returns the time for the largest answer on the slowest link. A refuted attempt gets only the usual
// time.
func believedUpload(a *estimate.Attempt) time.Duration {
	if a.Refuted || !trace.MayUpload(a.Question) {
		return usualUpload(a)
	}
	return estimate.SlowestTransfer(trace.MaxReruns*a.Job.Spec.StateBytes + trace.MaxPackBytes(a.Job.Spec))
}

// usualUpload returns the time for an answer with all of a job's memory and files, on a usual link.
func usualUpload(a *estimate.Attempt) time.Duration {
	if !trace.MayUpload(a.Question) {
		return 0
	}
	return estimate.TimeToMove(trace.MaxReruns*resources.StateBytes(a.Job.Spec)+a.Job.Spec.Bundle.GetDiskBytes(), estimate.UsualLinkBytesPerSecond)
}

// isLate reports whether a job should go on without an answer. making and uploading are the
// times that a usual worker needs for it. A slower one loses nothing, since its question stays open.
func (s *Supervisor) isLate(w *estimate.Worker, a *estimate.Attempt, making, uploading time.Duration) bool {
	if w.Trusted && (w.Present || a.Job.Recalled) && a.Purpose == view.Witnessing {
		return false // no other witness would be quicker, and in a recall only a second replay could take its place
	}
	q := a.Job.LiveQueue()
	if q == nil || !s.NearsEnd(a.Job) && !s.hasLeft(w, a) && !s.outlastsSlowLink(a) || a.Is(view.Bypassed) || s.Full() || !holdsUpJob(a) {
		return false
	}
	late := s.Now - a.Since - s.Timeouts.Delay()
	if w.Present {
		late -= making + 2*s.Lag
	}
	// Asking the output's other holder is cheap, even beside an answer that is on its way.
	// Anything else costs more, and waits longer.
	if a.HasOtherHolder {
		late = max(late, s.Now-a.Began-s.Timeouts.Answer-making)
	} else {
		// Half of a job's attempts are kept for the runs that it cannot do without. The
		// cluster's clock ends the wait for a worker that never finds any of the leaders.
		if s.findingUs(w) && s.Now-s.At(a.SinceMs) < s.Timeouts.Answer || len(a.Job.Attempts) >= view.MaxAttempts/2 {
			return false
		}
		if !w.Present {
			late = max(late, s.Now-s.At(a.SinceMs)-s.Timeouts.Answer)
		}
		// A worker can keep an answer on its way for ever, by sending what the referee must drop.
		late = max(late, s.Now-a.Began-s.Timeouts.Answer-2*making-max(uploading, s.waitForOutput(w, a))-2*s.Lag)
		late -= s.Timeouts.Delay() + time.Duration(q.Batch.OpenDisputes)*timePerDispute
		if opening := a.Purpose == view.Opening && w.Present; opening && a.WasLate || (opening || a.Job.Sampled && a.Purpose == view.Delivering && w.Present) && !a.Timing.KnowsLength() {
			late -= estimate.Scale(believedRun(a), estimate.AboutAsFast) // no estimate says how long its state takes to rebuild
		} else if opening || a.Purpose == view.Delivering && !s.hasLeft(w, a) {
			late -= usualRun(a) / 2
		}
	}
	return late >= 0
}

func (s *Supervisor) bypass(a *estimate.Attempt) {
	s.Propose(&ledgerpb.Command{Kind: &ledgerpb.Command_Bypass{Bypass: &ledgerpb.Bypass{Attempt: a.Id, Serial: a.Serial}}})
}

// hasLeft reports whether a worker has been away for so long that its job should look elsewhere for the answer. Its timeout allows
// for rebuilding a state, which can be hours, and the job's other machines may leave meanwhile.
func (s *Supervisor) hasLeft(w *estimate.Worker, a *estimate.Attempt) bool {
	wait := 2*estimate.AbsentAfter + s.Crowding(w)
	if w.Present || s.Now < w.ExcusedUntil || s.Now-w.HeardAt <= wait {
		return false
	}
	return a.Interchangeable || s.Now-w.HeardAt > wait+usualRun(a)/progressPerRun || a.HasOtherHolder
}

func holdsUpJob(a *estimate.Attempt) bool {
	return a.Job.Undecided && a.Purpose != view.SpotCheck && a.Purpose != view.DeliveringEarly
}
