package coordinator

import (
	"context"
	"encoding/hex"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"strings"
	"time"

	"connectrpc.com/connect"

	"github.com/twinstep/twinstep/internal/identity"
	"github.com/twinstep/twinstep/internal/ledger"
	"github.com/twinstep/twinstep/internal/limit"
	"github.com/twinstep/twinstep/proto/twinstep/ledger/ledgerpbconnect"
	pb "github.com/twinstep/twinstep/proto/twinstep/v1"
	api "github.com/twinstep/twinstep/proto/twinstep/v1/twinstepv1connect"
)

const catchUpTimeout = 3 * time.Second

// A rule says who may make a call: the holder of a token with one of the roles,
// or of a certificate.
type rule struct {
	roles        []pb.Role
	worker, node bool
	// local calls are answered without a leader, from whatever this node knows.
	local bool
}

var (
	mayOperate = rule{roles: []pb.Role{pb.Role_ROLE_OPERATOR}}
	maySubmit  = rule{roles: []pb.Role{pb.Role_ROLE_OPERATOR, pb.Role_ROLE_SUBMITTER}}
	mayRead    = rule{roles: []pb.Role{pb.Role_ROLE_OPERATOR, pb.Role_ROLE_SUBMITTER, pb.Role_ROLE_READER}}
)

// rules lists every procedure. One that is missing is open to nobody.
var rules = map[string]rule{
	api.LabServiceSubmitProcedure:       maySubmit,
	api.LabServiceCancelProcedure:       maySubmit,
	api.LabServiceRetryProcedure:        maySubmit,
	api.LabServiceListBatchesProcedure:  mayRead,
	api.LabServiceListResultsProcedure:  mayRead,
	api.LabServiceListVerdictsProcedure: mayRead,
	api.LabServiceGetJobProcedure:       mayRead,
	api.LabServiceGetEvidenceProcedure:  mayRead,
	api.LabServiceAddProgramProcedure:   maySubmit,
	api.LabServiceListProgramsProcedure: mayRead,
	api.LabServiceAuditProcedure:        maySubmit,
	api.LabServiceListAlarmsProcedure:   mayRead,

	api.OperatorServiceGetNodeProcedure:      {roles: mayRead.roles, local: true},
	api.OperatorServiceListWorkersProcedure:  mayRead,
	api.OperatorServiceBackupProcedure:       mayOperate,
	api.OperatorServiceDropOutputsProcedure:  mayOperate,
	api.OperatorServiceCreateTokenProcedure:  mayOperate,
	api.OperatorServiceListTokensProcedure:   mayOperate,
	api.OperatorServiceRevokeTokensProcedure: mayOperate,
	api.OperatorServiceTakeMeasureProcedure:  mayOperate,
	api.OperatorServiceListOwnersProcedure:   mayRead,
	api.OperatorServiceSetOwnerProcedure:     mayOperate,

	api.OverviewServiceListWaitsProcedure:    mayRead,
	api.OverviewServiceFindBatchesProcedure:  mayRead,
	api.OverviewServiceFindAlarmsProcedure:   mayRead,
	api.OverviewServiceFindJobsProcedure:     mayRead,
	api.OverviewServiceFindVerdictsProcedure: mayRead,

	api.FleetServiceEnrolProcedure:  {roles: []pb.Role{pb.Role_ROLE_JOIN}},
	api.FleetServiceAttendProcedure: {worker: true},

	ledgerpbconnect.PeerServiceRelayProcedure:       {node: true},
	ledgerpbconnect.PeerServiceListPresentProcedure: {node: true},
	ledgerpbconnect.PeerServiceListWaitsProcedure:   {node: true},
}

// A caller has a token or a certificate.
type caller struct {
	token *pb.Token
	peer  identity.Peer
}

type callerKey struct{}

func callerOf(ctx context.Context) caller { return ctx.Value(callerKey{}).(caller) }

