package api

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/twinstep/twinstep/internal/coordinator/apierror"
	"github.com/twinstep/twinstep/internal/protocol/labs"
	"github.com/twinstep/twinstep/internal/protocol/ledger"
	ledgerpb "github.com/twinstep/twinstep/proto/twinstep/ledger"
	pb "github.com/twinstep/twinstep/proto/twinstep/v1"
)

const maxLabWeight, labsPerPage = 1_000_000, 1000

// readLabs returns those that have a token, a live batch or a setting.
func (s Operator) readLabs() (all map[labs.Lab]*pb.Lab) {
	all = map[labs.Lab]*pb.Lab{}
	s.Ledger.ViewInParts(func(l *ledger.Ledger, r ledger.Reader, pause func()) {
		add := func(name labs.Lab) *pb.Lab {
			if lab := l.Lab(name); all[name] == nil {
				all[name] = &pb.Lab{Name: lab.Name, Weight: lab.Weight, MaxPriority: lab.MaxPriority}
			}
			return all[name]
		}
		for name := range l.SetLabs() {
			add(name)
		}
		var weight float64
		for b := range l.LiveBatches() {
			lab := add(labs.Of(b.Name))
			if ledger.Running(b.Batch) {
				lab.RunningBatches++
			}
			if ledger.Starting(b.Batch) && b.Started < b.Jobs && lab.Share == 0 {
				lab.Share, weight = float64(lab.Weight), weight+float64(lab.Weight)
			}
		}
		for _, token := range ledger.ReadTokens(r, nil) {
			if pause(); token.Lab != "" {
				add(labs.Lab(token.Lab))
			}
		}
		for _, lab := range all {
			lab.Share /= max(weight, 1)
		}
	})
	return all
}

func (s Operator) ListLabs(ctx context.Context, req *pb.ListLabsRequest) (*pb.ListLabsResponse, error) {
	var resp pb.ListLabsResponse
	all, own := s.readLabs(), labOf(ctx)
	for _, name := range slices.Sorted(maps.Keys(all)) {
		switch {
		case string(name) < string(req.Page) || own != labs.All && own != name:
		case len(resp.Labs) == labsPerPage:
			resp.NextPage = []byte(name)
			return &resp, nil
		default:
			resp.Labs = append(resp.Labs, all[name])
		}
	}
	return &resp, nil
}

func (s Operator) SetLab(ctx context.Context, req *pb.SetLabRequest) (*pb.SetLabResponse, error) {
	var changes []string
	if req.Weight != nil {
		changes = append(changes, fmt.Sprint("give weight ", *req.Weight))
	}
	if req.MaxPriority != nil {
		changes = append(changes, fmt.Sprint("allow priority ", *req.MaxPriority))
	}
	switch {
	case len(changes) == 0:
		return nil, apierror.Invalid("give the lab a weight or a highest priority")
	case req.Weight != nil && (*req.Weight < 1 || *req.Weight > maxLabWeight):
		return nil, apierror.Invalid("a lab's weight is from 1 to %d, and not %d; to give it no work, pause its batches", maxLabWeight, *req.Weight)
	case req.GetMaxPriority() < 0:
		return nil, apierror.Invalid("a lab's highest priority is at least 0, and not %d", *req.MaxPriority)
	case req.Name == "" || s.readLabs()[labs.Lab(req.Name)] == nil:
		return nil, apierror.NotFound("there is no lab %q", req.Name)
	}
	set := &ledgerpb.SetLab{Name: req.Name, Weight: req.Weight, MaxPriority: req.MaxPriority}
	entry := asked(ctx, strings.Join(changes, ", "), req.Name)
	return &pb.SetLabResponse{}, s.Ledger.ProposeNow(ctx, &ledgerpb.Command{Asked: entry, Kind: &ledgerpb.Command_SetLab{SetLab: set}})
}
