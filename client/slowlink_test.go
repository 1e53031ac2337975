package client

import (
	"context"
	"testing"
	"time"

	"github.com/twinstep/twinstep/internal/network/transfer"
	"github.com/twinstep/twinstep/internal/protocol/content"
)

func TestADownloadHasNoTimeLimit(t *testing.T) {
	c, _ := fakeCluster(t, 1)
	_, err := getBlob(t.Context(), c, content.Of(large(1)), func(ctx context.Context, _ transfer.Fetch) (bool, error) {
		if at, limited := ctx.Deadline(); limited {
			t.Errorf("it would be cut off after %v, even while bytes arrive", time.Until(at))
		}
		return true, nil
	})
	if err != nil {
		t.Error(err)
	}
}
