package estimate

import (
	"slices"
	"time"

	"github.com/twinstep/twinstep/internal/protocol/fit"
)

// A worker with a time limit is given no run that it would not finish. But the referee times only a run's first
// steps, which may be its slowest, and only a finished run can correct that. So if the estimate keeps too many
// workers from a batch, each party makes one run anyway, and then goes by how that went. While some party does
// have the time, the others first wait to see how long its runs take.
//
// The lab's word on a run's length may be generous, so it never stops work. It only leaves the runs to workers that
// have the time, and where there are too few of those, each party makes one run at a time until one has finished.

// A Trial is what one party has found out about runs that are thought too long for it. It affects no other party.
type Trial struct {
	By   *Worker
	ran  time.Duration // the longest that one of its runs has gone on
	Pace float64       // zero until one has finished
}

func (t *Trial) advance(ran time.Duration) {
	if t != nil {
		t.ran = max(t.ran, ran)
	}
}

func (t *Trial) finish(pace float64) {
	if t != nil {
		t.Pace = pace
	}
}

// Lasts reports whether w's time limit allows for a run of this length.
func (w *Worker) Lasts(run time.Duration) bool {
	limit := time.Duration(w.Capacity.GetSecondsLeft()) * time.Second
	return limit == 0 || Scale(run, AboutAsFast)+Lead < limit
}

// DeclaredOn returns how long a job takes on w by the lab's word, or zero. Finished runs overrule that word.
func (w *Worker) DeclaredOn(t *Timing, job *Job) time.Duration {
	if t.Shown {
		return 0
	}
	said := max(t.Least, Milliseconds(job.RunMs))
	if t.slowestFinished > 0 {
		said = min(said, Duration(t.slowestFinished*job.Work))
	}
	return Scale(said, w.Turns(job))
}

// longestOn is the run time for which w's time limit leaves no doubt. The referee may have timed no more than a short trial.
func (w *Worker) longestOn(t *Timing, job *Job) time.Duration {
	return max(w.timeFor(t, job), w.DeclaredOn(t, job))
}

// HasTimeFor reports whether w's time limit would let it be given a job, if it had nothing else.
func (s *State) HasTimeFor(w *Worker, job *Job) bool { return s.HasTimeAfter(w, job, 0) }

func (s *State) HasTimeAfter(w *Worker, job *Job, wait time.Duration) bool {
	if w.Capacity.GetSecondsLeft() == 0 {
		return true
	}
	t := s.Timing(job)
	lasts := func(run time.Duration) bool { return w.Lasts(wait + run) }
	switch trial := t.Trials[w.PartyName]; {
	case !t.Known():
		s.NeedTiming(t)
		return false
	case lasts(w.longestOn(t, job)):
		return true
	case !lasts(w.DeclaredOn(t, job)) && s.leavesToOthers(w, t, job):
		return false
	case lasts(w.timeFor(t, job)):
		return true
	case !s.TooLong(t):
		return false
	case trial != nil && trial.Pace > 0:
		return lasts(Scale(Duration(trial.Pace*job.Work), max(w.Slowness, 1)))
	case t.Shown || !lasts(t.Least) || !lasts(Duration(t.OtherPace*job.Work)):
		return false
	case trial != nil:
		return lasts(2 * trial.ran)
	}
	// A trial that must wait can be granted later. It is not for a worker that would have had the time, but for its other runs.
	tooBusyIn := w.Pace(t).TooBusyIn
	return wait <= Lead && (tooBusyIn == nil || *tooBusyIn != w.Capacity.Life)
}

// leavesToOthers reports whether workers that have all the time that the lab has said can take w's place. They may
// be stallers, so they are not waited for beyond two such runs.
func (s *State) leavesToOthers(w *Worker, t *Timing, job *Job) bool {
	if q := job.LiveQueue(); q == nil || s.Now-q.OpenedAt > 2*w.DeclaredOn(t, job) {
		return false
	}
	if w.Trusted {
		return slices.ContainsFunc(s.Trusted, func(other *Worker) bool {
			return other != w && other.Trusted && s.Working(other) && other.Suits(job) && other.Lasts(other.longestOn(t, job))
		})
	}
	s.TooLong(t) // brings roomy up to date
	return t.roomy
}

// tooFewLast counts the parties that have a worker which suits and lasts, and reports whether they could not check each other.
func (s *State) tooFewLast(suits, lasts func(*Worker) bool) (parties int, tooFew bool) {
	var suited, lasting uint64
	for _, p := range s.Roll {
		workers := p.Workers
		if slices.ContainsFunc(workers, suits) {
			suited += uint64(p.Weight)
		}
		if slices.ContainsFunc(workers, func(w *Worker) bool { return suits(w) && lasts(w) }) {
			parties, lasting = parties+1, lasting+uint64(p.Weight)
		}
	}
	return parties, parties < 2 || 2*lasting <= suited
}

// TooLong reports whether time limits keep so many parties from a batch's runs that the others could not check them.
func (s *State) TooLong(t *Timing) bool {
	if t.tooLongAt == s.SweptAt {
		return t.TooLong
	}
	t.OtherPace = float64(t.Run(t.Job)) / t.Job.Work
	for _, p := range s.Roll {
		for _, w := range p.Workers {
			for _, pace := range w.Paces {
				if pace.Timing == t && pace.finished() > 0 {
					t.OtherPace = min(t.OtherPace, pace.finished())
				}
			}
		}
	}
	parties, tooLong := s.tooFewLast(func(w *Worker) bool { return w.Suits(t.Job) }, func(w *Worker) bool { return w.Lasts(w.timeFor(t, t.Job)) })
	// A party that has the time may be a staller, so it is not waited for beyond two runs.
	if q := t.Job.LiveQueue(); parties == 0 || q != nil && s.Now-q.OpenedAt > 2*t.Run(t.Job) {
		t.OtherPace = 0
	}
	// Those that are still to be admitted count here, or a worker with little time could be first by chance.
	_, tight := s.tooFewLast(func(w *Worker) bool { return fit.OfMachine(w.Capacity, t.Job.Spec) == fit.Unadmitted },
		func(w *Worker) bool { return w.Lasts(w.longestOn(t, t.Job)) })
	t.TooLong, t.roomy, t.tooLongAt = tooLong, !tight, s.SweptAt
	return t.TooLong
}

// OnTrial reports whether w may be given a job only because the estimate is in doubt.
func (s *State) OnTrial(w *Worker, job *Job) bool {
	return w.Capacity.GetSecondsLeft() > 0 && !w.Lasts(w.longestOn(s.Timing(job), job))
}
