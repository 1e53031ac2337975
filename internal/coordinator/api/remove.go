package api

import (
	"cmp"
	"context"

	"github.com/twinstep/twinstep/internal/coordinator/apierror"
	"github.com/twinstep/twinstep/internal/protocol/game"
	"github.com/twinstep/twinstep/internal/protocol/ledger"
	ledgerpb "github.com/twinstep/twinstep/proto/twinstep/ledger"
	pb "github.com/twinstep/twinstep/proto/twinstep/v1"
)

func (s Operator) RemoveWorkers(ctx context.Context, req *pb.RemoveWorkersRequest) (*pb.RemoveWorkersResponse, error) {
	present, err := s.Leader.Present(ctx)
	if err != nil {
		return nil, err
	}
	var gone []uint32
	s.Ledger.View(func(l *ledger.Ledger, _ ledger.Reader) { gone, err = chooseGone(l, req, present.Slots) })
	if err == nil && len(gone) > 0 {
		entry := asked(ctx, "remove workers", cmp.Or(req.GetWorker(), req.GetOwner()))
		err = s.Ledger.ProposeNow(ctx, &ledgerpb.Command{Asked: entry, Kind: &ledgerpb.Command_Remove{Remove: &ledgerpb.Remove{Workers: gone}}})
	}
	return &pb.RemoveWorkersResponse{Removed: uint32(len(gone))}, err
}

func chooseGone(l *ledger.Ledger, req *pb.RemoveWorkersRequest, present map[uint32]uint32) (gone []uint32, err error) {
	if owner := req.GetOwner(); owner != "" {
		for _, w := range l.Workers() {
			if _, online := present[w.Id]; w.Owner == owner && !online && w.Expires() {
				gone = append(gone, w.Id)
			}
		}
		return gone, checkOwner(l, owner)
	}
	w, err := findWorker(l, req.GetWorker())
	if err != nil || w.Removed {
		return nil, err
	}
	if w.Owner == game.Referee {
		return nil, apierror.Precondition("%s is part of a coordinator", w.Name)
	}
	if _, online := present[w.Id]; online {
		return nil, apierror.Precondition("%s/%s is online, and would return at once; stop it first, or quarantine it", w.Owner, w.Name)
	}
	return []uint32{w.Id}, nil
}
