package coordinator_test

import (
	"context"
	"log/slog"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/twinstep/twinstep/client"
	"github.com/twinstep/twinstep/internal/coordinator"
	"github.com/twinstep/twinstep/internal/coordinator/config"
	"github.com/twinstep/twinstep/internal/network/identity"
	"github.com/twinstep/twinstep/internal/testbed/local"
	pb "github.com/twinstep/twinstep/proto/twinstep/v1"
)

func TestANodeThatWaitsToUpgradeSaysForWhom(t *testing.T) {
	must := func(err error) {
		if t.Helper(); err != nil {
			t.Fatal(err)
		}
	}
	addresses, err := local.FreeAddresses(1)
	must(err)
	dir := t.TempDir()
	must(config.Init(dir, addresses))
	cfg, err := config.Load(filepath.Join(dir, "node-1.conf"))
	must(err)
	apiTLS, _, _, err := cfg.CA.NodeTLS(cfg.Node, cfg.Nodes...)
	must(err)
	token, err := os.ReadFile(filepath.Join(dir, "admin.token"))
	must(err)
	c, err := client.New(strings.TrimSpace(string(token)))
	must(err)
	defer c.Close()

	must(coordinator.WhileUpgrading(t.Context(), cfg, apiTLS, slog.New(slog.DiscardHandler), func(ctx context.Context, awaiting func([]int)) error {
		awaiting([]int{2, 3})
		awaiting([]int{3})
		ctx, cancel := context.WithTimeout(ctx, time.Minute)
		defer cancel()
		node := c.Nodes(ctx)[0]
		for ; node.Err != nil && ctx.Err() == nil; node = c.Nodes(ctx)[0] {
			time.Sleep(10 * time.Millisecond)
		}
		if node.Status.GetState() != pb.NodeState_NODE_STATE_RECOVERING || !slices.Equal(node.Status.GetWaitingFor(), []uint32{3}) {
			t.Errorf("it is shown as %v, with the error %v", node.Status, node.Err)
		}
		prober := &http.Client{Transport: &http.Transport{TLSClientConfig: identity.ClientTLS(cfg.CA.Pin(), nil)}}
		if answer, err := prober.Head(cfg.URL(1) + "/livez"); err == nil {
			t.Errorf("a probe gets %s", answer.Status)
		}
		return nil
	}))
	listener, err := net.Listen("tcp", addresses[0])
	must(err) // the node needs its port next
	listener.Close()
}
