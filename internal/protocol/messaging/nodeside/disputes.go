package nodeside

import (
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/twinstep/twinstep/internal/protocol/content"
	"github.com/twinstep/twinstep/internal/protocol/game"
	"github.com/twinstep/twinstep/internal/protocol/ledger"
	pb "github.com/twinstep/twinstep/proto/twinstep/v1"
)

// Both sides of a dispute open the state before the first step in which they differ, so both make the same blobs. Those of
// the first answer are kept, and the other side then names them without sending them. So the quicker link sets the pace.
//
// A blob is named by its digest, so it does not matter who has sent it. A side that makes other blobs sends its own.
// Nor can a side come to read anything new by this: the blobs are of a job that it has run. See journal/quicker-link.md.

// otherSide returns that of the dispute in which h owes an answer, or nil.
func otherSide(h ledger.Held) *game.Attempt {
	d := game.DisputeOf(h.Job, h.Attempt)
	switch {
	case d == nil || h.Purpose != game.Disputing:
		return nil
	case d.Left == h.Id:
		return game.WithID(h.Job.Attempts, d.Right)
	}
	return game.WithID(h.Job.Attempts, d.Left)
}

// needNotSend returns the blobs that h's answer may name with no upload. If that has failed once, they may be lost.
func (d *Conversation) needNotSend(h ledger.Held) []*pb.Content {
	if d.drops[item{h.Id, h.Serial}] > 0 {
		return nil
	}
	return otherSide(h).GetFinding().GetKept()
}

// Blobs returns those that an answer names.
func (a Answer) Blobs() []*pb.Content {
	return append(slices.DeleteFunc(slices.Clone(a.States), func(c *pb.Content) bool { return !content.IsBlob(c) }), content.PackBlobs(a.Answer)...)
}

// IsKept reports whether the other side has sent a blob, which the ledger then names.
func (a Answer) IsKept(c *pb.Content) bool {
	return slices.ContainsFunc(a.Kept, func(kept *pb.Content) bool { return proto.Equal(kept, c) })
}

// OtherSideOwes reports whether the other side of a dispute has yet to give its answer to an ask. It could then use the blobs of this one.
func OtherSideOwes(l *ledger.Ledger, ask *pb.Ask) bool {
	h, ok := l.Attempt(ask.Attempt)
	if !ok || h.Serial != ask.Serial {
		return false
	}
	other := otherSide(h)
	return other != nil && game.Awaited(other)
}
