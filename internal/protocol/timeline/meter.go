package timeline

import (
	"math"
	"time"
)

const (
	// A worker may claim the time since its last report, and at most this much that it has left unclaimed before.
	maxArrears = 30 * time.Second
	// One whose stream ends is taken to have gone on as it last said for at most this long. Reports are 4 s apart at most.
	longestSilence = 5 * time.Second
)

// An item is a use of slots and, if that is busy, the batch that it serves.
type item struct {
	use   Use
	batch uint32
}

// A Meter adds up the stopwatches of one node's workers. It is not safe for concurrent use.
//
// An idle worker reports only every few seconds, and a batch may be shorter than that. So the meter takes every worker
// to go on as it last said, and its next report puts the true figure in place of that guess. The total of an item is then
// base + rate*now, which costs the same to read however many workers there are.
type Meter struct {
	began time.Time
	lines map[item]*line
	// A worker's first report covers the time in which it had no node. The sum of its products with that time gives the mean.
	arrears      map[item]float64
	arrearsTimes float64
	leftAt       map[uint32]time.Time // by worker
	streams      map[uint32]*Stream   // likewise
	// The slots that last said that they had nothing to do, in all and by party, and those that were computing.
	idle, computing int64
	idleIn          map[string]int64
}

// A line may overflow after months, which leaves its differences right.
type line struct {
	milliSlots int64
	baseUs     int64
}

// NewMeter returns one that has heard nothing.
func NewMeter(now time.Time) *Meter {
	return &Meter{
		began: now, lines: map[item]*line{}, arrears: map[item]float64{},
		leftAt: map[uint32]time.Time{}, streams: map[uint32]*Stream{}, idleIn: map[string]int64{},
	}
}

// A Stream is what a meter remembers of one worker's stream.
type Stream struct {
	Worker uint32

	seq     uint64
	at      time.Time
	credit  time.Duration // that each slot may still claim
	spentUs [claimedUses]uint64
	last    Claim
	slots   [claimedUses]int64 // as that says, within its bounds
	guess   []guess
}

type guess struct {
	item
	milliSlots int64
}

// Hear counts a claim, unless it is late or repeated.
func (m *Meter) Hear(s *Stream, c Claim, now time.Time) {
	if c.seq <= s.seq || c.stopwatch == nil {
		return
	}
	first := s.seq == 0
	if first {
		s.last, s.credit = c, maxArrears
		if left, known := m.leftAt[s.Worker]; known {
			s.credit = min(now.Sub(left), maxArrears)
		}
		m.leftAt[s.Worker], m.streams[s.Worker] = now, s
	} else {
		s.credit = min(s.credit, maxArrears) + now.Sub(s.at)
	}
	m.dropGuess(s, s.at)

	var spentUs [claimedUses]float64
	var sumUs float64
	for use, total := range c.stopwatch.SpentUs[:min(len(c.stopwatch.SpentUs), len(spentUs))] {
		spentUs[use], s.spentUs[use] = float64(total-min(total, s.spentUs[use])), total
		sumUs += spentUs[use]
	}
	believedUs := min(sumUs, float64(c.slots)*float64(s.credit.Microseconds()))
	covered := time.Duration(believedUs/float64(max(c.slots, 1))) * time.Microsecond
	s.credit -= covered
	for use, us := range spentUs {
		s.last.divide(Use(use), us*believedUs/max(sumUs, 1), &c, func(it item, us float64) {
			if first {
				m.arrears[it], m.arrearsTimes = m.arrears[it]+us/1e6, m.arrearsTimes+us/1e6*covered.Seconds()
			} else {
				m.line(it).baseUs += int64(us)
			}
		})
	}

	if c.only == 0 {
		for use := computing; use <= answering; use++ {
			if len(c.batches[use]) == 0 {
				c.batches[use] = s.last.batchesOf(use) // a run that is called off takes a moment to stop
			}
		}
	}
	m.countSlots(s, -1)
	s.seq, s.at, s.last, s.slots = c.seq, now, c, [claimedUses]int64{}
	defer m.countSlots(s, 1)
	left := c.slots
	for use, slots := range c.stopwatch.SlotsNow[:min(len(c.stopwatch.SlotsNow), len(spentUs))] {
		slots := min(uint64(slots), left)
		left, s.slots[use] = left-slots, int64(slots)
		c.divide(Use(use), 1000*float64(slots), nil, func(it item, milliSlots float64) {
			g, l := guess{it, int64(math.Round(milliSlots))}, m.line(it)
			s.guess, l.milliSlots, l.baseUs = append(s.guess, g), l.milliSlots+g.milliSlots, l.baseUs-g.milliSlots*m.ms(now)
		})
	}
}

