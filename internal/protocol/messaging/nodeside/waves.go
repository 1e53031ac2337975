package nodeside

import (
	"cmp"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/twinstep/twinstep/internal/protocol/content"
	"github.com/twinstep/twinstep/internal/protocol/fit"
	"github.com/twinstep/twinstep/internal/protocol/ledger"
	pb "github.com/twinstep/twinstep/proto/twinstep/v1"
)

// If all workers fetched a large input at once over one link, none would have it until the end. If too few
// did, a link would stand idle. Nobody knows the links, so a wave doubles until that no longer changes the
// total rate. That takes seconds to measure, which is longer than a small input needs on a fast link. So a wave also grows
// with each worker that has finished quickly. The rates are the workers' word. A false one makes the wave larger, which is no
// worse than having no waves. See journal/staging.md and journal/quick-turns.md.

const (
	// Turns are given out this often, and more often while they may be quick.
	waveInterval, quickInterval = 500 * time.Millisecond, 50 * time.Millisecond
	// A worker that fetches all in this time adds so many places to its wave.
	quickTurn, placesPerQuickTurn = 2 * time.Second, 2

	// The first wave has this many workers, or as many as make this many bytes.
	firstWave, firstWaveBytes = 16, 256 << 20
	// The total rate is measured over this long, once the workers of a larger wave have had the time to report.
	ratePeriod, firstReports = 3 * time.Second, 1500 * time.Millisecond
	// It has not changed if it is between these shares of the best so far.
	leastSteady, mostSteady = 2.0 / 3, 1.25
	// A wave also doubles if nobody in it has finished in the time that this speed needs, and in at least this long.
	turnBytesPerSecond, shortestTurn = 128 << 10, time.Minute
	// A worker that has not reported for this long loses its place.
	placeLasts = 15 * time.Second
)

// Waves gives the workers of one node their turns to stage. It is safe for concurrent
// use, and its zero value is ready. With a nil one, nobody stages.
type Waves struct {
	mu     sync.RWMutex
	order  []uint32 // the batches that need staging, most urgent first; never changed in place
	queues map[uint32]*wave
	demand fit.Demand
}

// A wave is one batch's staging.
type wave struct {
	bytes  uint64
	size   int
	places map[uint32]*place // by worker
	// How many have their turn now, how many wait, and how many of each set of peers have had theirs or have it now.
	fetching, waiting int
	turns             map[peers]int
	// When those were last counted, and whether anybody has been told to wait since.
	countedAt time.Time
	refused   bool
	// A party needs no more like workers than there are jobs left, unless those take none. See [wave.mostTurns].
	jobsLeft int
	// When it last looked for a job that waits for a worker, and when it last found none.
	lookedAt, servedAt time.Time

	quickAt time.Time // when it began, or a turn was last quick

	periodFrom, movedOnAt time.Time
	periodBytes           uint64
	bestRate              float64
}

// peers are the workers of one party that could take the same jobs of a batch.
type peers struct {
	party string
	reach int // their fits to its smallest jobs, added up
}

// A place is one worker's in a wave.
type place struct {
	worker uint32
	peers
	turn, done    bool
	heardAt       time.Time
	fetchedAt     time.Time // when it got its turn, or last said that it was fetching
	beganAt       time.Time // when this node gave it its turn
	beganBytes    uint64    // what it had received by then
	receivedBytes uint64    // by its latest report
	countedBytes  uint64    // toward the rate
	due           float64   // its party's turns before it, for each unit of weight
}

func (v *Waves) state() (batches []uint32, _ fit.Demand) {
	if v == nil {
		return nil, fit.Demand{}
	}
	v.mu.RLock()
	defer v.mu.RUnlock()
	return v.order, v.demand
}

// Rest returns the least time between two calls of [Waves.Advance].
func (v *Waves) Rest() time.Duration {
	_, demand := v.state()
	return demand.Rest()
}

