package dashboard_test

import (
	"errors"
	"net"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/twinstep/twinstep/client"
	"github.com/twinstep/twinstep/internal/coordinator/dashboard"
	"github.com/twinstep/twinstep/internal/network/identity"
)

// The pages themselves are tested in browser/, against a real cluster.

// serve starts a dashboard whose cluster is down.
func serve(t *testing.T) (d *dashboard.Dashboard, root, key string) {
	c, err := client.New(identity.Token{Nodes: []string{"127.0.0.1:1"}}.String())
	if err != nil {
		t.Fatal(err)
	}
	if d, err = dashboard.Listen(c, 0); err != nil {
		t.Fatal(err)
	}
	go d.Serve(t.Context())
	root, key, _ = strings.Cut(d.Link(), "#key=")
	return d, root, key
}

func request(t *testing.T, method, url, host, key string) *http.Response {
	r, err := http.NewRequestWithContext(t.Context(), method, url, nil)
	if err != nil {
		t.Fatal(err)
	}
	r.Host = host
	r.Header.Set("Authorization", "Bearer "+key)
	response, err := http.DefaultTransport.RoundTrip(r)
	if err != nil {
		t.Fatal(err)
	}
	response.Body.Close()
	return response
}

func TestOnlyTheKeyFromThisWorkerReadsAndNothingWrites(t *testing.T) {
	_, root, key := serve(t)
	for _, c := range []struct {
		method, path, host, key string
		want                    int
	}{
		{"GET", "api/nodes", "", key, http.StatusOK},
		{"GET", "api/nodes", "localhost:7480", key, http.StatusOK},
		{"GET", "api/nodes", "", "", http.StatusUnauthorized},
		{"GET", "api/evidence?verdict=1", "", key[1:], http.StatusUnauthorized},
		{"GET", "api/nodes", "localhost.example.org", key, http.StatusMisdirectedRequest},
		{"POST", "api/batches", "", key, http.StatusMethodNotAllowed},
		{"GET", "api/twinstep.v1.LabService/Cancel", "", key, http.StatusNotFound},
	} {
		if got := request(t, c.method, root+c.path, c.host, c.key).StatusCode; got != c.want {
			t.Errorf("%+v: got %d", c, got)
		}
	}
}

func TestThePageMayParseNoMarkupAndLoadNothingFromOutside(t *testing.T) {
	_, root, _ := serve(t)
	policy := request(t, "GET", root, "", "").Header.Get("Content-Security-Policy")
	if !strings.Contains(policy, "default-src 'none'") || !strings.Contains(policy, "require-trusted-types-for") || strings.Contains(policy, "unsafe") {
		t.Errorf("the policy is %q", policy)
	}
}

func TestAOneTimeLinkGivesUpTheKeyOnce(t *testing.T) {
	d, _, key := serve(t)
	link := d.OneTimeLink()
	for i, c := range []struct{ link, want string }{{link + "X", "/"}, {link, "/#key=" + key}, {link, "/"}} {
		if got := request(t, "GET", c.link, "", "").Header.Get("Location"); got != c.want {
			t.Errorf("visit %d leads to %q, want %q", i, got, c.want)
		}
	}
}

func TestALoginNeverDialsTheAddressesInItsToken(t *testing.T) {
	var dialled atomic.Bool
	lure := httptest.NewUnstartedServer(nil)
	lure.Config.ConnState = func(net.Conn, http.ConnState) { dialled.Store(true) }
	lure.Start()
	defer lure.Close()

	c, err := client.New(identity.Token{Nodes: []string{"127.0.0.1:1"}}.String())
	if err != nil {
		t.Fatal(err)
	}
	luring := identity.Token{Nodes: []string{lure.Listener.Addr().String()}}
	if other, err := c.WithToken(luring.String()); err != nil || other.Nodes(t.Context())[0].Err == nil || dialled.Load() {
		t.Errorf("got %v; dialled: %v", err, dialled.Load())
	}
	luring.Pin[0]++
	if _, err := c.WithToken(luring.String()); !errors.Is(err, client.ErrDenied) {
		t.Errorf("another cluster's token got %v", err)
	}
}
