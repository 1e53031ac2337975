package ledger

import (
	"bytes"
	"errors"
	"iter"
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/twinstep/twinstep/internal/protocol/content"
	"github.com/twinstep/twinstep/internal/protocol/game"
	"github.com/twinstep/twinstep/internal/protocol/trace"
	ledgerpb "github.com/twinstep/twinstep/proto/twinstep/ledger"
	pb "github.com/twinstep/twinstep/proto/twinstep/v1"
)

// A verdict lasts for ever, and so do the blobs that its evidence needs, whatever becomes of its job.
// Nothing could compute them again, so each node keeps a copy even if there is a bucket.

func (t *tx) keepEvidence(h Held, e *pb.Evidence) {
	for _, c := range markEvidence(t.store, e, h.Job.Spec) {
		t.blobs = append(t.blobs, BlobChange{Content: c, Named: true, Evidence: true})
	}
}

// markEvidence returns the blobs that were not marked yet. They must be named already.
func markEvidence(w Writer, e *pb.Evidence, spec *pb.Spec) (marked []*pb.Content) {
	for _, c := range append(game.EvidenceContent(&pb.Ruling{Evidence: e}), spec.GetInput(), content.OfProgram(spec)) {
		k := blobs.key().bytes(c.GetSha256())
		if use := get[ledgerpb.BlobUse](w, k); use != nil && !use.Evidence {
			use.Evidence, use.Uses = true, use.Uses+1
			put(w, k, use)
			marked = append(marked, c)
		}
	}
	return marked
}

// markEarlierEvidence converts the verdicts of releases in which the job's own record kept its input.
func markEarlierEvidence(u *upgrade) {
	convertEach(u, evidence, func(w Writer, _ key, e *pb.Evidence) { markEvidence(w, e, e.GetTask().GetSpec()) })
}

// WithoutState returns a verdict's evidence in the form whose state is to be rebuilt from the job's inputs, or why that might fail.
// No false evidence could pass, since the rebuilt state must have the digest that its worker signed.
func WithoutState(r Reader, v *pb.Verdict, e *pb.Evidence) (*pb.Evidence, error) {
	if v.Ruling.GetKind() != pb.VerdictKind_VERDICT_KIND_WRONG_STEP {
		return nil, errors.New("it is not checked by taking a step")
	} else if e.Format != "" {
		return nil, errors.New("it was signed under an earlier release")
	}
	var job *ledgerpb.Job
	if b := ReadBatch(r, v.Batch); b != nil {
		job = ReadJobNamed(r, b, v.Job)
	}
	if job == nil || !startedRightly(ReadLegs(r, job), v) {
		return nil, errors.New("no accepted result bears out the state before its step")
	}
	e = proto.CloneOf(e)
	e.Carries, e.Chunks = pb.Carries_CARRIES_INPUTS, nil
	for _, m := range e.Task.Spec.Files { // evidence has only the digests of those that are too small to be blobs
		if i := slices.IndexFunc(job.GetSpec().GetFiles(), func(given *pb.Mount) bool { return bytes.Equal(given.Pack.GetSha256(), m.Pack.GetSha256()) }); i >= 0 {
			m.Pack = job.Spec.Files[i].Pack
		}
	}
	for c := range content.Packs(trace.WholeRun(e.Task.Spec)) {
		if !content.Valid(c) || content.IsBlob(c) && ReadBlob(r, c.Sha256) == nil {
			return nil, errors.New("the job's inputs have been dropped")
		}
	}
	return e, nil
}

// startedRightly reports whether the step of a verdict began in a state of the accepted run.
func startedRightly(legs []*ledgerpb.Job, v *pb.Verdict) bool {
	for _, leg := range legs {
		if !game.Agreed(leg) || leg.Alarm || game.Astray(leg) || game.Unsure(leg) || game.UnderReview(leg) {
			return false
		}
		if i := slices.IndexFunc(leg.Attempts, func(a *ledgerpb.Attempt) bool { return a.Id == v.Attempt }); i >= 0 {
			return game.PartedFromAccepted(leg, leg.Attempts[i], v.Ruling.InAbsence)
		}
	}
	return false
}

// IsEvidence reports whether the evidence of a verdict needs a blob.
func IsEvidence(r Reader, digest []byte) bool {
	return get[ledgerpb.BlobUse](r, blobs.key().bytes(digest)).GetEvidence()
}

// ReadEvidenceBlobs lists all of those.
func ReadEvidenceBlobs(r Reader) iter.Seq[*pb.Content] {
	return func(yield func(*pb.Content) bool) {
		for digest, use := range scan[ledgerpb.BlobUse](r, blobs.key(), nil) {
			if use.Evidence && !yield(&pb.Content{Sha256: digest, Size: use.Size}) {
				return
			}
		}
	}
}
