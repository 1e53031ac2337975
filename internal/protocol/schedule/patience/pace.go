package patience

import (
	"slices"
	"time"

	"github.com/twinstep/twinstep/internal/protocol/schedule/estimate"
)

// A deadline cannot tell a long job from a slow machine. The pace of a run's steps can, since all steps of a program
// are about the same work. See journal/long-or-slow.md.

// steps returns how many a run has taken. Its worker is believed only up to the section after those that it has signed.
func steps(a *estimate.Attempt) uint64 {
	return min(a.Step, 2*a.SignedTo+unsignedSteps)
}

// earned returns how far a run of unknown length has put off its deadline, by the steps that it has taken.
// False sections cost nothing to sign, and a flipped bit can make a run endless, so that has a limit.
func earned(a *estimate.Attempt) time.Duration {
	if a.Timing.KnowsLength() {
		return 0
	}
	trials := float64(steps(a)) / float64(max(a.Job.Steps, 1))
	// The timing of a short trial is mostly its start, which can take a second on a busy node. So the limit holds in steps too.
	if trials > mostEarnedTrials*estimate.UnknownSlowness {
		return 0
	}
	return min(estimate.Duration(a.Timing.Slowest*a.Job.Work*a.Turns()*min(trials*estimate.UnknownSlowness, mostEarnedTrials)), mostEarned)
}

// passedAnEnd reports whether a late run of an executable has gone past the end of a root, and the ledger has yet to hear that. It may be endless.
func passedAnEnd(a *estimate.Attempt) bool {
	return a.WasLate && a.Prefix != nil && slices.ContainsFunc(a.Job.Attempts, func(b *estimate.Attempt) bool {
		return b.Steps > 0 && a.OverranTo <= b.Steps && b.Steps < steps(a)
	})
}

// onlyLong reports whether a late run keeps a usual pace, and its deadline was too short for the job. It is then
// waited for as if that deadline had been right. run is how long the job has taken elsewhere.
func (s *Supervisor) onlyLong(a *estimate.Attempt, run time.Duration) bool {
	run = estimate.Scale(run, a.Turns())
	usual := estimate.Scale(run, estimate.UnknownSlowness)
	return a.Prefix != nil && estimate.Milliseconds(a.AllowedMs) < estimate.Scale(run, estimate.DeadlineFactor+estimate.DeadlineMargin) && s.Now-a.Began < run+usual &&
		estimate.Scale(a.Ran, float64(estimate.LikelySteps(a.Job))/float64(max(steps(a), 1))) < usual
}

// crawls reports whether a run is so slow that it will miss its deadline by far, while its batch has nothing else to do.
// It is then late at once. Promise 2 leaves only one way round it, which is a trusted worker.
// On a crowded link its worker may only just have heard of it.
func (s *Supervisor) crawls(a *estimate.Attempt) bool {
	return s.isFarBehind(a, min(a.Ran, s.SeenRunning(a))-s.Crowding(a.Worker)) && s.MayGiveUpEarly(a.Job)
}

// isFarBehind is the first half of that, for a run that has gone on for so long.
func (s *Supervisor) isFarBehind(a *estimate.Attempt, ran time.Duration) bool {
	run := a.Timing.Expected(a.Job)
	if a.Timing.Step > 0 {
		ran = min(ran, s.Now-a.StartedAt)
	}
	if ran < max(estimate.AbsentAfter, s.Timeouts.Progress+min(run/2, longestStall)) || a.Trusted {
		return false
	}
	share := float64(a.Step+1) / float64(max(estimate.LikelySteps(a.Job), 1))
	if a.Timing.Step > 0 {
		share = float64(steps(a)+1) * float64(a.Timing.Step) / float64(run)
	}
	if share >= 0.5 {
		return false
	}
	due := estimate.Scale(s.LongestRun(a.Job), share*crawlingSlowness*a.Turns()) + a.Job.Handling
	return ran > due
}

// stalls reports whether a long run has not started, though nothing keeps it, and its job cannot wait for the timeout.
func (s *Supervisor) stalls(w *estimate.Worker, a *estimate.Attempt) bool {
	return !a.Started && !w.Trusted && s.Now-a.Since > longestStall+a.Job.Handling+s.Crowding(w) && !s.Receiving(w) &&
		!slices.ContainsFunc(w.Queue, func(b *estimate.Attempt) bool { return b.Started }) && s.MayGiveUpEarly(a.Job)
}
