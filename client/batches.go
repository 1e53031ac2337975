package client

import (
	"cmp"
	"context"
	"fmt"
	"iter"
	"slices"
	"time"

	"github.com/twinstep/twinstep/internal/protocol/labs"
	"github.com/twinstep/twinstep/internal/protocol/usable"
	pb "github.com/twinstep/twinstep/proto/twinstep/v1"
)

const (
	minWatchInterval = 50 * time.Millisecond
	maxWatchInterval = 250 * time.Millisecond
	parkedInterval   = 5 * time.Second
)

// Ended returns how many of a batch's jobs have their outcome.
func Ended(b *pb.Batch) uint32 { return b.Accepted + b.BothWrong + b.Unresolved }

// Settled reports whether there is nothing to wait for: every job of a batch has its
// outcome, and no recall is open, of its own jobs or of those that they were built on.
func Settled(b *pb.Batch) bool { return Ended(b) >= b.Jobs && b.OpenRecalls == 0 }

// Whole reports whether every output of a batch can be used: each job is accepted, and
// none has an alarm, a lost output, or a recall that is open or blocked.
func Whole(b *pb.Batch) bool { return usable.OfBatch(b) == usable.Yes }

// Batches yields every batch.
func (c *Client) Batches(ctx context.Context) iter.Seq2[*pb.Batch, error] {
	return each(pages(ctx, func(ctx context.Context, page []byte) ([]*pb.Batch, []byte, error) {
		r, err := read(ctx, c, (*node).ListBatches, &pb.ListBatchesRequest{Page: page})
		return r.GetBatches(), r.GetNextPage(), err
	}))
}

// Lab returns the lab to which the client's token is confined, or "".
func (c *Client) Lab(ctx context.Context) (string, error) {
	r, err := read(ctx, c, (*node).ListBatches, &pb.ListBatchesRequest{})
	return r.GetLab(), err
}

// CheckSame returns an [ErrNotFound] unless two records are of one batch. A restore can forget a batch, and another can then take its name.
func CheckSame(before, now *pb.Batch) error {
	if before.GetSubmittedMs() != 0 && before.SubmittedMs != now.SubmittedMs {
		return &failure{ErrNotFound, fmt.Sprintf("the cluster has forgotten the batch %q, as after a restore, and another batch has taken its name", before.Name)}
	}
	return nil
}

// Expect makes sure that no other batch passes for this one under a name, as one could after a restore. [Client.Submit] calls it.
func (c *Client) Expect(name string, b *pb.Batch) {
	if b.GetSubmittedMs() != 0 {
		kept := &pb.Batch{Name: b.Name, SubmittedMs: b.SubmittedMs}
		c.submitted.Store(name, kept)
		c.submitted.Store(b.Name, kept)
	}
}

// Batch returns one batch as it is now. If this client has submitted it, no other of its name passes for it.
func (c *Client) Batch(ctx context.Context, name string) (*pb.Batch, error) {
	r, err := read(ctx, c, (*node).ListBatches, &pb.ListBatchesRequest{Batch: name})
	if err != nil {
		return nil, err
	}
	if len(r.Batches) == 0 || labs.Short(r.Batches[0].Name) != labs.Short(name) {
		return nil, &failure{ErrNotFound, fmt.Sprintf("there is no batch %q", name)}
	}
	if before, ok := c.submitted.Load(name); ok {
		if err := CheckSame(before.(*pb.Batch), r.Batches[0]); err != nil {
			return nil, err
		}
	}
	return r.Batches[0], nil
}

// Watch yields a batch again and again, the last time when it is [Settled] or paused.
func (c *Client) Watch(ctx context.Context, name string) iter.Seq2[*pb.Batch, error] {
	return func(yield func(*pb.Batch, error) bool) {
		var first *pb.Batch
		for began := time.Now(); ; {
			b, err := c.Batch(ctx, name)
			if first = cmp.Or(first, b); err == nil {
				err = CheckSame(first, b)
			}
			if !yield(b, err) || err != nil || Settled(b) || b.Paused != "" {
				return
			}
			select {
			case <-time.After(watchInterval(began)):
			case <-ctx.Done():
			}
		}
	}
}

// watchInterval lets the end of a wait be noticed at most about 0.3% late.
func watchInterval(began time.Time) time.Duration {
	return min(max(time.Since(began)/300, minWatchInterval), maxWatchInterval)
}

// Wait returns a batch once it is [Settled] or paused. That need not mean that it is [Whole].
// If the batch cannot end until a lost file is uploaded again, the error is [ErrParked].
func (c *Client) Wait(ctx context.Context, name string) (b *pb.Batch, err error) {
	asked := time.Now()
	for b, err = range c.Watch(ctx, name) {
		if err == nil && !Settled(b) && time.Since(asked) > parkedInterval {
			if err := c.checkNotParked(ctx, b.Name); err != nil {
				return b, err
			}
			asked = time.Now()
		}
	}
	return b, err
}

func (c *Client) checkNotParked(ctx context.Context, batch string) error {
	ctx, cancel := context.WithTimeout(ctx, parkedInterval)
	defer cancel()
	if waits, _ := c.Outlooks(ctx); slices.Contains(waits.GetParked(), batch) { // the wait goes on even if no node can say
		return &failure{ErrParked, fmt.Sprintf("%s cannot end, because %s", batch, waits.Reasons[batch])}
	}
	return nil
}

// Cancel ends a batch's remaining jobs as unresolved, and gives up its audits. Results
// so far are kept, and those that are in doubt stay recalled until they have been checked.
func (c *Client) Cancel(ctx context.Context, name string) (*pb.Batch, error) {
	r, err := write(ctx, c, (*node).Cancel, &pb.CancelRequest{Batch: name})
	return r.GetBatch(), err
}

// CancelJob ends one job as unresolved: at once if it has started, and otherwise when its turn comes.
// A job that has its outcome stays as it is.
func (c *Client) CancelJob(ctx context.Context, batch, name string) (*pb.Job, error) {
	r, err := write(ctx, c, (*node).CancelJob, &pb.CancelJobRequest{Batch: batch, Job: name})
	return r.GetJob(), err
}

// Pause keeps a batch from starting more jobs. Those that have started run to their end.
func (c *Client) Pause(ctx context.Context, name string) (*pb.Batch, error) {
	r, err := write(ctx, c, (*node).Pause, &pb.PauseRequest{Batch: name, Paused: true})
	return r.GetBatch(), err
}

// Resume lets a paused batch go on.
func (c *Client) Resume(ctx context.Context, name string) (*pb.Batch, error) {
	r, err := write(ctx, c, (*node).Pause, &pb.PauseRequest{Batch: name})
	return r.GetBatch(), err
}

// ResumeAt is [Client.Resume] that also gives the batch another priority. It need not have been paused.
func (c *Client) ResumeAt(ctx context.Context, name string, priority int32) (*pb.Batch, error) {
	r, err := write(ctx, c, (*node).Pause, &pb.PauseRequest{Batch: name, Priority: &priority})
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
