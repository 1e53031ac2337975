// Package night plays whole nights in simulated time, to measure how well they
// are scheduled and what an attacker can gain.
//
// The ledger, the scheduler and the referee are the real ones, and jobs are real
// runs of a toy program. Workers and the network are modelled: a run takes as
// long as the script says, and every message arrives after a fixed delay. That
// makes 40,000 jobs a matter of seconds. Package sim is the complement: it runs
// the real messaging through every kind of fault, on a few jobs.
//
// A script adds workers, submits batches and lets time pass:
//
//	n := night.New(1)
//	n.AddTrusted(8)
//	server := n.Add(night.Machine{Owner: "lab", Slots: 32})
//	n.AddMany(40, night.Machine{})
//	n.Submit(night.Batch{Name: "a", Jobs: 500, Run: 15 * time.Minute})
//	n.After(time.Hour, server.Down)
//	report, err := n.Finish(24 * time.Hour)
//
// The same seed and script give the same night.
package night

import (
	"cmp"
	"container/heap"
	"encoding/binary"
	"fmt"
	"math/rand/v2"
	"sync/atomic"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/twinstep/twinstep/internal/protocol/ledger"
	"github.com/twinstep/twinstep/internal/protocol/schedule"
	"github.com/twinstep/twinstep/internal/sandbox/builtin"
	"github.com/twinstep/twinstep/internal/testbed/ledgertest"
	ledgerpb "github.com/twinstep/twinstep/proto/twinstep/ledger"
)

const (
	// The log commits, and the leader then plans, at most this often.
	commitGap = 20 * time.Millisecond
	// All workers are connected to this node.
	node = 1
)

// A Night is a cluster and its fleet. The ledger and its store can be read
// through the table at any time.
type Night struct {
	*ledgertest.Table
	// Scheduler is nil while there is no leader.
	Scheduler *schedule.Scheduler
	// Timeouts are those of the next leader.
	Timeouts schedule.Timeouts
	// Delay is how long a message takes between a worker and the cluster.
	Delay time.Duration
	// Rand is for the script, and does not predict the scheduler's draws.
	Rand *rand.Rand
	// Now is the time since the night began.
	Now time.Duration
	// Fleet holds every worker, in the order added.
	Fleet []*Worker

	seed    uint64
	startMs int64
	events  events
	queued  uint64
	broken  error // the first promise that was

	outbox    []*ledgerpb.Command
	plannedAt time.Duration
	turnAt    time.Duration // when the leader next commits and plans

	batches []*submitted
	runTime map[string]time.Duration // at speed 1, by the digest of a job's input
	tally   tally

	checkedSteps atomic.Uint64   // that the referee took over the latest answer
	coreFreeAt   []time.Duration // when each trusted core will have done its checks
}

// New returns a cluster that has a leader, and no workers yet.
func New(seed uint64) *Night {
	n := &Night{
		Timeouts: schedule.DefaultTimeouts, Delay: 20 * time.Millisecond, Rand: rand.New(rand.NewPCG(seed, 0)),
		seed: seed, runTime: map[string]time.Duration{},
	}
	n.Table = ledgertest.NewTable(n.fail)
	n.startMs, n.Program, n.Applied = n.NowMs, builtin.Counted(ledgertest.Toy{}, &n.checkedSteps), n.applied
	n.elect()
	return n
}

func (n *Night) fail(err error) {
	if n.broken == nil {
		n.broken = fmt.Errorf("at %v: %w", n.Now, err)
	}
}

// Declare is `owner add --slots`, for an owner that has a worker.
func (n *Night) Declare(owner string, slots int) {
	n.Do(ledgertest.Command(&ledgerpb.SetOwner{Name: owner, Slots: proto.Uint32(uint32(slots))}))
}

// DeclareAll declares every owner's true size.
func (n *Night) DeclareAll() {
	slots := map[string]int{}
	for _, w := range n.Fleet {
		slots[w.Owner] += w.Slots
	}
	for _, w := range n.Fleet {
		if size, ok := slots[w.Owner]; ok && !w.trusted() {
			n.Declare(w.Owner, size)
			delete(slots, w.Owner)
		}
	}
}

