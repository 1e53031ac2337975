package transfer

import (
	"context"
	"errors"
	"fmt"
	"net"
	"net/http"
	"net/netip"
	"net/url"
	"strings"
	"sync"
	"syscall"
	"time"

	"github.com/twinstep/twinstep/internal/notify"
)

const (
	// PlacesSuffix makes the path of a blob that of its [Places].
	PlacesSuffix = "/places"
	// CachedPrefix begins the paths that a site's cache passes on to a node.
	CachedPrefix = "/cached/"
	// HeaderTicket carries [Places.Ticket] through the cache.
	HeaderTicket = "Twinstep-Ticket"
	// HeaderNoRedirect is from a cache that cannot reach the bucket.
	HeaderNoRedirect = "Twinstep-No-Redirect"
	// HeaderMoving only tells the node that an upload to the bucket goes on.
	HeaderMoving = "Twinstep-Moving"

	// SignedLifetime is how long a signed URL can begin requests. One that has begun may take any time.
	SignedLifetime = time.Minute
	// LeastShortcutBytes is the size below which a blob costs a node less than finding another way for it does.
	LeastShortcutBytes = 256 << 10
)

// Places are the ways to a blob that do not lead through a node.
type Places struct {
	// Bucket is a signed URL, or empty.
	Bucket string `json:"bucket,omitempty"`
	// Listed says, with Bucket, that the node has the blob's list. Otherwise asking for that would make it fetch the blob.
	Listed bool `json:"listed,omitempty"`
	// Cached is a path on any cache of this cluster. It is the same for all who may read the blob, and nobody else can guess it.
	Cached string `json:"cached,omitempty"`
	// Ticket lets the cache fetch what it lacks.
	Ticket string `json:"ticket,omitempty"`
}

// Shortcuts let a process's transfers go round the nodes: to the bucket, and to its site's cache.
// Neither is trusted or needed. One that fails is left alone for a while, and the node does its work.
type Shortcuts struct {
	cacheURL      string
	web           *http.Client // it has no credentials
	cache, bucket way
}

// NewShortcuts takes the URL of the site's cache, which may be empty. failed, if not nil, is told when a way is left alone.
func NewShortcuts(cacheURL string, failed func(way string, why error)) *Shortcuts {
	const connectTimeout = 5 * time.Second
	secure := Proxied(&http.Transport{
		DialContext:        (&net.Dialer{Timeout: connectTimeout}).DialContext,
		DisableCompression: true, MaxIdleConnsPerHost: 64, IdleConnTimeout: 15 * time.Second,
	})
	plain := secure.Clone()
	plain.Proxy, plain.DialContext = nil, (&net.Dialer{Timeout: connectTimeout, Control: onlyPrivate}).DialContext
	return &Shortcuts{
		cacheURL: strings.TrimSuffix(cacheURL, "/"),
		web:      &http.Client{Transport: byScheme{secure, plain}, CheckRedirect: func(*http.Request, []*http.Request) error { return http.ErrUseLastResponse }},
		cache:    way{name: "the site's cache", failed: failed},
		bucket:   way{name: "the bucket", failed: failed},
	}
}

// Remote is [NewRemote] for transfers that take the shortcuts.
func (s *Shortcuts) Remote(client *http.Client, baseURL string, d Digest) Remote {
	r := NewRemote(client, baseURL, d)
	r.shortcuts = s
	return r
}

// Close drops the connections that are idle.
func (s *Shortcuts) Close() { s.web.CloseIdleConnections() }

// CheckCacheURL returns an error unless a cache can be at this URL.
func CheckCacheURL(text string) error {
	if u, err := url.Parse(text); err != nil || u.Scheme != "http" && u.Scheme != "https" || u.Hostname() == "" || u.User != nil || strings.ContainsAny(text, "?#") {
		return errors.New("a cache's address is http://HOST:PORT or https://HOST:PORT")
	}
	return nil
}

type byScheme struct{ secure, plain *http.Transport }

func (t byScheme) RoundTrip(r *http.Request) (*http.Response, error) {
	if r.URL.Scheme == "https" {
		return t.secure.RoundTrip(r)
	}
	return t.plain.RoundTrip(r)
}

func (t byScheme) CloseIdleConnections() {
	t.secure.CloseIdleConnections()
	t.plain.CloseIdleConnections()
}

// IsPrivate reports whether a host and port are on this machine or a private network. Only there may a lab's bytes travel without TLS.
func IsPrivate(address string) bool {
	a, _ := netip.ParseAddrPort(address)
	return a.Addr().IsLoopback() || a.Addr().IsPrivate()
}

func onlyPrivate(_, address string, _ syscall.RawConn) error {
	if !IsPrivate(address) {
		return errors.New("it needs https, since it is not on a private network")
	}
	return nil
}

// A way remembers that a shortcut has failed.
type way struct {
	name   string
	failed func(string, error)

	mu       sync.Mutex
	failedAt time.Time
	rest     time.Duration
}

// A rest is twice the last, if that has only just ended.
const leastRest, longestRest = 5 * time.Second, 10 * time.Minute

func (w *way) isOpen() bool {
	w.mu.Lock()
	defer w.mu.Unlock()
	return time.Since(w.failedAt) >= w.rest
}

// giveUp returns an error that sends a transfer on to its next source or sink. It leaves out the URL, which is a secret.
func (w *way) giveUp(ctx context.Context, why error) error {
	if isLocal(why) || ctx.Err() != nil {
		return why
	}
	if withURL, ok := errors.AsType[*url.Error](why); ok {
		why = withURL.Err
	}
	w.mu.Lock()
	defer w.mu.Unlock()
	if since := time.Since(w.failedAt); since >= w.rest {
		if w.failedAt, w.rest = time.Now(), min(2*w.rest, longestRest); since > w.rest+SignedLifetime+2*StallTimeout {
			w.rest = leastRest
		}
		if errors.Is(why, ErrStalled) {
			w.rest = max(w.rest, 3*StallTimeout) // finding that out again is dear
		}
		if w.failed != nil {
			w.failed(w.name, why)
		}
	}
	return fmt.Errorf("%w: %s has failed: %s", ErrRefused, w.name, why.Error())
}

// everyFewSeconds calls f in the background, until stop is called.
func everyFewSeconds(ctx context.Context, f func(context.Context)) (stop func()) {
	ctx, cancel := context.WithCancel(ctx)
	var running sync.WaitGroup
	running.Go(func() {
		for notify.Sleep(ctx, 2*time.Second) {
			f(ctx)
		}
	})
	return func() { cancel(); running.Wait() }
}
