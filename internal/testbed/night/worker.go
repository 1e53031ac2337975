package night

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"github.com/twinstep/twinstep/internal/protocol/ledger"
	"github.com/twinstep/twinstep/internal/testbed/ledgertest"
	ledgerpb "github.com/twinstep/twinstep/proto/twinstep/ledger"
	pb "github.com/twinstep/twinstep/proto/twinstep/v1"
)

// A real worker reports this often: the younger its youngest run, the more often.
const minBeat, maxBeat = time.Second, 4 * time.Second

// A Machine describes a worker. The zero Machine is an honest one with one slot
// and an owner of its own.
type Machine struct {
	Owner string
	// Slots is how many runs it really makes at a time, and Claims how many it
	// says, if that differs.
	Slots, Claims int
	// At Speed 2 a run takes half of its batch's time.
	Speed float64
	// Hostile workers add nothing to the ideal, and may be timed out without remark.
	Hostile bool
	Behaviour
}

// A Behaviour is how a worker departs from the honest one. Any hook may be nil.
type Behaviour struct {
	// Granted is called when the worker learns of an attempt.
	Granted func(*Run)
	// Finishing is called when a run's time is up, just before it commits. If it
	// raises Takes, it is called again when that is up.
	Finishing func(*Run)
	// Reporting may change a heartbeat before it is sent.
	Reporting func(*Worker, *ledgerpb.Heartbeat)
}

// A Worker is a machine that has enrolled.
type Worker struct {
	Machine
	// Record is what the ledger says of it.
	Record *ledger.Worker
	// Runs are the attempts that it holds, in the order that it learned of them.
	Runs []*Run
	// Finished counts the runs that it has committed.
	Finished int

	night   *Night
	up      bool
	life    int           // how often it has gone down, which voids its timers
	upSince time.Duration // and so what it was granted since then was not interrupted
	queue   []uint64      // of its latest orders
	beatAt  time.Duration
}

// Add enrols a worker, which is online and admitted at once.
func (n *Night) Add(m Machine) *Worker {
	id := len(n.Fleet) + 1
	m.Owner, m.Slots, m.Speed = cmp.Or(m.Owner, fmt.Sprint("owner", id)), cmp.Or(m.Slots, 1), cmp.Or(m.Speed, 1)
	w := &Worker{Machine: m, night: n}
	w.Record = n.Worker(n.Seat(m.Owner, fmt.Sprint("w", id), ledgertest.Player{Kind: ledgertest.Honest}))
	n.Fleet = append(n.Fleet, w)
	w.Up()
	return w
}

// AddMany adds workers that are alike. If m names no owner, each has its own.
func (n *Night) AddMany(count int, m Machine) (workers []*Worker) {
	for range count {
		workers = append(workers, n.Add(m))
	}
	return workers
}

// AddTrusted adds the coordinators' own cores, for replays and for checks.
func (n *Night) AddTrusted(cores int) *Worker {
	return n.Add(Machine{Owner: ledger.Referee, Slots: cores})
}

// Night returns the night that w takes part in.
func (w *Worker) Night() *Night { return w.night }

// IsUp reports whether w is online.
func (w *Worker) IsUp() bool { return w.up }

func (w *Worker) trusted() bool { return w.Owner == ledger.Referee }

func (w *Worker) suspended() bool { return w.night.Owner(w.Owner).Suspended }

// Up brings a worker back. It resumes the runs that it still holds.
func (w *Worker) Up() {
	if w.up {
		return
	}
	w.up, w.upSince, w.beatAt = true, w.night.Now, Forever
	w.night.tally.changeCapacity(w, +1)
	w.sendOrders()
	w.report()
}

// Down cuts a worker's power: it stops, and says nothing.
func (w *Worker) Down() {
	if !w.up {
		return
	}
	for _, r := range w.Runs {
		r.pause()
		r.answered = 0
	}
	w.up = false
	w.life++
	w.night.tally.changeCapacity(w, -1)
}

// HangUp is Down, except that the cluster sees the connection close.
func (w *Worker) HangUp() {
	w.Down()
	w.night.hear(&ledgerpb.Heartbeat{Worker: w.Record.Id, Gone: true})
}

