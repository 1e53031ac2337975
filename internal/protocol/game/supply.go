package game

import (
	"cmp"
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/twinstep/twinstep/internal/protocol/referee"
	pb "github.com/twinstep/twinstep/proto/twinstep/v1"
)

// Both sides of a dispute have signed a step from the same large state, and the referee needs one copy of that.
//
// Each answer lists the parts of its blob. One side is asked for its parts from the front, and the other from the back, but
// not for those that are there already. So the two links add up, and a side that is slow or silent only leaves more to the other.
// A side that lists other parts sends all of its own. The first whose list is whole has its node judge both answers.
//
// A part is named by its digest, and the answers are signed. So a side can spoil only its own list, and
// its answer is judged whether or not it has helped. See journal/one-state.md.

func (t Turn) beginSupply(d *pb.Dispute) {
	both := sides(t.Job, d)
	for _, a := range both {
		a.Signed = a.Finding.Signed
	}
	t.askForParts(d, both[0])
}

// askForParts gives each side of a dispute the question that it should have now. If both could have the step judged, first does.
func (t Turn) askForParts(d *pb.Dispute, first *Attempt) {
	for _, a := range []*Attempt{first, otherSide(t.Job, d, first)} {
		q, other := referee.Part(a.Signed.Ask.Question.FirstState, nextPart(t.Job, d, a)), otherSide(t.Job, d, a)
		switch {
		case a.Silent, Awaited(a) && proto.Equal(a.Question, q):
		case q.Part == nil && Is(other, Asked) && proto.Equal(other.Question, q): // the referee need not do it twice
			t.ask(a, Supplying, q)
			answer(a, &pb.Finding{})
		default:
			late := a.Bypassed // all of its parts count as one answer
			if t.ask(a, Supplying, q); late {
				bypass(a)
			}
		}
	}
}

// nextPart returns the next of a side's parts that the nodes lack, or nil.
func nextPart(job *Job, d *pb.Dispute, a *Attempt) *pb.Content {
	parts, there := slices.All(a.Signed.Answer.Parts), slices.Concat(a.Supplied, otherSide(job, d, a).Supplied)
	if a.Id == d.Right {
		parts = slices.Backward(a.Signed.Answer.Parts)
	}
	for _, part := range parts {
		if !isAmong(part, there) {
			return part
		}
	}
	return nil
}

func isAmong(part *pb.Content, parts []*pb.Content) bool {
	return slices.ContainsFunc(parts, func(c *pb.Content) bool { return proto.Equal(c, part) })
}

func otherSide(job *Job, d *pb.Dispute, a *Attempt) *Attempt {
	if a.Id == d.Left {
		return WithID(job.Attempts, d.Right)
	}
	return WithID(job.Attempts, d.Left)
}

// ToBeHeard returns an attempt and the other side of its dispute, if its answer is to have their step judged.
func ToBeHeard(job *Job, a *Attempt) []*Attempt {
	if a.Purpose != Supplying || a.Question.Part != nil {
		return nil
	}
	return []*Attempt{a, otherSide(job, DisputeOf(job, a), a)}
}

// beingSupplied reports whether an attempt's signed answer is on its way to be judged, whatever its own worker does.
func beingSupplied(job *Job, a *Attempt) bool {
	return a.Signed != nil && (Is(a, Asked) || Is(otherSide(job, DisputeOf(job, a), a), Asked))
}

// supplied takes the finding on a part, or on the whole.
func (t Turn) supplied(a *Attempt, f *pb.Finding) {
	d := DisputeOf(t.Job, a)
	switch part := a.Question.Part; {
	case part != nil && proto.Equal(f.Part, part):
		a.Supplied = append(a.Supplied, part)
		t.do(UseBlobUnseen{Content: part})
		t.askForParts(d, a)
	case len(f.Lost) > 0:
		for _, side := range sides(t.Job, d) {
			t.forgetParts(side, f.Lost)
		}
		t.AskAgain(a) // its question has had its answer, even if the next is the same
		t.askForParts(d, a)
	case part != nil, len(f.Heard) != 2, slices.ContainsFunc(f.Heard, func(f *pb.Finding) bool { return f.Unavailable && f.Failure == "" }):
		t.fallSilent(a) // its blob lacks a chunk, which says nothing of either answer
	case f.Heard[0].Failure != "":
		t.unjudged(a, f.Heard[0]) // its blob may be the cause, so the other side is heard on its own
	case a.Id == d.Left:
		t.heard(d, f.Heard[0], f.Heard[1])
	default:
		t.heard(d, f.Heard[1], f.Heard[0])
	}
}

// heard ends a dispute as it would have ended if each answer had been judged when it came.
func (t Turn) heard(d *pb.Dispute, findings ...*pb.Finding) {
	job, both := t.Job, sides(t.Job, d)
	job.Unsure = cmp.Or(job.Unsure, findings[0].Unsure, findings[1].Unsure)
	if !slices.ContainsFunc(findings, func(f *pb.Finding) bool { return f.Failure != "" || standsAlone(f) }) {
		t.conclude(d, findings[0].Ruling, findings[1].Ruling)
		return
	}
	if slices.ContainsFunc(findings, standsAlone) {
		t.breakOff(both[0], ruled)
	} else {
		t.breakOff(both[0], abandoned)
	}
	for i, a := range both {
		if f := findings[i]; standsAlone(f) {
			t.rule(a, f.Ruling, len(d.Rounds))
		} else if f.Failure != "" {
			t.unjudged(a, f)
		}
	}
}

// leaveSupply asks a side for nothing more. It reports whether the other goes on, so that their dispute stays open.
func (t Turn) leaveSupply(a *Attempt) bool {
	d := DisputeOf(t.Job, a)
	if a.Signed == nil || otherSide(t.Job, d, a).Silent {
		return false
	}
	t.withdraw(a)
	silence(a)
	t.askForParts(d, a)
	return true
}

// forgetParts lets go of some that a side has sent.
func (t Turn) forgetParts(a *Attempt, parts []*pb.Content) {
	var kept []*pb.Content
	for _, part := range a.Supplied {
		if isAmong(part, parts) {
			t.do(ReleaseBlob{Content: part})
		} else {
			kept = append(kept, part)
		}
	}
	a.Supplied = kept
}

// endSupply is for a side of a dispute that is over.
func (t Turn) endSupply(a *Attempt) {
	t.forgetParts(a, a.Supplied)
	a.Signed = nil
}
