package workerside

import (
	"math"
	"slices"
	"time"
)

// maxLinger is how long a draining worker stays for questions after its last
// run. Its traces remain on disk in case it comes back.
const maxLinger = 15 * time.Second

// A worker that hands its runs over does so this long before its deadline at the latest, so that the news gets out.
const handOverAhead = 3 * time.Second

const leavingError = "the worker is leaving"

// A Reason says why a worker leaves.
type Reason string

// The reasons to leave.
const (
	Drained   Reason = "it was told to stop"
	Idle      Reason = "it has had no work for its idle time"
	OutOfTime Reason = "it has reached its time limit"
)

type leaving struct {
	reason    Reason // empty until it drains
	left      bool
	leaveBy   time.Time // zero while a slot is busy
	idleSince time.Time // zero while it holds an attempt, or is needed
	needed    bool      // by its latest orders
}

func (l *leaving) draining() bool { return l.reason != "" }

// Drain makes the worker give back what it has not started, finish what it has,
// and [Leave] once its jobs have closed or it has waited long enough.
func (a *Planner) Drain() { a.drainFor(Drained) }

// LeaveBy brings the worker's deadline forward. A run that has not ended by then stays on disk for its next life.
func (a *Planner) LeaveBy(deadline time.Time) {
	if a.cfg.Deadline.IsZero() || deadline.Before(a.cfg.Deadline) {
		a.cfg.Deadline = deadline
	}
}

// Leaving reports whether the worker is draining, so that its runs had better be saved.
func (a *Planner) Leaving() bool { return a.leaving.draining() }

func (a *Planner) drainFor(reason Reason) {
	if !a.leaving.draining() {
		a.leaving.reason, a.link.changed = reason, true
	}
}

// planDrain begins to drain a worker that is idle or nearly out of time. One that
// keeps a trace is not idle: if it left, that job might have to run again. Nor is one that may yet be drawn to check a run.
func (a *Planner) planDrain(now time.Time) {
	l := &a.leaving
	if len(a.attempts) > 0 || l.needed && a.link.up || a.awaitsStaging() {
		l.idleSince = time.Time{}
	} else if l.idleSince.IsZero() {
		l.idleSince = now
	}
	if a.cfg.IdleExit > 0 && !l.idleSince.IsZero() && a.due(now, l.idleSince.Add(a.cfg.IdleExit)) {
		a.drainFor(Idle)
	}
	if !a.cfg.Deadline.IsZero() && a.due(now, a.lastRunEndsBy()) {
		a.drainFor(OutOfTime)
	}
	if a.cfg.HandsOver && !a.cfg.Deadline.IsZero() && a.due(now, a.cfg.Deadline.Add(-handOverAhead)) {
		for _, t := range a.wanted {
			if t.run != None || t.isAside && t.queued() {
				a.handBack(t, leavingError)
			}
		}
	}
}

// lastRunEndsBy leaves time before the deadline to hand the last output over.
func (a *Planner) lastRunEndsBy() time.Time { return a.cfg.Deadline.Add(-maxLinger) }

// secondsLeft is the time for runs, or zero if there is no deadline.
func (a *Planner) secondsLeft(now time.Time) uint32 {
	if a.cfg.Deadline.IsZero() {
		return 0
	}
	return uint32(min(max(a.lastRunEndsBy().Sub(now)/time.Second, 1), math.MaxUint32))
}

func (a *Planner) planLeaving(now time.Time) {
	l := &a.leaving
	if !l.draining() || l.left {
		return
	}
	if l.left = !a.cfg.Deadline.IsZero() && a.due(now, a.cfg.Deadline) || a.drained(now); l.left {
		a.do(Leave{l.reason})
	}
}

// drained reports whether a draining worker has nothing more to stay for.
func (a *Planner) drained(now time.Time) bool {
	l := &a.leaving
	if a.count(running)+a.count(syncing) > 0 || slices.ContainsFunc(a.wanted, func(t *attempt) bool { return t.isAside && t.queued() }) {
		return false
	}
	if l.leaveBy.IsZero() {
		l.leaveBy = now.Add(maxLinger)
	}
	// An answer about large states can take longer than that, and the node will
	// not wait for it for ever.
	if a.link.up && slices.ContainsFunc(a.questions, func(q *question) bool { return q.largeStateBytes() > 0 }) {
		return false
	}
	// Until the node has heard of the drain, it may have more work on its way.
	told := !a.link.up || !a.link.waiting() && !a.link.changed
	return told && len(a.attempts) == 0 && len(a.questions) == 0 || a.due(now, l.leaveBy)
}
