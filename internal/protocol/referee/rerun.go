package referee

import (
	"context"

	"google.golang.org/protobuf/proto"

	"github.com/twinstep/twinstep/internal/protocol/program"
	"github.com/twinstep/twinstep/internal/protocol/trace"
	pb "github.com/twinstep/twinstep/proto/twinstep/v1"
)

// checkReruns re-runs the stretches of a delivery or a spot check. A mismatch
// blames nobody: it need not be the trace's first, so it names no step.
func (h *hearing) checkReruns(ctx context.Context, q *pb.Question) (f *pb.Finding, output []byte, err error) {
	f, output, err = h.rerun(ctx, q)
	if f.GetFailedCheck() == nil {
		return f, output, err
	}
	// A mismatch still refutes the attempt, so run again to make sure that the referee's own machine made no error.
	first := f.FailedCheck
	if f, output, err = h.rerun(ctx, q); f.GetFailedCheck() == nil {
		return f, output, err
	} else if !proto.Equal(f.FailedCheck, first) {
		return nil, nil, errCannotRepeat
	}
	f.Unsure, err = h.check(func(h *hearing) (bool, error) {
		checked, _, err := h.rerun(ctx, q)
		return proto.Equal(checked.GetFailedCheck(), first), err
	})
	return f, nil, err
}

// rerun finds whether every stretch of q's reruns is as the trace has it, and
// if so delivers the output. A spot check allows for drift. A delivery must
// not: a cheat could hide in any tolerance at every step.
func (h *hearing) rerun(ctx context.Context, q *pb.Question) (f *pb.Finding, output []byte, err error) {
	m, err := trace.Start(h.program, h.Job)
	if err != nil {
		return nil, nil, err
	}
	defer m.Close()
	for _, r := range q.Reruns {
		if r.FirstState > 0 {
			if err := h.restore(m, r.FirstState-1); err != nil {
				return nil, nil, err
			}
		}
		for s := r.FirstState; s <= r.LastState; {
			stretch := h.disclosed.Layout.Stretch(s)
			same, err := h.retakeStretch(ctx, m, stretch)
			if err != nil {
				return nil, nil, err
			}
			if !same || h.contradictsEnd(stretch) {
				return &pb.Finding{FailedCheck: &pb.Steps{First: stretch.First, Last: stretch.Last}}, nil, nil
			}
			s = stretch.Last + 1
		}
		if q.Kind == delivery && r.FirstState == 0 {
			if failed, err := h.retakeSecondStretch(ctx, m, q); failed != nil || err != nil {
				return failed, nil, err
			}
		}
	}
	switch {
	case q.Kind != delivery:
		return new(pb.Finding), nil, nil
	case program.KindOf(h.Job.Task.Spec) == program.Executable:
		f, err = h.deliverFiles()
		return f, nil, err
	}
	return h.deliverState(m)
}

// Another order often gives the same sum in one step, and hardly ever in this many.
const fewestStepsWithSums = 8

// retakeSecondStretch goes on from a first stretch that is too short to show a drift, if the program declares sums.
// The answer needs nothing more for that, since the second leaf is on the path from the first to the root.
// It returns nil if the stretch is as the trace has it, or is re-run anyway.
func (h *hearing) retakeSecondStretch(ctx context.Context, m *trace.Machine, q *pb.Question) (*pb.Finding, error) {
	first := q.Reruns[0]
	if len(m.Sums()) == 0 || first.LastState >= fewestStepsWithSums || len(q.Reruns) == 1 || q.Reruns[1].FirstState == first.LastState+1 {
		return nil, nil
	}
	second, claimed := h.disclosed.SecondStretch()
	if second.First != first.LastState+1 {
		return nil, nil
	}
	if hash, err := h.disclosed.Layout.RerunSection(ctx, m, second); err != nil || hash == claimed {
		return nil, err
	}
	return &pb.Finding{FailedCheck: &pb.Steps{First: second.First, Last: second.Last}}, nil
}

// contradictsEnd reports whether an executable's last state says that the run had ended by the end of a
// stretch, which ends in another state. No true trace is like that. Without this check, colluders could
// claim a short length, give the true states up to there, and pass every sample.
func (h *hearing) contradictsEnd(stretch trace.Span) bool {
	g := h.disclosed.Layout
	last := g.States().Last
	end, ended := g.ParseEnd(h.disclosed.States[last])
	return ended && end.Step <= stretch.Last && h.disclosed.Leaves[stretch].Last != h.disclosed.Digests[last]
}

// retakeStretch reports whether a stretch comes out as the trace has it.
func (h *hearing) retakeStretch(ctx context.Context, m *trace.Machine, stretch trace.Span) (bool, error) {
	g, claimed := h.disclosed.Layout, h.disclosed.Leaves[stretch]
	if h.Ask.Question.Kind == spotCheck {
		return g.Follows(ctx, m, h.disclosed.Marks, claimed)
	}
	leaf, err := g.Rerun(ctx, m, stretch)
	return leaf == claimed, err
}

// restore brings m to a state that the answer has opened.
func (h *hearing) restore(m *trace.Machine, s uint64) error {
	return m.Restore(s, h.disclosed.States[s])
}

// startBefore returns a fresh machine that is about to take step s, or is at state 0 if s is 0.
func (h *hearing) startBefore(s uint64) (*trace.Machine, error) {
	m, err := trace.Start(h.program, h.Job)
	if err != nil || s == 0 {
		return m, err
	}
	if err := h.restore(m, s-1); err != nil {
		m.Close()
		return nil, err
	}
	return m, nil
}
