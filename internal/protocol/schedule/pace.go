package schedule

import (
	"slices"
	"time"

	"github.com/twinstep/twinstep/internal/protocol/game"
	"github.com/twinstep/twinstep/internal/protocol/trace"
)

// A deadline cannot tell a long job from a slow machine. The pace of a run's steps can, since all steps of a program
// are about the same work. See journal/long-or-slow.md.

// steps returns how many a run has taken. Its worker is believed only up to the section after those that it has signed.
func (a *attempt) steps() uint64 {
	return min(a.step, 2*a.signedTo+unsignedSteps)
}

// earned returns how far a run of unknown length has put off its deadline, by the steps that it has taken.
// False sections cost nothing to sign, and a flipped bit can make a run endless, so that has a limit.
func (a *attempt) earned() time.Duration {
	if a.timing.knowsLength() {
		return 0
	}
	trials := float64(a.steps()) / float64(max(trace.ExpectedSteps(a.Job.Spec), 1))
	return min(duration(a.timing.slowest*workOf(a.Job)*a.turns()*min(trials*unknownSlowness, mostEarnedTrials)), mostEarned)
}

// passedAnEnd reports whether a late run of an executable has gone past the end of a root, and the ledger has yet to hear that. It may be endless.
func (a *attempt) passedAnEnd() bool {
	return a.Late && a.prefix != nil && slices.ContainsFunc(a.Job.Attempts, func(b *game.Attempt) bool {
		return b.Steps > 0 && a.OverranTo <= b.Steps && b.Steps < a.steps()
	})
}

// onlyLong reports whether a late run keeps a usual pace, and its deadline was too short for the job. It is then
// waited for as if that deadline had been right. run is how long the job has taken elsewhere.
func (s *Scheduler) onlyLong(a *attempt, run time.Duration) bool {
	run = scale(run, a.turns())
	usual := scale(run, unknownSlowness)
	return a.prefix != nil && milliseconds(a.AllowedMs) < scale(run, deadlineFactor+deadlineMargin) && s.now-a.began < run+usual &&
		scale(a.ran, float64(likelySteps(a.Job))/float64(max(a.steps(), 1))) < usual
}

// crawls reports whether a run is so slow that it will miss its deadline by far, while its batch has nothing else to do.
// It is then late at once. Promise 2 leaves only one way round it, which is a trusted worker.
func (s *Scheduler) crawls(a *attempt) bool {
	run, ran := a.timing.expected(a.Job), min(a.ran, s.seenRunning(a))
	if a.timing.step > 0 {
		ran = min(ran, s.now-a.startedAt)
	}
	if ran < max(absentAfter, s.timeouts.Progress+min(run/2, longestStall)) || game.Trusted(a.Attempt) {
		return false
	}
	share := float64(a.step+1) / float64(max(likelySteps(a.Job), 1))
	if a.timing.step > 0 {
		share = float64(a.steps()+1) * float64(a.timing.step) / float64(run)
	}
	due := scale(s.longestRun(a.Job), share*crawlingSlowness*a.turns()) + handling(a.Job.Spec)
	return share < 0.5 && ran > due && s.mayGiveUpEarly(a.Job)
}

// stalls reports whether a long run has not started, though nothing keeps it, and its job cannot wait for the timeout.
func (s *Scheduler) stalls(w *worker, a *attempt) bool {
	return !a.started && !w.Trusted && s.now-a.since > longestStall+handling(a.Job.Spec)+s.crowding(w) && !s.receiving(w) &&
		!slices.ContainsFunc(w.queue, func(b *attempt) bool { return b.started }) && s.mayGiveUpEarly(a.Job)
}
