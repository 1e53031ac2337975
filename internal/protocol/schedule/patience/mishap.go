package patience

import (
	"slices"
	"time"

	"github.com/twinstep/twinstep/internal/protocol/schedule/estimate"
	"github.com/twinstep/twinstep/internal/protocol/view"
)

// A trusted replay takes one run time, whatever else is wrong with its job. The usual ways out of a mishap are cheaper, but
// their steps come one after another. So a trusted slot that is idle replays a job that would otherwise delay its batch.
//
// Such a replay never takes the place of a run that is on time ([game.AllHeard]).

// IsSpare reports whether a trusted worker's idle time is worth nothing else. A node needs its own cores, and a
// fleet that is mostly rented rents its trusted machines too, as they are needed.
func (s *Supervisor) IsSpare(w *estimate.Worker) bool { return !w.IsNode && !s.MostHaveHeirs() }

// GainOfReplay returns how long a job should still take if it gets no trusted slot, or zero if an idle one would not help its batch.
// Only a spare machine takes the place of an ordinary check, or a job that would end in time.
func (s *Supervisor) GainOfReplay(job *estimate.Job, onSpare bool) time.Duration {
	q := job.LiveQueue()
	if q == nil || job.Ended || q.Outlook.End == 0 || !s.MayHurry(q, job, onSpare) || job.Parked || slices.ContainsFunc(job.Attempts, func(a *estimate.Attempt) bool { return a.Trusted }) {
		return 0
	}
	running, after := s.forecast(job, onSpare)
	left, allowance := running+after, 1.0
	if job.Mishap { // the next may follow
		allowance = estimate.AboutAsFast
	} else if len(job.Draws) > 0 {
		return 0
	}
	switch {
	case left <= estimate.Scale(running, estimate.AboutAsFast):
		return 0
	case onSpare: // each run that it takes is one less for the fleet
		return left
	case left <= estimate.Scale(s.UsualRun(job), estimate.AboutAsFast), s.Now+estimate.Scale(left, allowance) <= q.Outlook.End:
		return 0
	}
	return left
}

// forecast returns how long a job has to wait for runs that it needs even with a replay, and how long for what a replay would spare it.
func (s *Supervisor) forecast(job *estimate.Job, forCheck bool) (running, after time.Duration) {
	run, voices := s.UsualRun(job), 0
	toFinish := func(signedTo uint64) time.Duration { return estimate.Scale(run, 1-estimate.SignedShare(job, signedTo)) }
	for _, a := range job.Attempts {
		owes := slices.ContainsFunc(job.Unheard, func(d view.Debt) bool { return d.Attempt == a.Id })
		switch {
		case a.Granted() && (a.Absent || owes && s.outOfPatience(job)), owes && !a.Granted() && !s.AwaitsHeir(job):
			signedTo := max(a.SignedTo, a.PrefixTo)
			after = max(after, s.timeToOpen(job, signedTo)+toFinish(signedTo))
		case a.IsSpan:
		case a.Granted():
			running, voices = max(running, s.TimeLeft(a.Worker, a)), voices+1
		case a.Stands && a.Worker.MayWork:
			voices++
		}
		if a.Granted() && a.Contradicts || a.Stands && (a.Opposed || tooQuick(job, a)) {
			after = max(after, run/runPerDispute+run)
		} else if a.Purpose == view.Opening && a.Held {
			after = max(after, max(s.timeToOpen(job, a.OpensState)-(s.Now-a.Began), 0)+toFinish(a.OpensState))
		}
	}
	if voices == 0 {
		running = run
	}
	if forCheck && voices <= 1 && after == 0 && !job.Queue.Batch.BothAtOnce && !s.AwaitsHeir(job) {
		after = run
	}
	return running, after
}

// HasOtherVoice reports whether a replay would find a root to agree with. While one runs, its job takes no draw, so that has to come first.
func HasOtherVoice(job *estimate.Job) bool {
	return slices.ContainsFunc(job.Draws, func(d *estimate.Drawn) bool { return d.Owed }) ||
		slices.ContainsFunc(job.Attempts, func(a *estimate.Attempt) bool {
			return a.Stands && a.Worker.MayWork || estimate.IsUnderWay(a) && !a.Absent
		})
}

// noteAbsence offers a job to the spare trusted machines while one of its runs may be lost.
func (s *Supervisor) noteAbsence(w *estimate.Worker, a *estimate.Attempt) {
	if absent := s.hasSpare && !w.Present && !w.Trusted && !a.Interchangeable && !s.findingUs(w) && s.Now-max(w.HeardAt, w.LeftAt) > estimate.Lead+s.Crowding(w); absent != a.Absent {
		a.Absent = absent
		s.Refile(a.Job)
	}
}

