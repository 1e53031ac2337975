package coordinator

import (
	"context"
	"crypto/ed25519"
	"path/filepath"
	"sync"
	"time"

	"github.com/twinstep/twinstep/internal/identity"
	"github.com/twinstep/twinstep/internal/ledger"
	"github.com/twinstep/twinstep/internal/worker"
	ledgerpb "github.com/twinstep/twinstep/proto/twinstep/ledger"
	pb "github.com/twinstep/twinstep/proto/twinstep/v1"
)

// runReplays is this node's share of the pool for trusted replays. It is an
// ordinary worker, owned by the referee and attending this node through a pipe,
// so a replay is leased, disputed and delivered like any other attempt.
func (n *node) runReplays(ctx context.Context) error {
	public, key, err := ed25519.GenerateKey(nil)
	if err != nil {
		return err
	}
	up := &inProcess{node: n, peer: identity.Peer{Owner: ledger.Referee, Name: poolName(n.cfg.Node), Key: public}}
	defer up.streams.Wait()
	for up.peer.Certificate == nil {
		if !sleep(ctx, 100*time.Millisecond) {
			return nil
		}
		if n.ready.Load() {
			up.peer.Certificate, _ = n.enrol(ctx, &ledgerpb.Enrol{Owner: up.peer.Owner, Name: up.peer.Name, Key: public, Platforms: n.cfg.Programs.Platforms()})
		}
	}
	err = worker.RunOn(ctx, worker.Config{
		Name: up.peer.Name, Dir: filepath.Join(n.dir, "replays"), Slots: n.cfg.replaySlots(), Log: n.log.With("in", "replays"),
		Programs: n.cfg.Programs,
	}, key, up)
	if ctx.Err() != nil {
		return nil
	}
	return err
}

// inProcess is a worker's uplink to the node that it lives in.
type inProcess struct {
	node    *node
	peer    identity.Peer
	streams sync.WaitGroup
}

func (u *inProcess) Dial(ctx context.Context) (worker.Link, error) {
	ctx, cancel := context.WithCancelCause(context.WithoutCancel(ctx))
	reports, orders := make(chan *pb.Report, 16), make(chan *pb.Orders, 16)
	u.streams.Go(func() {
		cancel(u.node.attend(ctx, u.peer, pipeEnd[pb.Orders, pb.Report]{ctx, cancel, orders, reports}))
	})
	return pipeEnd[pb.Report, pb.Orders]{ctx, cancel, reports, orders}, nil
}

func (u *inProcess) Upload(_ context.Context, c *pb.Content, data []byte) error {
	return u.node.write(c, data)
}

func (u *inProcess) Download(ctx context.Context, c *pb.Content) ([]byte, error) {
	return u.node.read(ctx, c)
}

type pipeEnd[Out, In any] struct {
	ctx    context.Context
	cancel context.CancelCauseFunc
	out    chan<- *Out
	in     <-chan *In
}

func (p pipeEnd[Out, In]) Send(message *Out) error {
	select {
	case p.out <- message:
		return nil
	case <-p.ctx.Done():
		return context.Cause(p.ctx)
	}
}

func (p pipeEnd[Out, In]) Receive() (*In, error) {
	select {
	case message := <-p.in:
		return message, nil
	case <-p.ctx.Done():
		return nil, context.Cause(p.ctx)
	}
}

func (p pipeEnd[Out, In]) Close() error {
	p.cancel(nil)
	return nil
}
