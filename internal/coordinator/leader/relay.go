package leader

import (
	"context"
	"maps"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/twinstep/twinstep/internal/coordinator/apierror"
	"github.com/twinstep/twinstep/internal/notify"
	"github.com/twinstep/twinstep/internal/protocol/ledger"
	"github.com/twinstep/twinstep/internal/protocol/schedule"
	ledgerpb "github.com/twinstep/twinstep/proto/twinstep/ledger"
	"github.com/twinstep/twinstep/proto/twinstep/ledger/ledgerpbconnect"
	pb "github.com/twinstep/twinstep/proto/twinstep/v1"
)

const (
	// Or the gap between commits, if that is longer: no plan could act sooner.
	relayGap     = 100 * time.Millisecond
	relayAtLeast = 350 * time.Millisecond
	relayTimeout = 2 * time.Second
	// Nor does one carry much more than this. What a large fleet has to tell a new leader would outlast the timeout, at every try.
	relayBytes = 512 << 10
	askTimeout = 3 * time.Second
	// A node that cannot reach one leader for this long sends its workers to other nodes.
	strandedAfter = 15 * time.Second
)

// Workers are those that are connected to this node.
type Workers interface {
	Size() int
	// TakeHeartbeats returns their oldest signs of life, until those come to so many bytes. PutBackHeartbeats
	// undoes that, and RepeatHeartbeats has everyone's latest taken again.
	TakeHeartbeats(bytes int) (taken []*ledgerpb.Heartbeat, more bool)
	PutBackHeartbeats([]*ledgerpb.Heartbeat)
	RepeatHeartbeats()
	// Shed sends so many of them to other nodes.
	Shed(count int)
	// SetOutOfTime takes the ids, in order, of those that have too little time left for any run.
	SetOutOfTime([]uint32)
	// SetOffers takes the jobs that they may fetch for, in their order.
	SetOffers([]*ledgerpb.Offer)
	// Outage says what holds them up on the cluster's side, and in which batches.
	Outage() (summary string, batches []uint32)
	// Slots says what their slots are doing.
	Slots() *pb.SlotCount
	// Peek returns what an attempt has printed, or nil if its worker does not say.
	Peek(ctx context.Context, worker uint32, attempt uint64) *pb.Printed
}

// RelayHeartbeats keeps the leader told of this node's workers, and this node of the
// leader's commit gap, until ctx ends.
func (l *Leadership) RelayHeartbeats(ctx context.Context) {
	workers := l.workers
	var balance balancer
	var term uint64       // whose leader is being told of all this node's workers
	var heardAt time.Time // of that leader, or when we first tried
	for more := false; more && ctx.Err() == nil || notify.Sleep(ctx, notify.UntilBeat(max(relayGap, l.ledger.CommitGap()))); {
		status, atOnce := l.ledger.Status(), more
		if more = false; status.Leader == 0 {
			continue
		}
		isNew := status.Term != term
		if isNew {
			workers.RepeatHeartbeats()
			term, heardAt = status.Term, time.Now()
		}
		request := &ledgerpb.RelayRequest{Node: uint32(l.cfg.Node)}
		if request.Heartbeats, more = workers.TakeHeartbeats(relayBytes); len(request.Heartbeats) == 0 && !isNew && time.Since(heardAt) < relayAtLeast {
			continue
		}
		request.Outage, request.HeldUpBatches = workers.Outage()
		request.Slots = workers.Slots()
		if l.ledger.Ready() && status.InTouch {
			request.Workers = new(uint32(workers.Size()))
		}
		callCtx, cancel := l.callContext(ctx, status.Leader, relayTimeout)
		response, err := l.peerAt(status.Leader).Relay(callCtx, request)
		cancel()
		if err != nil {
			workers.PutBackHeartbeats(request.Heartbeats)
			if more = false; time.Since(heardAt) > strandedAfter {
				workers.Shed(workers.Size())
			}
			continue
		}
		if time.Since(heardAt) > relayTimeout { // the leader may have taken this node for dead
			workers.RepeatHeartbeats()
		}
		heardAt = time.Now()
		if status.Leader != l.cfg.Node {
			l.ledger.SetCommitGap(time.Duration(response.CommitGapMs) * time.Millisecond)
		}
		workers.SetOutOfTime(response.OutOfTime)
		workers.SetOffers(response.Offers)
		if !atOnce {
			workers.Shed(balance.leaving(Surplus(workers.Size(), int(response.FairShare)), time.Now()))
		}
	}
}

