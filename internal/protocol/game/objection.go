package game

import (
	"bytes"

	"github.com/twinstep/twinstep/internal/protocol/trace"
)

// Somebody else may speak for a member of a pair whose run was closed: a trusted worker, or an heir. That member may only
// have been cut off, and come back with its root. If the two differ, one of them is wrong.
//
// A late root is never a commitment, since its worker may have waited to see what the others would do. It is only an
// objection to every other root. No such root is accepted or confirmed until the referee has re-run the first section in
// which the two outlines differ. That refutes the root, or dismisses the objection, or both. So no worker's word settles
// it, trusted or not, and the late worker need not stay. Meanwhile a replay with such a root overrules no other.

// MayObject reports whether a closed attempt's late root would be news. A worker gets one objection to a job, and a party gets
// no more once one has been dismissed. Garbage costs nothing to make, and each objection to a result costs a run.
func MayObject(job *Job, late *Attempt) bool {
	return !late.Excused && !Refuted(late) && !has(job, func(a *Attempt) bool {
		return sameWorker(a, late) && (a.LateRoot != nil || Committed(a) && !Is(a, Finished)) || a.Party == late.Party && a.LateRootRefuted
	})
}

// Object notes a late root, whose outline must fit it.
func Object(late *Attempt, root []byte, outline trace.Outline) {
	late.LateRoot, late.LateOutline = root, outline
}

// DropObjections is for a job that gets its outcome, or whose roots can no longer be compared.
func DropObjections(job *Job) {
	for _, a := range job.Attempts {
		a.LateOutline = nil
	}
}

// Objected reports whether an objection stands against the root of an attempt or a result.
func Objected(job *Job, holder interface{ GetRoot() []byte }) bool {
	return objectionTo(job, CommitmentOf(holder)) != nil
}

// objectionTo returns an attempt whose late root differs from a commitment, and has not been dismissed, or nil.
func objectionTo(job *Job, c Commitment) *Attempt {
	return find(job.Attempts, func(a *Attempt) bool { return a.LateOutline != nil && !bytes.Equal(a.LateRoot, c.root) })
}

// objectedSection returns the section that would settle an objection to an attempt's root, if there is one.
func (g Game) objectedSection(a *Attempt) (trace.Span, bool) {
	late := objectionTo(g.Job, CommitmentOf(a))
	if late == nil {
		return trace.Span{}, false
	}
	return g.whereOutlinesPart(g.lateHashes(late), g.hashes(a))
}

// DismissObjections takes the true hash of the section that a witness was asked about. It returns the attempts whose late roots that refutes.
func (g Game) DismissObjections(witness *Attempt, hash []byte) (dismissed []*Attempt) {
	for _, a := range g.Job.Attempts {
		if a.LateOutline != nil && g.failsSection(g.lateHashes(a), askedSection(witness), g.hashes(witness), hash) {
			a.LateOutline, a.LateRootRefuted, dismissed = nil, true, append(dismissed, a)
		}
	}
	return dismissed
}

func (g Game) lateHashes(a *Attempt) trace.Outline {
	return trace.Outline(a.LateOutline).Whole(g.Job.Spec)
}
