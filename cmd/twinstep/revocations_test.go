package main

import (
	"io"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/twinstep/twinstep/internal/network/identity"
	"github.com/twinstep/twinstep/internal/network/transfer"
	"github.com/twinstep/twinstep/internal/testbed/local"
	"github.com/twinstep/twinstep/internal/testbed/long"
	pb "github.com/twinstep/twinstep/proto/twinstep/v1"
)

func TestACallThatWasHeldBackGetsNoAnswerAfterItsTokenIsRevoked(t *testing.T) {
	s := newSite(t, 1)
	text, err := s.Client.CreateToken(t.Context(), pb.Role_ROLE_OPERATOR, "thief", 0)
	s.must(err)
	thief, err := identity.ParseToken(text)
	s.must(err)
	transport := &http.Transport{TLSClientConfig: identity.ClientTLS(thief.Pin, nil), ForceAttemptHTTP2: true, ExpectContinueTimeout: 1 << 62}
	defer transport.CloseIdleConnections()
	body, send := io.Pipe()
	request, err := http.NewRequestWithContext(t.Context(), "POST", "https://"+thief.Nodes[0]+"/twinstep.v1.OperatorService/ListTokens", body)
	s.must(err)
	request.Header = http.Header{"Authorization": {"Bearer " + text}, "Content-Type": {"application/json"}, "Expect": {"100-continue"}}
	status := make(chan int, 1)
	go func() {
		defer close(status)
		if response, err := transport.RoundTrip(request); err == nil {
			status <- response.StatusCode
			response.Body.Close()
		}
	}()
	_, err = io.WriteString(send, "{") // which returns once the node has let the call in
	s.must(err)
	for token, err := range s.Client.Tokens(t.Context()) {
		if s.must(err); token.Holder == "thief" {
			s.twinstep("token", "revoke", token.Id)
		}
	}
	io.WriteString(send, "}")
	if send.Close(); <-status == http.StatusOK {
		t.Error("it was answered")
	}
}

func TestATokenThatOnlyTheBucketListsStaysRevokedAfterALostMajority(t *testing.T) {
	long.Test(t)
	s := newSite(t, 3)
	east, bucket, survivor := s.joinToken("east"), s.giveBucket(), s.Coordinators[2]
	s.startEveryNode()
	s.healthy()
	survivor.Kill()
	s.must(s.Client.RevokeOwnerTokens(t.Context(), "east"))
	s.must(s.Until(t.Context(), "the bucket to have a list", func() (bool, error) { return len(bucket.keys()) > 0, nil }))
	s.must(s.Coordinators[0].Wipe(), s.Coordinators[1].Wipe(), s.loseNotes())
	s.startEveryNode("--lost", "1,2")
	s.expectRevoked(east, true)
}

func TestARestoreKeepsOutTheRevokedSecretOfAVolunteerWhoJoinedAfterTheBackup(t *testing.T) {
	long.Test(t)
	s := newSite(t, 1)
	node, home := s.Coordinators[0], filepath.Join(s.dir, "attic")
	invitation := strings.TrimSpace(s.twinstep("owner", "invite", "home", "--slots", "2"))
	s.twinstep("backup", "backup.tar")
	volunteer := local.Command("twinstep", home, invitation[strings.LastIndex(invitation, "\n")+1:], "worker", "--name", "attic", "--slots", "1")
	t.Cleanup(volunteer.Kill)
	joined := func() (bool, error) {
		_, err := s.try("verdicts", "--token-file", filepath.Join(home, "data", "owner.token"))
		return err == nil || volunteer.Crash() != nil, nil
	}
	s.must(volunteer.Start(), s.Until(t.Context(), "the volunteer to join", joined))
	volunteer.Kill()
	for token, err := range s.Client.Tokens(t.Context()) {
		if s.must(err); token.Invitation != "" {
			s.must(s.Client.RevokeOwnerTokens(t.Context(), token.Holder))
		}
	}
	s.must(node.Wipe())
	s.twinstep("restore", "backup.tar", "--replace", "--data", node.Disk())
	s.must(node.Start(), volunteer.Start(), s.Until(t.Context(), "the volunteer to join or give up", joined))
	leaked, err := os.ReadFile(filepath.Join(home, "data", "owner.token"))
	s.must(err)
	s.expectRevoked(strings.TrimSpace(string(leaked)), true)
	s.twinstep("workers")
	s.twinstep("token")
}

// request returns the answer to a call over HTTP/2, whose window lets the node send only a little ahead of the reader.
func (s *site) request(token, method, path, contentType string, body io.Reader) *http.Response {
	parsed, err := identity.ParseToken(token)
	s.must(err)
	transport := &http.Transport{
		TLSClientConfig: identity.ClientTLS(parsed.Pin, nil), ForceAttemptHTTP2: true, DisableCompression: true, ExpectContinueTimeout: 1 << 62,
		HTTP2: &http.HTTP2Config{MaxReceiveBufferPerStream: 64 << 10},
	}
	s.t.Cleanup(transport.CloseIdleConnections)
	request, err := http.NewRequestWithContext(s.t.Context(), method, "https://"+parsed.Nodes[0]+path, body)
	s.must(err)
	request.Header = http.Header{"Authorization": {"Bearer " + token}, "Content-Type": {contentType}, "Expect": {"100-continue"}}
	response, err := transport.RoundTrip(request)
	s.must(err)
	s.t.Cleanup(func() { response.Body.Close() })
	return response
}

