package game

import (
	"bytes"
	"cmp"
	"iter"
	"slices"

	"github.com/twinstep/twinstep/internal/protocol/referee"
	"github.com/twinstep/twinstep/internal/protocol/trace"
	ledgerpb "github.com/twinstep/twinstep/proto/twinstep/ledger"
	pb "github.com/twinstep/twinstep/proto/twinstep/v1"
)

// A dispute needs both sides to answer. When one does not, its root is judged in
// its absence, from the outline that came with its commitment. A worker with another
// root, the witness, opens the state before the first section in which the two
// outlines differ. The referee re-runs that section, and at most one of the two can
// match it. That refutes a root but names no step, so it is never a verdict. A prefix
// is always judged in this way.

// witness returns the witness to call and its question, if two roots stand that no dispute can tell apart.
// With no witness to call, the job needs another run, as it does in any dispute.
func (g Game) witness() (*Attempt, *pb.Question) {
	if has(g.Job, func(a *Attempt) bool { return a.Purpose == Witnessing && Is(a, Asked) }) {
		return nil, nil
	}
	heirsLast := func(a, b *Attempt) int { return cmp.Compare(a.Inherits, b.Inherits) } // they may have to run again from step 0
	for _, witness := range slices.SortedStableFunc(slices.Values(g.Job.Attempts), heirsLast) {
		if !Stands(g.Job, witness) || unresponsive(witness) || engaged(witness) {
			continue
		}
		for _, a := range g.Job.Attempts {
			if !Differ(a, witness) || !g.beyondDispute(a, witness) {
				continue
			}
			if section, ok := g.firstDifference(a, witness); ok {
				return witness, referee.Section(section)
			}
		}
		if section, ok := g.objectedSection(witness); ok && Agreed(g.Job) {
			return witness, referee.Section(section)
		}
	}
	return nil, nil
}

// engaged reports whether an attempt has a question that it cannot put aside to be a witness.
func engaged(a *Attempt) bool { return Questioned(a) && a.Purpose != Disputing }

// beyondDispute reports whether a's root blocks the witness's root, and no dispute can settle which is right. A
// dispute never settles that for an accepted root, because a verdict on its holder does not refute the root.
func (g Game) beyondDispute(a, witness *Attempt) bool {
	job := g.Job
	if HoldsAccepted(job, a) {
		return a.Refuted == nil
	}
	return prefixStands(a) || Stands(job, a) && !g.mayDispute(a, witness) || Stands(job, a) && !beingSupplied(job, a) && (unresponsive(a) || haveMet(job, a, witness))
}

// overruled reports whether only a trusted replay speaks against an attempt.
func overruled(job *Job, a *Attempt) bool { return Committed(a) && !Refuted(a) && !Stands(job, a) }

// witnessOfOverruled returns the question that must be answered before these vouchers' root is accepted, or nil. The
// replay that overrules a root may share a drift or a fault with the other vouchers, so one of them is first the witness
// against that root. This needs no answer from the other side, which therefore cannot hold the job up. A prefix that
// differs is judged first too, and so is an objection. The witness is nil if none can be called now.
func (g Game) witnessOfOverruled(vouchers []*Attempt) (*Attempt, *pb.Question) {
	section, ok := g.sectionAgainst(vouchers[0])
	if !ok {
		return nil, nil
	}
	witnesses := slices.DeleteFunc(slices.Clone(vouchers), unresponsive)
	if replay := find(witnesses, Trusted); replay != nil {
		witnesses = []*Attempt{replay}
	}
	if len(witnesses) == 0 || slices.ContainsFunc(witnesses, engaged) {
		return nil, referee.Section(section)
	}
	return witnesses[len(witnesses)-1], referee.Section(section)
}

func (g Game) sectionAgainst(voucher *Attempt) (trace.Span, bool) {
	for _, a := range g.Job.Attempts {
		if overruled(g.Job, a) || prefixStands(a) {
			if section, ok := g.firstDifference(a, voucher); ok {
				return section, true
			}
		}
	}
	return g.objectedSection(voucher)
}

