package estimate

import (
	"cmp"
	"math"
	"time"
)

// Nothing in an executable's job says when it will exit, and what the lab declares is a guess. Its first run gives a better
// one for its check, and finished jobs say what the lab's guesses are worth. All of that is the word of single workers.
// So it decides only where and in which order runs go, and no deadline, budget or time limit. See journal/learning-lengths.md.

// lessons are what a timing's finished runs have shown.
type lessons struct {
	// The sums for a straight line through the jobs' declared lengths (x) and their times on a typical worker (y).
	n, x, y, xx, xy float64
	// The share by which half of the runs have missed their estimates: first runs, and later ones. Zero until one has ended.
	miss [2]float64
}

// Likely returns the best guess at a job's time on a typical worker.
func (t *Timing) Likely(job *Job) time.Duration {
	run, l := t.Run(job), &t.lessons
	if a := job.shownBy; a != nil && a.Stands {
		return max(Scale(a.Run, 1/a.Worker.Slowness/a.Turns()), run/farFromGuess)
	}
	if l.n < leastLessons || job.RunMs == 0 {
		return run
	}
	// The line starts out through the origin, and goes flat as far as the lengths turn out not to follow the guesses.
	x, y := l.x/l.n, l.y/l.n
	doubt := leastSpread * x * x
	slope := (l.xy/l.n - x*y + doubt*y/x) / (l.xx/l.n - x*x + doubt)
	return Duration(y + min(max(slope, 0), y/x)*(job.Work-x))
}

// learn takes in a whole run of an executable.
func (t *Timing) learn(a *Attempt) {
	job, l, miss := a.Job, &t.lessons, t.missOf(a.Job)
	if expected := a.Worker.RunOn(t, job); math.Abs(float64(a.Run-expected)) > miss*float64(expected) {
		l.miss[job.shown()] = min(miss*missStep, 1)
	} else {
		l.miss[job.shown()] = max(miss/missStep, 1.0/NegligibleDelaysPerRun)
	}
	first := job.shownBy == nil
	if !a.Worker.measured || a.Run < t.Run(job)/farFromGuess/farFromGuess || !first && job.shownBy.Stands {
		return
	}
	if job.shownBy = a; first && job.RunMs > 0 && a.Stands {
		x, y := job.Work, float64(min(t.Likely(job), Scale(t.Run(job), farFromGuess)))
		l.n, l.x, l.y, l.xx, l.xy = l.n+1, l.x+x, l.y+y, l.xx+x*x, l.xy+x*y
	}
}

// shown is 1 if a run has shown a job's length, and otherwise 0.
func (job *Job) shown() int {
	if job.shownBy == nil {
		return 0
	}
	return 1
}

func (t *Timing) missOf(job *Job) float64 { return cmp.Or(t.lessons.miss[job.shown()], firstMiss) }

// EndsUnforeseen reports whether nobody can tell to within the lead when a job's run on w will exit. A run that was
// granted behind it could wait for an hour while other slots are idle, and nothing takes a grant back.
func (w *Worker) EndsUnforeseen(t *Timing, job *Job) bool {
	return job.Executable && (Scale(t.Likely(job), t.missOf(job)) > Lead/2 || t.slowestFinished == 0)
}
