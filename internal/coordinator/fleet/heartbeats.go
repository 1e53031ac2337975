package fleet

import (
	"cmp"
	"maps"
	"slices"
	"sync"

	"google.golang.org/protobuf/proto"

	"github.com/twinstep/twinstep/internal/protocol/ledger"
	"github.com/twinstep/twinstep/internal/protocol/messaging/nodeside"
	ledgerpb "github.com/twinstep/twinstep/proto/twinstep/ledger"
	pb "github.com/twinstep/twinstep/proto/twinstep/v1"
)

// heartbeats are the signs of life that have yet to reach the leader. They are too
// many and too short-lived for the log.
type heartbeats struct {
	mu     sync.Mutex
	latest map[uint32]*ledgerpb.Heartbeat // by worker
	// last has those that came just before their workers went, which may have their last prefixes.
	last map[uint32]*ledgerpb.Heartbeat
}

func newHeartbeats() *heartbeats {
	return &heartbeats{latest: map[uint32]*ledgerpb.Heartbeat{}, last: map[uint32]*ledgerpb.Heartbeat{}}
}

func (p *heartbeats) add(heartbeat *ledgerpb.Heartbeat) {
	if heartbeat == nil {
		return
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	before := p.latest[heartbeat.Worker]
	if heartbeat.Gone && len(before.GetProgress()) > 0 {
		p.last[heartbeat.Worker] = before
	}
	p.latest[heartbeat.Worker] = withPrefixes(heartbeat, before)
}

// withPrefixes returns a heartbeat with the prefixes of an earlier one, for the runs that have no new one. It changes neither.
func withPrefixes(heartbeat, earlier *ledgerpb.Heartbeat) *ledgerpb.Heartbeat {
	prefixes := map[uint64]*pb.Prefix{}
	for _, p := range earlier.GetProgress() {
		if p.Prefix != nil {
			prefixes[p.Attempt] = p.Prefix
		}
	}
	if len(prefixes) == 0 {
		return heartbeat
	}
	heartbeat = proto.CloneOf(heartbeat)
	for _, p := range heartbeat.GetProgress() {
		p.Prefix = cmp.Or(p.Prefix, prefixes[p.Attempt])
	}
	return heartbeat
}

func (p *heartbeats) take() []*ledgerpb.Heartbeat {
	p.mu.Lock()
	defer p.mu.Unlock()
	taken := slices.AppendSeq(slices.Collect(maps.Values(p.last)), maps.Values(p.latest))
	clear(p.last)
	clear(p.latest)
	return taken
}

// TakeHeartbeats returns the signs of life since the last call.
//
// It waits for the ledger, as reports do. So a node that cannot hear its workers falls silent, and the leader
// excuses them as those of a node that is down. Otherwise they would be timed out for waiting on a busy node.
func (f *Fleet) TakeHeartbeats() []*ledgerpb.Heartbeat {
	f.ledger.View(func(*ledger.Ledger, ledger.Reader) {})
	return f.heartbeats.take()
}

// RepeatHeartbeats has every worker's latest taken again, for a leader that may lack it.
func (f *Fleet) RepeatHeartbeats() { f.attendees.each((*attendee).repeatHeartbeat) }

// SetOutOfTime takes the ids, in order, of the workers that have too little time left for any run. Each hears of it after its next report.
func (f *Fleet) SetOutOfTime(ids []uint32) { f.outOfTime.Store(ids) }

// SetOffers takes the jobs that workers may fetch for, in their order. Each hears of its own after its next report.
func (f *Fleet) SetOffers(offers []*ledgerpb.Offer) { f.offers.Store(nodeside.Offers(offers)) }

func (f *Fleet) latestOffers() nodeside.Offers {
	offers, _ := f.offers.Load().(nodeside.Offers)
	return offers
}
