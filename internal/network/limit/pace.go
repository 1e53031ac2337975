package limit

import (
	"io"
	"net/http"
	"time"
)

// A Pace is the slowest that a caller may send or read. The HTTP server's own
// timeouts do not cover a caller that answers pings, and grants no window.
type Pace struct {
	Grace          time.Duration
	BytesPerSecond int64
}

func (p Pace) allows(bytes int64) time.Duration {
	return p.Grace + time.Duration(bytes/p.BytesPerSecond)*time.Second
}

// Responses gives up on a caller that does not take what next writes. A stream
// that is not written to for the grace period ends too.
func (p Pace) Responses(next http.Handler) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		next.ServeHTTP(&pacedResponse{ResponseWriter: w, pace: p}, r)
	})
}

// Requests gives up on a caller that trickles a request's body.
func (p Pace) Requests(next http.Handler) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		r.Body = &pacedBody{ReadCloser: r.Body, pace: p, conn: http.NewResponseController(w), began: time.Now()}
		next.ServeHTTP(w, r)
	})
}

type pacedResponse struct {
	http.ResponseWriter
	pace     Pace
	deadline time.Time
}

func (w *pacedResponse) Write(data []byte) (int, error) {
	// Moving a deadline costs more than a small write, so it moves in strides.
	if need := time.Now().Add(w.pace.allows(int64(len(data)))); need.After(w.deadline) {
		w.deadline = need.Add(w.pace.Grace / 2)
		_ = http.NewResponseController(w.ResponseWriter).SetWriteDeadline(w.deadline)
	}
	return w.ResponseWriter.Write(data)
}

func (w *pacedResponse) Flush()                      { _ = http.NewResponseController(w.ResponseWriter).Flush() }
func (w *pacedResponse) Unwrap() http.ResponseWriter { return w.ResponseWriter }

type pacedBody struct {
	io.ReadCloser
	pace  Pace
	conn  *http.ResponseController
	began time.Time
	read  int64
	err   error
}

func (b *pacedBody) Read(p []byte) (n int, _ error) {
	if b.err != nil {
		return 0, b.err // a deadline set after the end would cut an HTTP/1 connection later
	}
	_ = b.conn.SetReadDeadline(b.began.Add(b.pace.allows(b.read)))
	n, b.err = b.ReadCloser.Read(p)
	b.read += int64(n)
	return n, b.err
}
