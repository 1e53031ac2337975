package game

import (
	"bytes"
	"slices"

	"github.com/twinstep/twinstep/internal/protocol/program"
	"github.com/twinstep/twinstep/internal/protocol/trace"
	ledgerpb "github.com/twinstep/twinstep/proto/twinstep/ledger"
	pb "github.com/twinstep/twinstep/proto/twinstep/v1"
)

// A Commitment is what a worker has bound itself to: the root of a whole trace. The rules compare commitments only
// through this file. The root's outline, which the [Host] keeps, says in which section two of them part. A closed
// attempt is bound only to its prefix, which is the beginning of an outline.
type Commitment struct{ root []byte }

// CommitmentOf returns that of an attempt, of a result, or of a message from a worker.
func CommitmentOf(holder interface{ GetRoot() []byte }) Commitment {
	if a, ok := holder.(*Attempt); ok && a != nil {
		return Commitment{RootOf(a)}
	}
	return Commitment{holder.GetRoot()}
}

// RootOf returns the root that an attempt counts for, or nil. That is its own, except in a job that is judged by its output.
func RootOf(a *Attempt) []byte {
	if a.SetAside || a.CountsFor != nil {
		return a.CountsFor
	}
	return a.Root
}

// Key is the same for two commitments only if they are the same.
func (c Commitment) Key() []byte { return c.root }

// heldBy reports whether an attempt has made this commitment.
func (c Commitment) heldBy(a *Attempt) bool { return Committed(a) && bytes.Equal(RootOf(a), c.root) }

// in reports whether any attempt of a job has made this commitment, in which case the host has its outline.
func (c Commitment) in(job *Job) bool { return has(job, c.heldBy) }

// Differ reports whether two attempts cannot both be right. A prefix is compared over its own length.
func Differ(a, b *Attempt) bool {
	switch {
	case Partial(a) && Partial(b):
		return !PrefixOf(a).Extends(PrefixOf(b)) && !PrefixOf(b).Extends(PrefixOf(a))
	case Partial(a):
		return !CommitmentOf(b).continues(a)
	case Partial(b):
		return !CommitmentOf(a).continues(b)
	}
	return !bytes.Equal(RootOf(a), RootOf(b))
}

// Partial reports whether an attempt has a prefix, and no root.
func Partial(a *Attempt) bool { return a.Prefix != nil && !Committed(a) }

// PrefixOf returns what an attempt had signed when it was closed.
func PrefixOf(a *Attempt) trace.Prefix { return a.GetPrefix().GetOutline() }

// continues reports whether this commitment begins with an attempt's prefix.
func (c Commitment) continues(a *Attempt) bool {
	return slices.ContainsFunc(a.ContinuedBy, func(root []byte) bool { return bytes.Equal(root, c.root) })
}

// matchPrefixes notes which roots begin with which prefixes.
func (t Turn) matchPrefixes() {
	for _, a := range t.Job.Attempts {
		for _, b := range t.Job.Attempts {
			if Partial(a) && Committed(b) && Differ(a, b) && bytes.HasPrefix(t.hashes(b), PrefixOf(a)) {
				a.ContinuedBy = append(a.ContinuedBy, RootOf(b))
			}
		}
	}
}

// Agreed reports whether a job has ended with a root: it is accepted, or its program failed.
func Agreed(job *Job) bool { return job.GetResult().GetRoot() != nil }

// HoldsAccepted reports whether a committed the root with which its job was accepted.
func HoldsAccepted(job *Job, a *Attempt) bool { return CommitmentOf(job.Result).heldBy(a) }

// commit binds an attempt to a root. An outline is left out if the job has its root already, and one root has only one length.
func commit(job *Job, a *Attempt, c *ledgerpb.Commit) {
	if same := find(job.Attempts, CommitmentOf(c).heldBy); same != nil {
		a.Steps = same.Steps
	} else if program.KindOf(job.Spec) == program.Executable {
		a.Steps = trace.Outline(c.Outline).Steps(job.Spec)
	}
	a.State, a.Root = pb.AttemptState_ATTEMPT_STATE_COMMITTED, c.Root
	a.Key, a.Signature, a.Failure = c.Key, c.Signature, c.Failure
}

// Steps returns the length of the run that an attempt has committed to. That of an
// executable is its worker's claim, and is as sure as the root is.
func Steps(job *Job, a *Attempt) uint64 {
	if program.KindOf(job.Spec) == program.Executable {
		return a.Steps
	}
	return job.Spec.Steps
}

// delivered returns the result that a job has if it is accepted with a's delivery.
func delivered(job *Job, a *Attempt, f *pb.Finding) *pb.Result {
	result := &pb.Result{Outcome: pb.Outcome_OUTCOME_ACCEPTED, Files: f.Files, Root: a.Root, PausedState: f.PausedState}
	if a.Steps > 0 {
		result.Steps = trace.InWholeRun(job.Spec, a.Steps)
	}
	if f.FailedStep != nil {
		result.FailedStep = new(trace.InWholeRun(job.Spec, *f.FailedStep))
	}
	if f.Output != nil {
		result.Output = &pb.Content{Sha256: f.Output.Sha256, Size: f.Output.Size}
	}
	return result
}

// whereWrong returns the steps in which a trace first differs from the true one. That is anywhere, if the outlines do not tell.
func (g Game) whereWrong(a, truth *Attempt) *pb.Steps {
	if section, ok := g.firstDifference(a, truth); ok {
		return stepsOf(section)
	}
	return &pb.Steps{Last: g.Job.Spec.Steps}
}

// firstDifference returns the first section in which two attempts differ.
func (g Game) firstDifference(a, b *Attempt) (trace.Span, bool) {
	return g.whereOutlinesPart(g.hashes(a), g.hashes(b))
}

func (g Game) whereOutlinesPart(ours, theirs trace.Outline) (trace.Span, bool) {
	if i := ours.Shared(theirs); i < trace.Prefix(ours).Sections() && i < trace.Prefix(theirs).Sections() {
		return g.sections()[i], true
	}
	return trace.Span{}, false
}

func (g Game) outline(a *Attempt) trace.Outline { return g.Host.Outline(g.Job, CommitmentOf(a)) }

// hashes returns that of each section for which an attempt has signed. Those after the end of a run repeat that end.
func (g Game) hashes(a *Attempt) trace.Outline {
	if Partial(a) {
		return a.Prefix.Outline
	}
	return g.outline(a).Whole(g.Job.Spec)
}

func (g Game) sections() []trace.Span {
	layout, _ := trace.LayoutOf(g.Job.Spec) // a node takes no commitment to a job that has none
	return layout.Sections()
}

func stepsOf(states trace.Span) *pb.Steps { return &pb.Steps{First: states.First, Last: states.Last} }
