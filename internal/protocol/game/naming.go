package game

import (
	"slices"

	"github.com/twinstep/twinstep/internal/protocol/program"
	"github.com/twinstep/twinstep/internal/protocol/referee"
	"github.com/twinstep/twinstep/internal/protocol/trace"
	pb "github.com/twinstep/twinstep/proto/twinstep/v1"
)

// Once a job of an executable is decided, each root that is refuted and has no verdict is judged by the claims that came
// with it (referee/absent.go). A witness opens the state before the first section in which the two differ.
// No result rests on this. See journal/silent-liars.md.

// dropClaims is for a job that has been settled. It keeps those of the accepted root, which a recall may yet refute,
// and all of them while a witness is still to come.
func (t Turn) dropClaims() {
	job := t.Job
	for _, a := range job.Attempts {
		if program.KindOf(job.Spec) == program.Executable && Committed(a) && !HoldsAccepted(job, a) && !t.Clerk.SearchWaits(job) && !UnderReview(job) {
			t.do(ForgetClaims{Attempt: a})
		}
	}
}

// unnamed reports whether an attempt has signed a root that is refuted, and could be blamed for that but has not been.
func unnamed(job *Job, a *Attempt) bool {
	return a.Refuted != nil && a.Verdict == 0 && Committed(a) && !Is(a, Finished) && !Unsure(job)
}

// sectionToName returns where a refuted root parts from another, if a verdict could come of that.
func (t Turn) sectionToName(accused, other *Attempt) (trace.Span, bool) {
	job := t.Job
	if !unnamed(job, accused) || !Stands(job, other) || !Differ(accused, other) {
		return trace.Span{}, false
	}
	steps := t.whereWrong(accused, other)
	section := trace.Span{First: steps.First, Last: steps.Last}
	_, claimed := trace.ClaimAbout(job.Spec, t.Clerk.Signed(job, accused), section)
	return section, claimed && !inherited(job, accused, section.Last)
}

// mayTestify reports whether a witness's run shows how a run goes that never stopped. An accomplice of a hostile lab could
// pretend that, so only a trusted replay convicts a worker. Any whole run will do for its further faults.
func (g Game) mayTestify(witness, accused *Attempt) bool {
	return witness.Platform == accused.Platform && witness.Inherits == 0 && (g.Trust.Convicted(accused) || g.replays(witness))
}

// witnessAgainst returns one that has yet to be heard against an attempt, or nil. It also reports whether any could be of use.
func (t Turn) witnessAgainst(accused *Attempt) (witness *Attempt, section trace.Span, nameable bool) {
	job := t.Job
	for _, a := range job.Attempts {
		section, ok := t.sectionToName(accused, a)
		if nameable = nameable || ok; ok && callable(a) && !slices.Contains(accused.Witnesses, a.Id) && t.mayTestify(a, accused) {
			return a, section, true
		}
	}
	if unnamed(job, accused) && !Opposed(job, accused) { // so only a replay can say where it parts from the truth
		nameable = Culprit(job, accused) == accused && len(t.Clerk.Signed(job, accused).Claims) > 0
	}
	return nil, trace.Span{}, nameable
}

// lacksWitness reports whether a replay would let an attempt of a job be named.
func (t Turn) lacksWitness() bool {
	return has(t.Job, func(a *Attempt) bool {
		witness, _, nameable := t.witnessAgainst(a)
		heard := slices.ContainsFunc(a.Witnesses, func(id uint64) bool { return !WithID(t.Job.Attempts, id).Silent })
		return nameable && witness == nil && !heard
	})
}

// nameAbsent calls a witness, and reports whether it did. It does not wait for late answers, or a liar could work on meanwhile.
func (t Turn) nameAbsent() bool {
	for _, a := range t.Job.Attempts {
		if witness, section, _ := t.witnessAgainst(a); witness != nil {
			t.interrupt(witness, Naming, referee.Section(section))
			t.do(Tally{OpenDisputes: +1}) // so that status shows that a verdict may yet come
			witness.Accuses, a.Witnesses = a.Id, append(a.Witnesses, witness.Id)
			return true
		}
	}
	return false
}

// named takes the referee's ruling on the attempt that a witness was called against, which may be nil.
func (t Turn) named(witness *Attempt, ruling *pb.Ruling) {
	t.dismiss(witness)
	accused := WithID(t.Job.Attempts, witness.Accuses)
	if _, ok := t.sectionToName(accused, witness); ok && t.mayTestify(witness, accused) && ruling.GetEvidence().GetTask().GetAttempt() == accused.Id {
		if Questioned(accused) || DisputeOf(t.Job, accused) != nil {
			t.breakOff(accused, abandoned)
		}
		t.rule(accused, ruling, 1)
	}
}
