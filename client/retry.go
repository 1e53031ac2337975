package client

import (
	"context"
	"errors"
	"fmt"
	"iter"
	"slices"

	"github.com/twinstep/twinstep/internal/protocol/labs"
	"github.com/twinstep/twinstep/internal/protocol/usable"
	pb "github.com/twinstep/twinstep/proto/twinstep/v1"
)

// Retry submits the jobs of an ended batch that were not accepted or have an alarm, as a
// new batch of the given name, and yields that. It yields nothing if there are no such jobs.
// It leaves out those that an earlier retry has made good. An empty name stands for BATCH-retry or,
// if that has other jobs, BATCH-retry-2 and so on.
//
// An alarm runs along a chain of batches, and so does Retry. Before this batch it retries
// those whose wrong outputs it was built on, and afterwards those that were built on its own.
// Each is named in that way, is given the new outputs, and is yielded as it is submitted.
// So Retry waits for all but the last. If it is interrupted, the same call carries on.
// A later batch that cannot be retried holds up only those that were built on it. Its error comes last.
func (c *Client) Retry(ctx context.Context, batch, name string) iter.Seq2[*pb.Batch, error] {
	return func(yield func(*pb.Batch, error) bool) {
		chain := retryChain{Client: c, yield: yield, made: map[string]bool{}}
		heirs, err := chain.retry(ctx, batch, name)
		for i := 0; i < len(heirs); i++ {
			if slices.Contains(heirs[:i], heirs[i]) {
				continue
			}
			more, failure := chain.retryOnceSettled(ctx, heirs[i])
			if failure == errStopped {
				return
			} else if heirs, err = append(heirs, more...), errors.Join(err, failure); failure != nil && ctx.Err() != nil {
				break
			}
		}
		if err != nil && err != errStopped {
			yield(nil, err)
		}
	}
}

var errStopped = errors.New("the caller wants no more")

type retryChain struct {
	*Client
	yield func(*pb.Batch, error) bool
	made  map[string]bool
}

// retry retries one batch, after those that it needs, and returns the batches built on it.
func (c retryChain) retry(ctx context.Context, batch, name string) (heirs []string, err error) {
	waited, retried := map[string]bool{}, map[string]bool{}
	mayChoose, number := name == "", 1
	if mayChoose {
		name = batch + "-retry"
	}
	for {
		// The node may have a million jobs to log, as for the largest submission.
		r, err := call(ctx, c.Client, shape{write: true, bytes: 16 * pageBytes}, func(ctx context.Context, n *node) (*pb.RetryResponse, error) {
			return n.Retry(ctx, &pb.RetryRequest{Batch: batch, Name: name})
		})
		switch {
		case mayChoose && errors.Is(err, ErrExists):
			number++
			name, err = fmt.Sprintf("%s-retry-%d", batch, number), nil
		case err != nil:
			return nil, err
		case r.Needs == "":
			c.Expect(name, r.Batch)
			if r.Batch != nil && !c.made[r.Batch.Name] && !c.yield(r.Batch, nil) {
				return nil, errStopped
			}
			c.made[r.Batch.GetName()] = true
			return r.Heirs, nil
		case !waited[r.Needs]:
			waited[r.Needs] = true
			_, err = c.Wait(ctx, r.Needs)
		case c.made[r.Needs] || retried[r.Needs]:
			err = fmt.Errorf("%s cannot be retried, because %s has no sound output for one of its jobs", batch, r.Needs)
		default:
			retried[r.Needs] = true
			_, err = c.retry(ctx, r.Needs, "")
		}
		if err != nil {
			return nil, err
		}
	}
}

func (c retryChain) retryOnceSettled(ctx context.Context, batch string) (heirs []string, err error) {
	if _, err := c.Wait(ctx, batch); err != nil {
		return nil, err
	}
	return c.retry(ctx, batch, "")
}

// A Run is a job as one batch has it. Its Result is nil until it has ended.
type Run struct {
	Batch string
	*pb.JobResult
}

// IsSound reports whether the job has an accepted output with no alarm.
func (r Run) IsSound() bool { return usable.Of(r.JobResult).IsSound() }

// mayBeBettered also holds for a blocked result, since a retry takes those that an upgrade has blocked.
func (r Run) mayBeBettered() bool { return !r.IsSound() || r.RecallBlocked }

// BestRuns returns all the jobs of a batch, by name. Where a retry of the batch, or a retry of that, has
// a sound output that the batch lacks, it returns the retry's run.
func (c *Client) BestRuns(ctx context.Context, batch string) (map[string]Run, error) {
	first, err := c.Batch(ctx, batch)
	if err != nil {
		return nil, err
	}
	runs, lacking := map[string]Run{}, 0
	for r, err := range each(c.resultPages(ctx, &pb.ListResultsRequest{Batch: batch, Unended: true})) {
		if err != nil {
			return nil, err
		}
		if runs[r.Name] = (Run{batch, r}); runs[r.Name].mayBeBettered() {
			lacking++
		}
	}
	if lacking == 0 {
		return runs, nil
	}
	retries := map[uint32][]*pb.Batch{}
	for b, err := range c.Batches(ctx) {
		if err != nil {
			return nil, err
		} else if b.RetryOf != 0 && labs.Of(first.Name).Reaches(b.Name) {
			retries[b.RetryOf] = append(retries[b.RetryOf], b)
		}
	}
	for queue := retries[first.Id]; len(queue) > 0; queue = slices.Concat(queue[1:], retries[queue[0].Id]) {
		for r, err := range c.Results(ctx, queue[0].Name) {
			if err != nil {
				return nil, err
			} else if again := (Run{queue[0].Name, r}); again.IsSound() && runs[r.Name].mayBeBettered() {
				runs[r.Name] = again
			}
		}
	}
	return runs, nil
}
