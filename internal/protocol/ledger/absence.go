package ledger

import (
	"bytes"
	"slices"

	"github.com/twinstep/twinstep/internal/protocol/program"
	"github.com/twinstep/twinstep/internal/protocol/referee"
	"github.com/twinstep/twinstep/internal/protocol/reputation"
	"github.com/twinstep/twinstep/internal/protocol/trace"
	ledgerpb "github.com/twinstep/twinstep/proto/twinstep/ledger"
	pb "github.com/twinstep/twinstep/proto/twinstep/v1"
)

// A dispute needs both sides to answer. When one does not, its root is judged in
// its absence, from the outline that came with its commitment. A worker with another
// root, the witness, opens the state before the first section in which the two
// outlines differ. The referee re-runs that section, and at most one of the two can
// match it. That refutes a root but names no step, so it is never a verdict.

// judgeInAbsence calls a witness, if two roots stand that no dispute can tell apart.
// With no witness to call, the job needs another run, as it does in any dispute.
func (t *tx) judgeInAbsence(job *ledgerpb.Job) {
	if slices.ContainsFunc(job.Attempts, func(a *ledgerpb.Attempt) bool { return a.Purpose == witnessing && !a.Bypassed }) {
		return
	}
	for _, witness := range job.Attempts {
		if !stands(job, witness) || unresponsive(witness) || questioned(witness) && witness.Purpose != disputing {
			continue
		}
		for _, a := range job.Attempts {
			if !differ(a, witness) || !beyondDispute(job, a, witness) {
				continue
			}
			if section, ok := t.firstDifference(Held{a, job}, Held{witness, job}); ok {
				t.callWitness(witness, section)
				return
			}
		}
	}
}

func (t *tx) callWitness(witness *ledgerpb.Attempt, section trace.Span) {
	putAside := witness.Question
	t.ask(witness, witnessing, referee.Section(section))
	witness.PutAside = putAside
}

// judgeOverruled reports whether a job on which these vouchers agree has a root that only a trusted replay speaks
// against. The replay may share a drift or a fault with the others, so one of them is first the witness against that
// root. This needs no answer from the other side, which therefore cannot hold the job up.
func (t *tx) judgeOverruled(job *ledgerpb.Job, vouchers []*ledgerpb.Attempt) bool {
	for _, a := range job.Attempts {
		if !overruled(job, a) {
			continue
		}
		section, ok := t.firstDifference(Held{a, job}, Held{vouchers[0], job})
		if !ok {
			continue
		}
		witnesses := slices.DeleteFunc(slices.Clone(vouchers), unresponsive)
		if i := slices.IndexFunc(witnesses, trusted); i >= 0 {
			witnesses = witnesses[i : i+1]
		}
		busy := func(w *ledgerpb.Attempt) bool { return questioned(w) && w.Purpose != disputing }
		if len(witnesses) > 0 && !slices.ContainsFunc(witnesses, busy) {
			t.callWitness(witnesses[len(witnesses)-1], section)
		}
		return true
	}
	return false
}

func overruled(job *ledgerpb.Job, a *ledgerpb.Attempt) bool {
	return committed(a) && !refuted(a) && !stands(job, a)
}

// beyondDispute reports whether a's root blocks the witness's root, and no dispute can settle which is right. A
// dispute never settles that for an accepted root, because a verdict on its holder does not refute the root.
func beyondDispute(job *ledgerpb.Job, a, witness *ledgerpb.Attempt) bool {
	if holdsAccepted(job, a) {
		return a.Refuted == nil
	}
	return stands(job, a) && (unresponsive(a) || haveMet(job, a, witness))
}

// haveMet reports whether two attempts have had a dispute that is over. If both still
// stand and answer, one of them has evaded the last question, and would do so again.
func haveMet(job *ledgerpb.Job, a, b *ledgerpb.Attempt) bool {
	return slices.ContainsFunc(job.Disputes, func(d *pb.Dispute) bool {
		return d.State != pb.DisputeState_DISPUTE_STATE_OPEN && (d.Left == a.Id && d.Right == b.Id || d.Left == b.Id && d.Right == a.Id)
	})
}

// witnessed takes the true hash of the section that a witness was asked about. It refutes every root that agrees
// with the witness's root up to that section, and has a different hash for the section itself.
func (t *tx) witnessed(h Held, hash []byte) {
	section := trace.Span{First: h.Question.FirstState, Last: h.Question.LastState}
	i, witness := slices.Index(sectionsOf(h.Job), section), t.outline(h.Job, h.Attempt).Whole(h.Job.Spec)
	for _, a := range h.Job.Attempts {
		if !refutable(h.Job, a) {
			continue
		}
		outline := t.outline(h.Job, a).Whole(h.Job.Spec)
		if outline != nil && outline.Shared(witness) >= i && !bytes.Equal(outline.Section(i), hash) {
			// A dispute with the replay will say whether an overruled root was a drift.
			spared := unsure(h.Job) || h.Job.Result == nil && overruled(h.Job, a) && !unresponsive(a)
			if t.refute(Held{a, h.Job}, stepsOf(section)); !spared {
				t.suspect(a.Worker, reputation.ForLostRoot)
			}
		}
	}
	// The witness goes back to its dispute, since the other side may yet answer.
	if disputeOf(h) != nil {
		t.ask(h.Attempt, disputing, h.PutAside)
	} else {
		t.withdraw(h.Attempt)
	}
}

