// Package duplex carries one Connect stream, both ways at once, on a connection of HTTP/1.1 that it has to itself.
//
// A worker's stream shares its connection with nothing, so it gains nothing from HTTP/2, where each message passes
// through four more goroutines. See journal/herd.md. Connect asks for HTTP/2 only because a proxy or a server of
// HTTP/1.1 may wait for the end of a request. No proxy can open the cluster's TLS, and both ends are net/http.
package duplex

import (
	"io"
	"net/http"
	"sync"
	"time"
)

// Client is for a connection that makes only such a request.
type Client struct{ http.RoundTripper }

// RoundTrip implements [http.RoundTripper].
func (c Client) RoundTrip(r *http.Request) (*http.Response, error) {
	joined := *r
	joined.Body = &joiner{ReadCloser: r.Body}
	response, err := c.RoundTripper.RoundTrip(&joined)
	if err == nil {
		response.ProtoMajor = 2
	}
	return response, err
}

// To close a socket with unread bytes resets it, and the caller may then miss why it was refused.
// So the server reads on for this long, or until the caller hangs up.
const linger = 2 * time.Second

// Handler lets the stream at path come over HTTP/1.1 too. It belongs outside every handler that may refuse a request.
func Handler(path string, next http.Handler) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		conn := http.NewResponseController(w)
		if r.URL.Path != path || r.ProtoMajor != 1 || conn.EnableFullDuplex() != nil {
			next.ServeHTTP(w, r)
			return
		}
		w.Header().Set("Connection", "close")
		stream, body := *r, &body{ReadCloser: r.Body, conn: conn}
		stream.ProtoMajor, stream.Body = 2, body
		defer body.Close()
		next.ServeHTTP(w, &stream)
	})
}

// A body can be closed while another goroutine waits for its bytes, as one of HTTP/2 can.
type body struct {
	io.ReadCloser
	conn *http.ResponseController

	reading sync.Mutex
	closed  bool
}

func (b *body) Read(p []byte) (int, error) {
	b.reading.Lock()
	defer b.reading.Unlock()
	if b.closed {
		return 0, http.ErrBodyReadAfterClose
	}
	return b.ReadCloser.Read(p)
}

func (b *body) Close() error {
	_ = b.conn.SetReadDeadline(time.Now()) // it fails only if the connection is closed, which ends a read too
	b.reading.Lock()
	defer b.reading.Unlock()
	b.closed = true
	return b.conn.SetReadDeadline(time.Now().Add(linger))
}
