// Package outage keeps track of what a node cannot do just now through a fault of
// the cluster's own, such as a bucket that is down.
//
// Such a failure looks like a slow worker: an input does not arrive, or an answer is
// never logged. So the node lists the attempts that an outage holds up in their
// workers' heartbeats, and the leader does not time those out.
//
// Only the node's own operations start an outage, and never a worker's word. An
// outage ends a little after the last failure. Workers keep trying, so while the
// cause lasts and anybody needs that operation, it keeps failing.
package outage

import (
	"cmp"
	"context"
	"fmt"
	"log/slog"
	"maps"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/twinstep/twinstep/internal/notify"
)

const (
	// Longer than any wait between two tries by a worker.
	lingers = 15 * time.Second
	// An operation that hangs counts as failing, once it has taken this long and
	// the time that its bytes need.
	overdueAfter          = 5 * time.Second
	slowestBytesPerSecond = 16 << 20

	remindEvery = 5 * time.Minute
)

// A Task is something that a node must be able to do.
type Task struct {
	verb   string
	digest string // of the blob or the program, if it concerns only one
}

// Storing is keeping a new blob: on this node's disk, and on a majority or in the bucket.
var Storing = Task{verb: "store large outputs"}

// Noting is writing the notes that a node keeps off its disk. Without that it answers no call.
var Noting = Task{verb: "write its notes"}

// Shelving is copying the notes and the revoked tokens to the bucket. No job waits for that, but each write does.
var Shelving = Task{verb: "copy its notes and revocations to the bucket"}

// Fetching is getting a copy of a blob that the ledger names.
func Fetching(digest []byte) Task { return Task{"fetch blob", string(digest)} }

// Running is starting a program, as the referee must.
func Running(program []byte) Task { return Task{"run program", string(program)} }

func (t Task) String() string {
	if t.digest == "" {
		return t.verb
	}
	return fmt.Sprintf("%s %.6x", t.verb, t.digest)
}

// A Tracker is one node's outages. The zero value has none.
type Tracker struct {
	mu      sync.RWMutex
	outages map[Task]*outage
}

type outage struct {
	began, failedAt time.Time
	err             error // the latest
	hanging         int   // operations that are overdue, and have not returned
}

func (o *outage) lasts() bool { return o != nil && (o.hanging > 0 || time.Since(o.failedAt) < lingers) }

// Failed records that a task has failed, through no fault of any worker or client.
func (t *Tracker) Failed(task Task, err error) { t.update(task, err, 0) }

func (t *Tracker) update(task Task, err error, hanging int) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.outages == nil {
		t.outages = map[Task]*outage{}
	}
	o := t.outages[task]
	if !o.lasts() {
		o = &outage{began: time.Now()}
		t.outages[task] = o
	}
	o.failedAt, o.err, o.hanging = time.Now(), cmp.Or(err, o.err), o.hanging+hanging
}

// Watch runs an operation on so many bytes, and records it if it fails or hangs. An
// operation that is cancelled through ctx has not failed, since a worker can cause that.
func (t *Tracker) Watch(ctx context.Context, task Task, sizeBytes uint64, operation func() error) error {
	allowed, recorded := overdueAfter+time.Duration(sizeBytes/slowestBytesPerSecond)*time.Second, make(chan struct{})
	overdue := time.AfterFunc(allowed, func() {
		t.update(task, fmt.Errorf("the storage has not answered for over %v", allowed), +1)
		close(recorded)
	})
	err := operation()
	if !overdue.Stop() {
		<-recorded
		defer t.update(task, nil, -1)
	}
	if err != nil && ctx.Err() == nil {
		t.Failed(task, err)
	}
	return err
}

// Any reports whether any of the tasks has an outage.
func (t *Tracker) Any(tasks ...Task) bool {
	t.mu.RLock()
	defer t.mu.RUnlock()
	return slices.ContainsFunc(tasks, func(task Task) bool { return t.outages[task].lasts() })
}

// Summary describes the oldest outage, or is empty if there is none. Those that hold jobs up come first.
func (t *Tracker) Summary() string {
	t.mu.RLock()
	defer t.mu.RUnlock()
	var oldest *outage
	var summary string
	for task, o := range t.outages {
		if task != Shelving && o.lasts() && (oldest == nil || o.began.Before(oldest.began)) {
			oldest, summary = o, fmt.Sprintf("cannot %v: %s", task, oneLine(o.err))
		}
	}
	if o := t.outages[Shelving]; oldest == nil && o.lasts() {
		return fmt.Sprintf("cannot %v: %s", Shelving, oneLine(o.err))
	}
	return summary
}

// Idle reports that there is no outage, nor has been in the last second. It is
// cheap enough to ask for every report of every worker.
func (t *Tracker) Idle() bool {
	t.mu.RLock()
	defer t.mu.RUnlock()
	return len(t.outages) == 0
}

// Run forgets the outages that are over, and tells the operator when the node has
// some and when it has none again, until ctx ends. A bucket that is down makes an
// outage for each blob, so they are not logged one by one.
func (t *Tracker) Run(ctx context.Context, log *slog.Logger) {
	var began, toldAt time.Time
	for notify.Sleep(ctx, time.Second) {
		t.mu.Lock()
		maps.DeleteFunc(t.outages, func(_ Task, o *outage) bool { return !o.lasts() })
		t.mu.Unlock()
		switch summary := t.Summary(); {
		case summary == "" && !began.IsZero():
			log.Info("the outage is over", "lasted", time.Since(began).Round(time.Second))
			began, toldAt = time.Time{}, time.Time{}
		case summary != "" && time.Since(toldAt) > remindEvery:
			began, toldAt = cmp.Or(began, time.Now()), time.Now()
			log.Error("an outage may be holding up jobs; no worker is timed out for it", "reason", summary, "since", began)
		}
	}
}

// oneLine makes an error fit in a table. Joined errors have a line each.
func oneLine(err error) string {
	return fmt.Sprintf("%.300s", strings.ReplaceAll(err.Error(), "\n", ": "))
}
