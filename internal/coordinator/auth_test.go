package coordinator_test

import (
	"bytes"
	"crypto/ed25519"
	"crypto/tls"
	"errors"
	"fmt"
	"net/http"
	"regexp"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/reflect/protoreflect"
	"google.golang.org/protobuf/reflect/protoregistry"

	"github.com/twinstep/twinstep/client"
	"github.com/twinstep/twinstep/internal/coordinator/config"
	"github.com/twinstep/twinstep/internal/network/duplex"
	"github.com/twinstep/twinstep/internal/network/identity"
	pb "github.com/twinstep/twinstep/proto/twinstep/v1"
	api "github.com/twinstep/twinstep/proto/twinstep/v1/twinstepv1connect"
)

// procedures returns the path of every method in the public and the peers' schemas.
func procedures() (paths []string) {
	protoregistry.GlobalFiles.RangeFiles(func(file protoreflect.FileDescriptor) bool {
		for i := 0; i < file.Services().Len() && strings.HasPrefix(string(file.Package()), "twinstep."); i++ {
			service := file.Services().Get(i)
			for j := range service.Methods().Len() {
				paths = append(paths, fmt.Sprintf("/%s/%s", service.FullName(), service.Methods().Get(j).Name()))
			}
		}
		return true
	})
	return paths
}

func TestEachCredentialOpensOnlyItsOwnDoors(t *testing.T) {
	r := newRig(t, 1)
	with := func(token identity.Token) *http.Client { return r.web(&token, nil) }
	expired, revoked := r.token(pb.Role_ROLE_OPERATOR, "expired", time.Millisecond), r.token(pb.Role_ROLE_OPERATOR, "revoked", 0)
	for _, token := range collect(r.Tokens(r.ctx)) {
		if token.Holder == "revoked" {
			must(0, r.RevokeToken(r.ctx, token.Id))
		}
	}
	time.Sleep(2 * time.Millisecond)

	// The names say what is expected, so that the rules are not their own witness.
	reads := func(method string) bool {
		return regexp.MustCompile("^(Get|List|Find)").MatchString(method) && method != "ListTokens"
	}
	nothing := func(string, string) bool { return false }
	for name, c := range map[string]struct {
		web   *http.Client
		opens func(service, method string) bool
	}{
		"no credential":    {r.web(nil, nil), nothing},
		"an unknown token": {with(identity.Token{Secret: identity.NewSecret()}), nothing},
		"an expired token": {with(expired), nothing},
		"a revoked token":  {with(revoked), nothing},
		"a join token": {with(r.token(pb.Role_ROLE_JOIN, "north", 0)), func(_, m string) bool {
			return slices.Contains([]string{"Enrol", "ListWorkers", "ListOwners", "ListVerdicts", "GetEvidence", "ListAccounts"}, m)
		}},
		"an invitation": {with(must(identity.ParseToken(must(r.Invite(r.ctx, client.Invitation{Party: "home", Slots: new(uint32(1))}))))), func(_, m string) bool {
			return m == "Enrol"
		}},
		"a certificate": {r.puppet("south").web, func(_, m string) bool { return m == "Attend" }},
		"a reader":      {with(r.token(pb.Role_ROLE_READER, "r", 0)), func(s, m string) bool { return s != "PeerService" && reads(m) }},
		"a submitter": {with(r.token(pb.Role_ROLE_SUBMITTER, "s", 0)), func(s, m string) bool {
			return s == "LabService" || s != "PeerService" && reads(m)
		}},
		"an operator": {with(r.admin), func(s, _ string) bool { return s != "FleetService" && s != "PeerService" }},
	} {
		for _, path := range procedures() {
			service, method, _ := strings.Cut(path[strings.LastIndex(path, ".")+1:], "/")
			// A body that cannot be read gets past the guard and no further.
			request := must(http.NewRequest(http.MethodPost, r.url()+path, bytes.NewReader([]byte{0xff})))
			request.Header.Set("Content-Type", "application/proto")
			request.Close = true // a node ends a stranger's connection after a while, even in the middle of a call
			response := must(c.web.Do(request))
			response.Body.Close()
			refused := slices.Contains([]int{http.StatusUnauthorized, http.StatusForbidden}, response.StatusCode)
			if refused == c.opens(service, method) {
				t.Errorf("%s got %s from %s", name, response.Status, path)
			}
		}
	}
}

