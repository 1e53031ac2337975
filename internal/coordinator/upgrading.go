package coordinator

import (
	"context"
	"crypto/tls"
	"fmt"
	"log/slog"
	"net/http"
	"sync"
	"sync/atomic"

	"connectrpc.com/connect"

	"github.com/twinstep/twinstep/internal/coordinator/config"
	"github.com/twinstep/twinstep/internal/network/limit"
	"github.com/twinstep/twinstep/internal/protocol/format"
	"github.com/twinstep/twinstep/internal/storage/replica/peer"
	pb "github.com/twinstep/twinstep/proto/twinstep/v1"
)

// whileUpgrading calls await, which waits until every node can convert its disk. Meanwhile it refuses each call with the
// nodes that are missing, so that this one does not look dead. It can check no token, so it says little more than /readyz would.
//
// It answers no probe. A supervisor that took the node for started would kill it while it converts.
// And a worker would leave for the new version, though the upgrade can still be taken back.
func whileUpgrading(ctx context.Context, cfg *config.Config, apiTLS *tls.Config, log *slog.Logger, await func(context.Context, func(missing []int)) error) error {
	var missing atomic.Pointer[[]int]
	refuse := func(w http.ResponseWriter, r *http.Request) {
		if r.Method != http.MethodPost {
			panic(http.ErrAbortHandler)
		}
		connect.NewErrorWriter().Write(w, r, refusalWhileUpgrading(cfg.Node, *missing.Load()))
	}
	server := &http.Server{
		Handler: http.HandlerFunc(refuse), TLSConfig: apiTLS.Clone(), ReadTimeout: strangerStay, WriteTimeout: strangerStay, MaxHeaderBytes: 16 << 10,
		ErrorLog: slog.NewLogLogger(log.Handler(), slog.LevelDebug),
	}
	var serving sync.WaitGroup
	defer serving.Wait()
	defer server.Close()
	ctx, fail := context.WithCancelCause(ctx)
	defer fail(nil)
	serve := func() {
		listener, err := peer.Listen(cfg.Nodes[cfg.Node-1])
		if err == nil {
			defer listener.Close()
			err = server.ServeTLS(&limit.ConnLimiter{Listener: listener, MaxStrangers: 1024, StrangerStay: strangerStay, MaxBytes: config.CallerMemoryBytes()}, "", "")
		}
		fail(err)
	}
	return await(ctx, func(nodes []int) {
		if missing.Swap(&nodes) == nil {
			serving.Go(serve)
		}
	})
}

func refusalWhileUpgrading(node int, missing []int) *connect.Error {
	status := &pb.GetNodeResponse{
		Node: uint32(node), State: pb.NodeState_NODE_STATE_RECOVERING,
		WaitingBecause: fmt.Sprintf("it runs a newer version, with data format %s, and no disk is converted until all nodes do", format.Data.Version),
	}
	for _, other := range missing {
		status.WaitingFor = append(status.WaitingFor, uint32(other))
	}
	refusal := connect.NewError(connect.CodeUnavailable, fmt.Errorf("node %d waits for nodes %v: %s", node, missing, status.WaitingBecause))
	detail, _ := connect.NewErrorDetail(status) // it only fails for a message that cannot be encoded
	refusal.AddDetail(detail)
	return refusal
}
