package transfer

import (
	"io"
	"net/http"
	"time"
)

// Watched is a transport for requests that others make up, such as those of an S3 library. Each ends as a blob's
// transfer does: with [ErrStalled] once no byte has moved for Patience, and never because it takes long.
type Watched struct {
	Next     http.RoundTripper
	Patience time.Duration
}

// RoundTrip implements [http.RoundTripper].
func (w Watched) RoundTrip(r *http.Request) (*http.Response, error) {
	x := newPatientExchange(r.Context(), w.Patience)
	if r = r.WithContext(x.ctx); r.Body != nil && r.Body != http.NoBody {
		r.Body = struct {
			io.Reader
			io.Closer
		}{&source{x, r.Body, r.ContentLength}, r.Body}
	}
	var err error
	if x.response, err = w.Next.RoundTrip(r); err != nil {
		defer x.end()
		return nil, x.explain(err)
	}
	x.watchdog.Stop()
	response := *x.response
	response.Body = watchedBody{x}
	return &response, nil
}

// A watchedBody counts silence only during a read: the caller's slowness is not the server's.
type watchedBody struct{ x *exchange }

func (b watchedBody) Read(p []byte) (int, error) {
	b.x.alive()
	defer b.x.watchdog.Stop()
	n, err := b.x.response.Body.Read(p)
	if err != nil && err != io.EOF {
		err = b.x.explain(err)
	}
	return n, err
}

func (b watchedBody) Close() error {
	b.x.end()
	return nil
}