// ask notes how far a worker is with a batch, and reports whether it may fetch.
func (v *Waves) ask(batch, worker uint32, like peers, c *pb.Capacity, now time.Time) bool {
	v.mu.Lock()
	defer v.mu.Unlock()
	q := v.queues[batch]
	if q == nil {
		return false
	}
	p := q.places[worker]
	if p == nil {
		p = &place{worker: worker, peers: like, receivedBytes: c.GetReceivedBytes()}
		if q.places[worker] = p; q.waiting == 0 && q.fetching < q.size && q.turns[p.peers] < q.jobsLeft {
			q.begin(p, now)
		}
	}
	if p.turn && !p.done && now.After(q.periodFrom) {
		more := min(c.GetReceivedBytes()-min(p.receivedBytes, c.GetReceivedBytes()), q.bytes-p.countedBytes)
		q.periodBytes, p.countedBytes = q.periodBytes+more, p.countedBytes+more
	}
	done := slices.Contains(c.GetStaged(), batch)
	if done && !p.done && p.turn {
		// Whoever had most of it already tells nothing of the links.
		share := float64(min(c.GetReceivedBytes()-min(p.beganBytes, c.GetReceivedBytes()), q.bytes)) / float64(q.bytes)
		if q.movedOnAt = now; now.Sub(p.beganAt).Seconds() < share*quickTurn.Seconds() {
			q.size, q.quickAt, p.beganAt = q.size+placesPerQuickTurn, now, time.Time{}
		}
	}
	fetching := slices.Contains(c.GetStaging(), batch)
	if fetching {
		p.fetchedAt = now
	}
	// A worker keeps the turn that another node gave it.
	p.turn = p.turn || done || fetching
	p.peers, p.done, p.heardAt, p.receivedBytes = like, done, now, c.GetReceivedBytes()
	q.refused = q.refused || !p.turn
	return p.turn
}

// Advance notices the batches that have begun and ended, and gives out the turns that are due. It returns the workers
// whose orders have changed, or reports that all of them may have.
func (v *Waves) Advance(l *ledger.Ledger, store ledger.Reader, now time.Time) (workers []uint32, all bool) {
	_, demand := v.state()
	demand = demand.Refreshed(l, store)
	batches := slices.DeleteFunc(l.Batches(), func(b *ledger.Batch) bool { return !b.NeedsStaging() })
	l.SortInTurn(batches)
	slices.SortStableFunc(batches, func(a, b *ledger.Batch) int { return cmp.Compare(min(len(a.Paused), 1), min(len(b.Paused), 1)) })
	v.mu.Lock()
	defer v.mu.Unlock()
	var order []uint32
	queues := map[uint32]*wave{}
	for _, b := range batches[:min(len(batches), maxStaged)] {
		q := v.queues[b.Id]
		if q == nil {
			q = &wave{bytes: content.Size(content.Blobs(b.Shared)), places: map[uint32]*place{}, turns: map[peers]int{}, quickAt: now}
			q.size = max(firstWave, int(firstWaveBytes/max(q.bytes, 1)))
		}
		q.jobsLeft = int(b.Jobs - b.Accepted - b.BothWrong - b.Unresolved)
		if now.Sub(q.lookedAt).Abs() >= ratePeriod { // a look may visit all open jobs
			if q.lookedAt = now; len(q.places) <= q.jobsLeft || !l.AwaitsWorker(b) {
				q.servedAt = now
			}
		}
		order, queues[b.Id], workers = append(order, b.Id), q, append(workers, q.advance(l, now)...)
	}
	all = !slices.Equal(order, v.order)
	v.order, v.queues, v.demand = order, queues, demand
	return workers, all
}

// Interval returns how soon [Waves.Advance] is to be called again.
func (v *Waves) Interval(now time.Time) time.Duration {
	v.mu.RLock()
	defer v.mu.RUnlock()
	for _, q := range v.queues {
		if isNew := len(q.places) == 0; (isNew || q.refused || q.waiting > 0) && now.Sub(q.quickAt).Abs() < quickTurn {
			return quickInterval
		}
	}
	return waveInterval
}

