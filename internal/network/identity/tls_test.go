package identity

import (
	"crypto/ed25519"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"io"
	"net"
	"testing"
	"time"
)

type testCluster struct {
	ca                          *CA
	api, peerServer, peerClient *tls.Config
	worker                      *tls.Certificate
}

func newTestCluster(t testing.TB) testCluster {
	t.Helper()
	var c testCluster
	var err error
	if c.ca, err = NewCA(); err != nil {
		t.Fatal(err)
	}
	if c.api, c.peerServer, c.peerClient, err = c.ca.NodeTLS(2, "lab.example:7400", "127.0.0.1"); err != nil {
		t.Fatal(err)
	}
	public, private, _ := ed25519.GenerateKey(nil)
	der, err := c.ca.CertifyWorker("alice", "laptop", public)
	if err != nil {
		t.Fatal(err)
	}
	c.worker = &tls.Certificate{Certificate: [][]byte{der}, PrivateKey: private}
	return c
}

// handshake returns what the server learned, and the errors of both ends.
func handshake(t testing.TB, server, client *tls.Config) (tls.ConnectionState, error) {
	t.Helper()
	// Not net.Pipe: without buffers, an alert can deadlock with the other end's flight.
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer listener.Close()
	dialed := make(chan error, 1)
	go func() {
		conn, err := tls.Dial("tcp", listener.Addr().String(), client)
		if err == nil {
			_, err = io.ReadAll(conn)
			conn.Close()
		}
		dialed <- err
	}()
	raw, err := listener.Accept()
	if err != nil {
		t.Fatal(err)
	}
	conn := tls.Server(raw, server)
	err = conn.Handshake()
	conn.Close()
	return conn.ConnectionState(), errors.Join(err, <-dialed)
}

func TestServersLearnWhoConnected(t *testing.T) {
	c := newTestCluster(t)
	state, err := handshake(t, c.api, ClientTLS(c.ca.Pin(), c.worker))
	if p, ok := PeerOf(&state); err != nil || !ok || p.Node != 0 || p.Owner != "alice" || p.Name != "laptop" ||
		!p.Key.Equal(c.worker.PrivateKey.(ed25519.PrivateKey).Public()) {
		t.Errorf("worker: %+v, %v, %v", p, ok, err)
	}
	state, err = handshake(t, c.peerServer, c.peerClient)
	if p, ok := PeerOf(&state); err != nil || !ok || p.Node != 2 || p.IsWorker() {
		t.Errorf("node: %+v, %v, %v", p, ok, err)
	}
	state, err = handshake(t, c.api, ClientTLS(c.ca.Pin(), nil))
	if p, ok := PeerOf(&state); err != nil || ok {
		t.Errorf("no certificate: %+v, %v, %v", p, ok, err)
	}
}

func TestServersRefuseImpostors(t *testing.T) {
	c, other := newTestCluster(t), newTestCluster(t)
	stolen := &tls.Certificate{Certificate: c.worker.Certificate, PrivateKey: other.worker.PrivateKey}
	for name, test := range map[string]struct {
		server *tls.Config
		cert   *tls.Certificate
	}{
		"another cluster's worker":       {c.api, other.worker},
		"a certificate without its key":  {c.api, stolen},
		"a worker among the nodes":       {c.peerServer, c.worker},
		"no certificate among the nodes": {c.peerServer, nil},
		"another cluster's node":         {c.peerServer, &other.api.Certificates[0]},
	} {
		if state, _ := handshake(t, test.server, ClientTLS(c.ca.Pin(), test.cert)); state.HandshakeComplete {
			t.Errorf("%s was let in", name)
		}
	}
}

func TestClientsRefuseImpostors(t *testing.T) {
	c, other := newTestCluster(t), newTestCluster(t)
	foreign := other.api.Certificates[0]
	for name, cert := range map[string]tls.Certificate{
		"another cluster's node":            foreign,
		"another cluster's node and our CA": {Certificate: [][]byte{foreign.Certificate[0], c.ca.Certificate()}, PrivateKey: foreign.PrivateKey},
		"our worker":                        *c.worker,
		"our worker and our CA":             {Certificate: [][]byte{c.worker.Certificate[0], c.ca.Certificate()}, PrivateKey: c.worker.PrivateKey},
	} {
		for _, client := range []*tls.Config{ClientTLS(c.ca.Pin(), nil), c.peerClient} {
			if _, err := handshake(t, &tls.Config{Certificates: []tls.Certificate{cert}}, client); !errors.Is(err, ErrWrongCluster) {
				t.Errorf("%s as a server: %v", name, err)
			}
		}
	}
}

func TestWrongClocksDoNotMatter(t *testing.T) {
	c := newTestCluster(t)
	for _, year := range []int{1970, 2400} {
		clock := func() time.Time { return time.Date(year, 6, 1, 0, 0, 0, 0, time.UTC) }
		worker := ClientTLS(c.ca.Pin(), c.worker)
		for _, pair := range [][2]*tls.Config{{c.api, worker}, {c.peerServer, c.peerClient}} {
			server, client := pair[0].Clone(), pair[1].Clone()
			server.Time, client.Time = clock, clock
			if _, err := handshake(t, server, client); err != nil {
				t.Errorf("in %d: %v", year, err)
			}
		}
	}
}

func TestOrdinaryClientsNeedOnlyTheCAFile(t *testing.T) {
	c := newTestCluster(t)
	roots := x509.NewCertPool()
	roots.AppendCertsFromPEM(c.ca.CertificatePEM())
	for host, want := range map[string]bool{"lab.example": true, "127.0.0.1": true, "elsewhere.example": false} {
		if _, err := handshake(t, c.api, &tls.Config{RootCAs: roots, ServerName: host}); (err == nil) != want {
			t.Errorf("%s: %v", host, err)
		}
	}
}

// BenchmarkHandshake counts both ends, and a loopback connection.
func BenchmarkHandshake(b *testing.B) {
	c := newTestCluster(b)
	for name, cert := range map[string]*tls.Certificate{"client": nil, "worker": c.worker} {
		b.Run(name, func(b *testing.B) {
			for b.Loop() {
				if _, err := handshake(b, c.api, ClientTLS(c.ca.Pin(), cert)); err != nil {
					b.Fatal(err)
				}
			}
		})
	}
}
