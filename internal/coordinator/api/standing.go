package api

import (
	"context"
	"errors"
	"fmt"
	"strings"

	"google.golang.org/protobuf/proto"

	"github.com/twinstep/twinstep/internal/coordinator/apierror"
	"github.com/twinstep/twinstep/internal/protocol/game"
	"github.com/twinstep/twinstep/internal/protocol/ledger"
	"github.com/twinstep/twinstep/internal/protocol/roster"
	ledgerpb "github.com/twinstep/twinstep/proto/twinstep/ledger"
	pb "github.com/twinstep/twinstep/proto/twinstep/v1"
)

// findWorker looks up owner/name, or a name that only one owner has.
func findWorker(l *ledger.Ledger, name string) (found *ledger.Worker, err error) {
	if owner, bare, qualified := strings.Cut(name, "/"); qualified {
		found = l.WorkerNamed(owner, bare)
	} else {
		for _, w := range l.Workers() {
			if w.Name != name {
				continue
			}
			if found != nil {
				return nil, apierror.Invalid("%s and %s both have a worker %q; say which, as in %[1]s/%[3]s", found.Owner, w.Owner, name)
			}
			found = w
		}
	}
	if found == nil {
		return nil, apierror.NotFound("there is no worker %q", name)
	}
	return found, nil
}

func checkOwner(l *ledger.Ledger, name string) error {
	if l.Owner(name) == nil || name == game.Referee {
		return apierror.NotFound("there is no owner %q", name)
	}
	return nil
}

func (s Operator) TakeAction(ctx context.Context, req *pb.TakeActionRequest) (resp *pb.TakeActionResponse, err error) {
	if _, known := pb.Action_name[int32(req.Action)]; !known || req.Action == pb.Action_ACTION_UNSPECIFIED {
		return nil, apierror.Invalid("say which action to take")
	}
	c := &ledgerpb.TakeAction{Action: req.Action}
	var entry *pb.HistoryEntry
	s.Ledger.View(func(l *ledger.Ledger, _ ledger.Reader) {
		var w *ledger.Worker
		if w, err = findWorker(l, req.Worker); err == nil {
			c.Worker, c.Faults, c.Key = w.Id, w.Faults, w.Key
			entry = asked(ctx, strings.ToLower(strings.TrimPrefix(req.Action.String(), "ACTION_"))+" worker", w.Owner+"/"+w.Name)
		}
	})
	if err == nil {
		err = s.Ledger.ProposeNow(ctx, &ledgerpb.Command{Asked: entry, Kind: &ledgerpb.Command_TakeAction{TakeAction: c}})
	}
	if err != nil {
		return nil, err
	}
	var w *ledgerpb.Worker
	s.Ledger.View(func(l *ledger.Ledger, _ ledger.Reader) { w = proto.CloneOf(l.Worker(c.Worker).Worker) })
	switch {
	case req.Action == pb.Action_ACTION_TRUST && !w.Trusted:
		err = errors.New("a worker that is barred cannot be trusted")
	case req.Action == pb.Action_ACTION_UNTRUST && w.Trusted:
		err = errors.New("the coordinators' own pool is always trusted; drain or quarantine it instead")
	case (req.Action == pb.Action_ACTION_REINSTATE || req.Action == pb.Action_ACTION_VOUCH) && w.Faults != c.Faults:
		err = errors.New("the worker was found at fault again just now; look at its verdicts first")
	default:
		return &pb.TakeActionResponse{Worker: publicWorker(w)}, nil
	}
	return nil, apierror.Precondition("%w", err)
}

func (s Operator) SetOwner(ctx context.Context, req *pb.SetOwnerRequest) (resp *pb.SetOwnerResponse, err error) {
	if s.Ledger.View(func(l *ledger.Ledger, _ ledger.Reader) { err = checkOwner(l, req.Name) }); err != nil {
		return nil, err
	}
	if err := checkSlots(req.GetSlots()); err != nil {
		return nil, err
	}
	set := &ledgerpb.SetOwner{Name: req.Name, Suspended: req.Suspended, MaxWorkers: req.MaxWorkers, Slots: req.Slots}
	entry := asked(ctx, describeSetOwner(req), req.Name)
	return &pb.SetOwnerResponse{}, s.Ledger.ProposeNow(ctx, &ledgerpb.Command{Asked: entry, Kind: &ledgerpb.Command_SetOwner{SetOwner: set}})
}

func describeSetOwner(req *pb.SetOwnerRequest) string {
	var changes []string
	if req.Suspended != nil {
		changes = append(changes, map[bool]string{true: "suspend owner", false: "resume owner"}[*req.Suspended])
	}
	if req.MaxWorkers != nil {
		changes = append(changes, fmt.Sprintf("limit to %d workers", *req.MaxWorkers))
	}
	if req.Slots != nil {
		changes = append(changes, fmt.Sprintf("declare %d slots", *req.Slots))
	}
	return strings.Join(changes, ", ")
}

func (s Operator) ListOwners(ctx context.Context, req *pb.ListOwnersRequest) (*pb.ListOwnersResponse, error) {
	present, err := s.Leader.Present(ctx)
	if err != nil {
		return nil, err
	}
	var resp pb.ListOwnersResponse
	s.Ledger.ViewInParts(func(l *ledger.Ledger, r ledger.Reader, pause func()) {
		listed := map[string]*pb.OwnerStatus{}
		resp.NextPage = fillPage(ledger.ReadOwners(r, req.Page), func(owner *ledgerpb.Owner) int {
			if owner.Name != game.Referee && seesOwner(ctx, owner.Name) {
				listed[owner.Name] = &pb.OwnerStatus{Owner: publicOwner(owner, l.Party(owner.Party).Party)}
				resp.Owners = append(resp.Owners, listed[owner.Name])
			}
			return proto.Size(owner)
		})
		for _, w := range l.Workers() {
			pause()
			if status := listed[w.Owner]; status != nil {
				addStanding(status, w, standingOf(w, present))
				status.CrashLoop = status.CrashLoop || present.InCrashLoop[w.Id]
				if l.MayWork(w) && !w.Trusted {
					status.OnlineSlots += present.Slots[w.Id]
				}
			}
		}
	})
	return &resp, nil
}

// standingOf adds to a worker's logged standing what only the leader knows.
func standingOf(w *ledger.Worker, present *ledgerpb.ListPresentResponse) roster.Standing {
	standing := w.Standing()
	if standing.State == roster.Active && present.InCrashLoop[w.Id] {
		standing.State, standing.Reason = roster.Limited, "crash-loop"
	}
	return standing
}

func addStanding(sum *pb.OwnerStatus, w *ledger.Worker, standing roster.Standing) {
	sum.Vouched += w.Vouched
	sum.Faults += w.Faults
	sum.SuspicionMilli += uint64(w.SuspicionMilli)
	sum.Drifts += w.Drifts
	switch {
	case w.Removed:
	case standing.State == roster.Barred:
		sum.Barred++
	case standing.State == roster.Limited:
		sum.Limited++
	}
}
