package fleet

import (
	"maps"
	"slices"
	"sync"

	ledgerpb "github.com/twinstep/twinstep/proto/twinstep/ledger"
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

// TakePulses returns the signs of life since the last call.
func (f *Fleet) TakePulses() []*ledgerpb.Pulse { return f.pulses.take() }

// RepeatPulses has every worker's latest taken again, for a leader that may lack it.
func (f *Fleet) RepeatPulses() { f.attendees.each((*attendee).repeatPulse) }