// ChangeLeader ends the leader's term. Nothing is logged until another has been
// elected, after gap, and that one knows only what the ledger says.
func (n *Night) ChangeLeader(gap time.Duration) {
	n.Scheduler = nil
	n.Term++
	term := n.Term
	n.After(gap, func() {
		if n.Term == term {
			n.elect()
		}
	})
}

func (n *Night) elect() {
	var seed [32]byte
	binary.BigEndian.PutUint64(seed[:], n.seed)
	binary.BigEndian.PutUint64(seed[8:], n.Term)
	n.Scheduler, n.plannedAt = schedule.New(n.Ledger, n.Timeouts, seed), n.Now
	for _, w := range n.Fleet {
		w.report()
	}
	n.turnAt = Forever
	n.turnWithin(commitGap)
}

// post has a command logged in the leader's next turn.
func (n *Night) post(command *ledgerpb.Command) {
	n.outbox = append(n.outbox, command)
	n.turnWithin(commitGap)
}

func (n *Night) turnWithin(d time.Duration) {
	at := n.Now + d
	if at >= n.turnAt {
		return
	}
	n.turnAt = at
	n.After(d, func() {
		if n.turnAt == at && n.Scheduler != nil {
			n.turn()
		}
	})
}

// turn logs the workers' news, and then the leader's plan.
func (n *Night) turn() {
	if news := n.outbox; len(news) > 0 {
		n.outbox = nil
		n.Do(news...)
	}
	n.turnAt = Forever
	n.Scheduler.Hear(node, nil)
	for _, job := range n.Scheduler.Untimed() {
		n.Scheduler.Timed(job, time.Duration(float64(n.RunTime(job.Spec))/cmp.Or(n.tally.trustedSpeed, 1)))
	}
	plan := n.Scheduler.Plan(n.Store, n.Now-n.plannedAt, n.NowMs)
	n.plannedAt = n.Now
	if len(plan) > 0 {
		n.Do(plan...)
	}
	n.turnWithin(schedule.MaxTick)
}

// applied tells the scheduler and the workers what an entry has changed.
func (n *Night) applied(_ ledger.Entry, changes ledger.Changes) {
	if n.Scheduler != nil {
		n.Scheduler.Notice(changes)
		n.turnWithin(commitGap)
	}
	n.noteEnds()
	for _, id := range changes.Workers {
		if int(id) <= len(n.Fleet) {
			n.Fleet[id-1].sendOrders()
		}
	}
}

// Forever is longer than any night.
const Forever = 100 * 365 * 24 * time.Hour

// After has do called once d has passed.
func (n *Night) After(d time.Duration, do func()) {
	n.queued++
	heap.Push(&n.events, event{n.Now + d, n.queued, do})
}

// Every has do called each time that d has passed.
func (n *Night) Every(d time.Duration, do func()) {
	n.After(d, func() {
		do()
		n.Every(d, do)
	})
}

// Pass lets time pass.
func (n *Night) Pass(d time.Duration) { n.Until(d, func() bool { return false }) }

// Until lets time pass until done is true, and reports whether that happened
// within the limit.
func (n *Night) Until(limit time.Duration, done func() bool) bool {
	end := n.Now + limit
	for !done() {
		if len(n.events) == 0 || n.events[0].at > end {
			n.setClock(end)
			return false
		}
		e := heap.Pop(&n.events).(event)
		n.setClock(e.at)
		e.do()
	}
	return true
}

func (n *Night) setClock(now time.Duration) { n.Now, n.NowMs = now, n.startMs+now.Milliseconds() }

// Finish lets time pass until the batches submitted so far are whole. It is an
// error if that takes longer than limit, or if the ledger has broken a promise.
// The report is filled in either way.
func (n *Night) Finish(limit time.Duration) (Report, error) {
	if !n.Until(limit, func() bool { return n.tally.openBatches == 0 || n.broken != nil }) {
		return n.Report(), fmt.Errorf("%d jobs are still open after %v", len(n.OpenJobs()), limit)
	}
	return n.Report(), n.broken
}

// Err returns the first promise that the ledger has broken, if any.
func (n *Night) Err() error { return n.broken }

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
	return h[i].at < h[j].at || h[i].at == h[j].at && h[i].seq < h[j].seq
}
func (h *events) Push(e any) { *h = append(*h, e.(event)) }
func (h *events) Pop() any {
	last := (*h)[len(*h)-1]
	*h = (*h)[:len(*h)-1]
	return last
}
