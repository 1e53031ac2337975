package ledger

import (
	"slices"

	"github.com/twinstep/twinstep/internal/protocol/game"
	"github.com/twinstep/twinstep/internal/protocol/trace"
	ledgerpb "github.com/twinstep/twinstep/proto/twinstep/ledger"
	pb "github.com/twinstep/twinstep/proto/twinstep/v1"
)

// A root's outline and claims are stored apart from its job's record, which is written again at every change.

func outlineKey(job *ledgerpb.Job, c game.Commitment) key {
	return outlines.key().job(IDOf(job)).bytes(c.Key())
}

func claimsKey(job *ledgerpb.Job, c game.Commitment) key {
	return claims.key().job(IDOf(job)).bytes(c.Key())
}

func certificateKey(worker uint32, publicKey []byte) key {
	return certificates.key().u32(worker).bytes(publicKey)
}

// keepClaims stores what evidence against a root would need.
func (t *tx) keepClaims(h Held, c *ledgerpb.Commit) {
	if len(c.Claims) > 0 && !game.CommitmentOf(c).ClaimedFrom(h.Job, h.InheritedSections, h.Attempt) {
		t.store.Set(claimsKey(h.Job, game.CommitmentOf(c)), c.Claims)
	}
	if k := certificateKey(h.Worker, c.Key); len(c.Certificate) > 0 {
		if _, has := t.store.Get(k); !has {
			t.store.Set(k, c.Certificate)
		}
	}
}

func readCommitment(r Reader, h Held) *pb.Commitment {
	outline, _ := r.Get(outlineKey(h.Job, game.CommitmentOf(h.Attempt)))
	c := &pb.Commitment{Attempt: h.Id, Root: h.Root, Signature: h.Signature, Outline: slices.Clone(outline)}
	stored, _ := r.Get(claimsKey(h.Job, game.CommitmentOf(h.Attempt)))
	c.Claims = slices.Clone(stored)
	return c
}

// ReadContradicts reports whether a running attempt's prefix differs from a root of its job.
func ReadContradicts(r Reader, job *ledgerpb.Job, committed *ledgerpb.Attempt, signed trace.Prefix) bool {
	outline, ok := r.Get(outlineKey(job, game.CommitmentOf(committed)))
	return ok && !trace.Prefix(outline).Extends(signed)
}

// ReadHashes returns that of each section of a root.
func ReadHashes(r Reader, job *ledgerpb.Job, c game.Commitment) trace.Outline {
	outline, _ := r.Get(outlineKey(job, c))
	return trace.Outline(outline).Whole(job.Spec)
}
