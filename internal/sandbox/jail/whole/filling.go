package whole

import "time"

// A large model begins by filling its memory, which mostly waits for the host to hand out pages: for 4 GiB that takes from 2 to 12 s.
// It says nothing about the rest of the run, so no part of a trial counts that time. See journal/large-states.md.

// LargeStateMiB is a [Pace.StateMiB] from which on a step takes many seconds.
const LargeStateMiB = 1024

// A model that takes new memory more slowly than this spends at most a third of its time on that. The rate also bounds the time that is not counted.
const fillingBytesPerSecond = 128 << 20

// A gauge remembers the most memory that an instance has had.
type gauge struct{ mostBytes uint64 }

// isFilling is asked after each part of a trial, with the processor time of that part.
func (g *gauge) isFilling(m *instance, took time.Duration) bool {
	var touched uint64
	for p := range m.processes {
		touched += p.touchedBytes()
	}
	return g.hasRisen(touched, took)
}

func (g *gauge) hasRisen(touchedBytes uint64, took time.Duration) bool {
	before := g.mostBytes
	g.mostBytes = max(before, touchedBytes)
	return float64(g.mostBytes-before) > fillingBytesPerSecond*took.Seconds()
}
