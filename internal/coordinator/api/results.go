package api

import (
	"context"
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/twinstep/twinstep/internal/coordinator/apierror"
	"github.com/twinstep/twinstep/internal/coordinator/report"
	"github.com/twinstep/twinstep/internal/protocol/ledger"
	"github.com/twinstep/twinstep/internal/protocol/mask"
	ledgerpb "github.com/twinstep/twinstep/proto/twinstep/ledger"
	pb "github.com/twinstep/twinstep/proto/twinstep/v1"
)

func (s Lab) ListResults(ctx context.Context, req *pb.ListResultsRequest) (*pb.ListResultsResponse, error) {
	if len(req.Mask) > mask.MaxBytes {
		return nil, apierror.Invalid("a mask has at most %d bytes", mask.MaxBytes)
	}
	indexes := mask.Indexes(req.MaskFrom, req.Mask)
	if len(indexes) > 0 && !req.Unended {
		// Most of the jobs that a follower names are still running, and memory says so far sooner than the disk.
		b, err := findBatch(ctx, s.Ledger, req.Batch)
		if err != nil {
			return nil, err
		}
		s.Ledger.View(func(l *ledger.Ledger, _ ledger.Reader) {
			indexes = slices.DeleteFunc(indexes, func(index uint32) bool {
				job := l.Job(ledger.JobID{Batch: b.Id, Index: index})
				return job != nil && job.Result == nil
			})
		})
	}
	var resp pb.ListResultsResponse
	return &resp, browseBatch(ctx, s.Ledger, req.Batch, func(r ledger.Reader, b *ledgerpb.Batch) error {
		if req.Outputs && b.DroppedMs != 0 {
			return errDropped("outputs", b)
		}
		jobs := ledger.ReadBriefs(r, b, req.Page)
		if len(req.Mask) > 0 {
			jobs = ledger.ReadBriefsAt(r, b, indexes, req.Page)
		}
		recalls := report.NewRecalls(r).In(b)
		resp.NextPage = fillPage(jobs, func(job *ledgerpb.Job) int {
			if job.Result == nil && !req.Unended {
				return 0
			}
			if req.Outputs && job.Result.GetOutput() != nil && (!job.Alarm || req.AlarmedOutputs) {
				job.Result.Output.Inline = ledger.ReadOutput(r, job)
			}
			result := useOf(r, recalls, job)
			result.Result = job.Result
			if first := ledger.ReadFirstLeg(r, job); len(first.Attempts) > 0 {
				result.StartedMs = first.Attempts[0].GrantedMs
			}
			resp.Results = append(resp.Results, result)
			return len(job.Name) + len(job.Cells) + proto.Size(job.Result)
		})
		return nil
	})
}

// useOf returns all that bears on whether a job's output may be used, apart from its result.
func useOf(r ledger.Reader, recalls report.BatchRecalls, job *ledgerpb.Job) *pb.JobResult {
	hold := recalls.OfBrief(r, job)
	return &pb.JobResult{
		Name: job.Name, Index: job.Index, Cells: job.Cells, Alarm: job.Alarm,
		Recalled: hold != report.Free, RecallBlocked: hold == report.Blocked, Lost: recalls.Lost[job.Index],
		ReplayDiffered: hold != report.Free && slices.ContainsFunc(ledger.ReadLegs(r, job), (*ledgerpb.Job).GetReplayDiffered),
	}
}
