package workerside

import (
	"slices"
	"time"

	pb "github.com/twinstep/twinstep/proto/twinstep/v1"
)

const (
	firstRest = time.Second
	maxRest   = time.Minute

	// maxLinger is how long a draining worker stays for questions after its
	// last run. Its traces remain on disk in case it comes back.
	maxLinger = 15 * time.Second
)

// A rest follows trouble with the worker, such as a full disk. The worker
// asks for no work meanwhile, or it would swallow and fail the whole batch.
type rest struct {
	on     bool
	reason string
	until  time.Time
	last   time.Duration // zero once a run has succeeded
}

func (a *Planner) beginRest(now time.Time, reason string) {
	if !a.rest.on {
		d := min(max(2*a.rest.last, firstRest), maxRest)
		a.rest = rest{on: true, reason: reason, until: now.Add(a.jitter(d)), last: d}
		a.link.changed = true
	}
}

func (a *Planner) planRest(now time.Time) {
	if a.rest.on && a.due(now, a.rest.until) {
		a.rest.on, a.link.changed = false, true
	}
}

// giveBack fails every attempt that has not started.
func (a *Planner) giveBack(reason string) {
	for _, t := range a.wanted {
		if t.queued() {
			a.stop(&t.fetch)
			t.failure = &pb.Failure{Attempt: t.id, Error: reason}
		}
	}
}

type drain struct {
	begun, left bool
	leaveBy     time.Time // zero while a slot is busy
}

// Drain makes the worker give back what it has not started, finish what it has,
// and [Leave] once its jobs have closed or it has waited long enough.
func (a *Planner) Drain() {
	if !a.drain.begun {
		a.drain.begun, a.link.changed = true, true
	}
}

func (a *Planner) planLeaving(now time.Time) {
	d := &a.drain
	if !d.begun || d.left || a.count(running) > 0 {
		return
	}
	if d.leaveBy.IsZero() {
		d.leaveBy = now.Add(maxLinger)
	}
	// An answer about large states can take longer than that, and the node will
	// not wait for it for ever.
	if a.link.up && slices.ContainsFunc(a.questions, func(q *question) bool { return q.largeStateBytes() > 0 }) {
		return
	}
	// Until the node has heard of the drain, it may have more work on its way.
	told := !a.link.up || !a.link.waiting() && !a.link.changed
	if told && len(a.attempts) == 0 && len(a.questions) == 0 || a.due(now, d.leaveBy) {
		d.left = true
		a.do(Leave{})
	}
}
