package estimate

import (
	"cmp"
	"math"
	"time"
)

// Nothing in an executable's job says when it will exit, and what the lab declares is a guess. Finished jobs correct the scale of
// all guesses (the typical pace), and a job's first run says how long that one is. The latter is the word of a single worker.
// So it decides only where and in which order runs go, and no deadline, budget or time limit. See journal/learning-lengths.md.

// Likely returns the best guess at a job's time on a typical worker.
func (t *Timing) Likely(job *Job) time.Duration {
	if a := job.shownBy; a != nil && a.Stands {
		return max(Scale(a.Run, 1/a.Worker.Slowness/a.Turns()), t.Run(job)/farFromGuess)
	}
	return t.Run(job)
}

// learn takes in a whole run of an executable.
func (t *Timing) learn(a *Attempt) {
	job, miss := a.Job, t.missOf(a.Job)
	if expected := a.Worker.RunOn(t, job); math.Abs(float64(a.Run-expected)) > miss*float64(expected) {
		t.miss[job.shown()] = min(miss*missStep, 1)
	} else {
		t.miss[job.shown()] = max(miss/missStep, 1.0/NegligibleDelaysPerRun)
	}
	madeUp := a.Run < t.Run(job)/farFromGuess/farFromGuess
	if a.Worker.measured && !madeUp && (job.shownBy == nil || !job.shownBy.Stands) {
		job.shownBy = a
	}
}

// shown is 1 if a run has shown a job's length, and otherwise 0.
func (job *Job) shown() int {
	if job.shownBy == nil {
		return 0
	}
	return 1
}

// missOf returns the share by which half of the runs like a job's next have missed their estimates.
func (t *Timing) missOf(job *Job) float64 { return cmp.Or(t.miss[job.shown()], firstMiss) }

// EndsUnforeseen reports whether nobody can tell to within the lead when a job's run will exit. A run that was
// granted behind it could wait for an hour while other slots are idle, and nothing takes a grant back.
func (t *Timing) EndsUnforeseen(job *Job) bool {
	return job.Executable && (Scale(t.Likely(job), t.missOf(job)) > Lead/2 || t.slowestFinished == 0)
}
