package schedule

import (
	"slices"
	"time"

	"github.com/twinstep/twinstep/internal/protocol/ledger"
	"github.com/twinstep/twinstep/internal/protocol/resources"
	ledgerpb "github.com/twinstep/twinstep/proto/twinstep/ledger"
	pb "github.com/twinstep/twinstep/proto/twinstep/v1"
)

const (
	// lead is the work kept queued for each slot: enough to ride out a lost
	// message or an election. Being a time, it queues a dozen short runs, and
	// nothing behind a long one until that is nearly done.
	lead = 2 * time.Second

	// Bounds on what is queued, whatever speed a worker claims.
	maxDepthPerSlot = 64
	maxAheadInFleet = 20_000

	// A young batch gets this many places at the front of a full queue: one to
	// run next, and one to follow it while the grant after that is on its way.
	urgentPerSlot = 2

	// How often a run may go back to an earlier step and keep its lease.
	maxRewinds = 16

	// MaxSlots is the most that one worker may offer.
	MaxSlots = 1024
)

// A worker is what the leader has seen of a worker.
type machine struct {
	id      uint32
	node    uint32 // that it is connected to; 0 until this leader hears of it
	present bool
	hungUp  bool
	heardAt time.Duration
	metAt   time.Duration // by this leader
	// It is out of touch through our doing, and has until then to come back.
	excusedUntil time.Duration

	slots    int
	capacity *pb.Capacity

	paces      map[string]*pace // by program
	learnedTo  uint64           // the last attempt that paces took in
	watches    map[uint64]*watch
	restUntil  time.Duration
	lateRounds int // at the last sweep

	// From the last forecast, and the grants planned since.
	queued, urgent int
	cover          time.Duration // slot time within the lead that is spoken for
	front          time.Duration // the part of that which a new urgent attempt would wait for
	used           resources.Usage

	stale, listed bool // in staleMachines; in hungry
}

// A watch is what the leader has seen of one attempt.
type watch struct {
	seenAt time.Duration // first, by this leader
	// since is when it last advanced, reached a slot, or was asked a question.
	since   time.Duration
	serial  uint32
	slack   time.Duration // the most that it has been allowed for a slow fleet
	excused time.Duration // for preparing
	// began is when it was first seen, started running or was asked, whatever it has said since.
	began time.Duration

	started bool
	rewinds int
	step    uint64
	ran     time.Duration // up to that step

	left time.Duration // of its own work, at the last forecast
	due  time.Duration // when it should commit
	turn time.Duration // how much of that is a wait for its turn among batches, at the last sweep
}

func (d *Scheduler) machine(id uint32) *machine {
	for len(d.machines) < int(id) {
		d.machines = append(d.machines, &machine{id: uint32(len(d.machines) + 1), slots: 1, excusedUntil: findingUs})
	}
	return d.machines[id-1]
}

func (d *Scheduler) watch(m *machine, attempt uint64) *watch {
	if m.watches[attempt] == nil {
		if m.watches == nil {
			m.watches = map[uint64]*watch{}
		}
		m.watches[attempt] = &watch{seenAt: d.now, since: d.now, began: d.now}
	}
	return m.watches[attempt]
}

func (d *Scheduler) markStale(m *machine) {
	if !m.stale {
		m.stale = true
		d.staleMachines = append(d.staleMachines, m)
	}
}

// Hear takes in what a node has heard from its workers. A node calls in even
// with nothing to tell, to show that it is alive.
func (d *Scheduler) Hear(node uint32, heartbeats []*ledgerpb.Heartbeat) {
	d.nodeHeard[node] = d.now
	for _, p := range heartbeats {
		if d.ledger.Worker(p.Worker) == nil {
			continue
		}
		m := d.machine(p.Worker)
		if p.Gone {
			if m.node == node { // or it has moved already
				m.present, m.hungUp = false, true
			}
			continue
		}
		if m.node == 0 {
			m.metAt = d.now
		}
		if d.now < m.excusedUntil {
			m.excusedUntil = d.now
			for _, w := range m.watches {
				w.since = d.now
			}
		}
		m.node, m.present, m.hungUp, m.heardAt = node, true, false, d.now
		m.slots = int(min(max(p.Capacity.GetSlots(), 1), MaxSlots))
		m.capacity = p.Capacity
		d.hearPreparing(m, p)
		for _, progress := range p.Progress {
			d.hearProgress(m, progress)
		}
		for _, attempt := range p.Answering {
			if w := m.watches[attempt]; w != nil {
				w.since = d.now
			}
		}
		d.hearAnswering(m, p)
		d.markStale(m)
	}
}

