package game

import (
	"bytes"
	"slices"

	"github.com/twinstep/twinstep/internal/protocol/program"
	"github.com/twinstep/twinstep/internal/protocol/trace"
	ledgerpb "github.com/twinstep/twinstep/proto/twinstep/ledger"
)

// Every member of a pair is heard. An honest machine that is paused, killed or cut off looks the same as a hostile
// one that stalls, so nobody else can speak for it: not other parties, and not another machine of its owner,
// unless the operator has declared those interchangeable.
//
// A worker owes a job a root from the moment that it is given the job, and a party from the moment that it is drawn
// to check it. Nothing is accepted or confirmed while a root is owed. Only the worker's own root, its own conviction,
// a finish or a trusted replay releases the debt. The leader decides how long to wait for the first, since the others
// are safe at any time.

// A Debt is a root that a job cannot do without, unless it gets a trusted replay.
type Debt struct {
	Party string
	// Attempt is the latest of the worker that owes the root. It is nil if the party has yet to start.
	Attempt *Attempt
	// Draw is the one that the party did not start, if so.
	Draw *ledgerpb.Draw
}

// Debts returns the roots that a job is owed.
func Debts(job *Job) (debts []Debt) {
	switch {
	case Agreed(job) && !Doubted(job), Replayed(job):
		return nil
	case job.Result != nil && !Agreed(job):
		return unendedChecks(job)
	}
	for i, a := range job.Attempts {
		if Trusted(a) && Is(a, Late) { // a replay that is late is not outvoted either
			debts = append(debts, Debt{Party: a.Party, Attempt: a})
		}
		if owes(job, a) && !slices.ContainsFunc(job.Attempts[i+1:], func(heir *Attempt) bool { return SameMember(a, heir) && owes(job, heir) }) {
			debts = append(debts, Debt{Party: a.Party, Attempt: a})
		}
	}
	for _, d := range job.Draws {
		if d.Bounded && d.Attempt == 0 && !d.Excused && !shed(job, d) {
			debts = append(debts, Debt{Party: d.Party, Draw: d})
		}
	}
	if contradicted(job) {
		debts = append(debts, Debt{Party: Referee})
	}
	return debts
}

// owes reports whether nothing has given the word of an attempt's worker yet. Another machine of its owner does that
// only while its root stands. If that is refuted, the first machine may still be the sound one.
func owes(job *Job, a *Attempt) bool {
	return !Trusted(a) && !a.Excused && !spanPaid(job, a) && !has(job, func(b *Attempt) bool {
		return SameMember(a, b) && pays(job, b) && (sameWorker(a, b) || !Refuted(b) || HoldsAccepted(job, b))
	})
}

// pays reports whether an attempt has given its worker's word on a job. A root or a prefix that is refuted with no fault may
// be an honest drift, which says nothing of the steps that follow. An executable cannot drift, but a finisher can be wrong.
func pays(job *Job, a *Attempt) bool {
	if !Refuted(a) {
		return Committed(a)
	}
	return AtFault(a) || HoldsAccepted(job, a) || program.KindOf(job.Spec) == program.Executable && !WronglyFinished(job, a)
}

// Unheard returns the debts of a job that nothing is settling in time.
func Unheard(job *Job) []Debt {
	return slices.DeleteFunc(Debts(job), func(d Debt) bool {
		a := d.Attempt
		return d.Draw != nil && Owed(d.Draw) || a != nil && (UnderWay(a) || Committed(a) && mayBeConvicted(job, a) || beingFinished(job, a))
	})
}

// mayBeConvicted reports whether a is in a dispute that is moving, or will be in one when the other side is free.
func mayBeConvicted(job *Job, a *Attempt) bool {
	return a.Verdict == 0 && !unresponsive(a) && has(job, func(b *Attempt) bool { return Is(b, Asked) })
}

// allHeard reports whether these attempts may decide a job, as far as other workers' roots go. A root that is still
// owed may be the one honest worker's, so only a trusted replay can do without it.
// A replay that was only begun to save time still waits for the runs that are on time. It may share a fault with the first run.
func allHeard(job *Job, deciders []*Attempt) bool {
	if job.Result == nil && has(job, (*Attempt).GetHurried) && has(job, func(a *Attempt) bool { return UnderWay(a) && !Trusted(a) }) {
		return false
	}
	return ExpectedRuns(job) == 0 && len(Debts(job)) == 0 || slices.ContainsFunc(deciders, Trusted)
}

