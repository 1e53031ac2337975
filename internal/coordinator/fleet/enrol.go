package fleet

import (
	"context"
	"errors"
	"time"

	"connectrpc.com/connect"

	"github.com/twinstep/twinstep/internal/coordinator/apierror"
	"github.com/twinstep/twinstep/internal/coordinator/auth"
	"github.com/twinstep/twinstep/internal/network/identity"
	"github.com/twinstep/twinstep/internal/protocol/ledger"
	ledgerpb "github.com/twinstep/twinstep/proto/twinstep/ledger"
	pb "github.com/twinstep/twinstep/proto/twinstep/v1"
)

// Enrol implements the procedure of that name.
func (f *Fleet) Enrol(ctx context.Context, req *pb.EnrolRequest) (*pb.EnrolResponse, error) {
	token := auth.CallerOf(ctx).Token
	if !identity.EnrolmentSigned(req.Key, token.SecretDigest, req.Name, req.Signature) {
		return nil, apierror.Invalid("an enrolment needs an Ed25519 key, and that key's signature")
	}
	certificate, err := f.enrol(ctx, &ledgerpb.Enrol{Owner: token.Holder, Name: req.Name, Key: req.Key, Token: token.Id})
	return &pb.EnrolResponse{Certificate: certificate, Owner: token.Holder}, err
}

// enrol hands out a certificate only once the ledger has its key, since evidence
// names whomever the certificate does.
func (f *Fleet) enrol(ctx context.Context, e *ledgerpb.Enrol) (certificate []byte, err error) {
	if certificate, err = f.cfg.CA.CertifyWorker(e.Owner, e.Name, e.Key); err != nil {
		return nil, apierror.Invalid("%w", err)
	}
	if err := f.mayEnrol(e); err != nil {
		return nil, err
	}
	if err := f.ledger.Propose(ctx, &ledgerpb.Command{Kind: &ledgerpb.Command_Enrol{Enrol: e}}); err != nil {
		return nil, err
	}
	f.ledger.View(func(l *ledger.Ledger, _ ledger.Reader) {
		if !enrolled(l, l.WorkerNamed(e.Owner, e.Name), e.Key) {
			certificate, err = nil, apierror.Unavailable("another change to the fleet got in the way")
		}
	})
	return certificate, err
}

func (f *Fleet) mayEnrol(e *ledgerpb.Enrol) (err error) {
	f.ledger.View(func(l *ledger.Ledger, _ ledger.Reader) { err = l.MayEnrol(e, time.Now().UnixMilli()) })
	switch {
	case err == nil:
		return nil
	case errors.Is(err, ledger.ErrNameTaken):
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
		removed, fits, upgraded = w.Removed, l.Fits(w.Owner, w), w.Version != version
	})
	command := &ledgerpb.Command{Kind: &ledgerpb.Command_Arrive{Arrive: &ledgerpb.Arrive{Worker: id, Version: version}}}
	switch {
	case !fits:
		return connect.NewError(connect.CodePermissionDenied, ledger.ErrOwnerFull)
	case removed:
		return f.ledger.Propose(ctx, command)
	case upgraded:
		f.outbox.add(command)
	}
	return nil
}
