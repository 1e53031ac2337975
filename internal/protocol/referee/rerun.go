package referee

import (
	"bytes"
	"context"

	"github.com/twinstep/twinstep/internal/protocol/trace"
	"github.com/twinstep/twinstep/program"
	pb "github.com/twinstep/twinstep/proto/twinstep/v1"
)

// checkReruns re-runs the stretches of a delivery or a spot check. A mismatch
// blames nobody: it need not be the trace's first, so it names no step.
func (h *hearing) checkReruns(ctx context.Context, q *pb.Question) (f *pb.Finding, output []byte, err error) {
	f, output, err = h.rerun(ctx, q)
	if f.GetFailedCheck() != nil {
		// It refutes the attempt all the same, so make sure that the slip was not ours.
		return h.rerun(ctx, q)
	}
	return f, output, err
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
	drifting := &declared{Instance: m, marks: h.disclosed.Marks, next: max(q.FirstState, 1)}
	if q.Kind == spotCheck {
		if _, sums := drifting.marks.Of(q.FirstState); len(sums) != len(m.Sums()) {
			return &pb.Finding{FailedCheck: &pb.Steps{First: q.FirstState, Last: q.LastState}}, nil, nil
		}
		m = drifting
	}
	for _, r := range q.Reruns {
		if r.FirstState > 0 {
			if err := h.restore(m, r.FirstState-1); err != nil {
				return nil, nil, err
			}
		}
		for s := r.FirstState; s <= r.LastState; {
			stretch := h.disclosed.Layout.Stretch(s)
			leaf, err := h.disclosed.Layout.Rerun(ctx, m, stretch)
			if err != nil {
				return nil, nil, err
			}
			if leaf != h.disclosed.Leaves[stretch] || drifting.implausible {
				return &pb.Finding{FailedCheck: &pb.Steps{First: stretch.First, Last: stretch.Last}}, nil, nil
			}
			s = stretch.Last + 1
		}
	}
	if q.Kind != delivery {
		return new(pb.Finding), nil, nil
	}
	return h.deliver(m)
}

// restore brings m to a state that the answer has opened.
func (h *hearing) restore(m program.Instance, s uint64) error {
	return m.Restore(bytes.NewReader(h.disclosed.States[s]))
}

// declared is an instance that adds as the worker's did, by using its sums.
type declared struct {
	program.Instance
	marks       trace.Marks
	next        uint64 // the step that it takes next
	sums        []byte // of the last step
	implausible bool   // some step's sums were out of bounds
}

func (m *declared) Step() error {
	_, m.sums = m.marks.Of(m.next)
	m.next++
	plausible, err := m.StepWith(m.sums)
	m.implausible = m.implausible || !plausible
	return err
}

func (m *declared) Sums() []byte {
	if m.sums == nil {
		return m.Instance.Sums()
	}
	return m.sums
}
