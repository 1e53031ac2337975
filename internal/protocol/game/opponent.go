package game

// A verdict takes two traces: the accused's, and that of an opponent, who disputes with it or is the witness against it.
// Without one, a faulty machine would go on working. So there is one rule:
//
//	A job that has ended is owed a trusted replay for as long as that would bring a refuted attempt to its verdict.
//
// It does not matter how the job has ended, and nobody can cancel that replay. If the job has a result that is not refuted,
// the replay could differ from it, so the result is recalled [ForOpponent]. Any other job stays Settling.
// No result rests on the replay. So if no trusted worker takes it soon, the search is put off: the job is
// Settled, keeps its claims, and opens again when one is free. See journal/owed-opponents.md.

const (
	// A hostile program can silence every witness, so a job with this many roots of trusted workers gets no more.
	maxOpponents = 4
	// A trusted worker may seem free and yet never take the job, whose batch must become whole all the same.
	maxPutOff = 4
)

// SeeksOpponent reports whether a job is open for that search alone.
func SeeksOpponent(job *Job) bool {
	return job.WantsOpponent || Recalled(job) && checksOf(job) == ForOpponent
}

// owedOpponent is that rule, for a job that can still be run.
func (t Turn) owedOpponent() bool {
	return t.lacksOpponent() && replaysFrom(t.Job, 0) < maxOpponents && t.Job.OpponentPutOff < maxPutOff && t.Clerk.Checkable(t.Job)
}

func replaysFrom(job *Job, attempt uint64) int {
	return Count(job.Attempts, func(a *Attempt) bool { return Trusted(a) && Committed(a) && a.Id >= attempt })
}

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
	return job.OpponentFrom != 0 && Trusted(a) && a.Id >= job.OpponentFrom
}

// searchedInVain reports whether a job has had a search that ended by itself, and not because its witness was lost, wrong or barred. Another would end alike.
func (t Turn) searchedInVain() bool {
	lost := func(a *Attempt) bool { return sought(t.Job, a) && (a.Silent || !t.replays(a)) }
	return t.Job.OpponentFrom != 0 && !(has(t.Job, lost) && t.lacksWitness())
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
	if job.OpponentFrom = t.Clerk.Now().Attempt; recalls {
		t.raise(ForOpponent)
	} else {
		countAfresh(job)
		t.borrowInputs()
		t.setWantsOpponent(true)
	}
	return true
}

func (t Turn) setWantsOpponent(wants bool) {
	was := t.Job.WantsOpponent
	t.Job.WantsOpponent = wants
	t.do(Tally{WantedOpponents: change(was, wants)})
}

// settleSearch ends the search of a job that is Settling, once it has its replay or can have none.
func (t Turn) settleSearch() {
	switch job := t.Job; {
	case !job.WantsOpponent:
	case replaysFrom(job, job.OpponentFrom) > 0 || !mayReplay(job) || Exhausted(job):
		t.setWantsOpponent(false)
		t.stopNeedlessRuns()
	case !t.lacksOpponent() || t.Host.Parked(job.Spec):
		t.forgetSearch()
		t.stopNeedlessRuns()
	}
}

// reviewSearch ends that of a job that is Reviewing, if it is in the way or has become needless.
func (t Turn) reviewSearch() {
	switch job := t.Job; {
	case lastForOpponent(job) && t.Review().Has(ForDoubt|ForOutput): // a liar's verdict must not hold up a check, so it comes afterwards
		t.forgetSearch()
	case SeeksOpponent(job) && len(RecentAttempts(job)) == 0 && !t.lacksOpponent(): // the liar has been convicted elsewhere, so any witness will do
		t.forgetSearch()
	}
}

// forgetSearch leaves a job as if its search had not begun.
func (t Turn) forgetSearch() {
	dropReplay(t.Job)
	t.Job.OpponentFrom = 0
	t.setWantsOpponent(false)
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
