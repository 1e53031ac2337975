package auth

import (
	"cmp"
	"context"
	"encoding/hex"
	"errors"
	"net/http"
	"slices"
	"strings"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/proto"

	"github.com/twinstep/twinstep/internal/coordinator/apierror"
	"github.com/twinstep/twinstep/internal/network/identity"
	"github.com/twinstep/twinstep/internal/network/limit"
	"github.com/twinstep/twinstep/internal/protocol/labs"
	"github.com/twinstep/twinstep/internal/protocol/ledger"
	"github.com/twinstep/twinstep/internal/storage/blob"
	pb "github.com/twinstep/twinstep/proto/twinstep/v1"
)

// A Ledger is where a guard looks tokens up.
type Ledger interface {
	View(func(*ledger.Ledger, ledger.Reader))
	CatchUp(context.Context) error
}

// A Guard stands at one node's door.
type Guard struct {
	// IsLoose, if set before serving, reports whether the node still keeps an upload that nothing names.
	IsLoose func(blob.Digest) bool

	ledger      Ledger
	adminDigest string

	// What tokens have in hand: see limits.go.
	submits                             chan struct{} // a place for each submission being read
	submitters, requests, readingOwners limit.Quota[string]
	receiptsOf                          limit.Turns[string]
	receipts                            limit.Turns[struct{}]
	accounts                            limit.Accounts[string, account]
}

// NewGuard takes the digest of the first operator token, in hex, which is good
// until the ledger says otherwise.
func NewGuard(l Ledger, adminDigest string) *Guard {
	return &Guard{ledger: l, adminDigest: adminDigest, submits: make(chan struct{}, submitsAtOnce)}
}

// A Caller has a token or a certificate.
type Caller struct {
	Token *pb.Token
	Peer  identity.Peer

	digest []byte       // of the token's secret
	ended  func() error // nil without a token
}

// Lab returns the lab that the caller is confined to, or [labs.All].
func (c Caller) Lab() labs.Lab { return labs.Lab(c.Token.GetLab()) }

// Owner returns the owner whose join token the caller has, or "".
func (c Caller) Owner() string {
	if c.Token.GetRole() == pb.Role_ROLE_JOIN {
		return c.Token.Holder
	}
	return ""
}

type callerKey struct{}

// CallerOf returns who made a call that [Guard.Procedures] has let through.
func CallerOf(ctx context.Context) Caller { return ctx.Value(callerKey{}).(Caller) }

// TokenDigestOf returns the digest of the secret of a call's token, or nil.
func TokenDigestOf(ctx context.Context) []byte {
	c, _ := ctx.Value(callerKey{}).(Caller)
	return c.digest
}

// Procedures turns callers away before a byte of their request is read.
func (g *Guard) Procedures(next http.Handler) http.Handler {
	mux := http.NewServeMux()
	for path, rule := range rules {
		mux.Handle(path, g.Procedure(rule, next))
	}
	return mux
}

// Procedure is [Guard.Procedures] for one that is not in our own schemas.
func (g *Guard) Procedure(rule Rule, next http.Handler) http.Handler {
	refusals := connect.NewErrorWriter()
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		c, err := g.admit(r, rule)
		if c.Token != nil {
			if g.takeTurn(c.Token) {
				defer g.requests.Return(quotaOf(c.Token))
			} else {
				err = apierror.Unavailable("this token is making too many requests")
			}
		}
		if err != nil {
			refusals.Write(w, r, err)
			return
		}
		serve := func() {
			r := r.WithContext(context.WithValue(withCall(r.Context(), r, c.Token), callerKey{}, c))
			if c.Token != nil {
				r.Body = &watchedBody{r.Body, watch{ended: c.ended}}
			}
			next.ServeHTTP(w, r)
		}
		if rule.ownersInTurn && c.Owner() != "" {
			g.inOwnersTurn(r.Context(), cmp.Or(c.Token.Invitation, c.Owner()), serve)
		} else {
			serve()
		}
	})
}

// Page guards what is not a procedure, and refuses in plain HTTP.
func (g *Guard) Page(rule Rule, next http.Handler) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		switch _, err := g.admit(r, rule); {
		case err == nil:
			next.ServeHTTP(w, r)
		case connect.CodeOf(err) == connect.CodeUnavailable:
			http.Error(w, err.Error(), http.StatusServiceUnavailable)
		default:
			http.Error(w, err.Error(), http.StatusUnauthorized)
		}
	})
}

// admit checks a request against a rule. For a token it first catches up with
// the log, so the check and every read that follows it are linearizable.
func (g *Guard) admit(r *http.Request, rule Rule) (Caller, error) {
	if rule.worker || rule.node {
		if peer, ok := identity.PeerOf(r.TLS); ok && peer.IsWorker() == rule.worker {
			if rule.node { // a worker's certificate proves nothing until the ledger knows its key
				RecogniseNode(r.Context(), peer.Node)
			}
			return Caller{Peer: peer}, nil
		}
		return Caller{}, connect.NewError(connect.CodeUnauthenticated, errors.New("this call needs another certificate"))
	}
	secret, err := bearerSecret(r)
	if err != nil {
		return Caller{}, connect.NewError(connect.CodeUnauthenticated, errors.New("this call needs a token"))
	}
	if !rule.local {
		if err := g.ledger.CatchUp(r.Context()); err != nil {
			return Caller{}, err
		}
	}
	token := g.token(secret)
	switch err := whyEnded(token); {
	case errors.Is(err, ErrLapsed) && rule.enrols: // so that the worker keeps trying
		return Caller{}, apierror.Unavailable("%w", ErrLapsed)
	case err != nil:
		return Caller{}, err
	case !slices.Contains(rule.roles, token.Role):
		return Caller{}, connect.NewError(connect.CodePermissionDenied, errors.New("the token's role does not allow this"))
	case rule.everyLab && token.Lab != "":
		return Caller{}, connect.NewError(connect.CodePermissionDenied, errors.New("this is about every lab, and the token is for one"))
	default:
		if !enrols(token) { // a fleet shares one, and enrolling is brief
			limit.Recognised(r.Context(), limit.Holder{Name: "token " + token.Id, Party: "token " + token.Id, Connections: connectionsPerToken})
		}
		digest := secret.Digest()
		return Caller{Token: token, digest: digest[:], ended: func() error { return g.Ended(r) }}, nil
	}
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

func (g *Guard) token(secret identity.Secret) (token *pb.Token) {
	digest := secret.Digest()
	g.ledger.View(func(l *ledger.Ledger, _ ledger.Reader) {
		if t := l.Token(digest[:]); t != nil {
			token = proto.CloneOf(t)
			token.Revoked = l.TokenRevoked(t)
		}
	})
	if token == nil && hex.EncodeToString(digest[:]) == g.adminDigest {
		return &pb.Token{Id: "admin", Role: pb.Role_ROLE_OPERATOR, Holder: "admin"}
	}
	return token
}