// refute records that the referee has computed some steps differently from an attempt.
func (t *tx) refute(h Held, steps *pb.Steps) {
	h.Refuted = steps
	if referee.MayMiss(h.Job.Spec, steps) {
		t.expose(h)
	}
	if holdsAccepted(h.Job, h.Attempt) {
		t.overturn(h.Job)
		t.recall(h.Job) // until it is known whether the output is wrong too
		t.suspendVoucher(h)
	}
	t.noteRefutedDrift(h)
	t.doubtProgram(h)
}

// refutable reports whether refuting a's root would add anything to what the ledger knows.
func refutable(job *ledgerpb.Job, a *ledgerpb.Attempt) bool {
	return committed(a) && a.Refuted == nil && (a.Verdict == 0 || holdsAccepted(job, a))
}

// refuteOverruled refutes the roots that differ from a trusted replay's, or from one
// that is accepted because of such a replay. Their outlines say where they went wrong.
// Nobody has checked that those steps of an executable have one right result, so that is not held against anybody.
func (t *tx) refuteOverruled(job *ledgerpb.Job, winner *ledgerpb.Attempt) {
	for _, a := range job.Attempts {
		if h := (Held{a, job}); refutable(job, a) && differ(a, winner) && !stands(job, a) {
			a.OnlyOverruled = true
			t.refute(h, t.whereWrong(h, Held{winner, job}))
			if unresponsive(a) && program.KindOf(job.Spec) == program.StepFunction { // if it answers, a dispute will say whether it was drift
				t.suspect(a.Worker, reputation.ForLostRoot)
			}
		}
	}
}

// exposeFalseDrift exposes each attempt that was ruled to have drifted, if it first parts from the
// accepted trace where a delivery need not look. The step of its verdict does not show that. A
// liar and an accomplice can hold a dispute at any step, on a state that they have made up, and
// nobody is judged twice. That would let the liar out of a gamble which it has seen to be lost.
func (t *tx) exposeFalseDrift(accepted Held) {
	for _, a := range accepted.Job.Attempts {
		h := Held{a, accepted.Job}
		if a.VerdictKind == pb.VerdictKind_VERDICT_KIND_DRIFT && differ(a, accepted.Attempt) && referee.MayMiss(h.Job.Spec, t.whereWrong(h, accepted)) {
			t.expose(h)
		}
	}
}

// whereWrong returns the steps in which a trace first differs from the true one. That
// is anywhere, if the outlines do not tell.
func (t *tx) whereWrong(h, truth Held) *pb.Steps {
	if section, ok := t.firstDifference(h, truth); ok {
		return stepsOf(section)
	}
	return &pb.Steps{Last: h.Job.Spec.Steps}
}

// refuted reports whether the referee has found against this very attempt.
func refuted(a *ledgerpb.Attempt) bool { return a.Verdict != 0 || a.Refuted != nil }

// firstDifference returns the first section in which two attempts differ.
func (t *tx) firstDifference(a, b Held) (trace.Span, bool) {
	spec, sections := a.Job.Spec, sectionsOf(a.Job)
	ours, theirs := t.outline(a.Job, a.Attempt).Whole(spec), t.outline(b.Job, b.Attempt).Whole(spec)
	if i := ours.Shared(theirs); ours != nil && theirs != nil && i < len(sections) {
		return sections[i], true
	}
	return trace.Span{}, false
}

// keepOutline stores the outline of a root that is new to a job. It is apart from the
// job's record, which is written again at every change.
func (t *tx) keepOutline(job *ledgerpb.Job, c *ledgerpb.Commit) {
	if len(c.Outline) > 0 && !HasRoot(job, c.Root) {
		t.store.Set(outlines.key().job(IDOf(job)).bytes(c.Root), c.Outline)
	}
}

// lengthOf returns the steps of the run to which an executable's commitment is. Its outline
// is left out if the job has its root already, and one root has only one length.
func lengthOf(job *ledgerpb.Job, c *ledgerpb.Commit) uint64 {
	for _, a := range job.Attempts {
		if committed(a) && bytes.Equal(a.Root, c.Root) {
			return a.Steps
		}
	}
	return trace.Outline(c.Outline).Steps(job.Spec)
}

// Steps returns the length of the run that an attempt has committed to. That of an
// executable is its worker's claim, and is as sure as the root is.
func Steps(job *ledgerpb.Job, a *ledgerpb.Attempt) uint64 {
	if program.KindOf(job.Spec) == program.Executable {
		return a.Steps
	}
	return job.Spec.Steps
}

// HasRoot reports whether an attempt of the job has committed this root, in which
// case the ledger has its outline.
func HasRoot(job *ledgerpb.Job, root []byte) bool {
	return slices.ContainsFunc(job.Attempts, func(a *ledgerpb.Attempt) bool { return committed(a) && bytes.Equal(a.Root, root) })
}

func (t *tx) outline(job *ledgerpb.Job, a *ledgerpb.Attempt) trace.Outline {
	outline, _ := t.store.Get(outlines.key().job(IDOf(job)).bytes(a.Root))
	return outline
}

func sectionsOf(job *ledgerpb.Job) []trace.Span {
	layout, _ := trace.LayoutOf(job.Spec) // a node takes no commitment to a job that has none
	return layout.Sections()
}

func stepsOf(states trace.Span) *pb.Steps { return &pb.Steps{First: states.First, Last: states.Last} }
