package api

import (
	"cmp"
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

// partyCommands returns what must be logged before a new token: the owner's party and
// size for a join token, and the party's size for an invitation.
func (s Operator) partyCommands(ctx context.Context, req *pb.CreateTokenRequest) ([]*ledgerpb.Command, error) {
	var isOwner, isParty, isInvited, isVolunteer bool
	s.Ledger.View(func(l *ledger.Ledger, _ ledger.Reader) {
		p := l.Party(req.Holder)
		isOwner, isParty, isInvited = l.Owner(req.Holder) != nil, p != nil, p != nil && p.Invited
		isVolunteer = l.Invited(cmp.Or(req.Party, l.Owner(req.Holder).GetParty()))
	})
	join, invitation := req.Role == pb.Role_ROLE_JOIN, req.Role == pb.Role_ROLE_INVITATION
	switch {
	case !join && req.Party != "", !invitation && req.MaxUses != 0, !join && !invitation && req.Slots != nil:
		return nil, apierror.Invalid("only a join token has a party, only an invitation has uses, and no other token has slots")
	case req.GetInterchangeable() && (!join || isVolunteer):
		return nil, apierror.Invalid("only a registered owner can be interchangeable, and no volunteer: nobody knows who has a volunteer's machines")
	case join && isInvited && !isOwner && req.Party == "":
		return nil, apierror.Precondition("%s is an invited party; give the owner another name", req.Holder)
	case join:
		return ownerCommands(ctx, req, isOwner)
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

// ownerCommands refuses a new owner with no size. Each would weigh as much as any other, so many small colluders could win every draw.
func ownerCommands(ctx context.Context, req *pb.CreateTokenRequest, known bool) (commands []*ledgerpb.Command, err error) {
	set := func(action string, c *ledgerpb.SetOwner) {
		commands = append(commands, &ledgerpb.Command{Asked: asked(ctx, action, req.Holder), Kind: &ledgerpb.Command_SetOwner{SetOwner: c}})
	}
	if !known && req.Slots == nil {
		return nil, apierror.Invalid("%s is a new owner, so say how many jobs its machines run at once: twinstep owner add %[1]s --slots N", req.Holder)
	}
	if req.Party != "" {
		if err := checkHolder("party", req.Party); err != nil {
			return nil, err
		}
		set("put in party "+req.Party, &ledgerpb.SetOwner{Name: req.Holder, Party: &req.Party})
	}
	if req.Slots != nil {
		size := &ledgerpb.SetOwner{Name: req.Holder, Slots: req.Slots}
		if !known && req.Party == "" {
			size.Party = &req.Holder
		}
		set(fmt.Sprintf("declare %d slots", *req.Slots), size)
	}
	if is := req.Interchangeable; is != nil {
		set(map[bool]string{true: "make interchangeable", false: "make not interchangeable"}[*is], &ledgerpb.SetOwner{Name: req.Holder, Interchangeable: is})
	}
	return commands, checkSlots(req.GetSlots())
}

func (s Operator) ListParties(ctx context.Context, req *pb.ListPartiesRequest) (*pb.ListPartiesResponse, error) {
	present, err := s.Leader.Present(ctx)
	if err != nil {
		return nil, err
	}
	var resp pb.ListPartiesResponse
	s.Ledger.ViewInParts(func(l *ledger.Ledger, r ledger.Reader, pause func()) {
		owners, online, total := map[string]uint32{}, map[string]uint32{}, 0.0
		for owner := range l.Owners() {
			owners[owner.Party]++
		}
		for id, slots := range present.Slots {
			pause()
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
