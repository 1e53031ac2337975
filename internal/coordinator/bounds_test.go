package coordinator_test

import (
	"bytes"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"connectrpc.com/connect"

	"github.com/twinstep/twinstep/client"
	"github.com/twinstep/twinstep/internal/coordinator/config"
	"github.com/twinstep/twinstep/internal/network/identity"
	"github.com/twinstep/twinstep/internal/notify"
	"github.com/twinstep/twinstep/internal/protocol/format"
	"github.com/twinstep/twinstep/internal/testbed/long"
	"github.com/twinstep/twinstep/internal/worker"
	pb "github.com/twinstep/twinstep/proto/twinstep/v1"
	api "github.com/twinstep/twinstep/proto/twinstep/v1/twinstepv1connect"
)

// hoard asks for a path 64 times on one connection of HTTP/2, with many headers and no room for any
// answer. It reports whether the node closed the connection before a stranger's time was up.
func (r *rig) hoard(path string, more ...[2]string) (closed bool) {
	frame := func(kind, flags, stream byte, payload []byte) []byte {
		return append([]byte{0, byte(len(payload) >> 8), byte(len(payload)), kind, flags, 0, 0, 0, stream}, payload...)
	}
	fields := [][2]string{{":method", "GET"}, {":scheme", "https"}, {":authority", "node"}, {":path", path}, {"content-type", "application/json"}}
	for i := range 200 {
		fields = append(fields, [2]string{fmt.Sprint("h", i), ""})
	}
	var headers []byte
	for _, f := range append(fields, more...) {
		headers = fmt.Appendf(headers, "\x00%c%s%c%s", len(f[0]), f[0], len(f[1]), f[1])
	}
	const settings, noWindow, request, whole = 4, "\x00\x04\x00\x00\x00\x00", 1, 5
	hello := append([]byte("PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n"), frame(settings, 0, 0, []byte(noWindow))...)
	for i := range byte(64) {
		hello = append(hello, frame(request, whole, 2*i+1, headers)...)
	}
	secure := identity.ClientTLS(r.admin.Pin, nil)
	secure.NextProtos = []string{"h2"}
	deadline := time.Now().Add(25 * time.Second)
	conn, err := tls.Dial("tcp", r.admin.Nodes[0], secure)
	if err != nil {
		return true
	}
	defer conn.Close()
	conn.SetDeadline(deadline)
	conn.Write(hello)
	_, err = io.Copy(io.Discard, conn)
	return !errors.Is(err, os.ErrDeadlineExceeded)
}

// The requests of one connection hold about 3 MB here, and their bytes on the wire are a thirtieth of that.
func TestAStrangerIsChargedForItsRequestsOnEveryRoute(t *testing.T) {
	r := newRig(t, 1, func(c *config.Config) { c.CallerBytes = 4 << 20 })
	r.token(pb.Role_ROLE_READER, "reader", 0) // which waits for the node
	pages := []string{"/livez", "/readyz", "/ca.pem", "/metrics", "/debug/pprof/", "/blobs/0", "/a/page/that/is/yet/to/come"}
	for _, path := range append(pages, procedures()...) {
		if !r.hoard(path) {
			t.Fatalf("a stranger could keep its requests for %s in memory", path)
		}
	}
}

func TestEveryProcedureBoundsItsRequests(t *testing.T) {
	r := newRig(t, 1)
	join := r.token(pb.Role_ROLE_JOIN, "north", 0)
	callers := []*http.Client{r.web(&r.admin, nil), r.web(&join, nil), r.puppet("south").web}
	for _, path := range procedures() {
		var statuses []string
		for _, web := range callers {
			request := must(http.NewRequest("POST", r.url()+path, bytes.NewReader([]byte{0, 0x10, 0, 0, 0}))) // the start of 256 MiB
			request.Close = true                                                                              // a node keeps a join token's connection only for strangerStay, and all the calls can take longer
			request.Header.Set("Content-Type", "application/grpc")
			request.Header.Set(identity.CommitmentHeader, format.Rules.Version)
			r.until("the node answers", func() bool {
				response := must(web.Do(request.Clone(r.ctx)))
				defer response.Body.Close()
				io.Copy(io.Discard, response.Body)
				request.Body = must(request.GetBody())
				statuses = append(statuses, response.Header.Get("Grpc-Status")+response.Trailer.Get("Grpc-Status"))
				return path == api.FleetServiceAttendProcedure || statuses[len(statuses)-1] != fmt.Sprint(int(connect.CodeUnavailable))
			})
		}
		// Only nodes call the peers' service. A worker's stream gives no reason for its end, and has a test of its own.
		exempt := strings.Contains(path, "PeerService") || path == api.FleetServiceAttendProcedure
		if !exempt && !slices.Contains(statuses, fmt.Sprint(int(connect.CodeResourceExhausted))) {
			t.Errorf("%s takes a message of any size: its statuses were %q", path, statuses)
		}
	}
}

