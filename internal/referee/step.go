package referee

import (
	"bytes"
	"errors"

	"google.golang.org/protobuf/proto"

	"github.com/twinstep/twinstep/internal/trace"
	pb "github.com/twinstep/twinstep/proto/twinstep/v1"
)

// judgeStep rules on step s. The summary says which state the worker stood on.
func (h *hearing) judgeStep(s uint64) (*pb.Finding, error) {
	f := &pb.Finding{Summary: []byte("the input")}
	if s > 0 {
		f.Summary = h.disclosed.Leaves[s-1].Digest
	}
	ruling, err := h.retakeStep(s)
	if err != nil || ruling == nil {
		return f, err
	}
	// The referee's hardware can flip a bit too.
	again, err := h.retakeStep(s)
	if err != nil {
		return nil, err
	}
	if !proto.Equal(ruling, again) {
		return nil, errors.New("the referee cannot repeat its own step")
	}
	if s > 0 {
		ruling.Before = f.Summary
	}
	if ruling.Kind != pb.VerdictKind_VERDICT_KIND_DRIFT {
		ruling.Evidence = h.evidence()
	}
	f.Ruling = ruling
	return f, nil
}

// retakeStep takes step s on a fresh machine, and returns nil if the worker's
// trace has the same result.
func (h *hearing) retakeStep(s uint64) (*pb.Ruling, error) {
	m, err := trace.Start(h.program, h.Job)
	if err != nil {
		return nil, err
	}
	defer m.Close()
	sums := make([]byte, len(m.Sums()))
	if s > 0 {
		copy(m.State(), h.stateBefore(s))
		if err := m.Step(); err != nil {
			return nil, err
		}
		sums = m.Sums()
	}
	claim, correct := h.disclosed.Leaves[s], trace.Digest(s, m.State())
	sameSums := bytes.Equal(claim.Sums, sums)
	if sameSums && bytes.Equal(claim.Digest, correct[:]) {
		return nil, nil
	}
	ruling := &pb.Ruling{Kind: pb.VerdictKind_VERDICT_KIND_WRONG_STEP, Step: s, Claimed: claim.Digest, Correct: correct[:]}
	if s == 0 || sameSums || len(claim.Sums) != len(sums) {
		return ruling, nil
	}

	// It is drift only if the sums are possible and explain every bit of the state.
	copy(m.State(), h.stateBefore(s))
	plausible, err := m.StepWith(claim.Sums)
	if err != nil {
		return nil, err
	}
	if plausible && trace.Digest(s, m.State()) == trace.Hash(claim.Digest) {
		ruling.Kind = pb.VerdictKind_VERDICT_KIND_DRIFT
	}
	return ruling, nil
}
