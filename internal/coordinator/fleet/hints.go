package fleet

import (
	"bytes"
	"context"
	"slices"

	"github.com/twinstep/twinstep/internal/protocol/ledger"
	"github.com/twinstep/twinstep/internal/protocol/messaging/nodeside"
	"github.com/twinstep/twinstep/internal/protocol/trace"
	"github.com/twinstep/twinstep/internal/storage/blob"
	ledgerpb "github.com/twinstep/twinstep/proto/twinstep/ledger"
	pb "github.com/twinstep/twinstep/proto/twinstep/v1"
)

// keepHint has a hint logged. Its checker may read its chunks, so the worker must have sent every byte of them, as for an answer.
func (a *attendee) keepHint(ctx context.Context, c *ledgerpb.AddHint) {
	if a.hasSentBlobsOf(nodeside.Answer{Answer: &pb.Answer{Chunks: c.Hint.Chunks}}) && a.fleet.referee.Secure(ctx, c.Hint.Chunks) == nil {
		a.fleet.outbox.add(&ledgerpb.Command{Kind: &ledgerpb.Command_AddHint{AddHint: c}})
	}
}

// nextHintOf returns what gives an attempt the credit to upload its next hint. A running attempt has no real question.
func nextHintOf(h ledger.Held) question {
	return question{attempt: h.Id, serial: h.Attempt.Hints, packBytes: int64(trace.MaxHintBytes(h.Job.Spec))}
}

func isHintFor(h ledger.Held, d blob.Digest) bool {
	return slices.ContainsFunc(h.Hints().GetGiven(), func(hint *pb.Hint) bool { return bytes.Equal(hint.Chunks.Sha256, d[:]) })
}
