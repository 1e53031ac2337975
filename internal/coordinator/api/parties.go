package api

import (
	"context"
	"fmt"

	"google.golang.org/protobuf/proto"

	"github.com/twinstep/twinstep/internal/coordinator/apierror"
	"github.com/twinstep/twinstep/internal/network/identity"
	"github.com/twinstep/twinstep/internal/protocol/ledger"
	"github.com/twinstep/twinstep/internal/protocol/roster"
	ledgerpb "github.com/twinstep/twinstep/proto/twinstep/ledger"
	pb "github.com/twinstep/twinstep/proto/twinstep/v1"
)

// maxSlots is far beyond any fleet. It catches a slip that would give one party every draw.
const maxSlots = 1_000_000

func checkSlots(slots uint32) error {
	if slots > maxSlots {
		return apierror.Invalid("%d slots are too many; the limit is %d", slots, maxSlots)
	}
	return nil
}

// partyCommands returns what must be logged before a new token: the owner's move to a
// party for a join token, and the party's size for an invitation.
func (s Operator) partyCommands(ctx context.Context, req *pb.CreateTokenRequest) ([]*ledgerpb.Command, error) {
	var isOwner, isParty, isInvited bool
	s.Ledger.View(func(l *ledger.Ledger, _ ledger.Reader) {
		p := l.Party(req.Holder)
		isOwner, isParty, isInvited = l.Owner(req.Holder) != nil, p != nil, p != nil && p.Invited
	})
	join, invitation := req.Role == pb.Role_ROLE_JOIN, req.Role == pb.Role_ROLE_INVITATION
	switch {
	case !join && req.Party != "", !invitation && (req.Slots != nil || req.MaxUses != 0):
		return nil, apierror.Invalid("only a join token has a party, and only an invitation has slots or uses")
	case req.Party != "":
		set := &ledgerpb.SetOwner{Name: req.Holder, Party: &req.Party}
		entry := asked(ctx, "put in party "+req.Party, req.Holder)
		return []*ledgerpb.Command{{Asked: entry, Kind: &ledgerpb.Command_SetOwner{SetOwner: set}}}, checkHolder("party", req.Party)
	case join && isInvited && !isOwner:
		return nil, apierror.Precondition("%s is an invited party; give the owner another name", req.Holder)
	case !invitation:
		return nil, nil
	case isParty && !isInvited:
		return nil, apierror.Precondition("%s is a party of registered owners; invite volunteers to a party of their own", req.Holder)
	case len(roster.VolunteerName(req.Holder, req.SecretDigest)) > identity.MaxNameBytes:
		return nil, apierror.Invalid("the party's name is too long to be a part of its volunteers' names")
	case req.Slots == nil && !isParty:
		return nil, apierror.Invalid("a new invited party needs a size in slots")
	case req.Slots == nil:
		return nil, nil
	}
	set := &ledgerpb.SetInvited{Party: req.Holder, Slots: *req.Slots}
	entry := asked(ctx, fmt.Sprintf("declare %d slots", set.Slots), req.Holder)
	return []*ledgerpb.Command{{Asked: entry, Kind: &ledgerpb.Command_SetInvited{SetInvited: set}}}, checkSlots(set.Slots)
}

func (s Operator) ListParties(ctx context.Context, req *pb.ListPartiesRequest) (*pb.ListPartiesResponse, error) {
	present, err := s.Leader.Present(ctx)
	if err != nil {
		return nil, err
	}
	var resp pb.ListPartiesResponse
	s.Ledger.View(func(l *ledger.Ledger, r ledger.Reader) {
		owners, online, total := map[string]uint32{}, map[string]uint32{}, 0.0
		for owner := range l.Owners() {
			owners[owner.Party]++
		}
		for id, slots := range present {
			if w := l.Worker(id); w != nil && l.MayWork(w) {
				online[w.Party()] += slots
			}
		}
		for _, p := range l.Parties() {
			total += float64(p.Weight())
		}
		resp.NextPage = fillPage(ledger.ReadParties(r, req.Page), func(p *ledgerpb.Party) int {
			if p.Invited || owners[p.Name] > 0 {
				resp.Parties = append(resp.Parties, &pb.Party{
					Name: p.Name, Invited: p.Invited, Weight: p.Slots, Share: float64(p.Slots) / max(total, 1),
					Owners: owners[p.Name], OnlineSlots: online[p.Name], Doubt: p.Doubt,
				})
			}
			return proto.Size(p)
		})
	})
	return &resp, nil
}