// guard turns callers away before a byte of their request is read.
func (n *node) guard(next http.Handler) http.Handler {
	refusals := connect.NewErrorWriter()
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		rule, known := rules[r.URL.Path]
		if !known {
			http.NotFound(w, r)
			return
		}
		c, err := n.admit(r, rule)
		if c.token != nil {
			if n.takeTurn(c.token) {
				defer n.requests.Return(c.token.Id)
			} else {
				err = unavailable("this token is making too many requests")
			}
		}
		if err != nil {
			refusals.Write(w, r, err)
			return
		}
		next.ServeHTTP(w, r.WithContext(context.WithValue(r.Context(), callerKey{}, c)))
	})
}

// admit checks a request against a rule. For a token it first catches up with
// the log, so the check and every read that follows it are linearizable.
func (n *node) admit(r *http.Request, rule rule) (caller, error) {
	if rule.worker || rule.node {
		if peer, ok := identity.PeerOf(r.TLS); ok && peer.IsWorker() == rule.worker {
			if rule.node { // a worker's certificate proves nothing until the ledger knows its key
				recogniseNode(r.Context(), peer.Node)
			}
			return caller{peer: peer}, nil
		}
		return caller{}, connect.NewError(connect.CodeUnauthenticated, errors.New("this call needs another certificate"))
	}
	secret, err := bearerSecret(r)
	if err != nil {
		return caller{}, connect.NewError(connect.CodeUnauthenticated, errors.New("this call needs a token"))
	}
	if !rule.local {
		if err := n.catchUp(r.Context()); err != nil {
			return caller{}, err
		}
	}
	token := n.token(secret)
	switch {
	case token == nil:
		err = errors.New("this cluster does not know the token")
	case token.Revoked:
		err = errors.New("the token has been revoked")
	case ledger.Expired(token, time.Now().UnixMilli()):
		err = errors.New("the token has expired")
	case !slices.Contains(rule.roles, token.Role):
		return caller{}, connect.NewError(connect.CodePermissionDenied, errors.New("the token's role does not allow this"))
	default:
		if token.Role != pb.Role_ROLE_JOIN { // a fleet shares one, and enrolling is brief
			limit.Recognised(r.Context(), "token "+token.Id, connectionsPerToken)
		}
		return caller{token: token}, nil
	}
	return caller{}, connect.NewError(connect.CodeUnauthenticated, err)
}

// bearerSecret also takes a whole token, since curl and Prometheus cannot open one.
func bearerSecret(r *http.Request) (identity.Secret, error) {
	word := strings.TrimPrefix(r.Header.Get("Authorization"), "Bearer ")
	if secret, err := identity.ParseSecret(word); err == nil {
		return secret, nil
	}
	token, err := identity.ParseToken(word)
	return token.Secret, err
}

func (n *node) token(secret identity.Secret) (token *pb.Token) {
	digest := secret.Digest()
	n.view(func(l *ledger.Ledger, _ ledger.Reader) {
		if t := l.Token(digest[:]); t != nil {
			token = &pb.Token{Id: t.Id, SecretDigest: t.SecretDigest, Role: t.Role, Holder: t.Holder, ExpiresMs: t.ExpiresMs, Revoked: t.Revoked}
		}
	})
	if token == nil && hex.EncodeToString(digest[:]) == n.cfg.AdminDigest {
		return &pb.Token{Id: "admin", Role: pb.Role_ROLE_OPERATOR}
	}
	return token
}

// catchUp returns once this node has applied all that was committed before.
func (n *node) catchUp(ctx context.Context) error {
	if !n.ready.Load() {
		return unavailable("node %d is still catching up", n.cfg.Node)
	}
	if n.adrift.Load() && !n.replica.Status().InTouch {
		return unavailable("node %d cannot reach a leader", n.cfg.Node)
	}
	ctx, cancel := context.WithTimeout(ctx, catchUpTimeout)
	defer cancel()
	if err := n.replica.Sync(ctx); err != nil {
		return unavailable("node %d cannot reach a leader: %w", n.cfg.Node, err)
	}
	return nil
}

func unavailable(format string, args ...any) error {
	return connect.NewError(connect.CodeUnavailable, fmt.Errorf(format, args...))
}

func invalid(format string, args ...any) error {
	return connect.NewError(connect.CodeInvalidArgument, fmt.Errorf(format, args...))
}

func notFound(format string, args ...any) error {
	return connect.NewError(connect.CodeNotFound, fmt.Errorf(format, args...))
}
