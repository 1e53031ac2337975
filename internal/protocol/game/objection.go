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

// mayObject reports whether a closed attempt's late root would be news. A worker gets one objection to a job, and a party gets
// no more once one has been dismissed. Garbage costs nothing to make, and each objection to a result costs a run.
func mayObject(job *Job, late *Attempt) bool {
	return !late.Excused && !Refuted(late) && !has(job, func(a *Attempt) bool {
		return sameWorker(a, late) && (a.LateRoot != nil || Committed(a) && !Is(a, Finished)) || a.Party == late.Party && a.LateRootRefuted
	})
}

// Object takes the root of an attempt that was closed. It has a result recalled, if it differs from that.
func (t Turn) Object(late *Attempt, root []byte, outline trace.Outline) {
	job := t.Job
	if !mayObject(job, late) || byOutput(job) || !outline.Fits(job.Spec, root) {
		return
	}
	if job.Result != nil && (!t.recallable() || bytes.Equal(root, job.Result.Root)) {
		return
	}
	// An heir's owner is one member as a whole, so its machine may not have a result held that no trusted worker had a part in.
	if job.Result != nil && !UnderReview(job) && !has(job, func(a *Attempt) bool { return a.Party == Referee || a.Finishes != 0 }) {
		return
	}
	late.LateRoot, late.LateOutline = root, outline
	if t.do(Reopen{}); job.Result != nil {
		t.Doubt()
		t.revisit() // it may have been blocked for want of a third party
	}
}

// dropObjections is for a job that gets its outcome, or whose roots can no longer be compared.
func dropObjections(job *Job) {
	for _, a := range job.Attempts {
		a.LateOutline = nil
	}
}

// objected reports whether an objection stands against the root of an attempt or a result.
func objected(job *Job, holder interface{ GetRoot() []byte }) bool {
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

// dismissObjections takes the true hash of the section that a witness was asked about, and does away with the late roots that it refutes.
func (t Turn) dismissObjections(witness *Attempt, hash []byte) {
	for _, a := range t.Job.Attempts {
		if a.LateOutline != nil && t.failsSection(t.lateHashes(a), askedSection(witness), t.hashes(witness), hash) {
			if a.LateOutline, a.LateRootRefuted = nil, true; !Unsure(t.Job) {
				t.suspect(a, LostRoot)
			}
		}
	}
}

func (g Game) lateHashes(a *Attempt) trace.Outline {
	return trace.Outline(a.LateOutline).Whole(g.Job.Spec)
}
