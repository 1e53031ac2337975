package api

import (
	"context"
	"slices"

	"github.com/twinstep/twinstep/internal/coordinator/report"
	"github.com/twinstep/twinstep/internal/protocol/ledger"
	ledgerpb "github.com/twinstep/twinstep/proto/twinstep/ledger"
	pb "github.com/twinstep/twinstep/proto/twinstep/v1"
)

func (s Lab) GetReport(ctx context.Context, req *pb.GetReportRequest) (*pb.GetReportResponse, error) {
	var resp pb.GetReportResponse
	return &resp, browseBatch(ctx, s.Ledger, req.Batch, func(r ledger.Reader, b *ledgerpb.Batch) error {
		resp.Report = report.Gather(r, b)
		resp.Report.Batch = judgedBatch(report.NewRecalls(r), b)
		return nil
	})
}

func (s Lab) ListAccounts(ctx context.Context, req *pb.ListAccountsRequest) (*pb.ListAccountsResponse, error) {
	var resp pb.ListAccountsResponse
	return &resp, s.Ledger.Browse(func(r ledger.Reader) error {
		resp.Accounts, resp.NextPage = report.Accounts(r, labOf(ctx), req)
		resp.Accounts = slices.DeleteFunc(resp.Accounts, func(a *pb.Account) bool { return !seesOwner(ctx, a.Owner) })
		return nil
	})
}
