package fleet

import (
	"context"
	"errors"
	"time"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/proto"

	"github.com/twinstep/twinstep/internal/coordinator/apierror"
	"github.com/twinstep/twinstep/internal/coordinator/auth"
	"github.com/twinstep/twinstep/internal/network/identity"
	"github.com/twinstep/twinstep/internal/protocol/ledger"
	"github.com/twinstep/twinstep/internal/protocol/roster"
	ledgerpb "github.com/twinstep/twinstep/proto/twinstep/ledger"
	pb "github.com/twinstep/twinstep/proto/twinstep/v1"
)

var errOvertaken = apierror.Unavailable("another change to the fleet got in the way")

// Enrol implements the procedure of that name.
func (f *Fleet) Enrol(ctx context.Context, req *pb.EnrolRequest) (*pb.EnrolResponse, error) {
	token := auth.CallerOf(ctx).Token
	if !identity.EnrolmentSigned(req.Key, token.SecretDigest, req.Name, req.Signature) {
		return nil, apierror.Invalid("an enrolment needs an Ed25519 key, and that key's signature")
	}
	invited := token.Role == pb.Role_ROLE_INVITATION
	if invited {
		var err error
		if token, err = f.volunteer(ctx, token, req); err != nil {
			return nil, err
		}
	}
	certificate, err := f.enrol(ctx, &ledgerpb.Enrol{Owner: token.Holder, Name: req.Name, Key: req.Key, Token: token.Id})
	return &pb.EnrolResponse{Certificate: certificate, Owner: token.Holder, Invited: invited}, err
}

// volunteer exchanges an invitation for the volunteer's own join token. The request has the
// secret itself, because a digest alone would not show that the caller is that volunteer.
func (f *Fleet) volunteer(ctx context.Context, invitation *pb.Token, req *pb.EnrolRequest) (own *pb.Token, err error) {
	if len(req.OwnSecret) != len(identity.Secret{}) || identity.CheckName("worker", req.Name) != nil {
		return nil, apierror.Invalid("a volunteer needs a secret of its own, and a valid name for its worker")
	}
	digest := identity.Secret(req.OwnSecret).Digest()
	c := &ledgerpb.Volunteer{Invitation: invitation.Id, SecretDigest: digest[:]}
	lookUp := func(l *ledger.Ledger, _ ledger.Reader) {
		own, err = proto.CloneOf(l.Token(c.SecretDigest)), refusal(l.MayVolunteer(c, time.Now().UnixMilli()))
	}
	if f.ledger.View(lookUp); err != nil {
		return nil, err
	}
	if err := f.ledger.Propose(ctx, &ledgerpb.Command{Kind: &ledgerpb.Command_Volunteer{Volunteer: c}}); err != nil {
		return nil, err
	}
	if f.ledger.View(lookUp); err == nil && own == nil {
		err = errOvertaken
	}
	return own, err
}

// enrol hands out a certificate only once the ledger has its key, since evidence
// names whomever the certificate does.
func (f *Fleet) enrol(ctx context.Context, e *ledgerpb.Enrol) (certificate []byte, err error) {
	if certificate, err = f.cfg.CA.CertifyWorker(e.Owner, e.Name, e.Key); err != nil {
		return nil, apierror.Invalid("%w", err)
	}
	if f.ledger.View(func(l *ledger.Ledger, _ ledger.Reader) { err = l.MayEnrol(e, time.Now().UnixMilli()) }); err != nil {
		return nil, refusal(err)
	}
	if err := f.ledger.Propose(ctx, &ledgerpb.Command{Kind: &ledgerpb.Command_Enrol{Enrol: e}}); err != nil {
		return nil, err
	}
	f.ledger.View(func(l *ledger.Ledger, _ ledger.Reader) {
		if !enrolled(l, l.WorkerNamed(e.Owner, e.Name), e.Key) {
			certificate, err = nil, errOvertaken
		}
	})
	return certificate, err
}

// refusal gives the ledger's reason for turning a worker away its code.
func refusal(err error) error {
	switch {
	case err == nil:
		return nil
	case errors.Is(err, roster.ErrNameTaken):
		return connect.NewError(connect.CodeAlreadyExists, err)
	}
	return connect.NewError(connect.CodePermissionDenied, err)
}

// arrive brings the record of a worker that has connected up to date. One that was
// removed needs no token to return, only a place under its owner's limit.
func (f *Fleet) arrive(ctx context.Context, id uint32, version string) error {
	var removed, fits, upgraded bool
	f.ledger.View(func(l *ledger.Ledger, _ ledger.Reader) {
		w := l.Worker(id)
		removed, fits, upgraded = w.Removed, w.HasPlace(), w.Version != version
	})
	command := &ledgerpb.Command{Kind: &ledgerpb.Command_Arrive{Arrive: &ledgerpb.Arrive{Worker: id, Version: version}}}
	switch {
	case !fits:
		return connect.NewError(connect.CodePermissionDenied, roster.ErrOwnerFull)
	case removed:
		return f.ledger.Propose(ctx, command)
	case upgraded:
		f.outbox.add(command)
	}
	return nil
}
