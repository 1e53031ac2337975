package worker

import (
	"context"
	"errors"
	"net/http"
	"testing"
	"testing/synctest"
	"time"

	"github.com/twinstep/twinstep/internal/network/release"
	"github.com/twinstep/twinstep/internal/network/transfer"
)

type hungNode struct{}

func (hungNode) RoundTrip(r *http.Request) (*http.Response, error) {
	<-r.Context().Done()
	return nil, r.Context().Err()
}

func TestAFollowerGivesUpOnANodeThatNeverAnswers(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ctx, cancel := context.WithTimeout(t.Context(), time.Hour)
		defer cancel()
		if err := fetchRelease(ctx, hungNode{}, "node.invalid", release.Follower{}, ""); !errors.Is(err, transfer.ErrStalled) {
			t.Error(err)
		}
	})
}
