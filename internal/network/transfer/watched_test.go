package transfer

import (
	"context"
	"errors"
	"io"
	"net/http"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/twinstep/twinstep/internal/notify"
)

// A drip moves one byte after each gap. As a transport, it echoes the request.
type drip struct {
	gap  time.Duration
	ctx  context.Context
	from io.Reader
}

func (d drip) Read(p []byte) (int, error) {
	if !notify.Sleep(d.ctx, d.gap) {
		return 0, d.ctx.Err()
	}
	return d.from.Read(p[:1])
}

func (d drip) RoundTrip(r *http.Request) (*http.Response, error) {
	sent, err := io.ReadAll(drip{d.gap, r.Context(), r.Body})
	if err != nil {
		return nil, err
	}
	return &http.Response{Body: io.NopCloser(drip{d.gap, r.Context(), strings.NewReader(string(sent))})}, nil
}

func TestAWatchedRequestEndsBySilenceAndNotByLength(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		for gap, want := range map[time.Duration]error{StallTimeout - time.Second: nil, StallTimeout + time.Second: ErrStalled} {
			web := http.Client{Transport: Watched{drip{gap: gap}, StallTimeout}}
			response, err := web.Post("http://store.invalid", "", strings.NewReader(strings.Repeat(".", 100)))
			if err == nil {
				time.Sleep(time.Hour) // a slow caller
				_, err = io.ReadAll(response.Body)
				response.Body.Close()
			}
			if !errors.Is(err, want) {
				t.Errorf("with a byte every %v: %v", gap, err)
			}
		}
	})
}
