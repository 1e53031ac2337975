package coordinator

import (
	"context"
	"errors"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"connectrpc.com/connect"

	"github.com/twinstep/twinstep/internal/coordinator/auth"
	"github.com/twinstep/twinstep/internal/coordinator/config"
	"github.com/twinstep/twinstep/internal/network/identity"
	"github.com/twinstep/twinstep/internal/protocol/ledger"
	"github.com/twinstep/twinstep/internal/storage/replica"
	ledgerpb "github.com/twinstep/twinstep/proto/twinstep/ledger"
	pb "github.com/twinstep/twinstep/proto/twinstep/v1"
	api "github.com/twinstep/twinstep/proto/twinstep/v1/twinstepv1connect"
)

func TestACallIsNotRefusedIfAnotherTryTookEffectJustAfterTheRefusal(t *testing.T) {
	check := func(err error) {
		if t.Helper(); err != nil {
			t.Fatal(err)
		}
	}
	dir := t.TempDir()
	check(config.Init(dir, []string{"localhost:7400"}))
	cfg, err := config.Load(filepath.Join(dir, "node-1.conf"))
	check(err)
	token, err := os.ReadFile(filepath.Join(dir, "admin.token"))
	check(err)
	n, err := assemble(t.Context(), cfg, filepath.Join(dir, "data"), nil, nil, slog.New(slog.DiscardHandler))
	check(err)
	n.record.replica, err = replica.Open(replica.Config{
		Node: 1, Peers: []string{"127.0.0.1:0"}, Dir: filepath.Join(dir, "data", ledgerDir), StateVersion: ledger.StateVersion,
	}, (*stateMachine)(n))
	check(err)
	defer n.record.replica.Close()
	check(n.record.replica.Sync(t.Context()))
	n.record.ready.Store(true)
	n.record.open.Store(true)

	// This try finds no batch. Then the batch comes, and a try that was held up cancels it.
	handler := connect.NewUnaryHandlerSimple(api.LabServiceCancelProcedure, func(ctx context.Context, _ *pb.CancelRequest) (*pb.CancelResponse, error) {
		late := &ledgerpb.Call{Id: auth.CallOf(ctx).Id, Try: []byte("held up"), Finishes: true}
		check(n.record.writeNow(ctx, &ledgerpb.Proposal{Call: late}))
		return nil, connect.NewError(connect.CodeNotFound, errors.New("there is no such batch"))
	}, n.finishCalls())
	request, answer := httptest.NewRequest(http.MethodPost, api.LabServiceCancelProcedure, strings.NewReader("{}")), httptest.NewRecorder()
	request.Header.Set("Content-Type", "application/json")
	request.Header.Set("Authorization", "Bearer "+strings.TrimSpace(string(token)))
	request.Header.Set(identity.CallHeader, "one call")
	n.guard.Procedures(handler).ServeHTTP(answer, request)
	if !strings.Contains(answer.Body.String(), "another try") {
		t.Errorf("the call took effect, and was answered with %s", answer.Body)
	}
}

func TestAWriteIsVoidIfItsTokenIsRevokedWhileItIsHandled(t *testing.T) {
	check := func(err error) {
		if t.Helper(); err != nil {
			t.Fatal(err)
		}
	}
	dir := t.TempDir()
	check(config.Init(dir, []string{"localhost:7400"}))
	cfg, err := config.Load(filepath.Join(dir, "node-1.conf"))
	check(err)
	n, err := assemble(t.Context(), cfg, filepath.Join(dir, "data"), nil, nil, slog.New(slog.DiscardHandler))
	check(err)
	n.record.replica, err = replica.Open(replica.Config{
		Node: 1, Peers: []string{"127.0.0.1:0"}, Dir: filepath.Join(dir, "data", ledgerDir), StateVersion: ledger.StateVersion,
	}, (*stateMachine)(n))
	check(err)
	defer n.record.replica.Close()
	check(n.record.replica.Sync(t.Context()))
	n.record.ready.Store(true)
	n.record.open.Store(true)

	add := func(secret identity.Secret) *ledgerpb.Command {
		digest := secret.Digest()
		return &ledgerpb.Command{Kind: &ledgerpb.Command_AddToken{AddToken: &pb.Token{SecretDigest: digest[:], Role: pb.Role_ROLE_OPERATOR}}}
	}
	thief, heir := identity.NewSecret(), identity.NewSecret()
	check(n.record.ProposeNow(t.Context(), add(identity.NewSecret()), add(thief)))
	handler := connect.NewUnaryHandlerSimple(api.OperatorServiceCreateTokenProcedure, func(ctx context.Context, _ *pb.CreateTokenRequest) (*pb.CreateTokenResponse, error) {
		revoke := &ledgerpb.RevokeTokens{Id: auth.CallerOf(ctx).Token.Id}
		check(n.record.ProposeNow(t.Context(), &ledgerpb.Command{Kind: &ledgerpb.Command_RevokeTokens{RevokeTokens: revoke}}))
		return new(pb.CreateTokenResponse), callersRecord{n.record}.ProposeNow(ctx, add(heir))
	})
	request, answer := httptest.NewRequest(http.MethodPost, api.OperatorServiceCreateTokenProcedure, strings.NewReader("{}")), httptest.NewRecorder()
	request.Header.Set("Content-Type", "application/json")
	request.Header.Set("Authorization", "Bearer "+thief.String())
	n.guard.Procedures(handler).ServeHTTP(answer, request)
	n.record.View(func(l *ledger.Ledger, _ ledger.Reader) {
		if digest := heir.Digest(); l.Token(digest[:]) != nil || !strings.Contains(answer.Body.String(), "has been revoked") {
			t.Errorf("it made the token {%v}, and was answered with %s", l.Token(digest[:]), answer.Body)
		}
	})
}
