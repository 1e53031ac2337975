package game

import "slices"

// A verdict takes two traces: the accused's, and that of an opponent, who disputes with it or is the witness against it.
// Without one, a faulty machine would go on working. So there is one rule:
//
//	A job that has ended is owed a trusted replay for as long as that would bring a refuted attempt to its verdict.
//
// It does not matter how the job has ended, and nobody can cancel that replay. If the job has a result that is not refuted,
// the replay could differ from it, so the result is recalled. Any other job stays Settling. The reason is [ForOpponent] in both.
// No result rests on the replay. So if no trusted worker takes it soon, the search is put off: the job is
// Settled, keeps its claims, and opens again when one is free. See journal/owed-opponents.md.

const (
	// A hostile program can silence every witness, so a job with this many roots of trusted workers gets no more.
	maxOpponents = 4
	// A trusted worker may seem free and yet never take the job, whose batch must become whole all the same.
	maxPutOff = 4
)

// SeeksOpponent reports whether a job is open for that search alone.
func SeeksOpponent(job *Job) bool { return ReviewedFor(job, ForOpponent) }

// searched reports whether a job has had a search that was not forgotten, and no other reason since.
func searched(job *Job) bool { return latestReason(job) == ForOpponent }

// owedOpponent is that rule, for a job that can still be run.
func (t Turn) owedOpponent() bool {
	return t.lacksOpponent() && Count(t.Job.Attempts, trustedRoot) < maxOpponents && t.Job.OpponentPutOff < maxPutOff && t.Clerk.Checkable(t.Job)
}

func trustedRoot(a *Attempt) bool { return Trusted(a) && Committed(a) }

func (t Turn) lacksOpponent() bool {
	job := t.Job
	unopposed := func(accused *Attempt) bool {
		opponent := func(a *Attempt) bool { return Stands(job, a) && callable(a) && t.mayDispute(a, accused) }
		return accused.Refuted != nil && Available(accused) && Culprit(job, accused) == accused && !has(job, opponent)
	}
	return has(job, unopposed) || t.lacksWitness()
}

// sought reports whether an attempt is a replay of its job's latest search.
func sought(job *Job, a *Attempt) bool {
	return searched(job) && Trusted(a) && slices.Contains(RecentAttempts(job), a)
}

// searchedInVain reports whether a job has had a search that ended by itself, and not because its witness was lost, wrong or barred. Another would end alike.
func (t Turn) searchedInVain() bool {
	lost := func(a *Attempt) bool { return sought(t.Job, a) && (a.Silent || !t.replays(a)) }
	return searched(t.Job) && !(has(t.Job, lost) && t.lacksWitness())
}

// seekOpponent begins the search, if a job is owed one now, and reports whether it did.
func (t Turn) seekOpponent() bool {
	job := t.Job
	if !t.owedOpponent() || t.searchedInVain() || t.Clerk.SearchWaits(job) || UnderReview(job) {
		return false
	}
	// A job may only have inherited its alarm. But the start of such a leg may be gone for good.
	recalls := t.recallable() || Agreed(job) && !Overturned(job) && job.Spec.Leg == nil
	if !recalls && job.StartFreed { // only a recall has the start of a leg computed again
		return false
	}
	if !t.Host.AnyTrusted(job) || t.Host.Parked(job.Spec) {
		t.do(PutOffSearch{})
		return false
	}
	if t.addReason(ForOpponent); recalls {
		t.Reopen()
	} else {
		t.borrowInputs()
	}
	return true
}

// settleSearch ends a search that has its replay, can have none, or has become needless. It reports whether it did.
func (t Turn) settleSearch() bool {
	switch job := t.Job; {
	case !SeeksOpponent(job):
		return false
	case slices.ContainsFunc(RecentAttempts(job), trustedRoot) || !mayReplay(job) || Exhausted(job):
		t.dropReasons(ForOpponent)
	case !t.lacksOpponent() || t.Host.Parked(job.Spec):
		t.forgetSearch()
	default:
		return false
	}
	return true
}

// forgetSearch leaves a job as if its search had not begun.
func (t Turn) forgetSearch() {
	t.dropReasons(ForOpponent)
	t.Job.Since.Reason = 0
}

func (t Turn) putOffSearch() {
	t.Job.OpponentPutOff++
	t.forgetSearch()
	t.do(PutOffSearch{})
	t.callOff()
}

// ResumeSearch has a job settled afresh, whose search was put off.
func (t Turn) ResumeSearch() {
	if !byOutput(t.Job) && t.Clerk.Checkable(t.Job) {
		t.do(Reopen{})
	}
}