// givesWay reports whether a run that may be lost should count as late, since a trusted slot is there to take its place. It
// stays open, and its worker loses no standing. A first run gives way before the replay, so that a second voice is drawn.
func (s *Supervisor) givesWay(a *estimate.Attempt) bool {
	return a.Absent && (a.Job.Replaying || a.Job.Roots == 0 && s.spareIsIdle && s.Hurried.Has(a.Job))
}

// isNeedless reports whether a replay only keeps its job waiting: the late run that it stood in for has ended after all, and the
// drawn pair agrees. The job is then as it would be if the leader had waited a little longer.
func isNeedless(a *estimate.Attempt) bool {
	job := a.Job
	return a.Trusted && len(job.Attempts) == 3 && len(job.Draws) == 1 && job.Draws[0].Checks && !job.Ended && !job.NeedsReplay && !job.Disputed &&
		job.Attempts[2] == a && !slices.ContainsFunc(job.Attempts[:2], func(b *estimate.Attempt) bool { return !b.Stands || b.Opposed || !b.Worker.MayWork || b.WasSilent })
}

// awaitsLateRun reports whether to put off the spare for a first run that is late, but about to end. Its root is owed in any case,
// and a spare that is drawn before that root cannot check it.
func (s *Supervisor) awaitsLateRun(job *estimate.Job) bool {
	return len(job.Attempts) == 1 && len(job.Draws) == 0 && s.endsWithin(job.Attempts[0], s.UsualRun(job)/runPerLateWait)
}

// endsWithin reports whether to wait so long for a late run. Its end is only a claim, so it is believed just once.
func (s *Supervisor) endsWithin(a *estimate.Attempt, wait time.Duration) bool {
	if !a.Is(view.Late) || !a.Worker.Present || a.Prefix == nil {
		return false
	}
	if a.ReprievedUntil == 0 && s.TimeLeft(a.Worker, a) < wait {
		a.ReprievedUntil = s.Now + wait
	}
	return s.Now < a.ReprievedUntil
}

// hadMishap reports whether a job has left the usual course.
func hadMishap(job *estimate.Job) bool {
	return !job.Ended && (job.Disputed || slices.ContainsFunc(job.Attempts, func(a *estimate.Attempt) bool {
		return a.Is(view.Late) || a.Is(view.Closed) && !a.Interchangeable && !a.SpanPaid || a.Granted() && (a.Absent || a.Contradicts) ||
			a.Committed && !a.Worker.MayWork || tooQuick(job, a)
	}))
}

// tooQuick reports whether a root is probably made up. Its dispute would come only after the check, and if
// its worker then kept silent, only a replay could name the step.
func tooQuick(job *estimate.Job, a *estimate.Attempt) bool {
	return a.Committed && !a.Failed && !a.IsFinished && !a.Inherits && float64(a.Run.Milliseconds()) < tooQuickShare*float64(job.RunMs) && job.Executable
}

// IsBehind reports whether a job's next run should go ahead of its batch's others.
func (s *Supervisor) IsBehind(job *estimate.Job) bool {
	if hadMishap(job) {
		return s.Critical(job, estimate.RunsAfterMishap+1)
	}
	return s.Critical(job, estimate.RunsAfterMishap-1) && job.LiveQueue().Outlook.LastRun > 0 && s.UsualRun(job) > 2*job.LiveQueue().Outlook.MeanRun
}

// CheckTroubled finds the jobs that idle trusted slots should take, and the replays that have waited too long to accuse.
func (s *Supervisor) CheckTroubled() {
	s.hasSpare = slices.ContainsFunc(s.Trusted, s.IsSpare)
	s.spareIsIdle = slices.ContainsFunc(s.Trusted, func(w *estimate.Worker) bool { return s.IsSpare(w) && w.Queued < w.Slots })
	for _, e := range s.Troubled.Entries {
		if e.Job.Mishap {
			s.fileHurried(e.Job)
		}
		if e.Job.Accused {
			s.checkAccused(e.Job)
		}
	}
	s.Looks += len(s.Troubled.Entries)
	s.checkCuts()
	if s.Line.Many || !s.spareIsIdle {
		return
	}
	// A few runs decide when a small batch ends. The job that would end last has its second run at once.
	for _, q := range s.Line.Front {
		for i := uint32(0); q.Batch.Jobs <= smallBatchJobs && q.Outlook.End > 0 && i < q.Batch.Started; i++ {
			if job := q.Open[i]; job != nil && job.Executable && !job.Mishap {
				s.Looks++
				s.fileHurried(job)
			}
		}
	}
}

func (s *Supervisor) fileHurried(job *estimate.Job) {
	if s.GainOfReplay(job, s.hasSpare) == 0 {
		s.Hurried.Drop(job)
	} else if job.Places[estimate.ForReplay].Lane == nil {
		job.Enter(estimate.ForReplay, &s.Hurried, s.Now)
	}
}
