package api

import (
	"context"
	"time"

	"github.com/twinstep/twinstep/internal/protocol/ledger"
	"github.com/twinstep/twinstep/internal/protocol/timeline"
	ledgerpb "github.com/twinstep/twinstep/proto/twinstep/ledger"
	pb "github.com/twinstep/twinstep/proto/twinstep/v1"
)

// A Timekeeper says where a batch's time has gone.
type Timekeeper interface {
	Timeline(context.Context, *ledgerpb.Batch) (*pb.Timeline, error)
}

func (s Overview) GetTimeline(ctx context.Context, req *pb.GetTimelineRequest) (*pb.GetTimelineResponse, error) {
	var batch *ledgerpb.Batch
	if err := browseBatch(ctx, s.Ledger, req.Batch, func(_ ledger.Reader, b *ledgerpb.Batch) error { batch = b; return nil }); err != nil {
		return nil, err
	}
	t, err := s.Timekeeper.Timeline(ctx, batch)
	return &pb.GetTimelineResponse{Timeline: t}, err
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
