package estimate

import (
	"math"
	"slices"
	"time"
)

// What the fleet is doing is summed in two steps. A worker sums its own runs whenever it is refreshed, and the sweep
// sums the workers. So no total costs a visit to every run.

// A tally is the sum of some runs that have yet to commit, at some time.
type tally struct {
	Runs, Started int32
	// Of those that are on course: the time until their jobs should end, and how many of them are bringing that down.
	ticking int32
	left    float64
	endsAt  time.Duration // the last of them
}

// after returns the same runs, a little later.
func (t tally) after(d time.Duration) tally {
	t.left = max(t.left-float64(t.ticking)*float64(d), 0)
	return t
}

func (t *tally) add(u tally) {
	t.Runs, t.Started, t.ticking = t.Runs+u.Runs, t.Started+u.Started, t.ticking+u.ticking
	t.left, t.endsAt = t.left+u.left, max(t.endsAt, u.endsAt)
}

// IsOnCourse reports whether a run is the first or the check of a job that has had no mishap.
func (a *Attempt) IsOnCourse() bool {
	return !a.Worker.Trusted && len(a.Job.Attempts) <= min(a.Job.Roots+1, 2)
}

// sumUp is the last part of a refresh.
func (s *State) sumUp(w *Worker) {
	for i := range w.Paces {
		p := &w.Paces[i]
		p.tally, p.work.running, p.step.running, p.late = tally{}, 0, 0, false
	}
	w.SummedAt, w.summedSlowness, w.runTime, w.longestRun = s.Now, w.Slowness, 0, 0
	slots, freeIn, behind := w.UsableSlots(), Longest, time.Duration(0)
	for i, a := range w.Queue {
		p, job := w.Pace(a.Timing), a.Job
		if p.Runs++; p.Runs == 1 {
			p.follow(a)
		}
		if a.Started {
			p.Started++
		}
		// Those that wait for a slot do not count, or many short ones would hide the long runs that they wait for.
		if i < w.Slots {
			w.runTime, w.longestRun = w.runTime+a.Timing.Expected(job), max(w.longestRun, s.Length(a))
		}
		if i < slots {
			freeIn = min(freeIn, a.Left)
		} else {
			behind += a.Left
		}
		if a.IsOnCourse() { // which believes no worker's progress
			run := s.UsualRun(job)
			left := max(run-(s.Now-a.Began), 0)
			if left > 0 {
				p.ticking++
			}
			if len(job.Attempts) == 1 && !job.Queue.Batch.BothAtOnce {
				left += run
			}
			p.left, p.endsAt = p.left+float64(left), max(p.endsAt, s.Now+left)
		}
	}
	// A large fleet cannot afford a refresh for each heartbeat, and long runs change little from one to the next.
	w.RefreshAt = s.Now + min(time.Duration(len(s.Active))*refreshTimePerWorker, w.runTime/time.Duration(w.Slots)/refreshesPerRun, freeIn/2)
	if w.freeAt = 0; len(w.Queue) >= slots {
		w.freeAt = s.Now + freeIn + behind/time.Duration(slots)
	}
	if p := w.Party; w.place < len(p.Workers) && p.Workers[w.place] == w {
		p.Openings[w.place] = s.openingOf(w)
	}
}

// An opening is roughly when a worker has a slot free, and how long a run then takes on it.
type opening struct{ At, Run time.Duration }

func (s *State) openingOf(w *Worker) opening {
	return opening{w.freeAt, Scale(s.TypicalRun, w.Slowness+(DeadlineFactor+DeadlineMargin)*max(w.Risk()-s.UsualRisk, 0))}
}

// TimeRuns sums the workers' runs, works out each batch's typical pace, and how each worker compares with it.
// A worker whose sums rest on an estimate that has since moved is refreshed in this plan.
func (s *State) TimeRuns(queues []*Queue) {
	var total, running, voters float64
	for _, q := range queues {
		q.Tally = tally{}
	}
	for _, p := range s.Roll {
		if !p.Invited { // a few volunteers could cast the whole party's vote
			voters += float64(p.Weight)
		}
	}
	s.LongestUnderWay = 0
	for _, w := range s.Active {
		s.LongestUnderWay = max(s.LongestUnderWay, w.longestRun)
		total, running = total+float64(w.runTime), running+float64(min(len(w.Queue), w.Slots))
		w.Paces = slices.DeleteFunc(w.Paces, func(p Pace) bool { return !p.Timing.Live() })
		for i := range w.Paces {
			p := &w.Paces[i]
			p.Timing.Queue.Tally.add(p.after(s.Now - w.SummedAt))
			// A worker can lie about its progress, so progress alone can raise its vote only so far.
			if pace := min(p.work.current(), max(p.finished(), UnknownSlowness*p.Timing.Slowest)); pace > 0 && s.Working(w) && !w.Trusted && !w.Party.Invited {
				p.Timing.votes = append(p.Timing.votes, vote{pace, w.weight, p.finished() > 0})
			}
			if pace := p.step.current(); pace > 0 && s.Working(w) && !w.Trusted {
				p.Timing.stepVotes = append(p.Timing.stepVotes, vote{pace: pace, weight: w.weight})
			}
		}
	}
	if running > 0 {
		s.TypicalRun = Duration(total / running)
		s.MeanRun = max(Lead, s.TypicalRun)
	}
	for _, q := range queues {
		for _, t := range q.Timings {
			s.guess(t)
			t.countVotes(voters)
			t.countStepVotes()
			now := estimates{t.Run(t.Job), t.Expected(t.Job), t.Known(), t.Shown}
			if t.moved = hasMoved(float64(now.run), float64(t.told.run)) || hasMoved(float64(now.expected), float64(t.told.expected)) || now.known != t.told.known || now.shown != t.told.shown; t.moved {
				t.told = now
			}
		}
	}
	for _, w := range s.Active {
		var ran, typical float64
		moved := false
		for i := range w.Paces {
			p := &w.Paces[i]
			usual, slowness := max(p.work.units, p.Timing.Job.Work)*p.Timing.pace(), p.slowness()
			if moved = moved || p.Timing.moved; slowness > 0 {
				ran, typical = ran+usual*slowness, typical+usual
			}
		}
		if typical > float64(BriefRun) {
			w.Slowness, w.measured = max(ran/typical, 1.0/maxSpeed), true
		}
		if len(w.Attempts) > 0 && (moved || hasMoved(w.Slowness, w.summedSlowness)) {
			s.MarkStale(w)
		}
	}
}

// estimates are what a worker's sums and its alarm take from a timing.
type estimates struct {
	run, expected time.Duration
	known, shown  bool
}

func hasMoved(now, before float64) bool { return math.Abs(now-before) > before*negligibleChange }

// countVotes sets the typical pace. The weight that cast no vote goes to the referee.
func (t *Timing) countVotes(voters float64) {
	abstaining := voters
	for _, v := range t.votes {
		abstaining -= v.weight
	}
	votes := append(t.votes, vote{pace: t.referee, weight: abstaining})
	if voters > 0 {
		t.typical = median(votes, voters)
	}
	agreeing := 0.0
	for _, v := range votes {
		if v.finished && v.pace <= UnknownSlowness*t.typical {
			agreeing += v.weight
		}
	}
	t.Shown = agreeing > voters/2
	// Cheats may hold half of the weight when no sizes are declared. They must not be able
	// to make every honest worker look too slow to be given work.
	t.votes, t.typical = votes[:0], max(t.typical, t.referee/UnknownSlowness)
}
