package estimate

import (
	"cmp"
	"math"
	"slices"
	"time"
)

// A run's time is its job's length times its machine's slowness, and a declared length says little of the first. The steps of
// an executable tell the two apart: they are about the same work in every job, so their pace shows a machine's slowness within
// the first seconds of a run. See journal/learning-lengths.md.

// A Pace is one worker's recent time for each unit of work, and for each step of an executable, by its own word.
type Pace struct {
	Timing     *Timing
	work, step rate
	tally           // all its runs, at the last refresh
	late       bool // the first of those
	// The life of the worker in which only a wait for slots left it too little time for a run, if there was one.
	TooBusyIn *uint64
}

// A rate keeps two sums apart, so that long runs outweigh short ones, which are mostly overhead.
type rate struct {
	ns, units float64
	running   float64 // that of the worker's first run, if that shows yet
}

func (r *rate) finished() float64 { return r.ns / max(r.units, 1) }

// current returns the slower of the finished runs and the running one, or zero.
func (r *rate) current() float64 { return max(r.finished(), r.running) }

// add returns how far a run is from the earlier ones.
func (r *rate) add(ran time.Duration, units float64) (miss float64) {
	ns := float64(max(ran, 1))
	if r.ns > 0 {
		miss = min(math.Abs(math.Log(ns/units/r.finished())), 1)
	}
	r.ns, r.units = r.ns*paceMemory+ns, r.units*paceMemory+units
	return miss
}

func (w *Worker) Pace(t *Timing) *Pace {
	i := slices.IndexFunc(w.Paces, func(p Pace) bool { return p.Timing == t })
	if i < 0 {
		i, w.Paces = len(w.Paces), append(w.Paces, Pace{Timing: t})
	}
	return &w.Paces[i]
}

func (p *Pace) finished() float64 { return p.work.finished() }

// finish takes in a whole run.
func (p *Pace) finish(a *Attempt, ran time.Duration) {
	t, miss := p.Timing, p.work.add(ran, a.work)
	if a.executable && a.Steps >= stepsForPace {
		t.workMiss, t.stepMiss = t.workMiss+miss, t.stepMiss+p.step.add(ran, float64(a.Steps))
	}
}

// follow takes in the first of the runs that its worker has yet to commit.
func (p *Pace) follow(a *Attempt) {
	if a.IsSpan {
		return
	}
	if run, known := a.Worker.claimedRun(a); known {
		p.work.running = float64(run) / a.work / a.Turns()
	}
	if p.late = a.WasLate; a.executable && a.Step >= stepsForPace && a.Finishes == 0 {
		p.step.running = float64(a.Ran) / float64(a.Step) / a.Turns()
	}
}

// slowness returns its time over the typical one, or zero if that does not show yet.
func (p *Pace) slowness() float64 {
	t := p.Timing
	if t.pace() == 0 {
		return 0
	}
	byWork := p.work.current() / t.pace()
	// The steps that a lab marks itself may be far dearer in one job than in another. Each machine's runs then show that.
	if p.step.current() == 0 || t.usualStep == 0 || t.stepMiss > t.workMiss {
		return byWork
	}
	bySteps := p.step.current() / t.usualStep
	if p.late { // a staller can claim any number of steps
		return max(bySteps, byWork)
	}
	return bySteps
}

// countStepVotes finds the median time of a step, by the weight of the workers that have shown theirs. It only compares
// machines, so those that are away have no say. Its floor is that of the typical pace, for the same reason.
func (t *Timing) countStepVotes() {
	var voters float64
	for _, v := range t.stepVotes {
		voters += v.weight
	}
	if referee := cmp.Or(float64(t.Step), t.referee*t.Job.Work/float64(max(t.Job.Steps, 1))); voters > 0 && referee > 0 {
		t.usualStep = max(median(t.stepVotes, voters), referee/UnknownSlowness)
	}
	t.stepVotes = t.stepVotes[:0]
}

// median sorts some votes, whose weights have this sum.
func median(votes []vote, voters float64) (pace float64) {
	slices.SortFunc(votes, func(a, b vote) int { return cmp.Compare(a.pace, b.pace) })
	below := 0.0
	for _, v := range votes {
		// Of two equal halves the faster one counts, whatever the rounding.
		const rounding = 1e-6
		if below, pace = below+v.weight, v.pace; below >= voters/2-rounding {
			break
		}
	}
	return pace
}
