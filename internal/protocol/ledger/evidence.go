package ledger

import (
	"iter"

	"github.com/twinstep/twinstep/internal/protocol/content"
	"github.com/twinstep/twinstep/internal/protocol/game"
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
