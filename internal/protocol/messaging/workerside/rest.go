package workerside

import (
	"time"
)

const (
	firstRest = time.Second
	maxRest   = time.Minute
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
		if t.queued() && !t.isAside {
			a.handBack(t, reason)
		}
	}
}