// ExpectedRuns counts the runs that a job waits for, whether they have started or not. A
// run that meets several draws counts for each.
func ExpectedRuns(job *Job) (runs int) {
	for _, d := range job.Draws {
		if a := WithID(job.Attempts, d.Attempt); Owed(d) || a != nil && UnderWay(a) {
			runs++
		}
	}
	return max(runs, Count(job.Attempts, UnderWay))
}

// Replaying reports whether a job waits for a trusted replay that is running.
func Replaying(job *Job) bool {
	return has(job, func(a *Attempt) bool { return Trusted(a) && UnderWay(a) })
}

// Owed reports whether a drawn party has yet to start its run.
func Owed(d *ledgerpb.Draw) bool { return d.Attempt == 0 && !d.Lapsed }

// owedBy returns the draws of a job that a party has yet to meet. One run meets them all.
func owedBy(job *Job, party string) []*ledgerpb.Draw {
	return slices.DeleteFunc(slices.Clone(job.Draws), func(d *ledgerpb.Draw) bool { return !Owed(d) || d.Party != party })
}

// A job can end with no root while one is being checked, at a deadline or by a cancel. It has its outcome at once.
// But a check that was drawn is still owed, and so is the dispute that it leads to. Otherwise a gamble that is
// lost just then would never be exposed, and those that were won beside it would never be recalled.

// unendedChecks returns the debts of a job that has ended with no root: the checks that have yet to bear a root
// out or refute it.
func unendedChecks(job *Job) (debts []Debt) {
	if job.Obstacle == GivenUp || Exhausted(job) || !mayReplay(job) || Unfinishable(job) != nil {
		return nil
	}
	if has(job, func(a *Attempt) bool { return Trusted(a) && HasCheckedEnough(job, a, PrefixOf(a)) }) {
		return nil
	}
	for _, d := range job.Draws {
		switch checked, checker := WithID(job.Attempts, d.Checks), WithID(job.Attempts, d.Attempt); {
		case !inQuestion(checked) || d.Excused:
		case checker == nil:
			debts = append(debts, Debt{Party: d.Party, Draw: d})
		case spanBearsOut(job, checker, checked):
		case Partial(checker) && bearsOut(PrefixOf(checker), checked):
		case !checker.Excused && !pays(job, checker), (Stands(job, checked) || Partial(checked)) && Opposed(job, checked):
			debts = append(debts, Debt{Party: d.Party, Attempt: checker})
		}
	}
	if StoodIn(job) && has(job, inQuestion) {
		debts = append(debts, Debt{Party: Referee})
	}
	return debts
}

func inQuestion(a *Attempt) bool {
	return a != nil && (Committed(a) || Partial(a)) && a.Refuted == nil && !AtFault(a)
}

func bearsOut(signed trace.Prefix, checked *Attempt) bool {
	return Partial(checked) && bytes.HasPrefix(signed, PrefixOf(checked))
}

// HasCheckedEnough reports whether a run in a job that has ended with no root has signed all the prefixes that it was
// drawn to check. The rest could show nothing, and a job is often cancelled because it would never end.
// A trusted run stands in for every checker, so it must bear out all that anybody has signed.
func HasCheckedEnough(job *Job, checker *Attempt, signed trace.Prefix) bool {
	switch {
	case job.Result == nil || Agreed(job) || len(signed) == 0:
		return false
	case Trusted(checker) && Granted(checker) && SeeksOpponent(job): // a verdict takes a whole trace
		return false
	case Trusted(checker): // a finish has not taken the first steps
		return checker.Finishes == 0 && !has(job, func(a *Attempt) bool { return inQuestion(a) && !bearsOut(signed, a) })
	}
	return !slices.ContainsFunc(job.Draws, func(d *ledgerpb.Draw) bool {
		return d.Attempt == checker.Id && d.Checks != 0 && !bearsOut(signed, WithID(job.Attempts, d.Checks))
	})
}
