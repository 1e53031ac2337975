package api

import (
	"context"

	"google.golang.org/protobuf/proto"

	"github.com/twinstep/twinstep/internal/coordinator/auth"
	"github.com/twinstep/twinstep/internal/protocol/ledger"
	ledgerpb "github.com/twinstep/twinstep/proto/twinstep/ledger"
	pb "github.com/twinstep/twinstep/proto/twinstep/v1"
)

// asked returns the history's entry for a command that the caller asks for.
func asked(ctx context.Context, action, subject string) *pb.HistoryEntry {
	token := auth.CallerOf(ctx).Token
	return &pb.HistoryEntry{Token: token.Id, Holder: token.Holder, Action: action, Subject: subject}
}

// askedOfBatch is asked for a command that the batch's lab may know of.
func askedOfBatch(ctx context.Context, action string, b *ledgerpb.Batch) *pb.HistoryEntry {
	entry := asked(ctx, action, b.Name)
	entry.OnBatch = true
	return entry
}

func (s Lab) ListHistory(ctx context.Context, req *pb.ListHistoryRequest) (*pb.ListHistoryResponse, error) {
	var resp pb.ListHistoryResponse
	return &resp, browseBatchOrAll(ctx, s.Ledger, req.Batch, func(r ledger.Reader, b *ledgerpb.Batch) error {
		entries := keep(ledger.ReadHistory(r, req.Page), func(e *pb.HistoryEntry) bool {
			if !e.OnBatch {
				return b == nil && auth.CallerOf(ctx).Token.Role == pb.Role_ROLE_OPERATOR
			}
			return labOf(ctx).Reaches(e.Subject) && (b == nil || b.Name == e.Subject)
		})
		resp.NextPage = fillPage(entries, func(e *pb.HistoryEntry) int {
			resp.Entries = append(resp.Entries, e)
			return proto.Size(e)
		})
		return nil
	})
}