func (q *wave) advance(l *ledger.Ledger, now time.Time) (workers []uint32) {
	var line []*place
	// For most of a night nobody waits, and there is room for all who come. The counts are then in no hurry.
	if q.refused || q.waiting > 0 || 2*q.fetching >= q.size || now.Sub(q.countedAt).Abs() > placeLasts {
		maps.DeleteFunc(q.places, func(_ uint32, p *place) bool { return now.Sub(p.heardAt) > placeLasts })
		line, q.countedAt, q.refused = q.line(l, now), now, false
	}
	if len(line) == 0 {
		q.periodFrom, q.periodBytes, q.movedOnAt = now.Add(firstReports), 0, now
	} else if q.tooSmall(now) {
		q.size, q.movedOnAt, q.periodFrom = min(2*q.size, max(q.size, len(q.places))), now, now.Add(firstReports)
	}
	for len(line) > 0 && q.fetching < q.size {
		q.begin(line[0], now)
		workers, line = append(workers, line[0].worker), line[1:]
	}
	q.waiting = len(line)
	return workers
}

func (q *wave) begin(p *place, now time.Time) {
	p.turn, p.fetchedAt, p.beganAt, p.beganBytes = true, now, now, p.receivedBytes
	q.fetching++
	q.turns[p.peers]++
}

// line counts the turns afresh, and returns those who wait. Every party has one before any has a second,
// since a draw needs many parties. The others go by weight, so that more names bring no more turns.
func (q *wave) line(l *ledger.Ledger, now time.Time) (line []*place) {
	q.fetching = 0
	clear(q.turns)
	for _, p := range q.places {
		if !p.turn {
			line = append(line, p)
		} else if q.turns[p.peers]++; !p.done {
			q.fetching++
		}
	}
	if len(line) == 0 {
		return nil
	}
	slices.SortFunc(line, func(a, b *place) int { return cmp.Compare(a.worker, b.worker) })
	ahead, ofParty, most := maps.Clone(q.turns), map[string]int{}, q.mostTurns(now)
	for like, turns := range q.turns {
		ofParty[like.party] += turns
	}
	line = slices.DeleteFunc(line, func(p *place) bool {
		weight := 1.0
		if party := l.Party(p.party); party != nil {
			weight = max(weight, float64(party.Weight()))
		}
		p.due = float64(ofParty[p.party]) / weight
		if ahead[p.peers]++; ahead[p.peers] > max(q.jobsLeft, most[p.peers]) {
			return true
		}
		ofParty[p.party]++
		return false
	})
	slices.SortFunc(line, func(a, b *place) int { return cmp.Or(cmp.Compare(a.due, b.due), cmp.Compare(a.worker, b.worker)) })
	return line
}

// mostTurns doubles the turns of the peers who have fetched nothing for a minute, if a job has waited
// for as long. Those who have had the turns may be busy, full, short of time, or too small for that job.
func (q *wave) mostTurns(now time.Time) map[peers]int {
	if now.Sub(q.servedAt) < shortestTurn {
		return nil
	}
	most := map[peers]int{}
	for like, turns := range q.turns {
		most[like] = 2 * turns
	}
	for _, p := range q.places {
		if now.Sub(p.fetchedAt) < shortestTurn {
			delete(most, p.peers)
		}
	}
	return most
}

// tooSmall reports whether more workers at once might move more bytes.
func (q *wave) tooSmall(now time.Time) bool {
	period := now.Sub(q.periodFrom)
	if period < ratePeriod {
		return false
	}
	rate, best := float64(q.periodBytes)/period.Seconds(), q.bestRate
	q.periodFrom, q.periodBytes, q.bestRate = now, 0, max(best, rate)
	stuck := now.Sub(q.movedOnAt) > max(shortestTurn, time.Duration(q.bytes/turnBytesPerSecond)*time.Second)
	return stuck || rate >= mostSteady*best || rate < leastSteady*best
}