func TestABackupAndADownloadAreCutOffWhenTheirTokenIsRevoked(t *testing.T) {
	s := newSite(t, 1)
	b := s.submit(&s.witness, "monday", 1, 256)
	s.await(b)
	s.must(s.witness.Look(t.Context(), s.Client, b))
	thief, err := s.Client.CreateToken(t.Context(), pb.Role_ROLE_OPERATOR, "thief", 0)
	s.must(err)
	const emptyMessage = "\x00\x00\x00\x00\x00"
	answers := map[string]*http.Response{
		"backup":   s.request(thief, "POST", "/twinstep.v1.OperatorService/Backup", "application/connect+proto", strings.NewReader(emptyMessage)),
		"download": s.request(thief, "GET", transfer.PathPrefix+b.Last().Results[0].SHA256, "", nil),
	}
	s.must(s.Client.RevokeToken(t.Context(), s.idOf("thief")))
	for name, answer := range answers {
		const outputBytes = 256 * 256 * 8
		if sent, _ := io.Copy(io.Discard, answer.Body); answer.StatusCode != http.StatusOK || sent >= outputBytes {
			t.Errorf("the %s has the status %d, and %d bytes", name, answer.StatusCode, sent)
		}
	}
}

func (s *site) idOf(holder string) (id string) {
	for token, err := range s.Client.Tokens(s.t.Context()) {
		if s.must(err); token.Holder == holder {
			id = token.Id
		}
	}
	return id
}

func TestACallThatWasHeldBackGetsNoAnswerAfterItsTokenHasExpired(t *testing.T) {
	s := newIdleSite(t, 1)
	const life = time.Second
	guest, err := s.Client.CreateToken(t.Context(), pb.Role_ROLE_OPERATOR, "guest", life)
	s.must(err)
	body, send := io.Pipe()
	time.AfterFunc(2*life, func() {
		io.WriteString(send, "{}")
		send.Close()
	})
	if answer := s.request(guest, "POST", "/twinstep.v1.OperatorService/ListTokens", "application/json", body); answer.StatusCode != http.StatusUnauthorized {
		t.Errorf("it was answered with %s", answer.Status)
	}
}

func TestARestoreOnTheOneMachineThatMissedARevocationEndsEveryToken(t *testing.T) {
	s := newIdleSite(t, 3)
	east := s.joinToken("east")
	s.twinstep("backup", "backup.tar")
	s.must(s.Coordinators[0].Restart()) // so that its notes reach the backup
	s.healthy()
	s.Coordinators[0].Kill()
	s.must(s.Client.RevokeOwnerTokens(t.Context(), "east"))
	s.onEveryNode((*local.Process).Wipe)
	if lists, _ := filepath.Glob(filepath.Join(s.dir, "config", "*.revoked")); len(lists) != 2 {
		t.Errorf("the revocation was confirmed with the lists %v", lists)
	}
	lost, _ := filepath.Glob(filepath.Join(s.dir, "config", "node-[23].*.*"))
	for _, path := range lost {
		s.must(os.Remove(path))
	}
	s.restore("backup.tar", false)
	s.expectRefused(east, "owner readmit")
}

func TestARestoreAddsOnlyTheOperatorsOfTheLatestLedger(t *testing.T) {
	s := newIdleSite(t, 1)
	operator := func(name string) string {
		token, err := s.Client.CreateToken(t.Context(), pb.Role_ROLE_OPERATOR, name, 0)
		s.must(err)
		return token
	}
	operator("student")
	operator("colleague")
	s.twinstep("token", "revoke", s.idOf("student"))
	s.twinstep("backup", "backup.tar")
	contractor := operator("contractor")
	s.twinstep("token", "revoke", s.idOf("student")) // so that the user's list has the contractor
	s.restore("backup.tar", false)
	s.must(s.Client.RevokeToken(t.Context(), s.idOf("colleague")))
	s.expectRefused(s.restore("backup.tar", false), "does not know")

	s.twinstep("token", "revoke", s.idOf("colleague"))
	s.restore("backup.tar", false)
	s.expectRefused(contractor, "does not know")
}

func TestARealNodeRefusesTheRestoredBackupOfAnotherCluster(t *testing.T) {
	s, other := newIdleSite(t, 1), startSite(t, 1)
	other.twinstep("backup", filepath.Join(s.dir, "backup.tar"))
	s.restore("backup.tar", false)
	if _, err := s.Healthy(t.Context()); err == nil || !strings.Contains(err.Error(), "another cluster's backup") {
		t.Errorf("its start ended with %v", err)
	}
}
