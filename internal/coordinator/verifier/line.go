package verifier

import (
	"context"
	"math"
	"slices"
	"sync"
	"time"
)

const (
	// keptPlaces in each line can be had only by a party that has no other answer there. Three
	// leave one over when two parties collude.
	keptPlaces = 3

	// nobody is the party of the node's own work, which may take any place.
	nobody = ""
)

// A line shares the referee between parties. More colluders can take every place with answers that are slow to
// examine. So a place that comes free goes to the party that has kept others waiting the least.
//
// No party saves up credit: each counts as having had at least as much as the last to be seated. So a party waits only
// until each of the others has had what it has taken from them since it was last seated, and one more answer.
type line struct {
	size int64

	mu      sync.Mutex
	taken   int64
	parties map[string]*customer
	// The places that are taken beside their party's first, by their weight.
	extra    map[int64]int64
	arrivals uint64

	level     float64 // the use of the last party to be seated
	chargedAt time.Time
}

// A customer is what a line knows of one party.
type customer struct {
	waiting  []*ticket // oldest first
	hasFirst bool
	taken    int64
	used     float64 // weight times the seconds for which another party has waited
}

// A ticket is a request for a place, and then that place.
type ticket struct {
	party   string
	weight  int64
	arrival uint64
	seated  chan struct{}
	extra   bool
}

func newLine(size int64) *line {
	return &line{size: size, parties: map[string]*customer{}, extra: map[int64]int64{}}
}

// charge brings each party's use up to date. It comes before every change in who waits or is seated.
func (l *line) charge() {
	now, waiting := time.Now(), 0
	for _, c := range l.parties {
		waiting += min(len(c.waiting), 1)
	}
	for _, c := range l.parties {
		if waiting > min(len(c.waiting), 1) {
			c.used += float64(c.taken) * now.Sub(l.chargedAt).Seconds()
		}
	}
	l.chargedAt = now
}

// enter waits until a party may take so much of the line.
func (l *line) enter(ctx context.Context, party string, weight int64) (leave func(), err error) {
	if err := ctx.Err(); err != nil {
		return nil, err
	}
	l.mu.Lock()
	l.charge()
	l.arrivals++
	t := &ticket{party: party, weight: weight, arrival: l.arrivals, seated: make(chan struct{})}
	if l.parties[party] == nil {
		l.parties[party] = &customer{}
	}
	l.parties[party].waiting = append(l.parties[party].waiting, t)
	l.seat()
	l.mu.Unlock()
	select {
	case <-t.seated:
		return func() { l.leave(t) }, nil
	case <-ctx.Done():
		l.leave(t)
		return nil, ctx.Err()
	}
}

// leave gives up a place, or the wait for one.
func (l *line) leave(t *ticket) {
	l.mu.Lock()
	defer l.mu.Unlock()
	defer l.seat()
	l.charge()
	c := l.parties[t.party]
	if i := slices.Index(c.waiting, t); i >= 0 {
		c.waiting = slices.Delete(c.waiting, i, i+1)
		return
	}
	c.taken -= t.weight
	if l.taken -= t.weight; t.extra {
		l.extra[t.weight]--
	} else {
		c.hasFirst = false
	}
}

// seat gives out the free places. Nothing overtakes the next ticket just by being smaller.
func (l *line) seat() {
	for t := l.next(); t != nil && l.taken+t.weight <= l.size; t = l.next() {
		c := l.parties[t.party]
		c.waiting = slices.Delete(c.waiting, 0, 1)
		if t.extra = c.hasFirst; t.extra {
			l.extra[t.weight]++
		}
		c.hasFirst, c.taken, l.taken = t.party != nobody, c.taken+t.weight, l.taken+t.weight
		c.used = max(c.used, l.level)
		l.level = c.used
		close(t.seated)
	}
}

// next returns the ticket that is to have the next place, or nil.
func (l *line) next() (next *ticket) {
	least := math.Inf(1)
	for _, c := range l.parties {
		if len(c.waiting) == 0 {
			continue
		}
		t := c.waiting[0]
		if c.hasFirst && l.extra[t.weight] >= l.size/t.weight-keptPlaces {
			continue
		}
		if used := max(c.used, l.level); used < least || used == least && t.arrival < next.arrival {
			next, least = t, used
		}
	}
	return next
}

// awaited reports whether anybody is waiting for a place to come free.
func (l *line) awaited() bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.next() != nil
}
