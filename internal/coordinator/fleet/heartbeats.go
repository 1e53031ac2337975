package fleet

import (
	"maps"
	"slices"
	"sync"

	ledgerpb "github.com/twinstep/twinstep/proto/twinstep/ledger"
)

// heartbeats are the signs of life that have yet to reach the leader. They are too
// many and too short-lived for the log.
type heartbeats struct {
	mu     sync.Mutex
	latest map[uint32]*ledgerpb.Heartbeat // by worker
}

func newHeartbeats() *heartbeats { return &heartbeats{latest: map[uint32]*ledgerpb.Heartbeat{}} }

func (p *heartbeats) add(heartbeat *ledgerpb.Heartbeat) {
	if heartbeat == nil {
		return
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	p.latest[heartbeat.Worker] = heartbeat
}

func (p *heartbeats) take() []*ledgerpb.Heartbeat {
	p.mu.Lock()
	defer p.mu.Unlock()
	taken := slices.Collect(maps.Values(p.latest))
	clear(p.latest)
	return taken
}

// TakeHeartbeats returns the signs of life since the last call.
func (f *Fleet) TakeHeartbeats() []*ledgerpb.Heartbeat { return f.heartbeats.take() }

// RepeatHeartbeats has every worker's latest taken again, for a leader that may lack it.
func (f *Fleet) RepeatHeartbeats() { f.attendees.each((*attendee).repeatHeartbeat) }