// Leave ends a stream.
func (m *Meter) Leave(s *Stream, now time.Time) {
	if s.seq == 0 {
		return
	}
	if silent := now.Sub(s.at) - longestSilence; silent > 0 && !s.last.trusted {
		m.line(item{use: forConnection}).baseUs += int64(s.last.slots) * silent.Microseconds()
		m.dropGuess(s, now.Add(-silent))
	}
	m.dropGuess(s, now)
	m.countSlots(s, -1)
	if m.leftAt[s.Worker] = now; m.streams[s.Worker] == s {
		delete(m.streams, s.Worker)
	}
}

// countSlots adds a stream's slots, or takes them away.
func (m *Meter) countSlots(s *Stream, sign int64) {
	if s.last.trusted || s.last.idle != unexplained {
		return
	}
	m.computing += sign * s.slots[computing]
	if idle := sign * s.slots[unexplained]; idle != 0 {
		m.idle, m.idleIn[s.last.party] = m.idle+idle, m.idleIn[s.last.party]+idle
	}
}

// dropGuess takes back what was guessed of a worker after some time.
func (m *Meter) dropGuess(s *Stream, after time.Time) {
	for _, g := range s.guess {
		l := m.line(g.item)
		l.milliSlots, l.baseUs = l.milliSlots-g.milliSlots, l.baseUs+g.milliSlots*m.ms(after)
	}
	s.guess = s.guess[:0]
}

func (m *Meter) ms(t time.Time) int64 { return t.Sub(m.began).Milliseconds() }

func (m *Meter) line(it item) *line {
	if m.lines[it] == nil {
		m.lines[it] = new(line)
	}
	return m.lines[it]
}

// A Tally is slot-seconds, of the fleet and of each batch. Some may be negative, where a guess has been taken back.
type Tally struct {
	Fleet   Amounts
	batches map[uint32]*[answering + 1]float64
}

func (t *Tally) add(it item, seconds float64) {
	if t.Fleet[it.use] += seconds; it.batch == 0 {
		return
	}
	if t.batches == nil {
		t.batches = map[uint32]*[answering + 1]float64{}
	}
	if t.batches[it.batch] == nil {
		t.batches[it.batch] = new([answering + 1]float64)
	}
	t.batches[it.batch][it.use] += seconds
}

// Of returns the fleet's time as one batch sees it, if that is what it awaits. Nothing in it tells other batches apart.
func (t Tally) Of(batch uint32, awaited Amounts) Amounts {
	seen, own := t.Explained(awaited), t.batches[batch]
	for use := computing; use <= answering; use++ {
		if seen[use] = 0; own != nil {
			seen[use] = own[use]
		}
		seen[otherBatches] += t.Fleet[use] - seen[use]
	}
	return seen
}

// Explained returns the fleet's time, with the idle time that has no reason yet divided by some shares.
func (t Tally) Explained(awaited Amounts) Amounts {
	seen := t.Fleet
	for use, share := range awaited {
		seen[use] += share * t.Fleet[unexplained]
	}
	seen[unexplained] = 0
	return seen
}

// A Reading is what a meter has counted since the last.
type Reading struct {
	Tally
	// Arrears are of workers that have just come from another node, and cover about so much of the past.
	Arrears        Tally
	ArrearsSeconds float64
}

// HasUnexplained reports whether any slot was idle with no reason of its own.
func (r Reading) HasUnexplained() bool {
	return r.Fleet[unexplained] != 0 || r.Arrears.Fleet[unexplained] != 0
}

// Take returns what has been counted since the last call.
func (m *Meter) Take(now time.Time) (r Reading) {
	for it, l := range m.lines {
		us := l.baseUs + l.milliSlots*m.ms(now)
		if r.add(it, float64(us)/1e6); l.milliSlots == 0 {
			delete(m.lines, it)
		}
		l.baseUs -= us
	}
	var sum float64
	for it, seconds := range m.arrears {
		r.Arrears.add(it, seconds)
		sum += seconds
	}
	if sum > 0 {
		r.ArrearsSeconds = m.arrearsTimes / sum
	}
	clear(m.arrears)
	m.arrearsTimes = 0
	return r
}