// callContext bounds a call to the leader. One that has fallen silent must not
// keep its successor from hearing of the workers.
func (l *Leadership) callContext(ctx context.Context, leader int, timeout time.Duration) (context.Context, context.CancelFunc) {
	ctx, expire := context.WithTimeout(ctx, timeout)
	ctx, cancel := l.ledger.WhileLeads(ctx, leader)
	return ctx, func() {
		cancel()
		expire()
	}
}

// peerAt returns a node, which may be this one. So is 0, for want of a leader.
func (l *Leadership) peerAt(id int) ledgerpbconnect.PeerServiceClient {
	if id == l.cfg.Node || id == 0 {
		return peer{l}
	}
	return l.peers[id-1]
}

// Present asks the leader which workers are online.
func (l *Leadership) Present(ctx context.Context) (*ledgerpb.ListPresentResponse, error) {
	leader := l.ledger.Status().Leader
	ctx, cancel := l.callContext(ctx, leader, askTimeout)
	defer cancel()
	resp, err := l.peerAt(leader).ListPresent(ctx, &ledgerpb.ListPresentRequest{})
	if err != nil {
		return nil, apierror.Unavailable("cannot ask the leader who is online: %w", err)
	}
	return resp, nil
}

// ListWaits asks the leader what batches wait for.
func (l *Leadership) ListWaits(ctx context.Context, req *pb.ListWaitsRequest) (*pb.ListWaitsResponse, error) {
	leader := l.ledger.Status().Leader
	ctx, cancel := l.callContext(ctx, leader, askTimeout)
	defer cancel()
	resp, err := l.peerAt(leader).ListWaits(ctx, req)
	if err != nil {
		return nil, apierror.Unavailable("cannot ask the leader what batches wait for: %w", err)
	}
	return resp, nil
}

// Service answers other nodes, if this one leads.
func (l *Leadership) Service() ledgerpbconnect.PeerServiceHandler { return peer{l} }

type peer struct{ *Leadership }

func (p peer) Relay(_ context.Context, req *ledgerpb.RelayRequest) (*ledgerpb.RelayResponse, error) {
	err := p.hear(req)
	p.outages.note(req)
	p.slots.note(req, time.Now())
	p.warnOfClones(req.Heartbeats)
	outOfTime, _ := p.outOfTime.Load().([]uint32)
	offers, _ := p.offers.Load().(map[uint32][]*ledgerpb.Offer)
	return &ledgerpb.RelayResponse{
		Offers:      offers[req.Node],
		OutOfTime:   outOfTime,
		FairShare:   p.shares.note(req.Node, req.Workers, time.Now()),
		CommitGapMs: uint32(p.ledger.CommitGap().Milliseconds()),
	}, err
}

func (p peer) ListPresent(context.Context, *ledgerpb.ListPresentRequest) (*ledgerpb.ListPresentResponse, error) {
	var resp *ledgerpb.ListPresentResponse
	var known bool
	_, err := p.leading(func(d *schedule.Scheduler, _ ledger.Reader) {
		resp, known = d.Muster(), d.KnowsWhoIsOnline(len(p.peers))
	})
	if err == nil && !known { // or the whole fleet would seem offline after each election
		return nil, apierror.Unavailable("node %d has only just become the leader", p.cfg.Node)
	}
	return resp, err
}

func (p peer) ListWaits(ctx context.Context, _ *pb.ListWaitsRequest) (*pb.ListWaitsResponse, error) {
	waits, err := p.waited(ctx)
	if err != nil {
		return nil, err
	}
	survey, err := p.surveyed(ctx)
	if err != nil {
		return nil, err
	}
	resp := proto.CloneOf(waits) // the caller takes out what its lab may not see
	resp.Outlooks, resp.SlotHoursLeft, resp.Missing = maps.Clone(survey.outlooks), maps.Clone(survey.slotHours), p.chronicle.Load().GetMissing()
	return resp, nil
}
