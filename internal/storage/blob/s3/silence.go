package s3

import (
	"context"
	"errors"
	"net/http"
	"time"

	"github.com/twinstep/twinstep/internal/network/transfer"
)

// patience is the silence after which a request to the store is given up. One that moves bytes may take any time.
var patience = time.Minute

type giveUpKey struct{}

// untilStalled is for a call whose caller has another way. Its context ends at the first request
// that gets no answer, which the library would otherwise repeat ten times.
func untilStalled(ctx context.Context) (context.Context, context.CancelFunc) {
	ctx, giveUp := context.WithCancelCause(ctx)
	return context.WithValue(ctx, giveUpKey{}, giveUp), func() { giveUp(nil) }
}

// stalledOr replaces the library's "context canceled" with the reason for it.
func stalledOr(ctx context.Context, err error) error {
	if cause := context.Cause(ctx); err != nil && errors.Is(cause, transfer.ErrStalled) {
		return cause
	}
	return err
}

type transport struct{ watched transfer.Watched }

func (t transport) RoundTrip(r *http.Request) (*http.Response, error) {
	response, err := t.watched.RoundTrip(r)
	if giveUp, ok := r.Context().Value(giveUpKey{}).(context.CancelCauseFunc); ok && errors.Is(err, transfer.ErrStalled) {
		giveUp(err)
	}
	return response, err
}
