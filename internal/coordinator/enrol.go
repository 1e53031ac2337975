package coordinator

import (
	"context"
	"errors"
	"time"

	"connectrpc.com/connect"

	"github.com/twinstep/twinstep/internal/identity"
	"github.com/twinstep/twinstep/internal/ledger"
	ledgerpb "github.com/twinstep/twinstep/proto/twinstep/ledger"
	pb "github.com/twinstep/twinstep/proto/twinstep/v1"
)

func (f fleet) Enrol(ctx context.Context, req *pb.EnrolRequest) (*pb.EnrolResponse, error) {
	token := callerOf(ctx).token
	if !identity.EnrolmentSigned(req.Key, token.SecretDigest, req.Name, req.Signature) {
		return nil, invalid("an enrolment needs an Ed25519 key, and that key's signature")
	}
	certificate, err := f.enrol(ctx, &ledgerpb.Enrol{Owner: token.Holder, Name: req.Name, Key: req.Key, Token: token.Id})
	return &pb.EnrolResponse{Certificate: certificate, Owner: token.Holder}, err
}

// enrol hands out a certificate only once the ledger has its key, since evidence
// names whomever the certificate does.
func (n *node) enrol(ctx context.Context, e *ledgerpb.Enrol) (certificate []byte, err error) {
	if certificate, err = n.cfg.CA.CertifyWorker(e.Owner, e.Name, e.Key); err != nil {
		return nil, invalid("%w", err)
	}
	if err := n.mayEnrol(e); err != nil {
		return nil, err
	}
	if err := n.propose(ctx, 0, &ledgerpb.Command{Kind: &ledgerpb.Command_Enrol{Enrol: e}}); err != nil {
		return nil, err
	}
	n.view(func(l *ledger.Ledger, _ ledger.Reader) {
		if !enrolled(l, l.WorkerNamed(e.Owner, e.Name), e.Key) {
			certificate, err = nil, unavailable("another change to the fleet got in the way")
		}
	})
	return certificate, err
}

func (n *node) mayEnrol(e *ledgerpb.Enrol) (err error) {
	n.view(func(l *ledger.Ledger, _ ledger.Reader) { err = l.MayEnrol(e, time.Now().UnixMilli()) })
	switch {
	case err == nil:
		return nil
	case errors.Is(err, ledger.ErrNameTaken):
		return connect.NewError(connect.CodeAlreadyExists, err)
	}
	return connect.NewError(connect.CodePermissionDenied, err)
}
