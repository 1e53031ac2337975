package verifier

import (
	"context"
	"errors"
	"slices"

	"github.com/twinstep/twinstep/internal/protocol/ledger"
	"github.com/twinstep/twinstep/internal/protocol/messaging/nodeside"
	"github.com/twinstep/twinstep/internal/protocol/referee"
	pb "github.com/twinstep/twinstep/proto/twinstep/v1"
)

var errKeptBlobFailed = errors.New("it could not be judged on the other side's chunks")

// share lets the two sides of a dispute make do with one upload (nodeside/disputes.go). It has the first finding keep its answer's
// blobs, if there is room. It returns an error if they have failed the second, whose worker is then asked for its own.
func (b *Verifier) share(ctx context.Context, answer nodeside.Answer, f *pb.Finding) error {
	switch {
	case f.Unavailable && !answer.Unavailable && answer.IsKept(answer.Chunks):
		if whole, err := b.blobs.OpenBlob(ctx, answer.Chunks); err == nil { // which replaces a copy that has rotted
			whole.Close()
		}
		return errKeptBlobFailed
	case f.Unavailable, referee.StandsAlone(f.Ruling), answer.Output != nil:
		return nil
	}
	var owes bool
	b.ledger.View(func(l *ledger.Ledger, _ ledger.Reader) { owes = nodeside.OtherSideOwes(l, answer.Ask) })
	if blobs := answer.Blobs(); owes && !slices.ContainsFunc(blobs, func(c *pb.Content) bool { return b.blobs.SpreadHint(ctx, c) != nil }) {
		f.Kept = blobs
	}
	return nil
}
