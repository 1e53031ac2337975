package sim

import (
	"cmp"
	"encoding/binary"
	"fmt"
	"slices"
	"time"

	"github.com/twinstep/twinstep/internal/protocol/ledger"
	"github.com/twinstep/twinstep/internal/protocol/messaging/nodeside"
	"github.com/twinstep/twinstep/internal/protocol/schedule"
	"github.com/twinstep/twinstep/internal/protocol/view"
	"github.com/twinstep/twinstep/internal/testbed/ledgertest"
	ledgerpb "github.com/twinstep/twinstep/proto/twinstep/ledger"
)

// A node repeats the wiring of package coordinator, at about its pace.
const (
	proposalGap       = 20 * time.Millisecond
	relayGap          = 50 * time.Millisecond
	relayAtLeast      = 400 * time.Millisecond
	outOfTouchTimeout = 2 * time.Second
)

// A node is a coordinator: a replica, the conversations of its workers, and a
// scheduler for as long as it believes that it leads.
type node struct {
	process
	id      uint32
	replays *Worker // its own cores, which also do the referee's work

	disk, backup nodeDisk
	cutAt        time.Duration // from the other nodes
	cutUntil     time.Duration
	stalledUntil time.Duration // its replica applies nothing, though it is in touch

	nodeMemory
}

type nodeDisk struct {
	store   *Store
	applied int
}

func (d nodeDisk) clone() nodeDisk { return nodeDisk{d.store.clone(), d.applied} }

// nodeMemory is what a crash takes.
type nodeMemory struct {
	ledger  *ledger.Ledger
	waiters []waiter
	waves   *nodeside.Waves
	// The leader's latest list, and when that was made.
	outOfTime   []uint32
	offers      map[uint32][]*ledgerpb.Offer // by node
	outOfTimeAt time.Duration
	streams     []*stream // by worker, and nil for those that are elsewhere

	outbox     []*ledgerpb.Command
	draining   bool
	heartbeats []*ledgerpb.Heartbeat
	toldTerm   uint64

	term      uint64
	scheduler *schedule.Scheduler
	proposing bool
	plannedAt time.Duration
	timing    map[*view.Job]bool

	hasSearched bool
	coreFreeAt []time.Duration // when each core will have done its checks

	applyAlarm, relayAlarm, planAlarm, wavesAlarm alarm
}

type waiter struct {
	index int
	do    func()
}

func (n *Night) addNode() *node {
	id := len(n.nodes) + 1
	n.nodes = append(n.nodes, &node{process: n.newProcess(fmt.Sprint("node-", id)), id: uint32(id)})
	return n.nodes[id-1]
}

// sharesLedger reports whether the node has no disk, and reads the log's own ledger. Such a node
// never lags, and a large night costs half as much.
func (n *node) sharesLedger() bool { return n.disk.store == nil }

func (n *node) store() *Store { return cmp.Or(n.disk.store, n.Store) }

// open returns the streams that it has now.
func (n *node) open() []*stream {
	return slices.DeleteFunc(slices.Clone(n.streams), func(s *stream) bool { return s == nil })
}

func (n *node) start() {
	n.tell("%s starts at entry %d", n.name, n.disk.applied)
	n.up = true
	n.nodeMemory = nodeMemory{ledger: n.log.ledger, waves: new(nodeside.Waves), timing: map[*view.Job]bool{}}
	if !n.sharesLedger() {
		n.ledger = ledger.Load(n.disk.store)
	}
	n.follow()
	n.relay()
	n.giveTurns()
	if n.replays != nil {
		n.replays.Up()
	}
}

func (n *node) crash() {
	n.tell("%s crashes", n.name)
	n.die()
	n.replays.crash(0.5, n.chance(0.7))
	for _, s := range n.open() {
		s.node = nil
		if n.chance(0.7) { // or else it lost power, and says nothing
			s.hangUpOnWorker()
		}
	}
	if n.log.leader == n {
		n.log.depose(n.election())
	}
}

func (n *node) inTouch() bool { return n.log.leader != nil && n.now >= n.cutUntil }

// follow has the replica apply what it lacks, a few entries at a time.
func (n *node) follow() {
	if !n.up || n.disk.applied == n.log.length {
		return
	}
	wait := max(n.stalledUntil-n.now, n.cutUntil-n.now, 0) + n.upTo(n.weather.logLatency)
	n.ringBy(&n.applyAlarm, wait, func() {
		for left := 1 + n.rand.IntN(8); left > 0 && n.disk.applied < n.log.length && n.now >= max(n.stalledUntil, n.cutUntil); left-- {
			n.applyNext()
		}
		n.follow()
	})
}

