package fleet

import (
	"bytes"
	"cmp"
	"context"
	"crypto/ed25519"
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/proto"

	"github.com/twinstep/twinstep/internal/coordinator/apierror"
	"github.com/twinstep/twinstep/internal/coordinator/auth"
	"github.com/twinstep/twinstep/internal/network/identity"
	"github.com/twinstep/twinstep/internal/network/limit"
	"github.com/twinstep/twinstep/internal/notify"
	"github.com/twinstep/twinstep/internal/protocol/format"
	"github.com/twinstep/twinstep/internal/protocol/ledger"
	"github.com/twinstep/twinstep/internal/protocol/messaging/nodeside"
	"github.com/twinstep/twinstep/internal/protocol/program"
	"github.com/twinstep/twinstep/internal/protocol/timeline"
	ledgerpb "github.com/twinstep/twinstep/proto/twinstep/ledger"
	pb "github.com/twinstep/twinstep/proto/twinstep/v1"
)

// A worker reports every few seconds even when idle.
const quietFor = 30 * time.Second

var (
	errEnrolAgain = connect.NewError(connect.CodeUnauthenticated, errors.New("this key is not enrolled; enrol again"))
	errReplaced   = connect.NewError(connect.CodeAlreadyExists, errors.New("another key has enrolled under this name"))
	errLapsed     = apierror.Unavailable("%w", auth.ErrLapsed)
	errShed       = errors.New("another node can serve this worker better")
	errTwin       = errors.New("another connection has this worker's key; does a copy of its directory run elsewhere?")
)

// Attend implements the procedure of that name.
func (f *Fleet) Attend(ctx context.Context, stream *connect.BidiStream[pb.Report, pb.Orders]) error {
	// A worker of another format would compute other roots. It is refused before the leader
	// hears of it, so it is granted nothing, and can earn neither suspicion nor blame.
	if err := format.Rules.Check("this worker", stream.RequestHeader().Get(identity.CommitmentHeader)); err != nil {
		return connect.NewError(connect.CodePermissionDenied, fmt.Errorf("%w; install the cluster's version, %s", err, identity.Version()))
	}
	return f.attend(ctx, auth.CallerOf(ctx).Peer, identity.CleanVersion(stream.RequestHeader().Get(identity.VersionHeader)), stream)
}

// A link is the node's end of a worker's stream.
type link interface {
	Receive() (*pb.Report, error)
	Send(*pb.Orders) error
}

// An attendee is a worker connected to this node.
type attendee struct {
	fleet    *Fleet
	peer     identity.Peer
	worker   uint32
	party    string          // when it connected
	notifier notify.Notifier // its orders may have changed
	end      context.CancelCauseFunc

	conversation *nodeside.Conversation // belongs to the attending goroutine, but for its Uplink
	times        timeline.Stream        // belongs to it too
	warned       bool                   // its latest orders have a notice; likewise
	milestone    string                 // the latest that it was sent; likewise
	toldAt       time.Time
	witness      atomic.Bool // it is to have the next milestone at once
	dropped      chan nodeside.Answer
	lastBeat     lastBeat
	probe        atomic.Pointer[pb.Probe] // the test that it is sitting, if any
	uploading    atomic.Bool
	heldUp       atomic.Pointer[heldUp] // nil unless an outage holds up some of its attempts
	account      *account
	peeks        *peeks
}

// withMilestone adds the node's milestone to orders, which may be nil, unless the worker has it already.
// It waits for orders and for a second to pass, except for a witness.
func (a *attendee) withMilestone(orders *pb.Orders) *pb.Orders {
	witness := a.witness.Swap(false)
	if a.fleet.Milestone == nil || !witness && (orders == nil || time.Since(a.toldAt) < time.Second) {
		return orders
	}
	if latest := a.fleet.recentMilestone(witness); latest != a.milestone {
		orders = cmp.Or(orders, new(pb.Orders))
		orders.Mark, a.milestone, a.toldAt = latest, latest, time.Now()
	}
	return orders
}

