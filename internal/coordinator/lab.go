package coordinator

import (
	"context"
	"iter"

	"google.golang.org/protobuf/proto"

	"github.com/twinstep/twinstep/internal/ledger"
	ledgerpb "github.com/twinstep/twinstep/proto/twinstep/ledger"
	pb "github.com/twinstep/twinstep/proto/twinstep/v1"
)

// Bounds on a page of a list.
const pageRecords, pageBytes = 10_000, 2 << 20

// lab serves those who submit and read. By the time a method runs, the guard
// has brought this node up to date.
type lab struct{ *node }

// fillPage passes records to add, which returns the bytes that it took on, and
// returns where the next page starts.
func fillPage[R any](records iter.Seq2[[]byte, R], add func(R) int) (next []byte) {
	count, size := 0, 0
	for at, record := range records {
		if count == pageRecords || size >= pageBytes {
			return at
		}
		count++
		size += add(record)
	}
	return nil
}

func (n *node) batch(name string) (b *pb.Batch) {
	n.view(func(_ *ledger.Ledger, r ledger.Reader) { b = ledger.ReadBatch(r, name) })
	return b
}

// browseBatch runs f on a snapshot in which the named batch exists.
func (n *node) browseBatch(name string, f func(ledger.Reader, *pb.Batch) error) error {
	return n.browse(func(r ledger.Reader) error {
		b := ledger.ReadBatch(r, name)
		if b == nil {
			return notFound("there is no batch %q", name)
		}
		return f(r, b)
	})
}

func (s lab) Cancel(ctx context.Context, req *pb.CancelRequest) (*pb.CancelResponse, error) {
	b := s.batch(req.Batch)
	if b == nil {
		return nil, notFound("there is no batch %q", req.Batch)
	}
	stop := &ledgerpb.Stop{Batch: b.Id, Reason: "the batch was cancelled"}
	if err := s.propose(ctx, 0, &ledgerpb.Command{Kind: &ledgerpb.Command_Stop{Stop: stop}}); err != nil {
		return nil, err
	}
	return &pb.CancelResponse{Batch: s.batch(req.Batch)}, nil
}

func (s lab) ListBatches(_ context.Context, req *pb.ListBatchesRequest) (*pb.ListBatchesResponse, error) {
	var resp pb.ListBatchesResponse
	add := func(b *pb.Batch) int {
		resp.Batches = append(resp.Batches, b)
		return proto.Size(b)
	}
	if req.Batch != "" {
		return &resp, s.browseBatch(req.Batch, func(_ ledger.Reader, b *pb.Batch) error { add(b); return nil })
	}
	return &resp, s.browse(func(r ledger.Reader) error {
		resp.NextPage = fillPage(ledger.ReadBatches(r, req.Page), add)
		return nil
	})
}

func (s lab) ListResults(_ context.Context, req *pb.ListResultsRequest) (*pb.ListResultsResponse, error) {
	var resp pb.ListResultsResponse
	return &resp, s.browseBatch(req.Batch, func(r ledger.Reader, b *pb.Batch) error {
		if req.Outputs && b.DroppedMs != 0 {
			return errDropped("outputs", b)
		}
		resp.NextPage = fillPage(ledger.ReadJobs(r, b, req.Page), func(job *pb.Job) int {
			if job.Result == nil {
				return 0
			}
			if req.Outputs && job.Result.Output != nil {
				job.Result.Output.Inline = ledger.ReadOutput(r, job)
			}
			result := &pb.JobResult{Name: job.Name, Result: job.Result}
			if len(job.Attempts) > 0 {
				result.StartedMs = job.Attempts[0].GrantedMs
			}
			resp.Results = append(resp.Results, result)
			return len(job.Name) + proto.Size(job.Result)
		})
		return nil
	})
}

func (s lab) ListVerdicts(_ context.Context, req *pb.ListVerdictsRequest) (*pb.ListVerdictsResponse, error) {
	var resp pb.ListVerdictsResponse
	list := func(r ledger.Reader, b *pb.Batch) error {
		resp.NextPage = fillPage(ledger.ReadVerdicts(r, b, req.Page), func(v *pb.Verdict) int {
			resp.Verdicts = append(resp.Verdicts, v)
			return proto.Size(v)
		})
		return nil
	}
	if req.Batch != "" {
		return &resp, s.browseBatch(req.Batch, list)
	}
	return &resp, s.browse(func(r ledger.Reader) error { return list(r, nil) })
}

func (s lab) GetJob(_ context.Context, req *pb.GetJobRequest) (*pb.GetJobResponse, error) {
	resp := pb.GetJobResponse{Workers: map[uint32]string{}}
	return &resp, s.browseBatch(req.Batch, func(r ledger.Reader, b *pb.Batch) error {
		if resp.Job = ledger.ReadJobNamed(r, b, req.Job); resp.Job == nil {
			return notFound("batch %q has no job %q", req.Batch, req.Job)
		}
		for _, a := range resp.Job.Attempts {
			a.Finding = nil // half a round is no verdict
			resp.Workers[a.Worker] = ledger.ReadWorker(r, a.Worker).Name
			if a.Verdict != 0 {
				resp.Verdicts = append(resp.Verdicts, ledger.ReadVerdict(r, resp.Job, a))
			}
		}
		return nil
	})
}

func (s lab) GetEvidence(_ context.Context, req *pb.GetEvidenceRequest) (*pb.GetEvidenceResponse, error) {
	resp := pb.GetEvidenceResponse{CaCertificate: s.cfg.CA.Certificate()}
	s.view(func(_ *ledger.Ledger, r ledger.Reader) { resp.Evidence = ledger.ReadEvidence(r, req.Verdict) })
	if resp.Evidence == nil {
		return nil, notFound("there is no fault verdict %d; a drift verdict blames nobody and has no evidence", req.Verdict)
	}
	return &resp, nil
}
