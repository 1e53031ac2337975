package coordinator

import (
	"bytes"
	"context"
	"crypto/ed25519"
	"errors"
	"sync"
	"sync/atomic"
	"time"

	"connectrpc.com/connect"
	"golang.org/x/time/rate"

	"github.com/twinstep/twinstep/internal/desk"
	"github.com/twinstep/twinstep/internal/identity"
	"github.com/twinstep/twinstep/internal/ledger"
	ledgerpb "github.com/twinstep/twinstep/proto/twinstep/ledger"
	pb "github.com/twinstep/twinstep/proto/twinstep/v1"
)

const (
	// A worker reports every few seconds even when idle.
	quietFor = 30 * time.Second
	// Reports beyond this rate wait, and the stream's flow control does the rest.
	reportsPerSecond = 500
)

var errEnrolAgain = connect.NewError(connect.CodeUnauthenticated, errors.New("this key is not enrolled; enrol again"))

// fleet serves workers.
type fleet struct{ *node }

func (f fleet) Enrol(ctx context.Context, req *pb.EnrolRequest) (*pb.EnrolResponse, error) {
	token := callerOf(ctx).token
	if err := identity.CheckName("worker", req.Name); err != nil {
		return nil, invalid("%w", err)
	}
	if len(req.Key) != ed25519.PublicKeySize {
		return nil, invalid("a worker's key is an Ed25519 public key")
	}
	certificate, err := f.enrol(ctx, &ledgerpb.Enrol{Owner: token.Holder, Name: req.Name, Key: req.Key, Token: token.Id})
	return &pb.EnrolResponse{Certificate: certificate, Owner: token.Holder}, err
}

func (n *node) enrol(ctx context.Context, e *ledgerpb.Enrol) (certificate []byte, err error) {
	if err := n.propose(ctx, 0, &ledgerpb.Command{Kind: &ledgerpb.Command_Enrol{Enrol: e}}); err != nil {
		return nil, err
	}
	return n.cfg.CA.CertifyWorker(e.Owner, e.Name, e.Key)
}

func (f fleet) Attend(ctx context.Context, stream *connect.BidiStream[pb.Report, pb.Orders]) error {
	return f.attend(ctx, callerOf(ctx).peer, stream)
}

// A link is the node's end of a worker's stream.
type link interface {
	Receive() (*pb.Report, error)
	Send(*pb.Orders) error
}

// An attendee is a worker connected to this node.
type attendee struct {
	node    *node
	peer    identity.Peer
	worker  uint32
	bell    bell // its orders may have changed
	dismiss func()

	desk      *desk.Desk // belongs to the attending goroutine
	dropped   chan desk.Answer
	pulse     atomic.Pointer[ledgerpb.Pulse] // the latest
	uploading atomic.Bool
	uploads   uploadBudget
}

// attend carries one worker's stream until either side ends it.
func (n *node) attend(ctx context.Context, peer identity.Peer, stream link) error {
	if !n.ready.Load() || !n.replica.Status().InTouch {
		return unavailable("node %d is not in touch with the log", n.cfg.Node)
	}
	id, err := n.recognise(ctx, peer)
	if err != nil {
		return err
	}
	var examinations sync.WaitGroup
	defer examinations.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	a := &attendee{
		node: n, peer: peer, worker: id, bell: newBell(), dismiss: cancel,
		desk: desk.New(id, peer.Key), dropped: make(chan desk.Answer),
	}
	n.attendees.join(a)
	defer func() {
		if n.attendees.leave(a) {
			n.pulses.add(&ledgerpb.Pulse{Worker: id, Gone: true})
		}
	}()

	reports := receive(ctx, stream, cancel)
	alarm, heardAt := time.NewTimer(quietFor), time.Now()
	defer alarm.Stop()
	for time.Since(heardAt) < quietFor {
		select {
		case report := <-reports:
			heardAt = time.Now()
			for _, answer := range a.hear(report) {
				examinations.Go(func() { a.examine(ctx, answer) })
			}
		case answer := <-a.dropped:
			a.desk.Dropped(answer)
		case <-a.bell:
			if a.uploading.Swap(false) {
				a.beat(true)
			}
		case <-alarm.C:
		case <-ctx.Done():
			return unavailable("node %d has ended the stream", n.cfg.Node)
		}
		orders, next, err := a.orders()
		if err == nil && orders != nil {
			err = stream.Send(orders)
		}
		if err != nil {
			return err
		}
		if quiet := heardAt.Add(quietFor); next.IsZero() || quiet.Before(next) {
			next = quiet
		}
		alarm.Reset(time.Until(next))
	}
	return unavailable("no report for %v", quietFor)
}

// recognise returns the id of the worker that a certificate names, provided
// that its key is still the one enrolled.
func (n *node) recognise(ctx context.Context, peer identity.Peer) (id uint32, err error) {
	lookUp := func(l *ledger.Ledger, _ ledger.Reader) {
		if w := l.WorkerNamed(peer.Owner, peer.Name); enrolled(w, peer) {
			id = w.Id
		}
	}
	if n.view(lookUp); id != 0 {
		return id, nil
	}
	if err := n.catchUp(ctx); err != nil { // it may have enrolled elsewhere a moment ago
		return 0, err
	}
	if n.view(lookUp); id == 0 {
		return 0, errEnrolAgain
	}
	return id, nil
}

func enrolled(w *ledger.Worker, peer identity.Peer) bool {
	return w != nil && bytes.Equal(w.Key, peer.Key)
}

func receive(ctx context.Context, stream link, broken func()) <-chan *pb.Report {
	reports := make(chan *pb.Report)
	go func() {
		defer broken()
		for limiter := rate.NewLimiter(reportsPerSecond, reportsPerSecond); limiter.Wait(ctx) == nil; {
			report, err := stream.Receive()
			if err != nil {
				return
			}
			select {
			case reports <- report:
			case <-ctx.Done():
			}
		}
	}()
	return reports
}

// hear passes a report's news on, and returns the answers in it.
func (a *attendee) hear(report *pb.Report) []desk.Answer {
	var news desk.News
	a.node.view(func(l *ledger.Ledger, _ ledger.Reader) { news = a.desk.Hear(l, report, time.Now()) })
	commands, answers := a.desk.Check(news)
	a.node.outbox.add(commands...)
	a.beat(false)
	return answers
}

func (a *attendee) orders() (orders *pb.Orders, next time.Time, err error) {
	a.node.view(func(l *ledger.Ledger, _ ledger.Reader) {
		if !enrolled(l.Worker(a.worker), a.peer) {
			err = errEnrolAgain
			return
		}
		orders, next = a.desk.Orders(l, a.node.admission.current(), time.Now())
	})
	return orders, next, err
}

func (a *attendee) beat(uploading bool) {
	a.pulse.Store(a.desk.Pulse(uploading))
	a.repeatPulse()
}

func (a *attendee) repeatPulse() { a.node.pulses.add(a.pulse.Load()) }

func (a *attendee) wake() { a.bell.ring() }
