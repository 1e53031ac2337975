package transfer

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/http/httptrace"
	"net/textproto"
	"sync"
	"time"
)

// ErrStalled means that the other end fell silent in the middle of a transfer.
var ErrStalled = errors.New("the transfer stalled")

// An exchange is one request and its response. No deadline suits both 33 KiB
// and 100 GB, so it is ended by silence instead: no byte moved, and no keep-alive.
type exchange struct {
	ctx      context.Context
	cancel   context.CancelCauseFunc
	watchdog *time.Timer
	patience time.Duration
	response *http.Response

	// A transport may go on reading a request's body after it has returned the
	// response, when the caller thinks that its reader is its own again.
	reading sync.Mutex
}

func newExchange(ctx context.Context) *exchange { return newPatientExchange(ctx, StallTimeout) }

func newPatientExchange(ctx context.Context, patience time.Duration) *exchange {
	x := &exchange{patience: patience}
	x.ctx, x.cancel = context.WithCancelCause(ctx)
	x.watchdog = time.AfterFunc(patience, func() { x.cancel(ErrStalled) })
	return x
}

func (x *exchange) alive() { x.watchdog.Reset(x.patience) }

func (x *exchange) do(r Remote, method string, body io.Reader, bodyBytes int64, header http.Header) (*http.Response, error) {
	ctx := httptrace.WithClientTrace(x.ctx, &httptrace.ClientTrace{
		Got1xxResponse: func(int, textproto.MIMEHeader) error { x.alive(); return nil },
	})
	request, err := http.NewRequestWithContext(ctx, method, r.url, http.NoBody)
	if err != nil {
		return nil, localError{err}
	}
	if bodyBytes > 0 {
		request.Body, request.ContentLength = io.NopCloser(&source{x, body, bodyBytes}), bodyBytes
	}
	request.Header = header
	header.Set(HeaderKeepAlive, "1")
	if r.Local {
		header.Set(HeaderLocal, "1")
	}
	if r.NoBucket {
		header.Set(HeaderNoBucket, "1")
	}
	if x.response, err = r.client.Do(request); err != nil {
		return nil, x.explain(err)
	}
	x.alive()
	return x.response, nil
}

// readAll returns the response's body, up to a limit.
func (x *exchange) readAll(limit int64) ([]byte, error) {
	var body bytes.Buffer
	if _, err := Copy(sink{x, &body}, io.LimitReader(x.response.Body, limit)); err != nil {
		return nil, x.explain(err)
	}
	return body.Bytes(), nil
}

// explain replaces a transport's complaint with the reason for it, if that is known.
func (x *exchange) explain(err error) error {
	if cause := context.Cause(x.ctx); cause != nil {
		return cause
	}
	return err
}

func (x *exchange) end() {
	if x.response != nil {
		x.response.Body.Close()
	}
	x.reading.Lock()
	defer x.reading.Unlock()
	x.cancel(nil)
	x.watchdog.Stop()
}

// source is a request's body, of which left bytes are still to be read.
type source struct {
	x    *exchange
	r    io.Reader
	left int64
}

func (s *source) Read(p []byte) (int, error) {
	s.x.reading.Lock()
	defer s.x.reading.Unlock()
	if err := s.x.ctx.Err(); err != nil {
		return 0, err
	}
	n, err := s.r.Read(p)
	s.x.alive()
	if s.left -= int64(n); err == io.EOF && s.left > 0 {
		err = fmt.Errorf("%w: the source ends %d bytes early", ErrMismatch, s.left)
	}
	if err != nil && err != io.EOF {
		s.x.cancel(localError{err})
	}
	return n, err
}

// sink is where a response's body goes.
type sink struct {
	x *exchange
	w io.Writer
}

func (s sink) Write(p []byte) (int, error) {
	s.x.watchdog.Stop() // the caller's slowness is not the node's
	defer s.x.alive()
	n, err := s.w.Write(p)
	if err != nil {
		s.x.cancel(localError{err})
	}
	return n, err
}
