package coordinator

import (
	"context"
	"fmt"
	"time"

	"connectrpc.com/connect"

	"github.com/twinstep/twinstep/internal/content"
	"github.com/twinstep/twinstep/internal/ledger"
	"github.com/twinstep/twinstep/internal/replica"
	ledgerpb "github.com/twinstep/twinstep/proto/twinstep/ledger"
	pb "github.com/twinstep/twinstep/proto/twinstep/v1"
)

const (
	// A blob that no record names is kept this long, for the entry that will.
	orphanAge = 2 * time.Hour

	// Blobs are counted this often, and sooner after a drop, but never so that
	// it takes more than a tenth of the time.
	stocktakeGap    = 15 * time.Minute
	minStocktakeGap = time.Second
)

func (s operator) DropOutputs(ctx context.Context, req *pb.DropOutputsRequest) (*pb.DropOutputsResponse, error) {
	b := s.batch(req.Batch)
	if b == nil {
		return nil, notFound("there is no batch %q", req.Batch)
	}
	if b.DroppedMs == 0 {
		if err := s.propose(ctx, 0, &ledgerpb.Command{Kind: &ledgerpb.Command_Drop{Drop: &ledgerpb.Drop{Batch: b.Id}}}); err != nil {
			return nil, err
		}
		b = s.batch(req.Batch)
	}
	if b.DroppedMs == 0 {
		return nil, connect.NewError(connect.CodeFailedPrecondition,
			fmt.Errorf("batch %q has jobs or disputes that have not ended; wait for it, or cancel it", b.Name))
	}
	return &pb.DropOutputsResponse{Batch: b}, nil
}

// errDropped is the answer to whoever wants what a drop has given up.
func errDropped(what string, b *pb.Batch) error {
	return connect.NewError(connect.CodeFailedPrecondition, fmt.Errorf(
		"the %s of batch %q were dropped on %s; its outcomes, digests and verdicts remain",
		what, b.Name, time.UnixMilli(b.DroppedMs).UTC().Format(time.DateOnly)))
}

// takeStock deletes the blobs that the ledger does not name, and has those that
// it names fetched if they have gone missing.
func (n *node) takeStock(ctx context.Context) {
	for n.blobsFreed.wait(ctx, stocktakeGap) {
		began := time.Now()
		if n.catchUp(ctx) != nil {
			n.blobsFreed.ring()
		} else if err := n.countBlobs(ctx, began); err != nil && ctx.Err() == nil {
			n.log.Warn("cannot sweep unused blobs", "error", err)
		}
		sleep(ctx, max(minStocktakeGap, 10*time.Since(began)))
	}
}

// countBlobs needs a ledger that has every entry from before caughtUp.
func (n *node) countBlobs(ctx context.Context, caughtUp time.Time) error {
	if err := n.blobs.Sweep(ctx, n.names, caughtUp.Add(-orphanAge)); err != nil {
		return err
	}
	if n.cfg.Bucket != nil {
		if n.replica.Status().State != replica.Leader {
			return nil // any node could, and one is enough
		}
		return n.blobs.SweepBucket(ctx, n.names, caughtUp.Add(-orphanAge))
	}
	return n.browse(func(snapshot ledger.Reader) error {
		for c := range ledger.ReadBlobs(snapshot) {
			if ctx.Err() != nil {
				break
			}
			if !n.store.Has(content.Digest(c)) {
				// Inside a view, so that no drop comes between the question and the want.
				n.view(func(_ *ledger.Ledger, r ledger.Reader) {
					if ledger.ReadBlob(r, c.Sha256) != nil {
						n.blobs.Want(content.Digest(c), int64(c.Size))
					}
				})
			}
		}
		return nil
	})
}
