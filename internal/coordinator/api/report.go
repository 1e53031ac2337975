package api

import (
	"context"
	"slices"
	"time"

	"github.com/twinstep/twinstep/internal/coordinator/auth"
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
	if err := s.closeAccounts(ctx, req.UntilMs); err != nil {
		return nil, err
	}
	var resp pb.ListAccountsResponse
	return &resp, s.Ledger.Browse(func(r ledger.Reader) error {
		resp.Accounts, resp.NextPage = report.Accounts(r, labOf(ctx), req)
		resp.Accounts = slices.DeleteFunc(resp.Accounts, func(a *pb.Account) bool { return !seesOwner(ctx, a.Owner) })
		return nil
	})
}

// closeAccounts keeps a period that has ended as it is about to be read. An owner's reading closes nothing, since any
// volunteer could then write to the log at will.
func (s Lab) closeAccounts(ctx context.Context, untilMs int64) error {
	var closedMs int64
	s.Ledger.View(func(l *ledger.Ledger, _ ledger.Reader) { closedMs = l.AccountsClosedMs() })
	if untilMs <= closedMs || untilMs > time.Now().UnixMilli() || auth.CallerOf(ctx).Owner() != "" {
		return nil
	}
	return s.Ledger.ProposeNow(ctx, &ledgerpb.Command{Kind: &ledgerpb.Command_CloseAccounts{CloseAccounts: &ledgerpb.CloseAccounts{UntilMs: untilMs}}})
}
