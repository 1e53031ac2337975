package client

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"iter"
	"path/filepath"
	"slices"

	"golang.org/x/sync/errgroup"
	"google.golang.org/protobuf/proto"

	"github.com/twinstep/twinstep/internal/protocol/chunk/pack"
	"github.com/twinstep/twinstep/internal/protocol/content"
	"github.com/twinstep/twinstep/internal/protocol/mask"
	"github.com/twinstep/twinstep/internal/storage/durable"
	"github.com/twinstep/twinstep/internal/storage/hostpath"
	"github.com/twinstep/twinstep/internal/storage/saved"
	"github.com/twinstep/twinstep/internal/storage/workspace"
	pb "github.com/twinstep/twinstep/proto/twinstep/v1"
)

// Results yields the jobs of a batch that have ended so far. An accepted job's
// output is only named, by its digest and size.
func (c *Client) Results(ctx context.Context, batch string) iter.Seq2[*pb.JobResult, error] {
	return each(c.resultPages(ctx, &pb.ListResultsRequest{Batch: batch}))
}

// WriteOutput writes one job's output, once it has been checked against its digest. That of
// an executable is a tar archive. If the executable failed, it has the files that were
// written until then. WriteOutput refuses an output that has an alarm. If the one that it has written is recalled, it returns an [*IncompleteError].
func (c *Client) WriteOutput(ctx context.Context, w io.Writer, batch, job string) error {
	err := c.readOutput(ctx, batch, job, 0, func(_ *pb.Result, output io.Reader) error {
		_, err := io.Copy(w, output)
		return err
	})
	if err != nil {
		return err
	}
	return c.CheckUsable(ctx, batch, job)
}

func (c *Client) readOutput(ctx context.Context, batch, job string, leg uint32, use func(*pb.Result, io.Reader) error) error {
	r, err := read(ctx, c, (*node).GetJob, &pb.GetJobRequest{Batch: batch, Job: job, Leg: leg, Output: true})
	if err != nil {
		return err
	}
	output := r.Job.GetResult().GetOutput()
	if !content.Valid(output) {
		return ErrDamaged
	}
	disk, release, err := c.Blobs(ctx)
	if err != nil {
		return err
	}
	defer release()
	data, err := pack.Bytes(disk, output)
	if err != nil {
		return err
	}
	return use(r.Job.Result, data)
}

// SaveOutput is like [Client.WriteOutput], but saves the output as [Client.Download] does.
// A state replaces a file at the path. An executable's files need a path that is new, or an empty folder.
// If the output that it has saved is recalled, it returns an [*IncompleteError].
func (c *Client) SaveOutput(ctx context.Context, batch, job, path string) error {
	return c.SaveLeg(ctx, batch, job, 0, path)
}

// SaveLeg is [Client.SaveOutput] for what a job had at the end of an accepted leg. That of the last is always kept, and most others are not.
func (c *Client) SaveLeg(ctx context.Context, batch, job string, leg uint32, path string) error {
	r, err := read(ctx, c, (*node).GetJob, &pb.GetJobRequest{Batch: batch, Job: job, Leg: leg, Output: true})
	if err == nil {
		err = c.maySave(ctx)
	}
	if err != nil {
		return err
	}
	makeRoom := overwrite
	if r.Job.GetResult().GetFiles() != nil {
		makeRoom = func() error { return removeIfEmpty(path) }
	}
	s := &saver{Client: c, meter: c.newMeter("downloading")}
	defer s.meter.pause()
	if output := r.Job.GetResult().GetOutput(); content.IsBlob(output) {
		var release func(keep bool)
		if s.drafts, release, err = workspace.Open(filepath.Dir(path), "output"); err != nil {
			return err
		}
		defer func() { release(ctx.Err() != nil) }()
		s.meter.add(0, int64(output.Size))
	}
	if err := s.saveOutput(ctx, r.Job.GetResult(), path, makeRoom); err != nil {
		return err
	}
	if err := durable.SyncTrees(filepath.Dir(path), filepath.Base(path)); err != nil {
		return err
	}
	if result := r.Job.GetResult(); leg == 0 && result.GetFiles() != nil {
		if err := c.record(ctx, batch, job, result, path); err != nil {
			return err
		}
	}
	return c.CheckUsable(ctx, batch, job)
}