func (n *node) applyNext() {
	e := n.log.entries[n.disk.applied]
	changes, writes := apply(n.ledger, n.disk.store, e.Entry)
	if writes != e.writes {
		n.fail(fmt.Errorf("%s parted from the other replicas at entry %d", n.name, n.disk.applied))
	}
	n.notice(changes)
}

// notice passes on what the next entry has changed.
func (n *node) notice(changes ledger.Changes) {
	n.disk.applied++
	for _, id := range changes.Workers {
		if s := n.streamOf(id); s != nil {
			n.ringBy(&s.alarm, 0, s.order)
		}
	}
	if n.scheduler != nil {
		n.scheduler.Notice(changes)
		n.ringBy(&n.planAlarm, proposalGap/4, n.plan)
	}
	n.waiters = slices.DeleteFunc(n.waiters, func(w waiter) bool {
		if w.index <= n.disk.applied {
			n.later(0, w.do)
		}
		return w.index <= n.disk.applied
	})
}

func (n *node) whenApplied(index int, do func()) {
	if index <= n.disk.applied {
		n.later(0, do)
	} else {
		n.waiters = append(n.waiters, waiter{index, do})
	}
}

// post sees to it that workers' news is logged, unless the node dies first.
func (n *node) post(commands ...*ledgerpb.Command) {
	n.outbox = append(n.outbox, commands...)
	if n.draining || len(n.outbox) == 0 {
		return
	}
	n.draining = true
	taken := slices.Clone(n.outbox)
	n.log.propose(n, 0, taken, func(ok bool) {
		if ok {
			n.outbox = n.outbox[len(taken):]
		}
		n.later(proposalGap, func() {
			n.draining = false
			n.post()
		})
	})
}

func (n *node) addHeartbeat(p *ledgerpb.Heartbeat) {
	if p != nil {
		n.heartbeats = append(n.heartbeats, p)
		n.ringBy(&n.relayAlarm, relayGap, n.relay)
	}
}

// relay passes heartbeats to the leader. A node that has been without one for long
// sends its workers elsewhere.
func (n *node) relay() {
	defer n.ringBy(&n.relayAlarm, relayAtLeast, n.relay)
	if !n.inTouch() {
		if n.log.leader == nil && n.now-n.log.leaderlessAt > outOfTouchTimeout || n.now < n.cutUntil && n.now-n.cutAt > outOfTouchTimeout {
			for _, s := range n.open() {
				s.dismiss()
			}
		}
		return
	}
	if n.toldTerm != n.log.term {
		for _, s := range n.open() {
			n.addHeartbeat(s.heartbeat)
		}
	}
	heartbeats, leader := n.heartbeats, n.log.leader
	n.heartbeats, n.toldTerm = nil, n.log.term
	leader.later(n.upTo(n.weather.logLatency), func() {
		if leader.scheduler == nil {
			n.toldTerm = 0
			return
		}
		leader.scheduler.Hear(n.id, heartbeats)
		n.outOfTime, n.offers = leader.outOfTime, leader.offers
	})
}

func (n *node) lead(term uint64) {
	var seed [32]byte
	binary.BigEndian.PutUint64(seed[:], n.rand.Uint64())
	n.term, n.scheduler, n.plannedAt = term, schedule.New(n.ledger, schedule.DefaultTimeouts, seed), n.now
	n.plan()
}

func (n *node) resign(term uint64) {
	if n.term == term {
		n.scheduler = nil
	}
}

func (n *node) plan() {
	if n.scheduler == nil || n.proposing {
		return
	}
	untimed := n.scheduler.Untimed()
	slices.SortFunc(untimed, func(a, b *view.Job) int {
		return cmp.Or(cmp.Compare(a.Batch, b.Batch), cmp.Compare(a.Index, b.Index))
	})
	for _, job := range untimed {
		n.time(job)
	}
	plan := n.scheduler.Plan(n.store(), n.now-n.plannedAt, n.clock().UnixMilli())
	if n.plannedAt = n.now; n.now-n.outOfTimeAt >= schedule.OutOfTimeInterval {
		n.outOfTime, n.offers, n.outOfTimeAt = n.scheduler.OutOfTime(n.store()), n.scheduler.Offers(), n.now
	}
	for _, id := range n.scheduler.Forgotten() {
		n.fail(fmt.Errorf("%s: %s", schedule.ForgottenJob, ledgertest.Describe(n.ledger.Job(id))))
	}
	if len(plan) == 0 {
		n.ringBy(&n.planAlarm, schedule.MaxTick, n.plan)
		return
	}
	n.proposing = true
	n.log.propose(n, n.term, plan, func(bool) {
		n.proposing = false
		n.ringBy(&n.planAlarm, proposalGap, n.plan)
	})
}
