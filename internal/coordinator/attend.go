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
	"google.golang.org/protobuf/proto"

	"github.com/twinstep/twinstep/internal/desk"
	"github.com/twinstep/twinstep/internal/identity"
	"github.com/twinstep/twinstep/internal/ledger"
	ledgerpb "github.com/twinstep/twinstep/proto/twinstep/ledger"
	pb "github.com/twinstep/twinstep/proto/twinstep/v1"
)

// A worker reports every few seconds even when idle.
const quietFor = 30 * time.Second

var errEnrolAgain = connect.NewError(connect.CodeUnauthenticated, errors.New("this key is not enrolled; enrol again"))

// fleet serves workers.
type fleet struct{ *node }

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
	probe     atomic.Pointer[pb.Probe]       // the test that it is sitting, if any
	uploading atomic.Bool
	account   *workerAccount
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
	recogniseWorker(ctx, id)
	account := n.workerAccount(id)
	if !account.effort.AllowN(time.Now(), streamReports) || !n.streams.Take(id, streamsPerWorker) {
		return unavailable("this worker is asking too much of node %d", n.cfg.Node)
	}
	defer n.streams.Return(id)
	var examinations sync.WaitGroup
	defer examinations.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	a := &attendee{
		node: n, peer: peer, worker: id, bell: newBell(), dismiss: cancel,
		desk: desk.New(id, peer.Key), dropped: make(chan desk.Answer), account: account,
	}
	n.attendees.join(a)
	defer func() {
		if n.attendees.leave(a) {
			n.pulses.add(&ledgerpb.Pulse{Worker: id, Gone: true})
		}
	}()

	reports := a.receive(ctx, stream)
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
		if w := l.WorkerNamed(peer.Owner, peer.Name); enrolled(l, w, peer.Key) {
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

// enrolled reports whether key speaks for w.
func enrolled(l *ledger.Ledger, w *ledger.Worker, key ed25519.PublicKey) bool {
	return w != nil && bytes.Equal(w.Key, key) && !l.CutOff(w)
}

func (a *attendee) receive(ctx context.Context, stream link) <-chan *pb.Report {
	reports := make(chan *pb.Report)
	go func() {
		defer a.dismiss()
		for a.account.effort.Wait(ctx) == nil {
			report, err := stream.Receive()
			if err != nil {
				return
			}
			a.account.charge(proto.Size(report) / bytesPerReport)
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
	a.node.view(func(l *ledger.Ledger, _ ledger.Reader) {
		if enrolled(l, l.Worker(a.worker), a.peer.Key) {
			news = a.desk.Hear(l, report, time.Now())
		}
	})
	commands, answers := a.desk.Check(news)
	a.account.charge(wasteReports * (news.Len() - len(commands) - len(answers)))
	a.node.outbox.add(commands...)
	a.beat(false)
	return answers
}

func (a *attendee) orders() (orders *pb.Orders, next time.Time, err error) {
	a.node.view(func(l *ledger.Ledger, _ ledger.Reader) {
		if !enrolled(l, l.Worker(a.worker), a.peer.Key) {
			err = errEnrolAgain
			return
		}
		orders, next = a.desk.Orders(l, a.node.admission.current(), time.Now())
		a.probe.Store(a.desk.Probe())
	})
	return orders, next, err
}

func (a *attendee) beat(uploading bool) {
	a.pulse.Store(a.desk.Pulse(uploading))
	a.repeatPulse()
}

func (a *attendee) repeatPulse() { a.node.pulses.add(a.pulse.Load()) }

func (a *attendee) wake() { a.bell.ring() }