// record notes the origin of a folder beside it.
func (c *Client) record(ctx context.Context, batch, job string, r *pb.Result, path string) error {
	b, err := c.Batch(ctx, batch)
	if err != nil {
		return err
	}
	origin := c.originIn(b)
	path = hostpath.Clean(path)
	if origin.Name, origin.Failed = filepath.Base(path), r.Outcome != pb.Outcome_OUTCOME_ACCEPTED; origin.Failed {
		return saved.Add(filepath.Dir(path), origin)
	} else if origin.Name != job {
		origin.Job = job
	}
	c.date(ctx, b, r, path)
	found, isThere := copyAt(path, r)
	if origin.Files = found.files; !isThere {
		return fmt.Errorf("something has changed %s while it was being saved", path)
	}
	return saved.Add(filepath.Dir(path), origin)
}

func (c *Client) resultPages(ctx context.Context, request *pb.ListResultsRequest) iter.Seq2[[]*pb.JobResult, error] {
	return pages(ctx, func(ctx context.Context, page []byte) ([]*pb.JobResult, []byte, error) {
		request := proto.CloneOf(request)
		request.Page = page
		r, err := read(ctx, c, (*node).ListResults, request)
		if _, isOurs := c.submitted.Load(request.Batch); isOurs && err == nil {
			if _, err := c.Batch(ctx, request.Batch); err != nil { // afterwards, so that it covers the answer
				return nil, nil, err
			}
		}
		return r.GetResults(), r.GetNextPage(), err
	})
}

// resultPagesOf is resultPages for a batch that is known to have so many jobs. A node lists a page on one core, which takes longer
// than to check its outputs. So a large batch is listed in parts, several at once.
func (c *Client) resultPagesOf(ctx context.Context, jobs uint32, request *pb.ListResultsRequest) iter.Seq2[[]*pb.JobResult, error] {
	const atOnce, jobsEach = 6, 4096
	if jobs <= jobsEach {
		return c.resultPages(ctx, request)
	}
	all := bytes.Repeat([]byte{0xff}, jobsEach/8)
	return inTurn(ctx, int((jobs+jobsEach-1)/jobsEach), atOnce, func(ctx context.Context, i int) iter.Seq2[[]*pb.JobResult, error] {
		part := proto.CloneOf(request)
		part.MaskFrom, part.Mask = uint32(i)*jobsEach, all
		return c.resultPages(ctx, part)
	})
}

// resultsAt lists, in any order, those jobs with some indexes that have ended, with their small outputs. The indexes must ascend.
// It does not make sure that the batch is still the same, so its outputs count only if they fit the digests of another list.
func (c *Client) resultsAt(ctx context.Context, batch string, indexes []uint32) iter.Seq2[[]*pb.JobResult, error] {
	// A page holds only some hundred outputs, and a busy node keeps each request waiting for its turn.
	const atOnce, leastEach = 4, 512
	return func(yield func([]*pb.JobResult, error) bool) {
		ctx, cancel := context.WithCancel(ctx)
		defer cancel()
		group, ctx := errgroup.WithContext(ctx)
		listed := make(chan []*pb.JobResult)
		for part := range slices.Chunk(indexes, max(leastEach, len(indexes)/atOnce+1)) {
			group.Go(func() error { return c.sendResultsAt(ctx, batch, part, listed) })
		}
		go func() {
			group.Wait()
			close(listed)
		}()
		for jobs := range listed {
			if !yield(jobs, nil) {
				return
			}
		}
		if err := group.Wait(); err != nil {
			yield(nil, err)
		}
	}
}

func (c *Client) sendResultsAt(ctx context.Context, batch string, indexes []uint32, to chan<- []*pb.JobResult) error {
	for from, bits := range mask.Of(indexes) {
		for page, more := []byte(nil), true; more; more = len(page) > 0 {
			r, err := read(ctx, c, (*node).ListResults, &pb.ListResultsRequest{Batch: batch, MaskFrom: from, Mask: bits, Outputs: true, AlarmedOutputs: true, Page: page})
			if err != nil {
				return err
			}
			select {
			case to <- r.Results:
				page = r.NextPage
			case <-ctx.Done():
				return ctx.Err()
			}
		}
	}
	return nil
}

func accepted(r *pb.JobResult) bool { return r.GetResult().GetOutcome() == pb.Outcome_OUTCOME_ACCEPTED }
