package client

import (
	"context"
	"errors"
	"fmt"
	"iter"
	"slices"

	pb "github.com/twinstep/twinstep/proto/twinstep/v1"
)

// Retry submits the jobs of an ended batch that were not accepted or have an alarm, as a
// new batch of the given name, and yields that. It yields nothing if there are no such jobs.
//
// An alarm runs along a chain of batches, and so does Retry. Before this batch it retries
// those whose wrong outputs it was built on, and afterwards those that were built on its own.
// Each is named BATCH-retry, is given the new outputs, and is yielded as it is submitted.
// So Retry waits for all but the last. If it is interrupted, the same call carries on.
func (c *Client) Retry(ctx context.Context, batch, name string) iter.Seq2[*pb.Batch, error] {
	return func(yield func(*pb.Batch, error) bool) {
		chain := retryChain{Client: c, yield: yield, made: map[string]bool{}}
		heirs, err := chain.retry(ctx, batch, name)
		for i := 0; i < len(heirs) && err == nil; i++ {
			if slices.Contains(heirs[:i], heirs[i]) {
				continue
			}
			var more []string
			more, err = chain.retryOnceSettled(ctx, heirs[i])
			heirs = append(heirs, more...)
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
	for {
		// The node may have a million jobs to log, as for the largest submission.
		r, err := call(ctx, c.Client, shape{write: true, bytes: 16 * pageBytes}, func(ctx context.Context, n *node) (*pb.RetryResponse, error) {
			return n.Retry(ctx, &pb.RetryRequest{Batch: batch, Name: name})
		})
		switch {
		case err != nil:
			return nil, err
		case r.Needs == "":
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
			_, err = c.retry(ctx, r.Needs, r.Needs+"-retry")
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
	return c.retry(ctx, batch, batch+"-retry")
}
