// Package sim runs a whole cluster and its fleet in one goroutine, in simulated time.
//
// The ledger, the referee, the scheduler, the estimator of run times, the conversations
// and the workers' planners are the real ones, and jobs are real runs of a toy program.
// What is simulated is what they leave to their callers: time, the network, disks, cores
// and the log. The log is taken to keep Raft's promise and no more. Entries have one
// order, but a proposal may be lost, logged late, logged twice, or logged and reported
// lost, and a replica may be any distance behind.
//
// [Run] and [Siege] draw a small night from a seed, with every kind of fault. [New] begins
// a night for a script to fill, which measures how well it is scheduled and what an
// attacker gains:
//
//	n := sim.New(1)
//	n.AddTrusted(8)
//	server := n.Add(sim.Machine{Owner: "lab", Slots: 32})
//	n.AddMany(40, sim.Machine{})
//	n.Submit(sim.Batch{Name: "a", Jobs: 500, Run: 15 * time.Minute})
//	n.After(time.Hour, server.Down)
//	report, err := n.Finish(24 * time.Hour)
//
// Either way, the promises are checked at every entry of the log, and the same seed gives
// exactly the same night. The attacks are those of package gang.
package sim

import (
	"fmt"
	"io"
	"math/rand/v2"
	"runtime/debug"
	"time"

	"github.com/twinstep/twinstep/internal/protocol/ledger"
	"github.com/twinstep/twinstep/internal/protocol/messaging/nodeside"
	"github.com/twinstep/twinstep/internal/protocol/schedule"
	"github.com/twinstep/twinstep/internal/testbed/gang"
	"github.com/twinstep/twinstep/internal/testbed/ledgertest"
)

var epoch = time.Date(2030, 1, 1, 0, 0, 0, 0, time.UTC)

// Forever is longer than any night.
const Forever = gang.Forever

// A Night is a cluster and its fleet.
type Night struct {
	// TrustedSlots, if set, replaces the 24 that AddLabFleet adds.
	TrustedSlots int
	// RoutineReports, if set, is the time between the reports of a worker with no news, in place of four seconds. A large
	// night is then played much faster, and the leader knows less. See journal/critical-jobs.md.
	RoutineReports time.Duration
	Memory         Memory
	// EntryPerCommand logs each command by itself. That is the worst case for whatever the ledger does once for each entry.
	EntryPerCommand bool

	// Rand is for the script. Nothing else draws from it, so two nights of one
	// seed can have the same fleet whatever happens in them.
	Rand *rand.Rand
	// Fleet holds every worker but the trusted ones, in the order added.
	Fleet []*Worker
	// Store is that of [Night.Ledger].
	Store *Store

	rand   *rand.Rand
	now    time.Duration
	events events

	weather     weather
	log         *log
	nodes       []*node
	named       map[string]*Worker
	tests       []nodeside.Test
	runTimes    map[string]time.Duration // at speed 1, by the digest of a job's input
	executables map[string]bool          // by the same
	// checkingTakes replaces usualCheckingTakes, unless it is zero.
	checkingTakes float64
	growths       map[string]growth   // by the same
	sizesOf       map[string]sizes    // by the same
	legacies      map[string][]legacy // by owner, and then the same
	network       network
	batches       []*submitted
	unattended    bool // there is no operator

	auditor *ledgertest.Auditor
	story   io.Writer
	tally   Tally
	meter   meter
	err     error // the first thing that went wrong
}

func newNight(seed uint64, story io.Writer) *Night {
	n := &Night{
		Rand: rand.New(rand.NewPCG(seed, 1)), rand: rand.New(rand.NewPCG(seed, 0)), Store: new(Store),
		named: map[string]*Worker{}, runTimes: map[string]time.Duration{}, executables: map[string]bool{}, sizesOf: map[string]sizes{}, growths: map[string]growth{},
		auditor: ledgertest.NewAuditor(), story: story, tally: Tally{}, legacies: map[string][]legacy{},
	}
	n.log = newLog(n)
	return n
}

// New returns a cluster of one node, which leads. It has no workers yet, and only
// the faults that the script brings about.
func New(seed uint64) *Night {
	n := newNight(seed, nil)
	n.weather = weather{latency: 13 * time.Millisecond, logLatency: 5 * time.Millisecond}
	n.addNode().start()
	n.log.elect()
	n.Pass(0)
	return n
}

