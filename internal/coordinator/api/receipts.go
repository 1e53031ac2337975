package api

import (
	"context"

	"github.com/twinstep/twinstep/internal/coordinator/apierror"
	"github.com/twinstep/twinstep/internal/coordinator/report"
	"github.com/twinstep/twinstep/internal/protocol/ledger"
	ledgerpb "github.com/twinstep/twinstep/proto/twinstep/ledger"
	pb "github.com/twinstep/twinstep/proto/twinstep/v1"
)

// A node signs only the log in its own ledger, which holds nothing but committed
// entries. So all the checkpoints of all the nodes are of one history.

const maxEarlierSizes = 8

func (s Lab) GetReceipt(ctx context.Context, req *pb.GetReceiptRequest) (*pb.GetReceiptResponse, error) {
	var resp pb.GetReceiptResponse
	return &resp, browseJob(ctx, s.Ledger, req.Batch, req.Job, func(r ledger.Reader, b *ledgerpb.Batch, job *ledgerpb.Job) error {
		statement, index := ledger.ReadStatement(r, b, job)
		if statement == nil {
			return apierror.Precondition("job %q has not ended, so it has no receipt yet", req.Job)
		}
		size, hashes := ledger.ReadLog(r)
		text, err := s.Issuer.Receipt(statement, index, size, hashes)
		resp.Receipt, resp.Recalled = string(text), report.NewRecalls(r).In(b).Holds[job.Index] != report.Free
		return err
	})
}

func (s Lab) GetCheckpoint(_ context.Context, req *pb.GetCheckpointRequest) (resp *pb.GetCheckpointResponse, err error) {
	if len(req.EarlierSizes) > maxEarlierSizes {
		return nil, apierror.Invalid("a request may have at most %d earlier sizes", maxEarlierSizes)
	}
	err = s.Ledger.Browse(func(r ledger.Reader) (err error) {
		size, hashes := ledger.ReadLog(r)
		resp, err = s.Issuer.Checkpoint(size, hashes, req.EarlierSizes...)
		return err
	})
	return resp, err
}
