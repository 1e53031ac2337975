package api

import (
	"cmp"
	"context"
	"crypto/sha256"
	"fmt"
	"slices"
	"strings"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/twinstep/twinstep/internal/coordinator/apierror"
	"github.com/twinstep/twinstep/internal/coordinator/auth"
	"github.com/twinstep/twinstep/internal/network/identity"
	"github.com/twinstep/twinstep/internal/protocol/game"
	"github.com/twinstep/twinstep/internal/protocol/ledger"
	ledgerpb "github.com/twinstep/twinstep/proto/twinstep/ledger"
	pb "github.com/twinstep/twinstep/proto/twinstep/v1"
)

const maxLifetimeMs = 100 * 365 * 24 * 60 * 60 * 1000

func (s Operator) CreateToken(ctx context.Context, req *pb.CreateTokenRequest) (*pb.CreateTokenResponse, error) {
	if _, known := pb.Role_name[int32(req.Role)]; !known || req.Role == pb.Role_ROLE_UNSPECIFIED {
		return nil, apierror.Invalid("a token needs a role")
	}
	if len(req.SecretDigest) != sha256.Size || req.ExpiresAfterMs < 0 || req.ExpiresAfterMs > maxLifetimeMs {
		return nil, apierror.Invalid("a token needs the SHA-256 of its secret, and a lifetime of up to a century")
	}
	if err := checkHolder("owner", req.Holder); err != nil {
		return nil, err
	}
	commands, err := s.partyCommands(ctx, req)
	if err != nil {
		return nil, err
	}
	if req.Lab != "" {
		if req.Role != pb.Role_ROLE_SUBMITTER && req.Role != pb.Role_ROLE_READER {
			return nil, apierror.Invalid("only a submitter's or a reader's token can be confined to a lab")
		}
		if err := identity.CheckName("lab", req.Lab); err != nil {
			return nil, apierror.Invalid("%w", err)
		}
	}
	token := &pb.Token{SecretDigest: req.SecretDigest, Role: req.Role, Holder: req.Holder, Lab: req.Lab, MaxUses: req.MaxUses}
	if req.ExpiresAfterMs > 0 {
		token.ExpiresMs = time.Now().UnixMilli() + req.ExpiresAfterMs
	}
	role := strings.ToLower(strings.TrimPrefix(req.Role.String(), "ROLE_"))
	entry := asked(ctx, "create "+role+" token", fmt.Sprintf("%.8x for %s", req.SecretDigest, req.Holder))
	commands = append(commands, &ledgerpb.Command{Asked: entry, Kind: &ledgerpb.Command_AddToken{AddToken: token}})
	if req.Role == pb.Role_ROLE_JOIN && req.Slots != nil && *req.Slots == 0 { // a new token brings an owner's weight back
		commands = append(commands, &ledgerpb.Command{Kind: &ledgerpb.Command_SetOwner{SetOwner: &ledgerpb.SetOwner{Name: req.Holder, Slots: req.Slots}}})
	}
	if err := s.Ledger.ProposeNow(ctx, commands...); err != nil {
		return nil, err
	}
	s.Ledger.View(func(l *ledger.Ledger, _ ledger.Reader) { token = proto.CloneOf(l.Token(req.SecretDigest)) })
	if token == nil {
		return nil, apierror.Precondition("%s was registered as a party that is not invited just now", req.Holder)
	}
	return &pb.CreateTokenResponse{Token: token}, nil
}

func checkHolder(kind, name string) error {
	if err := identity.CheckName(kind, name); err != nil {
		return apierror.Invalid("%w", err)
	}
	if name == game.Referee {
		return apierror.Invalid("the name %q is kept for trusted replays", game.Referee)
	}
	return nil
}