// Ledger returns the ledger as of the latest entry.
func (n *Night) Ledger() *ledger.Ledger { return n.log.ledger }

// Scheduler returns the leader's, or nil.
func (n *Night) Scheduler() *schedule.Scheduler {
	if n.log.leader == nil {
		return nil
	}
	return n.log.leader.scheduler
}

// ChangeLeader ends the leader's term. Nothing is logged until another has been
// elected, after gap, and that one knows only what the ledger says.
func (n *Night) ChangeLeader(gap time.Duration) { n.log.depose(gap) }

// Now returns the time since the night began.
func (n *Night) Now() time.Duration { return n.now }

// After has do called once d has passed.
func (n *Night) After(d time.Duration, do func()) { n.events.push(n.now+max(d, 0), event{do: do}) }

// Every has do called each time that d has passed.
func (n *Night) Every(d time.Duration, do func()) {
	n.After(d, func() {
		do()
		n.Every(d, do)
	})
}

// Pass lets time pass.
func (n *Night) Pass(d time.Duration) { n.Until(d, func() bool { return false }) }

// failOnPanic is to be deferred. A panic then fails only this night, and is told with its seed.
func (n *Night) failOnPanic() {
	if cause := recover(); cause != nil {
		n.fail(fmt.Errorf("panic: %v\n%s", cause, debug.Stack()))
	}
}

// Until lets time pass until done is true, and reports whether that happened
// within the limit. Time stops for good once something has gone wrong.
func (n *Night) Until(limit time.Duration, done func() bool) bool {
	defer n.failOnPanic()
	end := n.now + limit
	for !done() {
		if n.err != nil {
			return false
		}
		if len(n.events.heap) == 0 || n.events.heap[0].at > end {
			n.now = end
			return false
		}
		var e event
		n.now, e = n.events.pop()
		e.happen()
	}
	return true
}

// Finish lets time pass until the batches submitted so far are whole. It is an
// error if that takes longer than limit, or if a promise was broken. The report
// is filled in either way.
func (n *Night) Finish(limit time.Duration) (Report, error) {
	if !n.Until(limit, func() bool { return n.meter.openBatches == 0 }) && n.err == nil {
		open := n.Ledger().OpenJobs()
		n.fail(fmt.Errorf("%d jobs are still open", len(open)))
		for _, id := range open[:min(1, len(open))] {
			n.err = fmt.Errorf("%w, such as %s", n.err, ledgertest.Describe(n.Ledger().Job(id)))
		}
	}
	return n.Report(), n.err
}

// Err returns the first thing that has gone wrong, if any has.
func (n *Night) Err() error { return n.err }

func (n *Night) fail(err error) {
	if n.err == nil && err != nil {
		n.err = fmt.Errorf("at %v: %w", n.now, err)
	}
}

func (n *Night) tell(format string, args ...any) {
	if n.story != nil {
		fmt.Fprintf(n.story, "%9.3f %s\n", n.now.Seconds(), fmt.Sprintf(format, args...))
	}
}

func (n *Night) tellHistory() { n.tell("the ledger's history is %v", n.log.history) }

func (n *Night) chance(p float64) bool { return p > 0 && n.rand.Float64() < p }

// upTo returns a random time below d.
func (n *Night) upTo(d time.Duration) time.Duration { return time.Duration(n.rand.Int64N(int64(d))) }

func (n *Night) below(limit int) int { return n.rand.IntN(limit) }

func pick[T any](from interface{ below(int) int }, items ...T) T {
	return items[from.below(len(items))]
}

// A process is something that can be paused and killed.
type process struct {
	*Night
	name        string
	up          bool
	life        int
	pausedUntil time.Duration
	skew        time.Duration // of its clock
}

func (n *Night) newProcess(name string) process {
	p := process{Night: n, name: name}
	if n.weather.skew > 0 {
		p.skew = n.upTo(2*n.weather.skew) - n.weather.skew
	}
	return p
}

// later runs do after d, or when a pause ends. It never does if the process
// dies first.
func (p *process) later(d time.Duration, do func()) {
	p.events.push(p.now+max(d, 0), event{do: do, in: p, life: p.life})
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
	p.events.push(at, event{do: do, in: p, life: p.life, alarm: a, setFor: at})
}
