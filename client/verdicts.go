package client

import (
	"context"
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
// "bad-proof", "drift", and "fault" for the first two.
func VerdictKinds(word string) []pb.VerdictKind {
	return map[string][]pb.VerdictKind{
		"fault":      {pb.VerdictKind_VERDICT_KIND_WRONG_STEP, pb.VerdictKind_VERDICT_KIND_BAD_PROOF},
		"wrong-step": {pb.VerdictKind_VERDICT_KIND_WRONG_STEP},
		"bad-proof":  {pb.VerdictKind_VERDICT_KIND_BAD_PROOF},
		"drift":      {pb.VerdictKind_VERDICT_KIND_DRIFT},
	}[word]
}

// WriteEvidence writes a fault verdict's self-contained evidence, which
// `twinstep verify` checks with no cluster.
func (c *Client) WriteEvidence(ctx context.Context, w io.Writer, verdict uint64) error {
	r, err := read(ctx, c, (*node).GetEvidence, &pb.GetEvidenceRequest{Verdict: verdict})
	if err != nil {
		return err
	}
	if err := c.CheckVersion(); err != nil { // or the file would claim a version that it does not have
		return err
	}
	disk, release, err := c.Blobs(ctx)
	if err != nil {
		return err
	}
	defer release()
	return evidence.Write(w, r.Evidence, r.CaCertificate, disk)
}
