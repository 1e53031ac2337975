package api

import (
	"context"
	"encoding/binary"
	"iter"
	"time"

	"github.com/twinstep/twinstep/internal/coordinator/apierror"
	"github.com/twinstep/twinstep/internal/protocol/ledger"
	"github.com/twinstep/twinstep/internal/protocol/timeline"
	ledgerpb "github.com/twinstep/twinstep/proto/twinstep/ledger"
	pb "github.com/twinstep/twinstep/proto/twinstep/v1"
)

// A Timekeeper says where a batch's time has gone.
type Timekeeper interface {
	Timeline(context.Context, *ledgerpb.Batch) (*pb.Timeline, error)
	ReadJobs(context.Context, *ledgerpb.Batch, func(ledger.Reader, *ledgerpb.Batch, *timeline.Jobs)) error
}

func (s Overview) batch(ctx context.Context, name string) (batch *ledgerpb.Batch, err error) {
	err = browseBatch(ctx, s.Ledger, name, func(_ ledger.Reader, b *ledgerpb.Batch) error { batch = b; return nil })
	return batch, err
}

func (s Overview) GetTimeline(ctx context.Context, req *pb.GetTimelineRequest) (*pb.GetTimelineResponse, error) {
	batch, err := s.batch(ctx, req.Batch)
	if err != nil {
		return nil, err
	}
	t, err := s.Timekeeper.Timeline(ctx, batch)
	if err == nil && req.AllMachines {
		err = s.Timekeeper.ReadJobs(ctx, batch, func(r ledger.Reader, b *ledgerpb.Batch, jobs *timeline.Jobs) {
			t.SlowMachines, t.FailingMachines = jobs.Machines(r, b, time.Now().UnixMilli())
		})
	}
	return &pb.GetTimelineResponse{Timeline: t}, err
}

// sortedJobs returns the indexes of the jobs that a request lists in an order. There are none if it has no order.
func (s Overview) sortedJobs(ctx context.Context, req *pb.FindJobsRequest) (indexes []uint32, err error) {
	if req.Order == pb.JobOrder_JOB_ORDER_UNSPECIFIED {
		return nil, nil
	}
	if _, known := pb.JobOrder_name[int32(req.Order)]; !known || req.Prefix+req.Part != "" || req.Filter != pb.JobFilter_JOB_FILTER_UNSPECIFIED {
		return nil, apierror.Invalid("an order must be one of JobOrder, and goes with neither a filter nor a name")
	}
	batch, err := s.batch(ctx, req.Batch)
	if err != nil {
		return nil, err
	}
	err = s.Timekeeper.ReadJobs(ctx, batch, func(r ledger.Reader, b *ledgerpb.Batch, jobs *timeline.Jobs) {
		indexes = jobs.Sorted(r, b, req.Order, time.Now().UnixMilli())
	})
	return indexes, err
}

// jobsAt lists the jobs with some indexes. A page is a place among those.
func jobsAt(r ledger.Reader, b *ledgerpb.Batch, indexes []uint32, page []byte) iter.Seq2[[]byte, *ledgerpb.Job] {
	return func(yield func([]byte, *ledgerpb.Job) bool) {
		for at, _ := binary.Uvarint(page); at < uint64(len(indexes)); at++ {
			if !yield(binary.AppendUvarint(nil, at), ledger.ReadJob(r, ledger.JobID{Batch: b.Id, Index: indexes[at]})) {
				return
			}
		}
	}
}

// addOpenJobs adds what this node's ledger says of the caller's running batches.
func (s Overview) addOpenJobs(ctx context.Context, resp *pb.ListWaitsResponse) {
	resp.OpenJobs = map[string]*pb.OpenJobs{}
	s.Ledger.ViewInParts(func(l *ledger.Ledger, _ ledger.Reader, pause func()) {
		live := l.Batches()
		for _, b := range live {
			if pause(); !ledger.Running(b.Batch) || b.Started == 0 || !labOf(ctx).Reaches(b.Name) {
				continue
			}
			open, uploads := timeline.OpenJobs(l, b, len(live), time.Now().UnixMilli())
			if resp.OpenJobs[b.Name] = open; uploads != "" && resp.Reasons[b.Name] == "" {
				if resp.Reasons == nil {
					resp.Reasons = map[string]string{}
				}
				resp.Reasons[b.Name] = uploads
				if o := resp.Outlooks[b.Name]; o != nil && b.Started == b.Jobs { // its time left is that of the runs
					resp.Outlooks[b.Name] = &pb.Outlook{Share: o.Share, Running: o.Running}
				}
			}
		}
	})
}

// waitsFor says what a job waits for, if it has started and has no outcome.
func waitsFor(l Ledger, job *pb.Job) (words string) {
	l.View(func(l *ledger.Ledger, _ ledger.Reader) {
		if open := l.Job(ledger.JobID{Batch: job.Batch, Index: job.Index}); open != nil && open.Result == nil && job.Result == nil {
			words = timeline.WaitWords(open, l.Wants(open).Foremost())
		}
	})
	return words
}