// attend carries one worker's stream until either side ends it.
func (f *Fleet) attend(ctx context.Context, peer identity.Peer, version string, bare link) error {
	if !f.ledger.Ready() || !f.ledger.Status().InTouch {
		return apierror.Unavailable("node %d is not in touch with the log", f.cfg.Node)
	}
	if f.AwaitsRevocations != nil && f.AwaitsRevocations() {
		return apierror.Unavailable("node %d waits for the bucket, which may list revoked tokens", f.cfg.Node)
	}
	id, party, err := f.recognise(ctx, peer)
	if err != nil {
		return err
	}
	recogniseWorker(ctx, id, party)
	account := f.account(id)
	if !account.effort.AllowN(time.Now(), streamReports) || !f.streams.Take(id, streamsPerWorker) {
		return apierror.Unavailable("this worker is asking too much of node %d", f.cfg.Node)
	}
	defer f.streams.Return(id)
	if err := f.arrive(ctx, id, version); err != nil {
		return err
	}
	var examinations sync.WaitGroup
	defer examinations.Wait()
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	a := &attendee{
		fleet: f, peer: peer, worker: id, party: party, notifier: notify.New(), end: cancel,
		conversation: nodeside.New(id, peer.Key), dropped: make(chan nodeside.Answer), account: account, peeks: newPeeks(),
	}
	a.conversation.Waves = &f.waves
	a.conversation.Certificate = peer.Certificate
	a.times.Worker = id
	defer f.times.Leave(&a.times)
	if !f.attendees.join(a, f.maxWorkers()) { // in a rush, many finish their handshakes before the first is counted
		return apierror.Unavailable("node %d has as many workers as its limit on open files allows", f.cfg.Node)
	}
	defer func() {
		if f.attendees.leave(a) {
			f.heartbeats.add(&ledgerpb.Heartbeat{Worker: id, Gone: true})
		}
	}()

	stream := &sharedLink{link: bare}
	defer stream.close()
	reports, caughtUp := a.receive(ctx, stream), make(chan struct{})
	examinations.Go(func() { f.catchUp(ctx, caughtUp) })
	alarm, heardAt := time.NewTimer(quietFor), time.Now()
	defer alarm.Stop()
	for time.Since(heardAt) < quietFor {
		select {
		case attempt := <-a.peeks.asks:
			if err := stream.Send(&pb.Orders{Peek: attempt}); err != nil {
				return err
			}
		case report := <-reports:
			if report.Printed != nil {
				a.peeks.hear(report.Printed)
				continue
			}
			heardAt = time.Now()
			answers, hints := a.hear(report)
			for _, answer := range answers {
				examinations.Go(func() { a.examine(ctx, answer) })
			}
			for _, hint := range hints {
				examinations.Go(func() { a.keepHint(ctx, hint) })
			}
		case <-caughtUp:
			a.conversation.Current, caughtUp = true, nil
		case answer := <-a.dropped:
			a.conversation.Dropped(answer)
		case <-a.notifier:
			if a.uploading.Swap(false) {
				a.beat(true)
			}
		case <-alarm.C:
		case <-ctx.Done():
			if why := context.Cause(ctx); why == errTwin || why == errShed {
				return apierror.Unavailable("%w", why)
			}
			return apierror.Unavailable("node %d has ended the stream", f.cfg.Node)
		}
		orders, next, err := a.orders()
		if orders = a.withMilestone(orders); err == nil && orders != nil {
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
	return apierror.Unavailable("no report for %v", quietFor)
}

// catchUp closes done once this node has all that is logged now. Until then, it may just not have heard of a worker's attempts.
func (f *Fleet) catchUp(ctx context.Context, done chan<- struct{}) {
	for f.ledger.CatchUp(ctx) != nil {
		if !notify.Sleep(ctx, time.Second) {
			return
		}
	}
	close(done)
}

// recognise returns the id and the party of the worker that a certificate names, provided
// that its key is still the one enrolled.
func (f *Fleet) recognise(ctx context.Context, peer identity.Peer) (id uint32, party string, err error) {
	lookUp := func(l *ledger.Ledger, _ ledger.Reader) {
		switch w := l.WorkerNamed(peer.Owner, peer.Name); {
		case !enrolled(l, w, peer.Key):
			err = errEnrolAgain
		case w.Lapsed():
			err = errLapsed
		default:
			id, party, err = w.Id, w.Party(), nil
		}
	}
	if f.ledger.View(lookUp); err == nil {
		return id, party, nil
	}
	if err := f.ledger.CatchUp(ctx); err != nil { // it may have enrolled elsewhere a moment ago
		return 0, "", err
	}
	f.ledger.View(lookUp)
	return id, party, err
}

// enrolled reports whether key speaks for w.
func enrolled(l *ledger.Ledger, w *ledger.Worker, key ed25519.PublicKey) bool {
	return w != nil && bytes.Equal(w.Key, key) && !w.Revoked()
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
			handOver(ctx, report, reports, stream)
			limit.Digested(ctx)
		}
	}()
	return reports
}

