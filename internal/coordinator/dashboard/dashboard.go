// Package dashboard serves the web dashboard: a few static files, and the read-only API that they call.
//
// It is a process of its own, and no part of a coordinator. Their certificates come from a private CA, which a
// browser would warn of, and a page served by one node would die with it. Here package client does the pinning and
// the failover.
//
// A browser holds a key and never keeps a token. The key is good for reading only, and only while this process
// lives. The page sends it in a header, because a cookie would also go to every other port of the same host. One
// viewer on loopback gets the key in a link. The members of a team each log in for theirs, over TLS (team.go).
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

// A Dashboard shows one cluster to whoever has its link, or to a team.
type Dashboard struct {
	listener net.Listener
	team     *team // if set, the fields below are not

	api    *api
	key    string
	ticket atomic.Pointer[string] // until it is used
}

// Listen takes a port on loopback, or any free one if port is zero.
func Listen(c *client.Client, port uint16) (*Dashboard, error) {
	listener, err := net.Listen("tcp", fmt.Sprint("127.0.0.1:", port))
	if err != nil {
		return nil, err
	}
	return &Dashboard{listener: listener, api: &api{cluster: c}, key: rand.Text()}, nil
}

// InsistOn makes the dashboard show no result and hand over no output while a check of history fails. Call it before Serve.
func (d *Dashboard) InsistOn(history History) {
	if d.team != nil {
		d.team.history = history
	} else {
		d.api.history = history
	}
}

// Link returns the address that opens the dashboard.
func (d *Dashboard) Link() string {
	if d.team != nil {
		return fmt.Sprintf("https://%s/", d.team.address)
	}
	return fmt.Sprintf("http://%s/#key=%s", d.listener.Addr(), d.key)
}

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
	handler := harden(mux)
	if d.team != nil {
		d.team.handle(mux)
	} else {
		mux.Handle("GET /api/", d.withKey(d.api.handler()))
		mux.HandleFunc("GET /enter/{ticket}", d.enter)
		handler = onlyAsLocalhost(handler)
	}

	server := &http.Server{Handler: handler, ReadHeaderTimeout: 10 * time.Second, IdleTimeout: time.Minute, MaxHeaderBytes: 64 << 10}
	defer context.AfterFunc(ctx, func() { server.Close() })()
	if err := server.Serve(d.listener); !errors.Is(err, http.ErrServerClosed) {
		return err
	}
	return nil
}

func onlyAsLocalhost(next http.Handler) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		// Another site can point its own name at loopback. The port may differ,
		// as it does through an SSH tunnel.
		if host := (&url.URL{Host: r.Host}).Hostname(); host != "localhost" && !net.ParseIP(host).IsLoopback() {
			http.Error(w, "The dashboard answers only as localhost.", http.StatusMisdirectedRequest)
			return
		}
		next.ServeHTTP(w, r)
	})
}

func harden(next http.Handler) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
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
