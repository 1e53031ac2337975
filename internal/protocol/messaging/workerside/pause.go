package workerside

import (
	"time"
)

// A Pause is what the worker's owner wants of it for now. Whichever it is, the worker keeps its
// traces and answers the referee. So a pause neither excuses a liar nor costs an honest worker a timeout.
type Pause int

// The kinds of pause.
const (
	NotPaused Pause = iota
	// Finishing asks for no more work, and runs what the worker has been given.
	Finishing
	// HandingBack also stops those runs, and gives them back.
	HandingBack
)

// handBackAfter gives the leader time to hear of a pause. If it heard of the free slots
// first, it would fill them, and handing those runs back would count as a second time.
const handBackAfter = time.Second

type pause struct {
	kind  Pause
	since time.Time
}

// SetPause begins, changes or ends a pause.
func (a *Planner) SetPause(now time.Time, kind Pause) {
	if a.pause.kind == NotPaused {
		a.pause.since = now
	}
	a.pause.kind, a.link.changed = kind, a.link.changed || kind != a.pause.kind
}

func (a *Planner) planPause(now time.Time) {
	if a.pause.kind != HandingBack || !a.due(now, a.pause.since.Add(handBackAfter)) {
		return
	}
	for _, t := range a.wanted {
		if t.task != nil && !t.ended() {
			a.handBack(t, "the worker's owner has paused it")
		}
	}
}

// Activity is what a worker has in hand, for its owner to see.
type Activity struct {
	Running int `json:"running"`
	// RunningSince is when the oldest of those runs began.
	RunningSince time.Time `json:"running_since,omitzero"`
	// Queued runs wait for a slot or a download. Kept ones are finished, and their jobs are still open.
	Queued int `json:"queued"`
	// SetAside counts the runs that have made way for others, and will go on where they were.
	SetAside  int `json:"set_aside,omitempty"`
	Kept      int `json:"kept"`
	Answering int `json:"answering"`
	// Trouble is why the worker is resting, such as a full disk.
	Trouble string `json:"trouble,omitempty"`
}

// Activity returns what the worker has in hand.
func (a *Planner) Activity() Activity {
	now := Activity{Answering: len(a.questions)}
	if a.rest.on {
		now.Trouble = a.rest.reason
	}
	for _, t := range a.attempts {
		switch {
		case a.waitsAside(t):
			now.SetAside++
		case t.run != None:
			if now.Running++; now.Running == 1 || t.startedAt.Before(now.RunningSince) {
				now.RunningSince = t.startedAt
			}
		case t.commitment != nil:
			now.Kept++
		case t.queued():
			now.Queued++
		}
	}
	return now
}
