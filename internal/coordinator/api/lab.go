package api

import (
	"context"

	"google.golang.org/protobuf/proto"

	"github.com/twinstep/twinstep/internal/coordinator/apierror"
	"github.com/twinstep/twinstep/internal/coordinator/config"
	"github.com/twinstep/twinstep/internal/protocol/ledger"
	"github.com/twinstep/twinstep/internal/sandbox"
	"github.com/twinstep/twinstep/internal/sandbox/bundle"
	"github.com/twinstep/twinstep/internal/storage/spool"
	ledgerpb "github.com/twinstep/twinstep/proto/twinstep/ledger"
	pb "github.com/twinstep/twinstep/proto/twinstep/v1"
)

// Lab serves those who submit and read. Every field must be set.
type Lab struct {
	Config *config.Config
	Ledger Ledger
	Blobs  interface {
		ReadUpload(*pb.Content) ([]byte, error)
		Spool(context.Context) *spool.Spool
		Spread(context.Context, *pb.Content) error
	}
	Referee interface {
		Program(context.Context, *pb.Spec) (sandbox.Runner, error)
		CheckBuilds(context.Context, *bundle.Bundle) error
	}
}

func (s Lab) Cancel(ctx context.Context, req *pb.CancelRequest) (*pb.CancelResponse, error) {
	b := readBatch(s.Ledger, req.Batch)
	if b == nil {
		return nil, apierror.NotFound("there is no batch %q", req.Batch)
	}
	stop := &ledgerpb.Stop{Batch: b.Id, Reason: "the batch was cancelled", Recalls: true}
	if err := s.Ledger.ProposeNow(ctx, &ledgerpb.Command{Kind: &ledgerpb.Command_Stop{Stop: stop}}); err != nil {
		return nil, err
	}
	return &pb.CancelResponse{Batch: publicBatch(readBatch(s.Ledger, req.Batch))}, nil
}

func (s Lab) ListBatches(_ context.Context, req *pb.ListBatchesRequest) (*pb.ListBatchesResponse, error) {
	var resp pb.ListBatchesResponse
	add := func(b *ledgerpb.Batch) int {
		resp.Batches = append(resp.Batches, publicBatch(b))
		return proto.Size(b)
	}
	if req.Batch != "" {
		return &resp, browseBatch(s.Ledger, req.Batch, func(_ ledger.Reader, b *ledgerpb.Batch) error { add(b); return nil })
	}
	return &resp, s.Ledger.Browse(func(r ledger.Reader) error {
		resp.NextPage = fillPage(ledger.ReadBatches(r, req.Page), add)
		return nil
	})
}

func (s Lab) ListResults(_ context.Context, req *pb.ListResultsRequest) (*pb.ListResultsResponse, error) {
	var resp pb.ListResultsResponse
	return &resp, browseBatch(s.Ledger, req.Batch, func(r ledger.Reader, b *ledgerpb.Batch) error {
		if req.Outputs && b.DroppedMs != 0 {
			return errDropped("outputs", b)
		}
		resp.NextPage = fillPage(ledger.ReadJobs(r, b, req.Page), func(job *ledgerpb.Job) int {
			if job.Result == nil && !req.Unended {
				return 0
			}
			if req.Outputs && job.Result.GetOutput() != nil && (!job.Alarm || req.AlarmedOutputs) {
				job.Result.Output.Inline = ledger.ReadOutput(r, job)
			}
			result := &pb.JobResult{Name: job.Name, Result: job.Result, Alarm: job.Alarm, Recalled: ledger.Recalled(job)}
			if len(job.Attempts) > 0 {
				result.StartedMs = job.Attempts[0].GrantedMs
			}
			resp.Results = append(resp.Results, result)
			return len(job.Name) + proto.Size(job.Result)
		})
		return nil
	})
}

func (s Lab) ListVerdicts(_ context.Context, req *pb.ListVerdictsRequest) (*pb.ListVerdictsResponse, error) {
	var resp pb.ListVerdictsResponse
	return &resp, browseBatchOrAll(s.Ledger, req.Batch, func(r ledger.Reader, b *ledgerpb.Batch) error {
		resp.NextPage = fillPage(ledger.ReadVerdicts(r, b, req.Page), func(v *pb.Verdict) int {
			resp.Verdicts = append(resp.Verdicts, v)
			return proto.Size(v)
		})
		return nil
	})
}

func (s Lab) GetJob(_ context.Context, req *pb.GetJobRequest) (*pb.GetJobResponse, error) {
	resp := pb.GetJobResponse{Workers: map[uint32]string{}}
	return &resp, browseBatch(s.Ledger, req.Batch, func(r ledger.Reader, b *ledgerpb.Batch) error {
		job := ledger.ReadJobNamed(r, b, req.Job)
		if job == nil {
			return apierror.NotFound("batch %q has no job %q", req.Batch, req.Job)
		}
		resp.Job = publicJob(job)
		for _, a := range job.Attempts {
			resp.Workers[a.Worker] = ledger.ReadWorker(r, a.Worker).Name
			if a.Verdict != 0 {
				resp.Verdicts = append(resp.Verdicts, ledger.ReadVerdict(r, job, a))
			}
		}
		return nil
	})
}

func (s Lab) GetEvidence(_ context.Context, req *pb.GetEvidenceRequest) (*pb.GetEvidenceResponse, error) {
	resp := pb.GetEvidenceResponse{CaCertificate: s.Config.CA.Certificate()}
	s.Ledger.View(func(_ *ledger.Ledger, r ledger.Reader) { resp.Evidence = ledger.ReadEvidence(r, req.Verdict) })
	if resp.Evidence == nil {
		return nil, apierror.NotFound("there is no fault verdict %d; a drift verdict blames nobody and has no evidence", req.Verdict)
	}
	return &resp, nil
}
