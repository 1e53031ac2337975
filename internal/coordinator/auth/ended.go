package auth

import (
	"context"
	"errors"
	"io"
	"net/http"
	"time"

	"connectrpc.com/connect"

	"github.com/twinstep/twinstep/internal/protocol/roster"
	pb "github.com/twinstep/twinstep/proto/twinstep/v1"
)

// A caller can make a call last for hours. So the question at the door, whether the token has
// ended, is asked again while the request is read, before each write, and while much is sent.

// ErrRevoked is why a call is refused, also one that had begun before.
var ErrRevoked = errors.New("the token has been revoked")

// ErrLapsed is why a call is refused until the operator decides. See [pb.Token].
var ErrLapsed = errors.New("a restore could not tell whether the token has been revoked; the operator can run `twinstep owner readmit`")

// The question takes the ledger's lock, so a transfer asks it only once for so many bytes.
const recheckBytes = 256 << 10

// whyEnded returns nil for a token that still works.
func whyEnded(token *pb.Token) (err error) {
	switch {
	case token == nil:
		err = errors.New("this cluster does not know the token")
	case token.Revoked:
		err = ErrRevoked
	case token.Lapsed:
		err = ErrLapsed
	case roster.Expired(token, time.Now().UnixMilli()):
		err = errors.New("the token has expired")
	default:
		return nil
	}
	return connect.NewError(connect.CodeUnauthenticated, err)
}

// Ended returns an error unless a request's token works, as far as this node knows.
func (g *Guard) Ended(r *http.Request) error {
	secret, _ := bearerSecret(r) // the zero secret is no token's
	return whyEnded(g.token(secret))
}

// WorkingToken returns the record of a request's token, or nil if it has ended, as far as this node knows.
func (g *Guard) WorkingToken(r *http.Request) *pb.Token {
	secret, _ := bearerSecret(r)
	if token := g.token(secret); whyEnded(token) == nil {
		return token
	}
	return nil
}

// Ended is [Guard.Ended] for a call that [Guard.Procedures] has let through. It is nil for one that needs no token.
func Ended(ctx context.Context) error {
	if c, _ := ctx.Value(callerKey{}).(Caller); c.ended != nil {
		return c.ended()
	}
	return nil
}

// CutOff stops a long transfer, in either direction, once ended returns an error.
func CutOff(ended func(*http.Request) error, next http.Handler) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		watched, each := *r, watch{ended: func() error { return ended(r) }}
		watched.Body = &watchedBody{r.Body, each}
		next.ServeHTTP(&watchedWriter{w, each}, &watched)
	})
}

type watch struct {
	ended     func() error
	unchecked int // bytes
	err       error
}

func (w *watch) pass(bytes int, last bool) error {
	if w.unchecked += bytes; w.err == nil && (last || w.unchecked >= recheckBytes) {
		w.unchecked, w.err = 0, w.ended()
	}
	return w.err
}

type watchedBody struct {
	io.ReadCloser
	watch
}

func (b *watchedBody) Read(p []byte) (int, error) {
	n, err := b.ReadCloser.Read(p)
	if err := b.pass(n, err == io.EOF); err != nil {
		return 0, err
	}
	return n, err
}

type watchedWriter struct {
	http.ResponseWriter
	watch
}

func (w *watchedWriter) Write(p []byte) (int, error) {
	if err := w.pass(len(p), false); err != nil {
		return 0, err
	}
	return w.ResponseWriter.Write(p)
}

// Unwrap is for [http.ResponseController].
func (w *watchedWriter) Unwrap() http.ResponseWriter { return w.ResponseWriter }