func TestRevokingAJoinTokenEndsItsWorkersStreams(t *testing.T) {
	r := newRig(t, 1)
	p, bystander := r.puppet("north"), r.puppet("south")
	must(p.say(&pb.Report{}))
	must(0, r.RevokeOwnerTokens(r.ctx, "north"))

	var err error
	for err == nil {
		_, err = p.stream.Receive()
	}
	p.dial()
	_, again := p.say(&pb.Report{})
	_, enrolling := r.enrol(p.token, "north")
	for _, err := range []error{err, again, enrolling} {
		if connect.CodeOf(err) != connect.CodeUnauthenticated {
			t.Errorf("got %v, want a refusal", err)
		}
	}
	must(bystander.say(&pb.Report{}))
	must(must(r.enrol(r.token(pb.Role_ROLE_JOIN, "north", 0), "north")).say(&pb.Report{}))
}

func TestAnotherTokenCannotTakeOverAWorker(t *testing.T) {
	r := newRig(t, 1)
	victim, stolen := r.puppet("north"), r.token(pb.Role_ROLE_JOIN, "north", 0)
	_, withItsOwnKey := r.enrol(stolen, "north")

	// The victim's public key is no secret, and nor need its old enrolment be.
	public, signature := identity.SignEnrolment(victim.key, victim.token.Secret, "north")
	fleet := api.NewFleetServiceClient(r.web(&stolen, nil), r.url())
	_, withTheVictimsKey := fleet.Enrol(r.ctx, &pb.EnrolRequest{Name: "north", Key: public, Signature: signature})

	// The identity point, whose "signature" anyone can make.
	weak := append([]byte{1}, make([]byte, ed25519.SignatureSize-1)...)
	_, withAWeakKey := fleet.Enrol(r.ctx, &pb.EnrolRequest{Name: "weak", Key: weak[:ed25519.PublicKeySize], Signature: weak})

	if connect.CodeOf(withItsOwnKey) != connect.CodeAlreadyExists || connect.CodeOf(withTheVictimsKey) != connect.CodeInvalidArgument ||
		connect.CodeOf(withAWeakKey) != connect.CodeInvalidArgument || len(collect(r.Workers(r.ctx))) != 1 {
		t.Errorf("got %v", errors.Join(withItsOwnKey, withTheVictimsKey, withAWeakKey))
	}
	must(victim.say(&pb.Report{}))
}

func TestARevokedWorkerGainsNothingByResumingItsSession(t *testing.T) {
	r := newRig(t, 1)
	p := r.puppet("north")
	must(p.say(&pb.Report{})) // or its first stream could arrive after the next, and replace that
	certificate := must(must(config.Load(r.dir+"/node-1.conf")).CA.CertifyWorker("north", "north", p.key.Public().(ed25519.PublicKey)))
	session := identity.WorkerTLS(r.admin.Pin, &tls.Certificate{Certificate: [][]byte{certificate}, PrivateKey: p.key})
	var resumed atomic.Bool
	session.VerifyConnection = func(state tls.ConnectionState) error { resumed.Store(state.DidResume); return nil }
	p.web = &http.Client{Transport: duplex.Client{RoundTripper: &http.Transport{TLSClientConfig: session}}}
	p.dial()
	must(p.say(&pb.Report{}))

	must(0, r.RevokeOwnerTokens(r.ctx, "north"))
	p.dial()
	if _, err := p.say(&pb.Report{}); connect.CodeOf(err) != connect.CodeUnauthenticated || !resumed.Load() {
		t.Errorf("got %v, want a refusal; resumed: %v", err, resumed.Load())
	}
}
