// Package workerside decides everything that a worker does: what to run, what to answer, what to keep, what to tell
// its node and when to try another.
//
// It reads no clock, socket, disk or random source. Its driver reports events by calling methods, then calls
// [Planner.Next] and carries out the actions that come back. The same events always give the same actions.
//
// Orders describe the state that the cluster wants, and are not commands. The planner compares the latest orders
// with what it has, and acts on the difference. Runs go on while the network is down.
package workerside

import (
	"cmp"
	"math/rand/v2"
	"slices"
	"time"

	pb "github.com/twinstep/twinstep/proto/twinstep/v1"
)

// Config describes the worker.
type Config struct {
	Slots int
	// What its jobs may take in all, by the sums of package resources. Zero means no limit.
	MemoryBytes, DiskBytes uint64
	// Platforms are the kinds of build that it runs.
	Platforms []string
	// It leaves by the Deadline, or once it has held no attempt for IdleExit. Zero means never.
	Deadline time.Time
	IdleExit time.Duration
	// HandsOver says that its runs leave checkpoints for heirs. It then gives them back before it leaves.
	HandsOver bool
	// Seed spreads its timers from those of other workers.
	Seed uint64
	// Nodes is how many its token names.
	Nodes int
}

// An Planner is one worker's mind. It is not safe for concurrent use, and never
// changes a message that it was given or has handed out.
type Planner struct {
	cfg    Config
	random rand.PCG

	attempts  []*attempt // by rising id
	wanted    []*attempt // those with no commitment in the log, most urgent first
	horizon   uint64     // the highest seen
	probes    []*probe
	questions []*question
	stages    []*stage
	traffic   traffic
	stopwatch stopwatch

	lastID       ID
	busy         []work
	freeing      []ID      // traces to free once no reply reads them
	crowded      bool      // a run or an answer waits for memory
	overtakenAt  time.Time // when it was last worked out which runs stand aside
	wayForTestAt time.Time // when runs were last to be saved for an admission test
	// keptForAnswers is the [resources.AnswerBytes] of all attempts.
	keptForAnswers uint64

	rest    rest
	pause   pause
	leaving leaving
	link    link

	actions []Action
	wake    time.Time
}

// New returns the planner of a worker that has just started, and has no node.
func New(cfg Config) *Planner {
	a := &Planner{cfg: cfg}
	a.random.Seed(cfg.Seed, 0)
	return a
}

// Next returns what to do now, in order, and when to call it again if no event
// comes first. A zero time means that only an event can change anything.
func (a *Planner) Next(now time.Time) (actions []Action, wake time.Time) {
	a.allowForPause(now)
	a.wake = time.Time{}
	a.planRest(now)
	a.planDrain(now)
	a.planPause(now)
	a.planReplies(now)
	a.planMemory(now)
	a.planRuns(now)
	a.countLostTime(now)
	a.planPieces()
	a.planStages()
	a.planFetches()
	a.planFrees()
	a.lap(now)
	a.planReport(now)
	a.planLeaving(now)
	actions, a.actions = a.actions, nil
	return actions, a.wake
}

// Ordered takes in orders from the current stream, and reports whether they
// were newer than any before.
func (a *Planner) Ordered(now time.Time, o *pb.Orders) bool {
	if o.Busy {
		a.link.busyAt = now
	}
	if !a.link.up || o.Seq <= a.link.heard {
		return false
	}
	a.hear(now, o)
	a.leaving.needed = o.Needed
	tasks := make(map[uint64]*pb.Task, len(o.Tasks))
	for _, task := range o.Tasks {
		tasks[task.Attempt] = task
	}
	a.matchAttempts(now, o, tasks)
	a.matchHints(o.Hints)
	a.matchQuestions(o.Asks, tasks)
	a.matchProbes(o.Probes)
	a.matchStages(o.Stagings)
	return true
}

// Stopped ends work that was cut short by [Stop], or by [SetAside] before it had a trace file.
func (a *Planner) Stopped(id ID) {
	if w := a.work(id); w != nil && w.stopped {
		if t := a.doing(id); t != nil {
			t.run, t.isAside = None, true
		}
	}
	a.end(id)
}

// due reports whether a time has come, and asks to be woken for it if not.
func (a *Planner) due(now, at time.Time) bool {
	if !now.Before(at) {
		return true
	}
	if a.wake.IsZero() || at.Before(a.wake) {
		a.wake = at
	}
	return false
}

// jitter returns d, give or take a quarter.
func (a *Planner) jitter(d time.Duration) time.Duration {
	return d - d/4 + time.Duration(a.random.Uint64()%uint64(d/2+1))
}

func (a *Planner) do(action Action) { a.actions = append(a.actions, action) }

// work is something that the driver has been told to do and has not ended. It
// counts against its bound until then, even when stopped.
type work struct {
	id    ID
	kind  workKind
	reads ID // the trace that a reply reads

	slots int // that a run takes, unless it stands aside
	lease
	// stopped says that it has been cut short, and givesWay that it is being saved, to be set aside.
	stopped, givesWay bool
	// Whether a run stands aside, whether it did before this plan, and whether its memory is needed for a run that overtakes it, or for a test.
	stands, stood, mustGiveWay bool
}

type workKind int

const (
	fetching workKind = iota
	running           // an attempt or a probe, in a slot
	replying
	uploading
	staging
	syncing // a run that has left its slot, and waits for the disk
	lent    // a piece, in a slot that is idle
)

func (a *Planner) begin(kind workKind, reads ID) ID {
	a.lastID++
	a.busy = append(a.busy, work{id: a.lastID, kind: kind, reads: reads})
	return a.lastID
}

// work returns nil unless it has begun and not ended. That is valid until other work does either.
func (a *Planner) work(id ID) *work {
	if i, ok := slices.BinarySearchFunc(a.busy, id, func(w work, id ID) int { return cmp.Compare(w.id, id) }); ok {
		return &a.busy[i]
	}
	return nil
}

func (a *Planner) anyWork(matches func(*work) bool) bool {
	for i := range a.busy {
		if matches(&a.busy[i]) {
			return true
		}
	}
	return false
}

func (a *Planner) end(id ID) {
	a.busy = slices.DeleteFunc(a.busy, func(w work) bool { return w.id == id })
}

// stop stops the work in *id, if any, and disowns it.
func (a *Planner) stop(id *ID) {
	if *id != None {
		if w := a.work(*id); w != nil {
			w.stopped = true
		}
		a.do(Stop{*id})
		*id = None
	}
}

func (a *Planner) count(kind workKind) (n int) {
	for _, w := range a.busy {
		if w.kind == kind {
			n++
		}
	}
	return n
}

func (a *Planner) planFrees() {
	a.freeing = slices.DeleteFunc(a.freeing, func(trace ID) bool {
		if slices.ContainsFunc(a.busy, func(w work) bool { return w.reads == trace }) {
			return false
		}
		a.do(Free{trace})
		return true
	})
}

// find returns the first of items that matches, or nil.
func find[T any](items []*T, matches func(*T) bool) *T {
	if i := slices.IndexFunc(items, matches); i >= 0 {
		return items[i]
	}
	return nil
}