// Rename has a worker hang up, and enrol under a fresh name. A suspended owner
// may enrol none, so its worker stays as it is.
func (w *Worker) Rename() *Worker {
	if w.suspended() {
		return w
	}
	w.HangUp()
	return w.night.Add(w.Machine)
}

// later calls do after d, unless the worker has gone down meanwhile.
func (w *Worker) later(d time.Duration, do func()) {
	life := w.life
	w.night.After(d, func() {
		if w.life == life {
			do()
		}
	})
}

// send has a command reach the cluster.
func (w *Worker) send(command *ledgerpb.Command) {
	w.night.After(w.night.Delay, func() { w.night.post(command) })
}

// sendOrders tells a worker how its attempts stand in the ledger now.
func (w *Worker) sendOrders() {
	if !w.up {
		return
	}
	held, queue := slices.Clone(w.Record.Held), w.Record.Queue()
	w.later(w.night.Delay, func() { w.obey(held, queue) })
}

func (w *Worker) obey(held, queue []ledger.Held) {
	known := make(map[uint64]bool, len(w.Runs))
	w.Runs = slices.DeleteFunc(w.Runs, func(r *Run) bool {
		_, known[r.Id] = slices.BinarySearchFunc(held, r.Id, func(h ledger.Held, id uint64) int { return cmp.Compare(h.Id, id) })
		if !known[r.Id] {
			r.drop()
		}
		return !known[r.Id]
	})
	w.queue = w.queue[:0]
	for _, h := range queue {
		w.queue = append(w.queue, h.Id)
		if !known[h.Id] && w.up {
			w.receive(h)
		}
	}
	if !w.up {
		return // its behaviour had it leave
	}
	for _, r := range w.Runs {
		r.answer()
	}
	w.fillSlots()
}

// fillSlots starts queued runs: those that were interrupted, and then the rest
// in the order given.
func (w *Worker) fillSlots() {
	free := w.Slots
	var waiting []*Run
	for _, r := range w.Runs {
		switch {
		case r.running && !r.Slotless:
			free--
		case !r.running && !r.ended && !r.Parked:
			waiting = append(waiting, r)
		}
	}
	slices.SortStableFunc(waiting, func(a, b *Run) int {
		return cmp.Or(cmp.Compare(b.ran, a.ran), cmp.Compare(slices.Index(w.queue, a.Id), slices.Index(w.queue, b.Id)))
	})
	for _, r := range waiting {
		if !r.Slotless {
			if free <= 0 {
				continue
			}
			free--
		}
		r.start()
		w.reportWithin(2 * w.night.Delay)
	}
}

func (w *Worker) reportWithin(d time.Duration) {
	at := w.night.Now + d
	if at >= w.beatAt {
		return
	}
	w.beatAt = at
	w.later(d, func() {
		if w.beatAt == at {
			w.report()
		}
	})
}

// report sends a heartbeat.
func (w *Worker) report() {
	if !w.up {
		return
	}
	now, beat := w.night.Now, maxBeat
	p := &ledgerpb.Heartbeat{
		Worker: w.Record.Id, Capacity: &pb.Capacity{Slots: uint32(cmp.Or(w.Claims, w.Slots))},
		Progress: make([]*pb.Progress, 0, w.Slots),
	}
	for _, r := range w.Runs {
		if r.running {
			p.Progress = append(p.Progress, r.progress())
			beat = min(beat, max(minBeat, (now-r.since)/8))
		}
		if r.Question != nil {
			beat = minBeat
		}
		if now < r.examinedAt {
			p.Answering = append(p.Answering, r.Id)
		}
	}
	w.beatAt = Forever
	w.reportWithin(beat)
	if w.Reporting != nil {
		w.Reporting(w, p)
	}
	if w.up {
		w.night.hear(p)
	}
}

func (n *Night) hear(p *ledgerpb.Heartbeat) {
	if n.Scheduler != nil {
		n.Scheduler.Hear(node, []*ledgerpb.Heartbeat{p})
	}
}
