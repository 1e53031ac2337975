// Package referee finds out which of two traces is wrong, and where, by
// re-running one step.
//
// A dispute descends both trees to the leftmost leaf on which they differ. (A
// binary search over states would not do: traces part and rejoin.) Both sides
// then open the state before that leaf, and the referee takes the step itself.
//
// The work is split in two. [Examine] judges one answer by itself; it runs the
// program, and any node can do it. [Compare] puts two findings together; it is
// cheap and total, so the ledger can call it while applying the log.
//
// No ruling rests on the other side's word. A fault is one signed answer that
// contradicts its own root or the program, which is why that answer is all the
// evidence that [VerifyEvidence] needs.
package referee

import (
	"bytes"
	"crypto/sha256"

	"github.com/twinstep/twinstep/internal/trace"
	pb "github.com/twinstep/twinstep/proto/twinstep/v1"
)

// Opening returns the first question of a dispute, for both sides.
func Opening(spec *pb.Spec) *pb.Question {
	return narrowTo(trace.Span{First: 0, Last: spec.GetSteps()})
}

// narrowTo returns the question for two traces that first differ among these states.
func narrowTo(states trace.Span) *pb.Question {
	q := &pb.Question{Kind: pb.QuestionKind_QUESTION_KIND_SPLIT, FirstState: states.First, LastState: states.Last}
	if states.Len() == 1 {
		q.Kind = pb.QuestionKind_QUESTION_KIND_STEP
	}
	return q
}

// Compare takes both sides' findings on q, and returns either the next question
// or the rulings. A side that took the step correctly gets no ruling. If it
// returns nothing, the dispute cannot go on.
func Compare(spec *pb.Spec, q *pb.Question, left, right *pb.Finding) (next *pb.Question, leftRuling, rightRuling *pb.Ruling) {
	l, r := left.GetSummary(), right.GetSummary()
	if len(l) == 0 || len(l) != len(r) || q.GetFirstState() > q.GetLastState() || q.GetLastState() > spec.GetSteps() {
		return nil, nil, nil
	}
	switch q.GetKind() {
	case pb.QuestionKind_QUESTION_KIND_SPLIT:
		parts := trace.Parts(trace.Span{First: q.FirstState, Last: q.LastState})
		for i := range min(len(parts), len(l)/sha256.Size) {
			if !bytes.Equal(l[i*sha256.Size:][:sha256.Size], r[i*sha256.Size:][:sha256.Size]) {
				return narrowTo(parts[i]), nil, nil
			}
		}
	case pb.QuestionKind_QUESTION_KIND_STEP:
		// Unless both stood on the same state, this is not where they parted.
		if bytes.Equal(l, r) {
			return nil, left.Ruling, right.Ruling
		}
	}
	return nil, nil, nil
}

// Delivery returns the question that gets a job's output from an attempt.
//
// The referee computes the output itself, from a state shortly before the end.
// It re-runs the start too, and if sample is set, a stretch between them chosen
// by draw. That catches two machines that agree because they drift alike.
func Delivery(spec *pb.Spec, sample bool, draw uint64) *pb.Question {
	q := &pb.Question{Kind: pb.QuestionKind_QUESTION_KIND_DELIVERY, LastState: spec.GetSteps()}
	ending := trace.Ending(spec)
	if ending.First > 0 {
		// State 0 is no step, so the start takes one state more than a stretch.
		q.Reruns = append(q.Reruns, &pb.Rerun{LastState: min(trace.StretchStates, ending.First-1)})
	}
	if sample && ending.First > trace.StretchStates+1 {
		q.Reruns = append(q.Reruns, drawStretch(trace.Span{First: trace.StretchStates + 1, Last: ending.First - 1}, draw))
	}
	q.Reruns = append(q.Reruns, &pb.Rerun{FirstState: ending.First, LastState: ending.Last})
	return q
}

// SpotCheck returns a question that looks for garbage behind a drift: a later
// stretch, chosen by draw, which the referee re-runs with the trace's own sums.
// It returns nil if afterStep was the last.
func SpotCheck(spec *pb.Spec, afterStep, draw uint64) *pb.Question {
	if afterStep >= spec.GetSteps() {
		return nil
	}
	r := drawStretch(trace.Span{First: afterStep + 1, Last: spec.Steps}, draw)
	return &pb.Question{Kind: pb.QuestionKind_QUESTION_KIND_SPOT_CHECK, FirstState: r.FirstState, LastState: r.LastState, Reruns: []*pb.Rerun{r}}
}

// drawStretch cuts states into stretches, and picks one.
func drawStretch(states trace.Span, draw uint64) *pb.Rerun {
	stretches := (states.Len()-1)/trace.StretchStates + 1
	first := states.First + draw%stretches*trace.StretchStates
	return &pb.Rerun{FirstState: first, LastState: min(first+trace.StretchStates-1, states.Last)}
}