// hearProgress renews a lease only if the step has moved. It may move back,
// when a restarted worker resumes from a checkpoint, but not for ever.
func (d *Scheduler) hearProgress(m *machine, p *pb.Progress) {
	h, ok := d.ledger.Attempt(p.Attempt)
	if !ok || h.Worker != m.id || h.State != ledger.Granted {
		return
	}
	w, step := d.watch(m, p.Attempt), min(p.Step, h.Job.Spec.Steps)
	if !w.started {
		w.began = d.now
	}
	if step < w.step {
		w.rewinds++
	}
	if !w.started || step > w.step || step < w.step && w.rewinds <= maxRewinds {
		w.started, w.step, w.since = true, step, d.now
		w.ran = time.Duration(min(p.RunUs, uint64(longest/time.Microsecond))) * time.Microsecond
	}
}

// forecast works out when each of a worker's attempts should commit, and
// whether it should have another. It returns them in the order they will run.
func (d *Scheduler) forecast(m *machine) []ledger.Held {
	m.stale = false
	queue := d.ledger.Worker(m.id).Queue()
	d.queued += len(queue) - m.queued
	m.queued, m.urgent, m.cover, m.front = 0, 0, 0, 0
	m.measure(d.ledger.Worker(m.id))

	started := 0
	for i, h := range queue {
		if d.watch(m, h.Id).started {
			copy(queue[started+1:], queue[started:i])
			queue[started] = h
			started++
		}
	}
	freeIn := make([]time.Duration, min(m.slots, len(queue))) // by slot
	for i, h := range queue {
		w := m.watches[h.Id]
		if i >= m.slots && !w.started && m.present {
			w.since = d.now // waiting for a slot is no lack of progress
		}
		w.left = d.timeLeft(m, h.Job.Spec, w)
		slot := i
		if i >= len(freeIn) {
			slot = slices.Index(freeIn, slices.Min(freeIn))
		}
		freeIn[slot] += w.left
		w.due = d.now + freeIn[slot]
		m.add(w.left, h.Urgent, w.started)
	}
	if !m.listed && d.wants(m) {
		m.listed = true
		d.hungry = append(d.hungry, m)
	}
	return queue
}

// add counts an attempt that has this long left to run.
func (m *machine) add(left time.Duration, urgent, started bool) {
	m.queued++
	m.cover += min(left, lead)
	if urgent {
		m.urgent++
	}
	if urgent || started {
		m.front += min(left, lead)
	}
}

// working reports whether a worker is online, and neither draining nor kept from work.
func (d *Scheduler) working(m *machine) bool {
	return m.present && !m.capacity.GetDraining() && d.ledger.MayWork(d.ledger.Worker(m.id))
}

// wants reports whether a worker should be given another attempt now, by any batch.
func (d *Scheduler) wants(m *machine) bool { return d.takes(m, d.youngWork) }

// takes reports whether a worker has a place for an attempt, which may be of a young batch.
func (d *Scheduler) takes(m *machine, young bool) bool {
	w, leads := d.ledger.Worker(m.id), time.Duration(m.slots)*lead
	switch {
	case !d.working(m) || m.lateRounds >= maxLateRounds:
		return false
	case w.Suspect():
		return m.queued == 0 && d.now >= m.restUntil
	case m.queued < m.slots:
		return true
	case m.paces == nil && m.queued >= 2*m.slots && (m.cover >= helping || m.queued >= maxHelping):
		return false // it has yet to show that it finishes anything
	case d.queued >= d.slots+maxAheadInFleet:
		return false
	}
	return m.cover < leads && m.queued < m.slots*maxDepthPerSlot ||
		young && !w.Trusted && m.front < leads && m.urgent < m.slots*urgentPerSlot
}

// rest returns how long a suspect worker waits between attempts: from one run
// time, growing with the square of its suspicion.
func rest(w *ledger.Worker, run time.Duration) time.Duration {
	over := time.Duration(w.Doubt()-ledger.SuspectMilli)/1000 + 1
	return min(max(run, 100*time.Millisecond), time.Hour) * over * over
}
