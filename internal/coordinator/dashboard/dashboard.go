// Package dashboard is the dashboard: a few static files, and the read-only API that
// they call.
//
// It runs on the viewer's machine, not on the coordinators. Their certificates
// come from a private CA, which a browser would warn of, and a page served by one
// node would die with it. Here the browser talks to loopback, and package client
// does the pinning and the failover.
//
// So the token never reaches the browser. A link carries a key instead, which is
// good for reading only, and only while this process lives. The page sends it in
// a header: a cookie would also go to every other port of this machine.
package dashboard

import (
	"context"
	"crypto/rand"
	"crypto/subtle"
	"embed"
	"errors"
	"fmt"
	"io/fs"
	"net"
	"net/http"
	"net/url"
	"sync/atomic"
	"time"

	"github.com/twinstep/twinstep/client"
)

//go:embed assets
var assets embed.FS

// Workers write some of what is shown. With Trusted Types the browser refuses to
// parse any string as markup, even if a later change asks it to.
const policy = "default-src 'none'; script-src 'self'; style-src 'self'; img-src 'self'; connect-src 'self'; " +
	"base-uri 'none'; form-action 'none'; frame-ancestors 'none'; require-trusted-types-for 'script'; trusted-types 'none'"

// A Dashboard shows one cluster to whoever has its link.
type Dashboard struct {
	listener net.Listener
	api      *api
	key      string
	ticket   atomic.Pointer[string] // until it is used
}

// Listen takes a port on loopback, or any free one if port is zero.
func Listen(c *client.Client, port uint16) (*Dashboard, error) {
	listener, err := net.Listen("tcp", fmt.Sprint("127.0.0.1:", port))
	if err != nil {
		return nil, err
	}
	return &Dashboard{listener: listener, api: &api{cluster: c}, key: rand.Text()}, nil
}

// Link returns the address that opens the dashboard.
func (d *Dashboard) Link() string { return fmt.Sprintf("http://%s/#key=%s", d.listener.Addr(), d.key) }

// OneTimeLink returns a link that works once. It is for a browser's command line,
// which other users of the machine can read.
func (d *Dashboard) OneTimeLink() string {
	ticket := rand.Text()
	d.ticket.Store(&ticket)
	return fmt.Sprintf("http://%s/enter/%s", d.listener.Addr(), ticket)
}

// Serve serves until ctx ends.
func (d *Dashboard) Serve(ctx context.Context) error {
	files, err := fs.Sub(assets, "assets")
	if err != nil {
		return err
	}
	mux := http.NewServeMux()
	mux.Handle("GET /", http.FileServerFS(files))
	mux.Handle("GET /api/", d.withKey(d.api.handler()))
	mux.HandleFunc("GET /enter/{ticket}", d.enter)

	server := &http.Server{Handler: harden(mux), ReadHeaderTimeout: 10 * time.Second, IdleTimeout: time.Minute, MaxHeaderBytes: 64 << 10}
	defer context.AfterFunc(ctx, func() { server.Close() })()
	if err := server.Serve(d.listener); !errors.Is(err, http.ErrServerClosed) {
		return err
	}
	return nil
}

func harden(next http.Handler) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		// Another site can point its own name at loopback. The port may differ,
		// as it does through an SSH tunnel.
		if host := (&url.URL{Host: r.Host}).Hostname(); host != "localhost" && !net.ParseIP(host).IsLoopback() {
			http.Error(w, "The dashboard answers only as localhost.", http.StatusMisdirectedRequest)
			return
		}
		w.Header().Set("Content-Security-Policy", policy)
		w.Header().Set("Cross-Origin-Resource-Policy", "same-origin")
		w.Header().Set("X-Content-Type-Options", "nosniff")
		w.Header().Set("Referrer-Policy", "no-referrer")
		w.Header().Set("Cache-Control", "no-store")
		next.ServeHTTP(w, r)
	})
}

func (d *Dashboard) withKey(next http.Handler) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if !same(r.Header.Get("Authorization"), "Bearer "+d.key) {
			http.Error(w, "Open the link that `twinstep dashboard` printed.", http.StatusUnauthorized)
			return
		}
		next.ServeHTTP(w, r)
	})
}

func (d *Dashboard) enter(w http.ResponseWriter, r *http.Request) {
	target := "/"
	if ticket := d.ticket.Load(); ticket != nil && same(r.PathValue("ticket"), *ticket) && d.ticket.CompareAndSwap(ticket, nil) {
		target = "/#key=" + d.key
	}
	http.Redirect(w, r, target, http.StatusSeeOther)
}

func same(a, b string) bool { return subtle.ConstantTimeCompare([]byte(a), []byte(b)) == 1 }
