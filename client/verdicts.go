package client

import (
	"context"
	"fmt"
	"io"
	"iter"

	"github.com/twinstep/twinstep/internal/storage/evidence"
	pb "github.com/twinstep/twinstep/proto/twinstep/v1"
)

// Verdicts yields the verdicts on a batch's jobs, or on all jobs if batch is empty.
// If any kinds are given, it yields only those.
func (c *Client) Verdicts(ctx context.Context, batch string, kinds ...pb.VerdictKind) iter.Seq2[*pb.Verdict, error] {
	return each(pages(ctx, func(ctx context.Context, page []byte) ([]*pb.Verdict, []byte, error) {
		r, err := read(ctx, c, (*node).ListVerdicts, &pb.ListVerdictsRequest{Batch: batch, Kinds: kinds, Page: page})
		return r.GetVerdicts(), r.GetNextPage(), err
	}))
}

// VerdictKinds returns the kinds that a word stands for, or nil. It knows "wrong-step",
// "retake", "bad-proof", "drift", and "fault" for the first three.
func VerdictKinds(word string) []pb.VerdictKind {
	return map[string][]pb.VerdictKind{
		"fault":      {pb.VerdictKind_VERDICT_KIND_WRONG_STEP, pb.VerdictKind_VERDICT_KIND_RETAKE, pb.VerdictKind_VERDICT_KIND_BAD_PROOF},
		"wrong-step": {pb.VerdictKind_VERDICT_KIND_WRONG_STEP},
		"retake":     {pb.VerdictKind_VERDICT_KIND_RETAKE},
		"bad-proof":  {pb.VerdictKind_VERDICT_KIND_BAD_PROOF},
		"drift":      {pb.VerdictKind_VERDICT_KIND_DRIFT},
	}[word]
}

// WriteEvidence writes a fault verdict's self-contained evidence, which
// `twinstep verify` checks with no cluster.
func (c *Client) WriteEvidence(ctx context.Context, w io.Writer, verdict uint64) error {
	return c.WriteEvidenceCarrying(ctx, w, verdict, pb.Carries_CARRIES_UNSPECIFIED)
}

// WriteEvidenceCarrying is [Client.WriteEvidence] in the form that the caller chooses. One without the state is far smaller, but takes a run to check.
func (c *Client) WriteEvidenceCarrying(ctx context.Context, w io.Writer, verdict uint64, carries pb.Carries) error {
	r, err := read(ctx, c, (*node).GetEvidence, &pb.GetEvidenceRequest{Verdict: verdict})
	if err != nil {
		return err
	}
	if err := c.CheckVersion(); err != nil { // or the file would claim a version that it does not have
		return err
	}
	e := r.Evidence
	switch {
	case carries == pb.Carries_CARRIES_UNSPECIFIED || len(evidence.BlobsOf(e)) == 0 && r.WithoutState == nil:
	case r.WithoutState == nil:
		return fmt.Errorf("the evidence of verdict %d cannot leave out its state, because %s", verdict, r.NeedsState)
	default:
		e = r.WithoutState
		e.Carries = carries
	}
	disk, release, err := c.Blobs(ctx)
	if err != nil {
		return err
	}
	defer release()
	return evidence.Write(w, e, r.CaCertificate, disk)
}
