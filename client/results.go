package client

import (
	"context"
	"fmt"
	"iter"
	"os"
	"path/filepath"
	"sync/atomic"

	"golang.org/x/sync/errgroup"

	"github.com/twinstep/twinstep/internal/storage/batchfile"
	pb "github.com/twinstep/twinstep/proto/twinstep/v1"
)

const parallelSaves = 4

// Results yields the jobs of a batch that have ended so far. An accepted job's
// output is only named, by its digest and size.
func (c *Client) Results(ctx context.Context, batch string) iter.Seq2[*pb.JobResult, error] {
	return each(c.resultPages(ctx, batch, false))
}

// An Output is what an accepted job computed: its last state.
type Output struct {
	Job  string
	Data []byte
}

// Outputs yields the outputs of a batch's accepted jobs so far, each checked
// against its digest.
func (c *Client) Outputs(ctx context.Context, batch string) iter.Seq2[Output, error] {
	return func(yield func(Output, error) bool) {
		for r, err := range each(c.resultPages(ctx, batch, true)) {
			if err != nil {
				yield(Output{}, err)
				return
			}
			if !accepted(r) {
				continue
			}
			data, err := c.Fetch(ctx, r.Result.Output)
			if err != nil {
				yield(Output{}, fmt.Errorf("the output of %s: %w", r.Name, err))
				return
			}
			if !yield(Output{r.Name, data}, nil) {
				return
			}
		}
	}
}

// Download is [Client.Results] that also saves each accepted output as dir/NAME,
// checked against its digest, before it yields the job. It creates dir if need be.
func (c *Client) Download(ctx context.Context, batch, dir string) iter.Seq2[*pb.JobResult, error] {
	return each(func(yield func([]*pb.JobResult, error) bool) {
		for results, err := range c.resultPages(ctx, batch, true) {
			if err == nil {
				err = c.saveAll(ctx, results, dir)
			}
			if !yield(results, err) {
				return
			}
		}
	})
}

func (c *Client) resultPages(ctx context.Context, batch string, outputs bool) iter.Seq2[[]*pb.JobResult, error] {
	return pages(ctx, func(ctx context.Context, page []byte) ([]*pb.JobResult, []byte, error) {
		r, err := read(ctx, c, (*node).ListResults, &pb.ListResultsRequest{Batch: batch, Outputs: outputs, Page: page})
		return r.GetResults(), r.GetNextPage(), err
	})
}

func accepted(r *pb.JobResult) bool { return r.GetResult().GetOutcome() == pb.Outcome_OUTCOME_ACCEPTED }

func (c *Client) saveAll(ctx context.Context, results []*pb.JobResult, dir string) error {
	if err := os.MkdirAll(dir, 0o777); err != nil {
		return err
	}
	group, ctx := errgroup.WithContext(ctx)
	var taken atomic.Int64
	for range parallelSaves {
		group.Go(func() error {
			for i := taken.Add(1) - 1; i < int64(len(results)) && ctx.Err() == nil; i = taken.Add(1) - 1 {
				r := results[i]
				if !accepted(r) {
					continue
				}
				// The coordinators check names too, but this disk is not theirs.
				if err := batchfile.CheckJobName(r.Name); err != nil {
					return err
				}
				if err := c.save(ctx, r.Result.Output, filepath.Join(dir, r.Name)); err != nil {
					return fmt.Errorf("the output of %s: %w", r.Name, err)
				}
			}
			return ctx.Err()
		})
	}
	return group.Wait()
}
