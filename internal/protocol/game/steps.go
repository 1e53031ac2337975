package game

import (
	"bytes"
	"iter"
	"slices"

	"github.com/twinstep/twinstep/internal/protocol/trace"
)

// Several machines may have taken the steps behind one root. Only this file says which, and every rule that
// believes, recalls or blames a machine for a root asks it.
//
//	state 0 ─── leavers ───┬─── the attempt's own worker ───┬─── its finisher ─── last state
//	               inherited sections                     prefix
//
// An heir has inherited the sections that it has in common with the prefix that it was offered. It may have taken some of
// them again, but only it could say so. The leaver has signed them in any case, and so answers for them.

// Takers yields an attempt, and then the others that have taken steps of its trace.
func Takers(job *Job, a *Attempt) iter.Seq[*Attempt] {
	return func(yield func(*Attempt) bool) {
		if !yield(a) || a.FinishedBy != 0 && !yield(WithID(job.Attempts, a.FinishedBy)) {
			return
		}
		for heir := a; heir.InheritedSections > 0; {
			if heir = WithID(job.Attempts, heir.Inherits); !yield(heir) {
				return
			}
		}
	}
}

// AnyTaker reports whether one of an attempt's [Takers] passes a test.
func AnyTaker(job *Job, a *Attempt, is func(*Attempt) bool) bool {
	for taker := range Takers(job, a) {
		if is(taker) {
			return true
		}
	}
	return false
}

// TakersOfResult returns those of every attempt that has a job's accepted root.
func TakersOfResult(job *Job) (takers []*Attempt) {
	for _, a := range job.Attempts {
		if HoldsAccepted(job, a) {
			takers = slices.AppendSeq(takers, Takers(job, a))
		}
	}
	return takers
}

// Culprit returns the attempt that took the steps in which a's trace is refuted. That is a, if none are.
func Culprit(job *Job, a *Attempt) *Attempt {
	wrong := a.Refuted
	if WronglyFinished(job, a) {
		return WithID(job.Attempts, a.FinishedBy)
	}
	for wrong != nil && inherited(job, a, wrong.Last) {
		a = WithID(job.Attempts, a.Inherits)
	}
	return a
}

// WronglyFinished reports whether that is its finisher.
func WronglyFinished(job *Job, a *Attempt) bool {
	return Is(a, Finished) && a.Refuted.GetFirst() > PrefixOf(a).LastState(job.Spec)
}

// WrongByInheritance reports whether it is another machine's attempt, which has left those steps to it.
func WrongByInheritance(job *Job, heir *Attempt) bool {
	return !WronglyFinished(job, heir) && !sameWorker(Culprit(job, heir), heir)
}

// inherited reports whether an attempt has its trace from another as far as a state.
func inherited(job *Job, heir *Attempt, state uint64) bool {
	return heir.InheritedSections > 0 && state <= PrefixOf(WithID(job.Attempts, heir.Inherits)).Cut(int(heir.InheritedSections)).LastState(job.Spec)
}

// NoteInheritance takes the hashes that an heir has signed.
func NoteInheritance(job *Job, heir *Attempt, signed trace.Outline) {
	heir.InheritedSections = uint32(signed.Shared(trace.Outline(PrefixOf(WithID(job.Attempts, heir.Inherits)))))
}

// ClaimedFrom reports whether another attempt has brought this commitment's claims from a section on.
// An heir makes none about those that it has inherited.
func (c Commitment) ClaimedFrom(job *Job, section uint32, besides *Attempt) bool {
	return has(job, func(a *Attempt) bool {
		return a != besides && c.heldBy(a) && a.FinishedBy == 0 && a.InheritedSections <= section
	})
}

// mayDispute reports whether two attempts that differ have both taken the section in which they part.
// One that has inherited it has no marks of those steps.
func (g Game) mayDispute(a, b *Attempt) bool {
	if a.InheritedSections+b.InheritedSections == 0 {
		return true
	}
	section, ok := g.firstDifference(a, b)
	return !ok || !inherited(g.Job, a, section.Last) && !inherited(g.Job, b, section.Last)
}

// OneMachine reports whether one key has signed steps of two traces. A machine that is lent to another owner keeps its key, and its faults.
func OneMachine(job *Job, a, b *Attempt) bool {
	return AnyTaker(job, a, func(ours *Attempt) bool {
		return len(ours.Key) > 0 && AnyTaker(job, b, func(theirs *Attempt) bool { return bytes.Equal(ours.Key, theirs.Key) })
	})
}
