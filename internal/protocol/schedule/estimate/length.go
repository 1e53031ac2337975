package estimate

import (
	"cmp"
	"time"
)

// SignedShare returns how much of a job's run a prefix that ends at some state covers, from 0 to 1.
func SignedShare(job *Job, signedTo uint64) float64 {
	return min(1, float64(signedTo)/float64(max(LikelySteps(job), 1)))
}

// PrefixEnd returns the last state of the prefix that an attempt was closed with. The attempt may be nil.
func (a *Attempt) PrefixEnd() uint64 {
	if a == nil {
		return 0
	}
	return a.PrefixTo
}

// LikelySteps returns the length of a job's run, by the longest root that stands or else by its program's trial.
func LikelySteps(job *Job) (steps uint64) {
	for _, a := range job.Attempts {
		if job.Executable && a.Stands {
			steps = max(steps, a.Steps)
		}
	}
	return cmp.Or(steps, job.Steps)
}

// LongestRun returns how long a job's run is thought to take, or has taken.
func (s *State) LongestRun(job *Job) time.Duration {
	run := s.Timing(job).Expected(job)
	for _, a := range job.Attempts {
		run = max(run, a.Run)
	}
	return run
}

// share returns how much of its run an attempt says that it has made, from 0 to 1.
func (a *Attempt) share() float64 { return float64(a.Step) / float64(max(a.allSteps, 1)) }

// SeenRunning returns the least time that an attempt can have run for, by the leader's own
// clock. It limits a claim of speed, with which a worker would win draws that it cannot serve.
func (s *State) SeenRunning(a *Attempt) time.Duration {
	if a.isUnweighed {
		return 0
	}
	return s.Now - a.Began - a.queuedFor - s.Timeouts.Delay() - 2*s.Lag
}

// claimedRun returns how long a running attempt will take in all, going by its
// reports, or false if they say too little so far.
//
// The steps of an executable do not say how many are to come. Once it has run for longer than
// the referee or its worker's own finished runs would suggest, it is expected to need as long again as it is overdue.
func (w *Worker) claimedRun(a *Attempt) (time.Duration, bool) {
	if a.executable {
		overdue := a.Ran - Duration(max(a.Timing.referee, w.Pace(a.Timing).finished())*a.work*a.Turns())
		return a.Ran + overdue, overdue > 0 && a.Timing.referee > 0
	}
	return Scale(a.Ran, float64(a.allSteps)/float64(max(a.Step, 1))), a.Step > 0 && a.Ran >= BriefRun/2
}

// RunOn returns how long a job should take on w.
func (w *Worker) RunOn(t *Timing, job *Job) time.Duration {
	if !w.measured {
		return w.timeFor(t, job)
	}
	return Scale(t.Likely(job), w.Slowness*w.Turns(job))
}

// timeFor is RunOn without the word of any other single worker. Its own finished runs count at once, since
// the typical pace may be far too short until most of the fleet has finished one.
func (w *Worker) timeFor(t *Timing, job *Job) time.Duration {
	run := Scale(t.Run(job), w.Slowness)
	for i := 0; (!w.measured || t.usualStep > 0) && i < len(w.Paces); i++ {
		if p := &w.Paces[i]; p.Timing == t {
			run = max(run, Duration(p.finished()*job.Work))
		}
	}
	return Scale(run, w.Turns(job))
}

// AssumedSlowness gives a worker that has yet to show its pace the benefit of the doubt.
func (w *Worker) AssumedSlowness() float64 {
	if !w.measured {
		return UnknownSlowness
	}
	return w.Slowness
}

// TimeLeft estimates the rest of an attempt's run. One that should have ended
// by now is expected to take as long again as it is overdue.
func (s *State) TimeLeft(w *Worker, a *Attempt) time.Duration {
	run := w.RunOn(a.Timing, a.Job)
	switch {
	case a.IsSpan:
		return max(Scale(run, SpanShare(a.Job, max(a.SpanFrom, a.Step), a.SpanTo))-(s.Now-a.Since), run/64)
	case !a.Started:
		return run
	case !a.executable:
		if claim, ok := w.claimedRun(a); ok || a.Timing.Known() {
			if ok {
				run = claim
			}
			return (Scale(run, 1-a.share()) - (s.Now - a.Since)).Abs()
		}
	case a.Timing.Known(): // one that is due about now has, on average, as long to go as such estimates miss by
		return max((run - a.Ran - (s.Now - a.Since)).Abs(), Scale(run, a.Timing.missOf(a.Job)))
	}
	return run
}
