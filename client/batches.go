package client

import (
	"context"
	"fmt"
	"iter"
	"time"

	"github.com/twinstep/twinstep/internal/protocol/labs"
	pb "github.com/twinstep/twinstep/proto/twinstep/v1"
)

const (
	minWatchInterval = 50 * time.Millisecond
	maxWatchInterval = time.Second
)

// Ended returns how many of a batch's jobs have their outcome.
func Ended(b *pb.Batch) uint32 { return b.Accepted + b.BothWrong + b.Unresolved }

// Settled reports whether every job of a batch has its outcome, and no recall is open.
func Settled(b *pb.Batch) bool { return Ended(b) >= b.Jobs && b.OpenRecalls == 0 }

// Batches yields every batch.
func (c *Client) Batches(ctx context.Context) iter.Seq2[*pb.Batch, error] {
	return each(pages(ctx, func(ctx context.Context, page []byte) ([]*pb.Batch, []byte, error) {
		r, err := read(ctx, c, (*node).ListBatches, &pb.ListBatchesRequest{Page: page})
		return r.GetBatches(), r.GetNextPage(), err
	}))
}

// Batch returns one batch as it is now.
func (c *Client) Batch(ctx context.Context, name string) (*pb.Batch, error) {
	r, err := read(ctx, c, (*node).ListBatches, &pb.ListBatchesRequest{Batch: name})
	if err != nil {
		return nil, err
	}
	if len(r.Batches) == 0 || labs.Short(r.Batches[0].Name) != labs.Short(name) {
		return nil, &failure{ErrNotFound, fmt.Sprintf("there is no batch %q", name)}
	}
	return r.Batches[0], nil
}

// Watch yields a batch again and again, the last time when it is [Settled].
func (c *Client) Watch(ctx context.Context, name string) iter.Seq2[*pb.Batch, error] {
	return func(yield func(*pb.Batch, error) bool) {
		for began := time.Now(); ; {
			b, err := c.Batch(ctx, name)
			if !yield(b, err) || err != nil || Settled(b) {
				return
			}
			// The end is noticed at most about 1% late.
			select {
			case <-time.After(min(max(time.Since(began)/100, minWatchInterval), maxWatchInterval)):
			case <-ctx.Done():
			}
		}
	}
}

// Wait returns a batch once every job has its outcome, whatever that is, and no
// recall is open.
func (c *Client) Wait(ctx context.Context, name string) (b *pb.Batch, err error) {
	for b, err = range c.Watch(ctx, name) {
	}
	return b, err
}

// Cancel ends a batch's remaining jobs as unresolved, and gives up its open recalls.
// Results so far are kept.
func (c *Client) Cancel(ctx context.Context, name string) (*pb.Batch, error) {
	r, err := write(ctx, c, (*node).Cancel, &pb.CancelRequest{Batch: name})
	return r.GetBatch(), err
}

// Job returns one job's story: its attempts, disputes and verdicts.
func (c *Client) Job(ctx context.Context, batch, name string) (*pb.GetJobResponse, error) {
	return read(ctx, c, (*node).GetJob, &pb.GetJobRequest{Batch: batch, Job: name})
}

// History yields who did what to a batch, oldest first, or to anything if batch is empty.
func (c *Client) History(ctx context.Context, batch string) iter.Seq2[*pb.HistoryEntry, error] {
	return each(pages(ctx, func(ctx context.Context, page []byte) ([]*pb.HistoryEntry, []byte, error) {
		r, err := read(ctx, c, (*node).ListHistory, &pb.ListHistoryRequest{Batch: batch, Page: page})
		return r.GetEntries(), r.GetNextPage(), err
	}))
}
