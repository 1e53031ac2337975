package referee

import (
	"bytes"
	"errors"

	"google.golang.org/protobuf/proto"

	"github.com/twinstep/twinstep/internal/protocol/trace"
	pb "github.com/twinstep/twinstep/proto/twinstep/v1"
)

// judgeStep rules on step s. The summary identifies the state from which the worker started that step.
func (h *hearing) judgeStep(s uint64) (*pb.Finding, error) {
	f := &pb.Finding{Summary: []byte("the input")}
	if s > 0 {
		before := h.disclosed.Digests[s-1]
		f.Summary = before[:]
	}
	ruling, err := h.retakeStep(s)
	if err != nil || ruling == nil {
		return f, err
	}
	// The referee's hardware can flip a bit too. And a submitter may have hidden something in native code that
	// differs only now and then, or only between machines. No repetition can rule that out, so the second run is watched.
	checking := *h
	checking.Job.Checking = true
	again, err := checking.retakeStep(s)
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

// retakeStep takes step s on a fresh instance, and returns nil if the worker
// claims the same result.
func (h *hearing) retakeStep(s uint64) (*pb.Ruling, error) {
	m, err := h.startBefore(s)
	if err != nil {
		return nil, err
	}
	defer m.Close()
	sums := make([]byte, len(m.Sums()))
	if s > 0 {
		if err := m.Step(); err != nil {
			return nil, err
		}
		sums = m.Sums()
	}
	correct, err := m.Digest()
	if err != nil {
		return nil, err
	}
	claim := h.claimAbout(s)
	sameSums := bytes.Equal(claim.sums, sums)
	if sameSums && claim.fits(m.Fingerprint(), correct) {
		return nil, nil
	}
	ruling := &pb.Ruling{Kind: pb.VerdictKind_VERDICT_KIND_WRONG_STEP, Step: s, Claimed: claim.digest, Correct: correct[:], Place: brief(m.Place())}
	if claim.digest == nil {
		ruling.Claimed = claim.fingerprint
	}
	if s == 0 || sameSums || len(claim.sums) != len(sums) {
		return ruling, nil
	}

	drifted, err := h.explainedByDrift(s, claim)
	if drifted {
		ruling.Kind = pb.VerdictKind_VERDICT_KIND_DRIFT
	}
	return ruling, err
}

// explainedByDrift reports whether the sums that are claimed for step s are possible,
// and explain every bit of the state.
func (h *hearing) explainedByDrift(s uint64, claim claim) (bool, error) {
	m, err := h.startBefore(s)
	if err != nil {
		return false, err
	}
	defer m.Close()
	plausible, err := m.StepWith(claim.sums)
	if err != nil || !plausible {
		return false, err
	}
	digest, err := m.Digest()
	return claim.fits(m.Fingerprint(), digest), err
}

// A claim is what an answer says of one state.
type claim struct {
	layout            trace.Layout
	fingerprint, sums []byte
	digest            []byte // nil if the worker cannot reproduce the state
}

func (h *hearing) claimAbout(s uint64) claim {
	c := claim{layout: h.disclosed.Layout}
	c.fingerprint, c.sums = h.disclosed.Marks.Of(s)
	if digest, ok := h.disclosed.Digests[s]; ok {
		c.digest = digest[:]
	}
	return c
}

// fits reports whether the claim could be about a state. A fingerprint that
// fits proves little, but one that does not is conclusive.
func (c claim) fits(fingerprint uint64, digest trace.Hash) bool {
	return bytes.Equal(c.fingerprint, c.layout.AppendFingerprint(nil, fingerprint)) &&
		(c.digest == nil || trace.Hash(c.digest) == digest)
}

// retake rules on a worker that has signed two results for one step (trace/retake.go). Like a bad proof, that needs no other side and
// no run, and says nothing of which root is true. So a liar gains nothing by it that a bad proof would not give.
func (h *hearing) retake() *pb.Ruling {
	s := h.Ask.Question.FirstState
	committed, _ := h.disclosed.Marks.Of(s)
	ruling := &pb.Ruling{Kind: pb.VerdictKind_VERDICT_KIND_RETAKE, Step: s, Claimed: committed, Correct: h.disclosed.Retaken, Evidence: h.evidence()}
	if s > 0 {
		before := h.disclosed.Digests[s-1]
		ruling.Before = before[:]
	}
	return ruling
}

// StandsAlone reports whether a ruling rests on one answer's contradiction of its own root, and so waits for no other side.
func StandsAlone(r *pb.Ruling) bool {
	return r.GetKind() == pb.VerdictKind_VERDICT_KIND_BAD_PROOF || r.GetKind() == pb.VerdictKind_VERDICT_KIND_RETAKE
}
