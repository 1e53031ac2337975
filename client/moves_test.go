package client

import (
	"context"
	"errors"
	"testing"
	"time"

	"connectrpc.com/connect"

	"github.com/twinstep/twinstep/internal/network/identity"
)

func TestAnAddressThatTheClusterHasLeftConfirmsNoWrite(t *testing.T) {
	t.Parallel()
	c, nodes := fakeCluster(t, 3)
	rehearsal := nodes[2]
	for _, n := range nodes[:2] {
		n.lists = []string{c.nodes[0].address, c.nodes[1].address, "moved:1"}
	}
	rehearsal.refuse = func(ctx context.Context) error {
		if call, _ := connect.CallInfoForHandlerContext(ctx); call.RequestHeader().Get(identity.CallHeader) == "" {
			return connect.NewError(connect.CodeUnavailable, errors.New("the read is for the real nodes"))
		}
		t.Error("the rehearsal got the write")
		return nil
	}
	c.Timeout = time.Hour
	if err := readOnce(t.Context(), c); err != nil {
		t.Fatal(err)
	}
	c.preferred.Store(2)
	if err := writeOnce(t.Context(), c); err != nil {
		t.Fatal(err)
	}
}