func TestAReportOfCountlessEmptyNamesEndsItsStream(t *testing.T) {
	p := newRig(t, 1).puppet("north")
	must(p.say(&pb.Report{}))
	p.stream.Send(&pb.Report{Seq: 2, Capacity: &pb.Capacity{Platforms: make([]string, 500_000)}})
	p.seq++
	if _, err := p.say(&pb.Report{}); err == nil {
		t.Error("the node decoded it")
	}
}

func TestAnHonestBatchEndsWhileStrangersFillEveryNode(t *testing.T) {
	long.Test(t)
	r := newRig(t, 3, func(c *config.Config) { c.CallerBytes = 16 << 20 })
	for _, node := range r.admin.Nodes {
		r.until("every node listens", func() bool {
			response, err := r.web(nil, nil).Get("https://" + node + "/livez")
			return err == nil && response.Body.Close() == nil
		})
	}
	r.hire("north", "")
	r.hire("south", "")
	var pushedOut atomic.Int32
	for i := range 12 {
		at := &rig{admin: r.admin}
		at.admin.Nodes = r.admin.Nodes[i%3:]
		r.running.Go(func() {
			for notify.Sleep(r.ctx, 100*time.Millisecond) {
				if at.hoard("/livez") {
					pushedOut.Add(1)
				}
			}
		})
	}
	r.until("strangers are being pushed out", func() bool { return pushedOut.Load() > 12 })
	r.submit("night", nil, 1000, "nx=16 ny=16 seed=1 wind=100", "nx=64 ny=64 seed=2 wind=100")
	if b := must(r.Wait(r.ctx, "night")); !client.Whole(b) {
		t.Errorf("got %v", b)
	}
}

func TestRevokingAnInvitationEndsItsVolunteersTokens(t *testing.T) {
	r := newRig(t, 1)
	invitation := must(identity.ParseToken(must(r.Invite(r.ctx, client.Invitation{Party: "home", Slots: new(uint32(1))}))))
	r.hire("ada", "", func(c *worker.Config) { c.Token = invitation })
	var own identity.Token
	r.until("the volunteer has joined", func() bool {
		text, _ := os.ReadFile(filepath.Join(r.dir, "ada", worker.OwnTokenFile))
		own, _ = identity.ParseToken(string(text))
		return own.Nodes != nil && slices.ContainsFunc(collect(r.Tokens(r.ctx)), func(t *pb.Token) bool { return t.Invitation != "" })
	})
	read := func() error {
		_, err := patiently(r, func() (*pb.ListWorkersResponse, error) {
			return api.NewOperatorServiceClient(r.web(&own, nil), r.url()).ListWorkers(r.ctx, &pb.ListWorkersRequest{})
		})
		return err
	}
	must(0, read())
	for _, token := range collect(r.Tokens(r.ctx)) {
		if token.Role == pb.Role_ROLE_INVITATION {
			must(0, r.RevokeToken(r.ctx, token.Id))
		}
	}
	if err := read(); connect.CodeOf(err) != connect.CodeUnauthenticated {
		t.Errorf("the volunteer's token got %v", err)
	}
	for _, token := range collect(r.Tokens(r.ctx)) {
		if token.Invitation != "" && !token.Revoked {
			t.Error("the volunteer's token is listed as active")
		}
	}
}

// The HTTP server answers these by itself, so no handler can charge for them.
func TestAStrangerIsChargedForRequestsThatNoHandlerSees(t *testing.T) {
	r := newRig(t, 1, func(c *config.Config) { c.CallerBytes = 16 << 20 })
	r.token(pb.Role_ROLE_READER, "reader", 0) // which waits for the node
	for name, more := range map[string][][2]string{
		"a forbidden header": {{"te", "x"}},
		"too many headers":   append(slices.Repeat([][2]string{{"x", ""}}, 281), [2]string{"y", strings.Repeat("y", 100)}),
	} {
		if !r.hoard("/livez", more...) {
			t.Errorf("a stranger could keep requests with %s in memory", name)
		}
	}
}

// The list of a blob of 63 GiB can have 4.5 MB, which is more than this node has for all its callers.
func TestALabIsChargedForItsListsOfPieces(t *testing.T) {
	r := newRig(t, 1, func(c *config.Config) { c.CallerBytes = 4 << 20 })
	lab := r.token(pb.Role_ROLE_SUBMITTER, "lab", 0)
	offer := must(http.NewRequestWithContext(r.ctx, "POST", r.url()+"/blobs/"+strings.Repeat("0", 64)+"/pieces", bytes.NewReader(make([]byte, 4_500_000))))
	offer.Header.Set("Upload-Length", fmt.Sprint(63<<30))
	if answer, err := r.web(&lab, nil).Do(offer); err == nil {
		answer.Body.Close()
		t.Errorf("the node read it all, and answered %s", answer.Status)
	}
}
