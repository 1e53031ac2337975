package fleet

import (
	"context"
	"crypto/ed25519"
	"io"
	"os"
	"sync"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/twinstep/twinstep/internal/coordinator/config"
	"github.com/twinstep/twinstep/internal/network/identity"
	"github.com/twinstep/twinstep/internal/network/transfer"
	"github.com/twinstep/twinstep/internal/notify"
	"github.com/twinstep/twinstep/internal/protocol/content"
	"github.com/twinstep/twinstep/internal/protocol/game"
	"github.com/twinstep/twinstep/internal/storage/piece"
	"github.com/twinstep/twinstep/internal/storage/replica"
	"github.com/twinstep/twinstep/internal/worker"
	ledgerpb "github.com/twinstep/twinstep/proto/twinstep/ledger"
	pb "github.com/twinstep/twinstep/proto/twinstep/v1"
)

// Blobs are this node's, which its own worker need not ask for.
type Blobs interface {
	OpenBlob(context.Context, *pb.Content) (*os.File, error)
	Write(*pb.Content, io.Reader) error
	AllowTemporary(bytes int) (done func(), err error)
}

// RunReplays is this node's share of the pool for trusted replays. It is an
// ordinary worker, owned by the referee and attending this node through a pipe,
// so a replay is granted, disputed and delivered like any other attempt.
func (f *Fleet) RunReplays(ctx context.Context, dir string, blobs Blobs) error {
	public, key, err := ed25519.GenerateKey(nil)
	if err != nil {
		return err
	}
	up := &inProcess{fleet: f, blobs: blobs, peer: identity.Peer{Owner: game.Referee, Name: config.PoolName(f.cfg.Node), Key: public}}
	defer up.streams.Wait()
	noJail := f.cfg.Programs.NoJail()
	if up.peer.Certificate = f.enrolPool(ctx, up.peer.Name, public); up.peer.Certificate == nil {
		return nil
	}
	for !f.ledger.Ready() {
		if !notify.Sleep(ctx, 100*time.Millisecond) {
			return nil
		}
	}
	// The other nodes learn from the enrolment which builds this one can referee.
	var enrolling sync.WaitGroup
	defer enrolling.Wait()
	running, stop := context.WithCancel(ctx)
	defer stop()
	enrolling.Go(func() {
		if noJail != nil && f.cfg.Programs.AwaitJail(running) {
			f.enrolPool(running, up.peer.Name, public)
		}
	})
	err = worker.RunOn(ctx, worker.Config{
		Name: up.peer.Name, Dir: dir, Slots: f.cfg.PoolSlots(), Log: f.log.With("in", "replays"),
		Programs: f.cfg.Programs, MemoryBytes: config.PoolMemoryBytes() + worker.OwnBytes,
		Room: blobs.AllowTemporary, InPlace: blobs.OpenBlob,
	}, key, up)
	if ctx.Err() != nil {
		return nil
	}
	return err
}

// enrolPool tries until it has a certificate, and returns nil if ctx ends first. It does not wait
// for the node's blobs, since the cluster takes no executable until every node has enrolled.
func (f *Fleet) enrolPool(ctx context.Context, name string, key ed25519.PublicKey) (certificate []byte) {
	for certificate == nil && notify.Sleep(ctx, 100*time.Millisecond) {
		if f.ledger.Status().State != replica.Recovering {
			certificate, _ = f.enrol(ctx, &ledgerpb.Enrol{Owner: game.Referee, Name: name, Key: key, Platforms: f.cfg.Programs.Platforms()})
		}
	}
	return certificate
}

// inProcess is a worker's uplink to the node that it lives in.
type inProcess struct {
	fleet   *Fleet
	blobs   Blobs
	peer    identity.Peer
	streams sync.WaitGroup
}

func (u *inProcess) Dial(ctx context.Context, _ bool) (worker.Link, error) {
	ctx, cancel := context.WithCancelCause(context.WithoutCancel(ctx))
	reports, orders := make(chan *pb.Report, 16), make(chan *pb.Orders, 16)
	u.streams.Go(func() {
		cancel(u.fleet.attend(ctx, u.peer, identity.Version(), pipeEnd[pb.Orders, pb.Report]{ctx, cancel, orders, reports}))
	})
	return pipeEnd[pb.Report, pb.Orders]{ctx, cancel, reports, orders}, nil
}

func (u *inProcess) Upload(_ context.Context, c *pb.Content, data io.ReaderAt) error {
	return u.blobs.Write(c, io.NewSectionReader(data, 0, int64(c.Size)))
}

func (u *inProcess) Deliver(ctx context.Context, c *pb.Content, _ piece.List, data io.ReaderAt) error {
	return u.Upload(ctx, c, data)
}

func (u *inProcess) Find(ctx context.Context, c *pb.Content) (transfer.Fetch, error) {
	f, err := u.blobs.OpenBlob(ctx, c)
	if err != nil {
		return transfer.Fetch{}, err
	}
	context.AfterFunc(ctx, func() { f.Close() })
	store := func(_ context.Context, offset, n int64, w io.Writer) error {
		_, err := transfer.Copy(w, io.NewSectionReader(f, offset, n))
		return err
	}
	return transfer.Fetch{Digest: content.Digest(c), Size: int64(c.Size), Sources: []transfer.Source{store}, Parallel: 1}, nil
}

type pipeEnd[Out, In any] struct {
	ctx    context.Context
	cancel context.CancelCauseFunc
	out    chan<- *Out
	in     <-chan *In
}

// Send passes on a copy, as a network would: a node trims the reports that it hears, while their sender may still read them.
func (p pipeEnd[Out, In]) Send(message *Out) error {
	message = any(proto.Clone(any(message).(proto.Message))).(*Out)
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
