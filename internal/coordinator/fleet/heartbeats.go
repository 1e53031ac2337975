package fleet

import (
	"cmp"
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
	mu sync.Mutex
	// A worker keeps its place in line when a later heartbeat replaces its last.
	line   []uint32
	latest map[uint32]*ledgerpb.Heartbeat // by worker
	// last has those that came just before their workers went, which may have their last prefixes.
	last map[uint32]*ledgerpb.Heartbeat
}

func newHeartbeats() *heartbeats {
	return &heartbeats{latest: map[uint32]*ledgerpb.Heartbeat{}, last: map[uint32]*ledgerpb.Heartbeat{}}
}

func (p *heartbeats) add(heartbeat *ledgerpb.Heartbeat) {
	if heartbeat != nil {
		p.mu.Lock()
		defer p.mu.Unlock()
		p.enter(heartbeat)
	}
}

func (p *heartbeats) enter(heartbeat *ledgerpb.Heartbeat) {
	before := p.latest[heartbeat.Worker]
	if before == nil {
		p.line = append(p.line, heartbeat.Worker)
	}
	if heartbeat.Gone && len(before.GetProgress()) > 0 {
		p.last[heartbeat.Worker] = before
	}
	var signed prefixes
	signed.note(before)
	p.latest[heartbeat.Worker] = signed.addTo(heartbeat)
}

// take returns those that have waited longest, until they come to so many bytes.
func (p *heartbeats) take(bytes int) (taken []*ledgerpb.Heartbeat, more bool) {
	p.mu.Lock()
	defer p.mu.Unlock()
	for len(p.line) > 0 && bytes > 0 {
		first := len(taken)
		taken = p.appendNext(taken)
		for _, heartbeat := range taken[first:] {
			bytes -= proto.Size(heartbeat)
		}
	}
	return taken, len(p.line) > 0
}

func (p *heartbeats) appendNext(taken []*ledgerpb.Heartbeat) []*ledgerpb.Heartbeat {
	worker := p.line[0]
	if last := p.last[worker]; last != nil {
		taken = append(taken, last)
	}
	taken, p.line = append(taken, p.latest[worker]), p.line[1:]
	delete(p.last, worker)
	delete(p.latest, worker)
	return taken
}

// putBack undoes a take, and keeps what has come since.
func (p *heartbeats) putBack(taken []*ledgerpb.Heartbeat) {
	p.mu.Lock()
	defer p.mu.Unlock()
	for taken = slices.Clip(taken); len(p.line) > 0; {
		taken = p.appendNext(taken)
	}
	for _, heartbeat := range taken {
		p.enter(heartbeat)
	}
}

// prefixes are the latest of some runs, by attempt. A worker sends each only once.
type prefixes map[uint64]*pb.Prefix

// note takes the prefixes of a heartbeat, and forgets the runs that it lacks.
func (s *prefixes) note(heartbeat *ledgerpb.Heartbeat) {
	known := 0
	for _, p := range heartbeat.GetProgress() {
		if p.Prefix != nil {
			if *s == nil {
				*s = prefixes{}
			}
			(*s)[p.Attempt] = p.Prefix
		}
		if (*s)[p.Attempt] != nil {
			known++
		}
	}
	if known < len(*s) {
		before := *s
		*s = prefixes{}
		for _, p := range heartbeat.GetProgress() {
			if prefix := before[p.Attempt]; prefix != nil {
				(*s)[p.Attempt] = prefix
			}
		}
	}
}

// addTo returns a heartbeat with these prefixes, for the runs that have no new one. It does not change its argument.
func (s prefixes) addTo(heartbeat *ledgerpb.Heartbeat) *ledgerpb.Heartbeat {
	if len(s) == 0 {
		return heartbeat
	}
	heartbeat = proto.CloneOf(heartbeat)
	for _, p := range heartbeat.GetProgress() {
		p.Prefix = cmp.Or(p.Prefix, s[p.Attempt])
	}
	return heartbeat
}

// A lastBeat is what a leader that knows nothing of a worker is told.
type lastBeat struct {
	mu        sync.Mutex
	heartbeat *ledgerpb.Heartbeat
	signed    prefixes
}

func (b *lastBeat) set(heartbeat *ledgerpb.Heartbeat) {
	b.mu.Lock()
	defer b.mu.Unlock()
	b.heartbeat = heartbeat
	b.signed.note(heartbeat)
}

// bare returns it without the earlier prefixes.
func (b *lastBeat) bare() *ledgerpb.Heartbeat {
	b.mu.Lock()
	defer b.mu.Unlock()
	return b.heartbeat
}

// repeatIn keeps the lock, or it could replace a later heartbeat.
func (b *lastBeat) repeatIn(waiting *heartbeats) {
	b.mu.Lock()
	defer b.mu.Unlock()
	waiting.add(b.signed.addTo(b.heartbeat))
}

// TakeHeartbeats returns the oldest signs of life that have not been taken, until they come to so many bytes.
//
// It waits for the ledger, as reports do. So a node that cannot hear its workers falls silent, and the leader
// excuses them as those of a node that is down. Otherwise they would be timed out for waiting on a busy node.
func (f *Fleet) TakeHeartbeats(bytes int) (taken []*ledgerpb.Heartbeat, more bool) {
	f.ledger.View(func(*ledger.Ledger, ledger.Reader) {})
	return f.heartbeats.take(bytes)
}

// PutBackHeartbeats has them taken again.
func (f *Fleet) PutBackHeartbeats(taken []*ledgerpb.Heartbeat) { f.heartbeats.putBack(taken) }

// RepeatHeartbeats has every worker's latest taken again, for a leader that may lack it.
func (f *Fleet) RepeatHeartbeats() {
	f.attendees.each(func(a *attendee) { a.lastBeat.repeatIn(f.heartbeats) })
}

// SetOutOfTime takes the ids, in order, of the workers that have too little time left for any run. Each hears of it after its next report.
func (f *Fleet) SetOutOfTime(ids []uint32) { f.outOfTime.Store(ids) }

// SetOffers takes the jobs that workers may fetch for, in their order. Each hears of its own after its next report.
func (f *Fleet) SetOffers(offers []*ledgerpb.Offer) { f.offers.Store(nodeside.Offers(offers)) }

func (f *Fleet) latestOffers() nodeside.Offers {
	offers, _ := f.offers.Load().(nodeside.Offers)
	return offers
}