// hear passes a report's news on, and returns the answers and the hints in it.
func (a *attendee) hear(report *pb.Report) ([]nodeside.Answer, []*ledgerpb.AddHint) {
	var news nodeside.News
	a.conversation.CommitGap, a.conversation.Pace = a.fleet.ledger.CommitGap(), a.fleet.Pace()
	a.sharedRead(func(l *ledger.Ledger) {
		if enrolled(l, l.Worker(a.worker), a.peer.Key) {
			news = a.conversation.Hear(l, report, time.Now())
			a.noteOutages(l)
			a.fleet.times.Hear(l, &a.times, report, a.warned)
		}
	})
	commands, answers := a.conversation.Check(news)
	a.account.charge(wasteReports * (news.Len() - len(commands) - len(answers)))
	a.fleet.outbox.add(commands...)
	a.beat(false)
	return answers, news.Hints
}

// examine has an answer judged and the finding logged. If anything goes wrong
// on our side, the answer counts as lost and the worker sends it again.
func (a *attendee) examine(ctx context.Context, answer nodeside.Answer) {
	defer limit.Hold(ctx, proto.Size(answer.Answer)+limit.Overhead(answer.Answer))()
	finding, err := a.judge(ctx, answer)
	if err == nil {
		a.fleet.outbox.add(answer.Found(finding))
		return
	}
	answer.Unjudged = errors.Is(err, program.ErrUnfit)
	a.account.charge(wasteReports)
	a.fleet.log.Debug("an answer came to nothing", "worker", a.peer.Name, "attempt", answer.Attempt, "error", err)
	select {
	case a.dropped <- answer:
	case <-ctx.Done():
	}
}

func (a *attendee) judge(ctx context.Context, answer nodeside.Answer) (*pb.Finding, error) {
	if !a.hasSentBlobsOf(answer) {
		return nil, errors.New("it names a blob that the worker has not sent to this node")
	}
	return a.fleet.referee.Judge(ctx, answer, a.peer, a.party)
}

func (a *attendee) orders() (orders *pb.Orders, next time.Time, err error) {
	outOfTime, _ := a.fleet.outOfTime.Load().([]uint32)
	_, a.conversation.OutOfTime = slices.BinarySearch(outOfTime, a.worker)
	a.conversation.Offers = a.fleet.latestOffers()
	a.sharedRead(func(l *ledger.Ledger) {
		if err = a.stillWelcome(l); err != nil {
			return
		}
		orders, next = a.conversation.Orders(l, a.fleet.referee.Tests(), time.Now())
		a.probe.Store(a.conversation.Probe())
	})
	if orders != nil {
		a.warned = orders.Notice != ""
	}
	return orders, next, err
}

// stillWelcome returns why the worker's stream must end, or nil.
func (a *attendee) stillWelcome(l *ledger.Ledger) error {
	switch w := l.Worker(a.worker); {
	case !bytes.Equal(w.Key, a.peer.Key):
		return errReplaced
	case w.Revoked():
		return errEnrolAgain
	case w.Removed:
		return apierror.Unavailable("this worker was taken for gone; connect again")
	}
	return nil
}

func (a *attendee) beat(uploading bool) {
	heartbeat := a.conversation.Heartbeat(uploading)
	if h := a.heldUp.Load(); h != nil && heartbeat != nil {
		heartbeat.HeldUp = h.attempts
	}
	a.lastBeat.set(heartbeat)
	a.fleet.heartbeats.add(heartbeat)
}

func (a *attendee) dismiss() { a.end(nil) }

func (a *attendee) wake() { a.notifier.Notify() }
