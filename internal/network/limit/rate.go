package limit

import (
	"io"
	"net/http"
	"time"
)

// A MinRate is the slowest that a caller may send or read. The HTTP server's own
// timeouts do not cover a caller that answers pings, and grants no window.
type MinRate struct {
	Grace          time.Duration
	BytesPerSecond int64
}

func (p MinRate) allows(bytes int64) time.Duration {
	return p.Grace + time.Duration(bytes/p.BytesPerSecond)*time.Second
}

// Responses gives up on a caller that does not take what next writes. A stream
// that is not written to for the grace period ends too.
func (p MinRate) Responses(next http.Handler) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		next.ServeHTTP(&timedResponse{ResponseWriter: w, minRate: p}, r)
	})
}

// Requests gives up on a caller that trickles a request's body.
func (p MinRate) Requests(next http.Handler) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		r.Body = &timedBody{ReadCloser: r.Body, minRate: p, conn: http.NewResponseController(w), began: time.Now()}
		next.ServeHTTP(w, r)
	})
}

type timedResponse struct {
	http.ResponseWriter
	minRate  MinRate
	deadline time.Time
}

func (w *timedResponse) Write(data []byte) (int, error) {
	// Moving a deadline costs more than a small write, so it moves in strides.
	if need := time.Now().Add(w.minRate.allows(int64(len(data)))); need.After(w.deadline) {
		w.deadline = need.Add(w.minRate.Grace / 2)
		_ = http.NewResponseController(w.ResponseWriter).SetWriteDeadline(w.deadline)
	}
	return w.ResponseWriter.Write(data)
}

func (w *timedResponse) Flush()                      { _ = http.NewResponseController(w.ResponseWriter).Flush() }
func (w *timedResponse) Unwrap() http.ResponseWriter { return w.ResponseWriter }

type timedBody struct {
	io.ReadCloser
	minRate MinRate
	conn    *http.ResponseController
	began   time.Time
	read    int64
	err     error
}

func (b *timedBody) Read(p []byte) (n int, _ error) {
	if b.err != nil {
		return 0, b.err // a deadline set after the end would cut an HTTP/1 connection later
	}
	_ = b.conn.SetReadDeadline(b.began.Add(b.minRate.allows(b.read)))
	n, b.err = b.ReadCloser.Read(p)
	b.read += int64(n)
	return n, b.err
}