// recordAdmin puts the first token, which only the configuration knows, in the
// ledger. From then on the ledger's word on it is what counts.
func (s Operator) recordAdmin(ctx context.Context) error {
	admin := s.Config.Admin()
	recorded := len(admin.SecretDigest) != sha256.Size
	s.Ledger.View(func(l *ledger.Ledger, _ ledger.Reader) { recorded = recorded || l.Token(admin.SecretDigest) != nil })
	if recorded {
		return nil
	}
	return s.Ledger.ProposeNow(auth.Unfinished(ctx), &ledgerpb.Command{Kind: &ledgerpb.Command_AddToken{AddToken: admin}})
}

func (s Operator) ListTokens(ctx context.Context, req *pb.ListTokensRequest) (*pb.ListTokensResponse, error) {
	if err := s.recordAdmin(ctx); err != nil {
		return nil, err
	}
	var resp pb.ListTokensResponse
	err := s.Ledger.Browse(func(r ledger.Reader) error {
		resp.NextPage = fillPage(ledger.ReadTokens(r, req.Page), func(token *pb.Token) int {
			resp.Tokens = append(resp.Tokens, token)
			return proto.Size(token)
		})
		return nil
	})
	s.Ledger.View(func(l *ledger.Ledger, _ ledger.Reader) {
		for _, token := range resp.Tokens {
			token.Revoked = l.TokenRevoked(token)
		}
	})
	return &resp, err
}

func (s Operator) RevokeTokens(ctx context.Context, req *pb.RevokeTokensRequest) (resp *pb.RevokeTokensResponse, err error) {
	if err := s.recordAdmin(ctx); err != nil {
		return nil, err
	}
	revoke := &ledgerpb.RevokeTokens{Id: req.GetId(), Owner: req.GetOwner(), KeepVolunteers: req.KeepVolunteers}
	if revoke.Owner != "" && !revoke.KeepVolunteers { // before the write, which would finish the call as if it had succeeded
		if s.Ledger.View(func(l *ledger.Ledger, _ ledger.Reader) { err = checkOwner(l, revoke.Owner) }); err != nil {
			return nil, err
		}
	}
	entry := asked(ctx, "revoke tokens", cmp.Or(revoke.Id, revoke.Owner))
	if revoke.KeepVolunteers {
		entry.Action = "close invitation"
	}
	if err := s.Ledger.ProposeNow(ctx, &ledgerpb.Command{Asked: entry, Kind: &ledgerpb.Command_RevokeTokens{RevokeTokens: revoke}}); err != nil {
		return nil, err
	}
	s.Ledger.View(func(l *ledger.Ledger, _ ledger.Reader) {
		switch token := l.TokenByID(revoke.Id); {
		case revoke.KeepVolunteers && token.GetRole() != pb.Role_ROLE_INVITATION:
			err = apierror.Invalid("only an invitation has volunteers to keep")
		case revoke.Owner != "":
		case token == nil:
			err = apierror.NotFound("there is no token %q", revoke.Id)
		case !token.Revoked && !revoke.KeepVolunteers:
			err = apierror.Precondition("that would leave no operator token that never expires; create another first")
		}
	})
	return &pb.RevokeTokensResponse{}, err
}

func (s Operator) Readmit(ctx context.Context, req *pb.ReadmitRequest) (*pb.ReadmitResponse, error) {
	if req.All == (len(req.Names) > 0) {
		return nil, apierror.Invalid("name the owners or parties to readmit, or else say all")
	}
	unknown := slices.Clone(req.Names)
	s.Ledger.View(func(l *ledger.Ledger, r ledger.Reader) {
		for _, token := range ledger.ReadTokens(r, nil) {
			unknown = slices.DeleteFunc(unknown, func(name string) bool { return l.IsTokenOf(token, name) })
		}
	})
	if len(unknown) > 0 {
		return nil, apierror.NotFound("there is no owner or party %q", unknown[0])
	}
	return &pb.ReadmitResponse{}, s.Ledger.ProposeNow(ctx, &ledgerpb.Command{
		Asked: asked(ctx, "readmit", cmp.Or(strings.Join(req.Names, " "), "all")),
		Kind:  &ledgerpb.Command_Readmit{Readmit: &ledgerpb.Readmit{Names: req.Names}},
	})
}
