package dashboard

import (
	"context"
	"crypto/rand"
	"crypto/sha256"
	"crypto/tls"
	"errors"
	"io"
	"net"
	"net/http"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/twinstep/twinstep/client"
	"github.com/twinstep/twinstep/internal/network/identity"
	pb "github.com/twinstep/twinstep/proto/twinstep/v1"
)

const (
	sessionLife      = 12 * time.Hour
	sessionsPerToken = 64 // beyond that, its oldest ends
	loginsAtOnce     = 16
	maxTokenBytes    = 8 << 10
)

// A team's members each see what their own token allows, because every call to the cluster
// is made with it. So the dashboard has no rules of its own about labs, roles or revocation.
type team struct {
	address string
	cluster *client.Client // only for its addresses and its CA
	history History
	logins  chan struct{}

	mu       sync.Mutex
	sessions []*session // oldest first
}

type session struct {
	http.Handler
	cluster    *client.Client
	key, token [sha256.Size]byte // digests
	ends       time.Time
}

// ListenForTeam serves TLS at an address, to anyone who logs in with a token of c's cluster.
// It reads the certificate for each connection, so a renewal needs no restart.
func ListenForTeam(c *client.Client, address, certificateFile, keyFile string) (*Dashboard, error) {
	load := func(*tls.ClientHelloInfo) (*tls.Certificate, error) {
		certificate, err := tls.LoadX509KeyPair(certificateFile, keyFile)
		return &certificate, err
	}
	certificate, err := load(nil)
	if err != nil {
		return nil, err
	}
	listener, err := tls.Listen("tcp", address, &tls.Config{GetCertificate: load, NextProtos: []string{"h2", "http/1.1"}})
	if err != nil {
		return nil, err
	}
	host, port, _ := net.SplitHostPort(listener.Addr().String())
	if names := certificate.Leaf.DNSNames; len(names) > 0 && !strings.HasPrefix(names[0], "*") {
		host = names[0]
	}
	t := &team{address: net.JoinHostPort(host, port), cluster: c, logins: make(chan struct{}, loginsAtOnce)}
	return &Dashboard{listener: listener, team: t}, nil
}

func (t *team) handle(mux *http.ServeMux) {
	mux.HandleFunc("POST /login", t.logIn)
	mux.HandleFunc("POST /logout", func(_ http.ResponseWriter, r *http.Request) {
		key := keyOf(r)
		t.end(func(s *session) bool { return s.key == key })
	})
	mux.HandleFunc("GET /api/", func(w http.ResponseWriter, r *http.Request) {
		if s := t.find(keyOf(r)); s != nil {
			s.ServeHTTP(w, r)
		} else {
			http.Error(w, "log in with a token", http.StatusUnauthorized)
		}
	})
}

func keyOf(r *http.Request) [sha256.Size]byte {
	return sha256.Sum256([]byte(strings.TrimPrefix(r.Header.Get("Authorization"), "Bearer ")))
}

// logIn takes a token as the request's body, and answers with a new session's key.
func (t *team) logIn(w http.ResponseWriter, r *http.Request) {
	_ = http.NewResponseController(w).SetReadDeadline(time.Now().Add(2 * callTimeout))
	token, err := io.ReadAll(io.LimitReader(r.Body, maxTokenBytes))
	if err != nil {
		http.Error(w, err.Error(), http.StatusBadRequest)
		return
	}
	c, secret, err := t.connect(r.Context(), string(token))
	if errors.Is(err, client.ErrInvalid) {
		http.Error(w, err.Error(), http.StatusForbidden)
		return
	} else if err != nil {
		refuse(w, err)
		return
	}
	key := rand.Text()
	t.begin(&session{
		Handler: (&api{cluster: c, history: t.history}).handler(), cluster: c,
		key: sha256.Sum256([]byte(key)), token: secret, ends: time.Now().Add(sessionLife),
	})
	io.WriteString(w, key)
}

// connect returns a client with the token, and its secret's digest, if the cluster lets it read batches.
func (t *team) connect(ctx context.Context, token string) (c *client.Client, secret [sha256.Size]byte, err error) {
	ctx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	select {
	case t.logins <- struct{}{}:
		defer func() { <-t.logins }()
	case <-ctx.Done():
		return nil, secret, ctx.Err()
	}
	if c, err = t.cluster.WithToken(token); err != nil {
		return nil, secret, err
	}
	if _, err := c.FindBatches(ctx, &pb.FindBatchesRequest{}); err != nil {
		c.Close()
		return nil, secret, err
	}
	parsed, err := identity.ParseToken(token)
	return c, parsed.Secret.Digest(), err
}

func (t *team) begin(fresh *session) {
	t.end(func(s *session) bool { return time.Now().After(s.ends) })
	t.mu.Lock()
	t.sessions = append(t.sessions, fresh)
	same := slices.DeleteFunc(slices.Clone(t.sessions), func(s *session) bool { return s.token != fresh.token })
	t.mu.Unlock()
	if len(same) > sessionsPerToken {
		t.end(func(s *session) bool { return slices.Contains(same[:len(same)-sessionsPerToken], s) })
	}
}

func (t *team) find(key [sha256.Size]byte) *session {
	t.mu.Lock()
	defer t.mu.Unlock()
	for _, s := range t.sessions {
		if s.key == key && time.Now().Before(s.ends) {
			return s
		}
	}
	return nil
}

func (t *team) end(which func(*session) bool) {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.sessions = slices.DeleteFunc(t.sessions, func(s *session) bool {
		ends := which(s)
		if ends {
			s.cluster.Close()
		}
		return ends
	})
}
