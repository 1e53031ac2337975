// Package schedule decides who runs what next, and when to stop waiting.
//
// Only the leader has a Scheduler, and all that it knows is soft state: a new
// leader starts a new one from the ledger, with every timeout afresh. That is
// why time without a leader never counts against a worker. Its decisions are
// mere proposals, which the ledger checks again, so a mistake here can waste
// time but cannot accept a result or blame anyone.
//
// A batch's work waits in a queue (queue.go), and goes to the workers that have
// a place for it (feed.go, machine.go). A sweep times out what has stalled
// (sweep.go). The end of a batch waits for no timeout: it races slow runs (tail.go),
// and goes round late answers (bypass.go).
//
// The caller alternates: Plan, have the commands applied, Plan again.
package schedule

import (
	"math/rand/v2"
	"slices"
	"time"

	"github.com/twinstep/twinstep/internal/protocol/ledger"
	ledgerpb "github.com/twinstep/twinstep/proto/twinstep/ledger"
)

// Timeouts is how long the leader waits on the shortest of jobs. It waits
// longer in proportion to a job's measured run time.
type Timeouts struct {
	// For a running attempt to make progress.
	Progress time.Duration
	// For the answer to a question.
	Answer time.Duration
}

// DefaultTimeouts outlasts a starved worker on a link that loses a fifth of its
// messages. It can be generous because the end of a batch does not wait for it.
var DefaultTimeouts = Timeouts{Progress: 10 * time.Second, Answer: 30 * time.Second}

// hiccup is what a lost message or two may cost, which is no reason for another
// run. It is longer on links for which the operator has raised the timeout.
func (p Timeouts) hiccup() time.Duration {
	const usual = 400 * time.Millisecond
	return max(usual, p.Answer/(DefaultTimeouts.Answer/usual))
}

// lateRound is when a side of a dispute is late. Only a replay can bypass one, so
// it gets a few more tries than a hiccup allows.
func (p Timeouts) lateRound() time.Duration {
	const usual = time.Second
	return p.Answer / (DefaultTimeouts.Answer / usual)
}

const (
	// MaxTick is the most that one Plan advances the scheduler's clock. If the
	// leader is paused or overloaded, its timeouts slow down with it.
	MaxTick = 200 * time.Millisecond

	// maxCommands bounds a plan, and so an entry of the log.
	maxCommands = 4096
)

// A Scheduler is not safe for concurrent use.
type Scheduler struct {
	ledger   *ledger.Ledger
	timeouts Timeouts
	rand     *rand.Rand
	now      time.Duration // since this leader took over, less its own pauses
	sweptAt  time.Duration
	swept    int           // attempts that the last sweep visited
	rushedAt time.Duration // when someone was last found waiting for the log

	inherited uint64 // attempts below this were granted by an earlier leader

	machines  []*machine               // by worker id, from 1
	nodeHeard map[uint32]time.Duration // when each node last relayed
	typical   map[string]*median       // the fleet's median pace, by program
	lag       median                   // how long answers take, in nanoseconds
	slots     int                      // of present, untrusted workers
	queued    int                      // attempts granted and not committed
	hungry    []*machine

	queues  map[uint32]*queue // by batch
	replays pool              // jobs that wait for a trusted worker
	detours int               // of this sweep, with the replays that were waiting
	virtual time.Duration     // the clock of fair queueing

	youngWork bool // a young batch has runs to give, in this plan

	staleJobs     []*ledgerpb.Job
	staleMachines []*machine
	plan          []*ledgerpb.Command
}

// New returns a scheduler for l. Workers must not be able to guess the seed.
func New(l *ledger.Ledger, timeouts Timeouts, seed [32]byte) *Scheduler {
	d := &Scheduler{
		ledger: l, inherited: l.Horizon(), timeouts: timeouts, rand: rand.New(rand.NewChaCha8(seed)),
		nodeHeard: map[uint32]time.Duration{}, typical: map[string]*median{}, queues: map[uint32]*queue{},
	}
	for _, id := range l.OpenJobs() {
		d.staleJobs = append(d.staleJobs, l.Job(id))
	}
	return d
}

// Notice takes note of what an entry of the log changed.
func (d *Scheduler) Notice(changes ledger.Changes) {
	d.staleJobs = append(d.staleJobs, changes.Jobs...)
	for _, id := range changes.Workers {
		d.markStale(d.machine(id))
	}
}

// Plan returns the commands that are due. elapsed is the time since the last
// call, and wallMs serves only to notice abandoned submissions.
func (d *Scheduler) Plan(store ledger.Reader, elapsed time.Duration, wallMs int64) []*ledgerpb.Command {
	d.now += min(elapsed, MaxTick)
	d.plan = nil
	queues := d.openQueues(store, elapsed, wallMs)

	for _, job := range d.staleJobs {
		d.learnFrom(job)
		d.learnLag(job)
		d.file(job)
	}
	d.staleJobs = nil

	d.youngWork = slices.ContainsFunc(queues, func(q *queue) bool { return d.young(q) && !q.batch.Audit && q.unrun() })
	if d.now-d.sweptAt >= d.sweepInterval(queues) {
		d.sweep(queues)
	}
	for _, m := range d.staleMachines {
		d.forecast(m)
	}
	d.staleMachines = d.staleMachines[:0]

	d.noteRush(queues)
	d.feed(store, queues)
	return d.plan
}

func (d *Scheduler) propose(c *ledgerpb.Command) { d.plan = append(d.plan, c) }

func (d *Scheduler) full() bool { return len(d.plan) >= maxCommands }

// Present returns the slots of each worker that is in touch, by id.
func (d *Scheduler) Present() map[uint32]uint32 {
	present := map[uint32]uint32{}
	for _, m := range d.machines {
		if m.present {
			present[m.id] = uint32(m.slots)
		}
	}
	return present
}
