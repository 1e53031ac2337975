// Package sim runs a whole cluster, its fleet and a night of faults in one
// goroutine, from one seed.
//
// The ledger, the referee, the scheduler, the conversations and the workers' agendas
// are the real ones. What is simulated is what they leave to their callers:
// time, the network, disks, and the log. The log is taken to keep Raft's
// promise and no more. Entries have one order, but a proposal may be lost,
// logged late, logged twice, or logged and reported lost, and a replica may be
// any distance behind.
//
// Each seed draws its own fleet, and its own few kinds of fault, since faults
// that all strike at once hide each other. The faults stop after a while, and
// then every job must end. [Run] with the same seed does exactly the same again.
// [Siege] draws nights of another kind, with attacks on the scheduler.
package sim

import (
	"cmp"
	"container/heap"
	"fmt"
	"io"
	"math/rand/v2"
	"runtime/debug"
	"time"

	"github.com/twinstep/twinstep/internal/protocol/messaging/nodeside"
	"github.com/twinstep/twinstep/internal/testbed/ledgertest"
)

// grace is how long the jobs may take once the faults have stopped. It allows
// for a few waits on a program that has never been timed.
const grace = 30 * time.Minute

var epoch = time.Date(2030, 1, 1, 0, 0, 0, 0, time.UTC)

// A Tally counts what happened in a run, by name, to show what it exercised.
type Tally map[string]int

// Run simulates one night, and returns the first thing that went wrong. If
// story is not nil, it tells what happens as it goes.
func Run(seed uint64, story io.Writer) (Tally, error) {
	return simulate(seed, story, (*world).populate)
}

func simulate(seed uint64, story io.Writer, populate func(*world)) (tally Tally, err error) {
	w := &world{
		rand: rand.New(rand.NewPCG(seed, 0)), story: story, tally: Tally{}, auditor: ledgertest.NewAuditor(),
		grace: grace, maxEntries: maxEntries,
	}
	defer func() {
		if cause := recover(); cause != nil {
			w.fail(fmt.Errorf("panic: %v\n%s", cause, debug.Stack()))
		}
		tally, err = w.tally, w.err
	}()
	populate(w)
	for w.err == nil && !w.over() {
		e := heap.Pop(&w.events).(event)
		w.now = e.at
		e.do()
		if w.now > w.weather.lasts+w.grace {
			w.fail(fmt.Errorf("the night outlasted its faults: %v", w.auditor.Close(w.log.ledger, w.log.store)))
		}
	}
	w.checkEnd()
	return
}

type world struct {
	rand   *rand.Rand
	now    time.Duration
	events events
	queued uint64

	weather weather
	log     *log
	nodes   []*node
	workers []*worker
	tests   []nodeside.Test

	unsubmitted int // batches

	// The night must end within these.
	grace      time.Duration
	maxEntries int

	auditor *ledgertest.Auditor
	story   io.Writer
	tally   Tally
	err     error
}

func (w *world) fail(err error) {
	if w.err == nil && err != nil {
		w.err = fmt.Errorf("at %v: %w", w.now, err)
	}
}

func (w *world) tell(format string, args ...any) {
	if w.story != nil {
		fmt.Fprintf(w.story, "%9.3f %s\n", w.now.Seconds(), fmt.Sprintf(format, args...))
	}
}

func (w *world) chance(p float64) bool { return w.rand.Float64() < p }

// upTo returns a random time below d.
func (w *world) upTo(d time.Duration) time.Duration { return time.Duration(w.rand.Int64N(int64(d))) }

func pick[T any](w *world, items ...T) T { return items[w.rand.IntN(len(items))] }

func (w *world) after(d time.Duration, do func()) {
	w.queued++
	heap.Push(&w.events, event{w.now + max(d, 0), w.queued, do})
}

// A process is something that can be paused and killed.
type process struct {
	*world
	name        string
	up          bool
	life        int
	pausedUntil time.Duration
	skew        time.Duration // of its clock
}

// later runs do after d, or when a pause ends. It never does if the process
// dies first.
func (p *process) later(d time.Duration, do func()) {
	life := p.life
	p.after(d, func() {
		switch {
		case !p.up || p.life != life:
		case p.now < p.pausedUntil:
			p.later(p.pausedUntil-p.now, do)
		default:
			do()
		}
	})
}

func (p *process) clock() time.Time { return epoch.Add(p.now + p.skew) }

func (p *process) pause(d time.Duration) { p.pausedUntil = max(p.pausedUntil, p.now+d) }

func (p *process) die() { p.up, p.life, p.pausedUntil = false, p.life+1, 0 }

// An alarm is a timer that can be reset.
type alarm struct {
	set bool
	at  time.Duration
}

// ringBy makes sure that do runs within d. It may run early, for an earlier call.
func (p *process) ringBy(a *alarm, d time.Duration, do func()) {
	at := p.now + max(d, 0)
	if a.set && a.at <= at {
		return
	}
	*a = alarm{true, at}
	p.later(d, func() {
		if a.set && a.at == at {
			a.set = false
			do()
		}
	})
}

type event struct {
	at  time.Duration
	seq uint64
	do  func()
}

// events is a heap, earliest first.
type events []event

func (h events) Len() int      { return len(h) }
func (h events) Swap(i, j int) { h[i], h[j] = h[j], h[i] }
func (h events) Less(i, j int) bool {
	return cmp.Or(cmp.Compare(h[i].at, h[j].at), cmp.Compare(h[i].seq, h[j].seq)) < 0
}
func (h *events) Push(e any) { *h = append(*h, e.(event)) }
func (h *events) Pop() any {
	last := (*h)[len(*h)-1]
	*h = (*h)[:len(*h)-1]
	return last
}
