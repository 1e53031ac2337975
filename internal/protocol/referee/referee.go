// Package referee finds out which of two traces is wrong, and where, by
// re-running one step.
//
// A dispute narrows to the leftmost place where the traces differ. (A binary
// search over states would not do: traces part and rejoin.)
//
//	split ──> marks ──> step ──> rulings
//	 ↺          │        │ the sides stand on different states,
//	            v        v so a fingerprint was forged
//	             digests ──> step ──> rulings
//
// Splits descend both trees to a stretch, and its marks point to a step. Both
// sides then open their state before that step, and the referee takes the step
// itself. Marks can be forged, and then the stretch is compared again by the
// digests of its states. A run of 200,000 steps takes four rounds, or at most six.
//
// The work is split in two. [Examine] judges one answer by itself; it runs the
// program, and any node can do it. [Compare] puts two findings together; it is
// cheap and total, so the ledger can call it while applying the log.
//
// No ruling rests on the other side's word, or on a fingerprint being hard to
// forge. A fault is one signed answer that contradicts its own root or the
// program, which is why that answer is all that evidence needs to hold.
package referee

import (
	"bytes"

	"github.com/twinstep/twinstep/internal/protocol/program"
	"github.com/twinstep/twinstep/internal/protocol/trace"
	pb "github.com/twinstep/twinstep/proto/twinstep/v1"
)

const (
	split      = pb.QuestionKind_QUESTION_KIND_SPLIT
	marks      = pb.QuestionKind_QUESTION_KIND_MARKS
	digests    = pb.QuestionKind_QUESTION_KIND_DIGESTS
	step       = pb.QuestionKind_QUESTION_KIND_STEP
	delivery   = pb.QuestionKind_QUESTION_KIND_DELIVERY
	spotCheck  = pb.QuestionKind_QUESTION_KIND_SPOT_CHECK
	section    = pb.QuestionKind_QUESTION_KIND_SECTION
	wholeState = pb.QuestionKind_QUESTION_KIND_STATE
)

func question(kind pb.QuestionKind, states trace.Span, reruns ...trace.Span) *pb.Question {
	q := &pb.Question{Kind: kind, FirstState: states.First, LastState: states.Last}
	for _, r := range reruns {
		q.Reruns = append(q.Reruns, &pb.Rerun{FirstState: r.First, LastState: r.Last})
	}
	return q
}

// Opening returns the first question of a dispute, for both sides. For an executable it takes
// their outlines. If one of those is gone, it starts from the root, as for a step function.
//
// An executable's tree is as deep as its bound makes it, so a dispute starts in the first section in
// which the outlines differ. That section's size follows from its place, and its place is no later than
// just after the shorter run. So if one side is honest, the rounds follow from the real length.
func Opening(spec *pb.Spec, left, right trace.Outline) *pb.Question {
	g, ok := trace.LayoutOf(spec)
	if !ok {
		return &pb.Question{} // nobody can have run such a job, and nobody can answer
	}
	if program.KindOf(spec) == program.StepFunction {
		return narrowTo(g, g.States())
	}
	sections, l, r := g.Sections(), left.Whole(spec), right.Whole(spec)
	i := l.Shared(r)
	switch {
	case l == nil || r == nil || i == len(sections):
		return narrowTo(g, g.States())
	case i > 0 && sections[i-1].First > min(left.Steps(spec), right.Steps(spec)):
		// The section before holds nothing but one side's end. The other side has that same section, yet claims a
		// different end, which no honest trace does. Asking for this state makes that side give a bad proof.
		return question(step, trace.Span{First: sections[i].First, Last: sections[i].First})
	}
	return narrowTo(g, sections[i])
}

// narrowTo returns the question for two traces that first differ under this subtree.
func narrowTo(g trace.Layout, states trace.Span) *pb.Question {
	if states == g.Stretch(states.First) {
		return question(marks, states)
	}
	return question(split, states)
}

// Compare takes both sides' findings on q, and returns either the next question
// or the rulings. A side that took the step correctly gets no ruling. If it
// returns nothing, the dispute cannot go on.
func Compare(spec *pb.Spec, q *pb.Question, left, right *pb.Finding) (next *pb.Question, leftRuling, rightRuling *pb.Ruling) {
	g, ok := trace.LayoutOf(spec)
	about := trace.Span{First: q.GetFirstState(), Last: q.GetLastState()}
	if !ok || about.First > about.Last || about.Last > g.States().Last {
		return nil, nil, nil
	}
	l, r := left.GetSummary(), right.GetSummary()
	stretch := g.Stretch(about.First)
	switch kind := q.GetKind(); {
	case kind == split && about.Last > stretch.Last:
		parts := g.Parts(about)
		if i, found := firstDifference(l, r, len(parts)); found {
			return narrowTo(g, parts[i]), nil, nil
		}
	case (kind == marks || kind == digests) && about == stretch:
		if i, found := firstDifference(l, r, int(about.Len())); found {
			s := about.First + uint64(i)
			return &pb.Question{Kind: step, FirstState: s, LastState: s, Final: kind == digests}, nil, nil
		}
		if kind == marks {
			// The leaves differ, so the last states do, and no mark shows it.
			return question(digests, stretch), nil, nil
		}
	case SameState(q, left, right):
		// Both sides started the step from the same state, so this step is where their traces first differ.
		return nil, left.Ruling, right.Ruling
	case kind == step && !q.Final:
		return question(digests, stretch), nil, nil
	}
	return nil, nil, nil
}

// firstDifference compares two lists of n items. Within a list, all have one size.
func firstDifference(left, right []byte, n int) (int, bool) {
	l, r := len(left)/n, len(right)/n
	for i := range n {
		if !bytes.Equal(left[i*l:][:l], right[i*r:][:r]) {
			return i, true
		}
	}
	return 0, false
}

// SpotCheck returns a question that looks for garbage behind a drift: a stretch
// with later steps, chosen by draw, which the referee re-runs with the trace's
// own sums. It returns nil if afterStep was the last.
func SpotCheck(spec *pb.Spec, afterStep, draw uint64) *pb.Question {
	g, ok := trace.LayoutOf(spec)
	if !ok || afterStep >= spec.Steps {
		return nil
	}
	stretch := g.Draw(trace.Span{First: afterStep + 1, Last: spec.Steps}, draw)
	return question(spotCheck, stretch, stretch)
}
