package referee

import (
	"bytes"
	"context"

	"github.com/twinstep/twinstep/internal/content"
	"github.com/twinstep/twinstep/internal/trace"
	"github.com/twinstep/twinstep/program"
	pb "github.com/twinstep/twinstep/proto/twinstep/v1"
)

// checkReruns re-runs the stretches of a delivery or a spot check. A mismatch
// blames nobody: it need not be the trace's first, so it names no step.
func (h *hearing) checkReruns(ctx context.Context, q *pb.Question) (f *pb.Finding, output []byte, err error) {
	output, ok, err := h.rerun(ctx, q)
	if err == nil && !ok {
		// It refutes the attempt all the same, so make sure that the slip was not ours.
		output, ok, err = h.rerun(ctx, q)
	}
	switch {
	case err != nil:
		return nil, nil, err
	case !ok || q.Kind != pb.QuestionKind_QUESTION_KIND_DELIVERY:
		return &pb.Finding{CheckFailed: !ok}, nil, nil
	}
	return &pb.Finding{Output: content.Of(output)}, output, nil
}

// rerun reports whether every state of q's reruns is as the trace has it, and
// if so returns the last.
func (h *hearing) rerun(ctx context.Context, q *pb.Question) (last []byte, ok bool, err error) {
	m, err := trace.Start(h.program, h.Job)
	if err != nil {
		return nil, false, err
	}
	defer m.Close()
	for _, r := range q.Reruns {
		if r.FirstState > 0 {
			copy(m.State(), h.stateBefore(r.FirstState))
		}
		for s := r.FirstState; s <= r.LastState; s++ {
			if err := ctx.Err(); err != nil {
				return nil, false, err
			}
			if ok, err := follows(m, s, h.disclosed.Leaves[s], q.Kind); !ok || err != nil {
				return nil, false, err
			}
		}
	}
	return bytes.Clone(m.State()), true, nil
}

// follows brings m to state s, and reports whether that is what leaf claims. A
// spot check allows for drift. A delivery must not: a cheat could hide in any
// tolerance at every step.
func follows(m program.Machine, s uint64, leaf *pb.Leaf, kind pb.QuestionKind) (ok bool, err error) {
	switch {
	case len(leaf.Sums) != len(m.Sums()):
		return false, nil
	case s == 0:
		ok = bytes.Equal(leaf.Sums, make([]byte, len(leaf.Sums)))
	case kind == pb.QuestionKind_QUESTION_KIND_SPOT_CHECK:
		ok, err = m.StepWith(leaf.Sums)
	default:
		err = m.Step()
		ok = bytes.Equal(leaf.Sums, m.Sums())
	}
	return ok && trace.Digest(s, m.State()) == trace.Hash(leaf.Digest), err
}
