package api

import (
	"context"
	"iter"
	"maps"
	"slices"
	"time"

	"github.com/twinstep/twinstep/internal/coordinator/apierror"
	"github.com/twinstep/twinstep/internal/coordinator/report"
	"github.com/twinstep/twinstep/internal/protocol/ledger"
	"github.com/twinstep/twinstep/internal/protocol/throughput"
	"github.com/twinstep/twinstep/internal/protocol/timeline"
	ledgerpb "github.com/twinstep/twinstep/proto/twinstep/ledger"
	pb "github.com/twinstep/twinstep/proto/twinstep/v1"
)

const screenRecords = 25

// Overview serves people who are watching. Apart from what it asks of the leader, it reads
// only snapshots of the store, so it does not hold up the log.
type Overview struct {
	Ledger     Ledger
	Leader     Leader
	Timekeeper Timekeeper
}

// fillScreen returns the first few records, and where the next page starts.
func fillScreen[R any](records iter.Seq2[[]byte, R]) (screen []R, next []byte) {
	for at, record := range records {
		if len(screen) == screenRecords {
			return screen, at
		}
		screen = append(screen, record)
	}
	return screen, nil
}

func (s Overview) ListWaits(ctx context.Context, req *pb.ListWaitsRequest) (*pb.ListWaitsResponse, error) {
	resp, err := s.Leader.ListWaits(ctx, req)
	if err != nil {
		return nil, err
	}
	hidden := func(batch string) bool { return !labOf(ctx).Reaches(batch) }
	maps.DeleteFunc(resp.Reasons, func(batch, _ string) bool { return hidden(batch) })
	maps.DeleteFunc(resp.TrustedHoursOwed, func(batch string, _ float64) bool { return hidden(batch) })
	maps.DeleteFunc(resp.TrustedJobsWaiting, func(batch string, _ uint32) bool { return hidden(batch) })
	maps.DeleteFunc(resp.SlotHoursLeft, func(batch string, _ float64) bool { return hidden(batch) })
	maps.DeleteFunc(resp.WouldGainByLegs, func(batch string, _ float64) bool { return hidden(batch) })
	maps.DeleteFunc(resp.Outlooks, func(batch string, _ *pb.Outlook) bool { return hidden(batch) })
	resp.Parked = slices.DeleteFunc(resp.Parked, hidden)
	s.addOpenJobs(ctx, resp)
	return resp, nil
}

func (s Overview) GetFleet(ctx context.Context, req *pb.GetFleetRequest) (*pb.GetFleetResponse, error) {
	return s.Leader.GetFleet(ctx, req)
}

func (s Overview) FindBatches(ctx context.Context, req *pb.FindBatchesRequest) (*pb.FindBatchesResponse, error) {
	var resp pb.FindBatchesResponse
	return &resp, browseBatchOrAll(ctx, s.Ledger, req.Batch, func(r ledger.Reader, only *ledgerpb.Batch) error {
		batches, recalls := []*ledgerpb.Batch{only}, report.NewRecalls(r)
		if only == nil {
			batches, resp.NextPage = fillScreen(visibleBatches(ctx, ledger.FindBatches(r, req.Page)))
		}
		for _, b := range batches {
			pace := throughput.Of(b, ledger.ReadMilestones(r, b), time.Now().UnixMilli())
			resp.Batches = append(resp.Batches, &pb.BatchProgress{Batch: judgedBatch(recalls, b), Throughput: pace})
		}
		return nil
	})
}

func (s Overview) FindJobs(ctx context.Context, req *pb.FindJobsRequest) (*pb.FindJobsResponse, error) {
	if req.Prefix+req.Part != "" && req.Filter != pb.JobFilter_JOB_FILTER_UNSPECIFIED {
		return nil, apierror.Invalid("give a filter or the start of a name, not both")
	}
	sorted, err := s.sortedJobs(ctx, req)
	if err != nil {
		return nil, err
	}
	var resp pb.FindJobsResponse
	err = browseBatch(ctx, s.Ledger, req.Batch, func(r ledger.Reader, b *ledgerpb.Batch) error {
		jobs := ledger.FindJobs(r, b, req.Filter, req.Page)
		if req.Prefix+req.Part != "" {
			jobs = ledger.FindJobsNamed(r, b, req.Prefix, req.Part, req.Page)
		} else if req.Order != pb.JobOrder_JOB_ORDER_UNSPECIFIED {
			jobs = jobsAt(r, b, sorted, req.Page)
		}
		var screen []*ledgerpb.Job
		screen, resp.NextPage = fillScreen(jobs)
		recalls := report.NewRecalls(r).In(b)
		for _, job := range screen {
			resp.Uses = append(resp.Uses, useOf(r, recalls, job))
			resp.TimesMs = append(resp.TimesMs, timeline.TimeMs(r, job, time.Now().UnixMilli()))
			job.Spec = nil
			resp.Jobs = append(resp.Jobs, publicJob(job))
		}
		return nil
	})
	addRunning(ctx, s.Leader, resp.Jobs...)
	return &resp, err
}

func (s Overview) FindVerdicts(ctx context.Context, req *pb.FindVerdictsRequest) (*pb.FindVerdictsResponse, error) {
	if req.Batch != "" && req.Worker != 0 {
		return nil, apierror.Invalid("give a batch or a worker, not both")
	}
	var resp pb.FindVerdictsResponse
	return &resp, browseBatchOrAll(ctx, s.Ledger, req.Batch, func(r ledger.Reader, b *ledgerpb.Batch) error {
		resp.Verdicts, resp.NextPage = fillScreen(visibleVerdicts(ctx, req.Kinds, ledger.FindVerdicts(r, b.GetId(), req.Worker, req.Page)))
		return nil
	})
}

func (s Overview) FindAlarms(ctx context.Context, req *pb.FindAlarmsRequest) (*pb.FindAlarmsResponse, error) {
	var resp pb.FindAlarmsResponse
	return &resp, s.Ledger.Browse(func(r ledger.Reader) error {
		resp.Alarms, resp.NextPage = fillScreen(visibleAlarms(ctx, ledger.ReadAlarms(r, nil, req.Page)))
		return nil
	})
}
