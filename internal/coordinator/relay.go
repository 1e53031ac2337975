package coordinator

import (
	"context"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/twinstep/twinstep/internal/dispatch"
	"github.com/twinstep/twinstep/internal/ledger"
	ledgerpb "github.com/twinstep/twinstep/proto/twinstep/ledger"
	pb "github.com/twinstep/twinstep/proto/twinstep/v1"
)

const (
	relayGap     = 100 * time.Millisecond
	relayAtLeast = 400 * time.Millisecond
	relayTimeout = 2 * time.Second
)

// pulses are the signs of life that have yet to reach the leader. They are too
// many and too short-lived for the log.
type pulses struct {
	mu     sync.Mutex
	latest map[uint32]*ledgerpb.Pulse // by worker
}

func newPulses() *pulses { return &pulses{latest: map[uint32]*ledgerpb.Pulse{}} }

func (p *pulses) add(pulse *ledgerpb.Pulse) {
	if pulse == nil {
		return
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	p.latest[pulse.Worker] = pulse
}

func (p *pulses) take() []*ledgerpb.Pulse {
	p.mu.Lock()
	defer p.mu.Unlock()
	taken := slices.Collect(maps.Values(p.latest))
	clear(p.latest)
	return taken
}

func (n *node) relayPulses(ctx context.Context) {
	var toldTerm uint64 // whose leader knows of all this node's workers
	var toldAt time.Time
	for sleep(ctx, relayGap) {
		status := n.replica.Status()
		if status.Leader == 0 {
			continue
		}
		if status.Term != toldTerm || time.Since(toldAt) > relayTimeout {
			n.attendees.each((*attendee).repeatPulse)
		}
		request := &ledgerpb.RelayRequest{Node: uint32(n.cfg.Node), Pulses: n.pulses.take()}
		if len(request.Pulses) == 0 && time.Since(toldAt) < relayAtLeast {
			continue
		}
		if n.ready.Load() && status.InTouch {
			request.Workers = new(uint32(n.attendees.size()))
		}
		callCtx, cancel := context.WithTimeout(ctx, relayTimeout)
		response, err := n.peerAt(status.Leader).Relay(callCtx, request)
		cancel()
		toldTerm, toldAt = status.Term, time.Now()
		if err != nil {
			toldTerm = 0
			continue
		}
		n.attendees.shed(int(response.FairShare))
	}
}

// A leader is what a node asks of the one that leads, which may be itself.
type leader interface {
	Relay(context.Context, *ledgerpb.RelayRequest) (*ledgerpb.RelayResponse, error)
	ListPresent(context.Context, *ledgerpb.ListPresentRequest) (*ledgerpb.ListPresentResponse, error)
	ListWaits(context.Context, *pb.ListWaitsRequest) (*pb.ListWaitsResponse, error)
}

func (n *node) peerAt(id int) leader {
	if id == n.cfg.Node || id == 0 {
		return peer{n}
	}
	return n.peers[id-1]
}

// peer serves other nodes.
type peer struct{ *node }

func (p peer) Relay(_ context.Context, req *ledgerpb.RelayRequest) (*ledgerpb.RelayResponse, error) {
	_, err := p.leading(func(d *dispatch.Dispatcher, _ ledger.Reader) { d.Hear(req.Node, req.Pulses) })
	return &ledgerpb.RelayResponse{FairShare: p.shares.note(req.Node, req.Workers, time.Now())}, err
}

func (p peer) ListPresent(context.Context, *ledgerpb.ListPresentRequest) (*ledgerpb.ListPresentResponse, error) {
	var resp ledgerpb.ListPresentResponse
	_, err := p.leading(func(d *dispatch.Dispatcher, _ ledger.Reader) { resp.Slots = d.Present() })
	return &resp, err
}