// refutedBy takes the true hash of the section that a witness was asked about, and yields the attempts that it refutes,
// with that section's steps. They agree with the witness up to the section, so the referee began from their own
// state, and they have a different hash for the section itself. The witness may be one of them.
func (g Game) refutedBy(witness *Attempt, hash []byte) iter.Seq2[*Attempt, *pb.Steps] {
	section, opened := askedSection(witness), g.hashes(witness)
	return func(yield func(*Attempt, *pb.Steps) bool) {
		for _, a := range g.Job.Attempts {
			if refutable(g.Job, a) && g.failsSection(g.hashes(a), section, opened, hash) && !yield(a, stepsOf(section)) {
				return
			}
		}
	}
}

// failsSection reports whether an outline agrees with the witness's up to a section, and lacks the true hash for that.
func (g Game) failsSection(outline trace.Outline, section trace.Span, opened trace.Outline, hash []byte) bool {
	i := slices.Index(g.sections(), section)
	return i < trace.Prefix(outline).Sections() && outline.Shared(opened) >= i && !bytes.Equal(outline.Section(i), hash)
}

func askedSection(witness *Attempt) trace.Span {
	return trace.Span{First: witness.Question.FirstState, Last: witness.Question.LastState}
}

// refutable reports whether refuting a's root would add anything to what is known.
func refutable(job *Job, a *Attempt) bool {
	return (Committed(a) || Partial(a)) && a.Refuted == nil && (a.Verdict == 0 || HoldsAccepted(job, a))
}

// refutedAlike returns an attempt that has the same root as a, or its beginning, and whose steps the referee has refuted, or nil. That
// refutes a too. The next check of the root might not look where the earlier one failed.
func refutedAlike(job *Job, a *Attempt) *Attempt {
	return find(job.Attempts, func(b *Attempt) bool { return b.Refuted != nil && !Differ(a, b) })
}

// failedAsWitness reports whether an attempt differs from the accepted root, and can no longer be asked to prove it.
func failedAsWitness(job *Job, a *Attempt) bool {
	return a.Silent && Stands(job, a) && !HoldsAccepted(job, a)
}

func (t Turn) callWitness(witness *Attempt, q *pb.Question) {
	if witness != nil {
		t.interrupt(witness, Witnessing, q)
	}
}

// interrupt puts a question to a witness, which sets aside any that it has in a dispute.
func (t Turn) interrupt(witness *Attempt, purpose ledgerpb.Purpose, q *pb.Question) {
	putAside := witness.Question
	t.ask(witness, purpose, q)
	witness.PutAside = putAside
}

// dismiss sends a witness back to its dispute, since the other side may yet answer.
func (t Turn) dismiss(witness *Attempt) {
	if DisputeOf(t.Job, witness) != nil {
		t.ask(witness, Disputing, witness.PutAside)
	} else {
		t.withdraw(witness)
	}
}

// judgeOverruled reports whether a job on which these vouchers agree must wait for a witness, and calls one if it can.
func (t Turn) judgeOverruled(vouchers []*Attempt) bool {
	witness, q := t.witnessOfOverruled(vouchers)
	t.callWitness(witness, q)
	return q != nil
}

// witnessed takes the true hash of the section that a witness was asked about.
func (t Turn) witnessed(witness *Attempt, hash []byte) {
	job := t.Job
	t.dismissObjections(witness, hash)
	for a, steps := range t.refutedBy(witness, hash) {
		// A dispute with the replay will say whether an overruled root was a drift.
		spared := Unsure(job) || job.Result == nil && overruled(job, a) && !unresponsive(a)
		if t.refute(a, steps); !spared {
			t.suspectOfLostRoot(a)
		}
	}
	t.dismiss(witness)
}
