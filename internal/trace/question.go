package trace

import (
	"errors"
	"slices"

	pb "github.com/twinstep/twinstep/proto/twinstep/v1"
)

// ErrBadQuestion marks a question that no referee would ask about this job.
// Nothing that is said in reply to one proves anything.
var ErrBadQuestion = errors.New("the question does not fit the job")

// Bounds on a question, and so on its answer.
const (
	MaxReruns      = 3
	maxRerunStates = 2 * StretchStates
)

// Parts returns the subtrees into which a split question divides these states.
func Parts(states Span) []Span {
	if states.Len() < 2 {
		return nil
	}
	return states.descendants(levelsPerRound)
}

const levelsPerRound = 6

// A shape is what a question calls for. Both the prover and the checker take
// it from the question, so an answer carries no positions that could lie.
type shape struct {
	tree   Span
	parts  []Span   // subtrees whose hashes are shown
	leaves []Span   // leaves that are opened
	states []uint64 // states whose bytes are handed over
}

func shapeOf(spec *pb.Spec, q *pb.Question) (*shape, error) {
	about := Span{q.GetFirstState(), q.GetLastState()}
	sh := &shape{tree: Span{0, spec.GetSteps()}}
	if !traceable(spec) || about.First > about.Last || !sh.tree.contains(about) {
		return nil, ErrBadQuestion
	}
	var ok bool
	switch q.GetKind() {
	case pb.QuestionKind_QUESTION_KIND_SPLIT:
		sh.parts = Parts(about)
		ok = len(q.Reruns) == 0 && about.Len() > 1 && sh.tree.hasNode(about)
	case pb.QuestionKind_QUESTION_KIND_STEP:
		sh.rerun(about)
		ok = len(q.Reruns) == 0 && about.Len() == 1
	case pb.QuestionKind_QUESTION_KIND_DELIVERY:
		ok = sh.reruns(q.Reruns) && q.Reruns[len(q.Reruns)-1].GetLastState() == spec.Steps
	case pb.QuestionKind_QUESTION_KIND_SPOT_CHECK:
		ok = sh.reruns(q.Reruns)
	}
	if !ok {
		return nil, ErrBadQuestion
	}
	return sh, nil
}

// reruns adds the reruns, and reports whether they are in order and in bounds.
func (sh *shape) reruns(reruns []*pb.Rerun) bool {
	if len(reruns) == 0 || len(reruns) > MaxReruns {
		return false
	}
	var next uint64
	for _, r := range reruns {
		s := Span{r.GetFirstState(), r.GetLastState()}
		if s.First < next || s.First > s.Last || !sh.tree.contains(s) || s.Len() > maxRerunStates {
			return false
		}
		sh.rerun(s)
		next = s.Last + 1
	}
	return true
}

// rerun adds what it takes to compute these states and compare them.
func (sh *shape) rerun(s Span) {
	if s.First > 0 {
		s.First--
		sh.states = append(sh.states, s.First)
	}
	sh.leaves = append(sh.leaves, s)
}

// opens reports whether an answer shows what is inside this node or leaf.
func (sh *shape) opens(node Span) bool {
	return slices.ContainsFunc(sh.leaves, node.overlaps) ||
		slices.ContainsFunc(sh.parts, func(part Span) bool { return node != part && node.contains(part) })
}
