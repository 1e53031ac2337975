package fleet

import (
	"slices"
	"time"

	"github.com/twinstep/twinstep/internal/coordinator/outage"
	"github.com/twinstep/twinstep/internal/protocol/content"
	"github.com/twinstep/twinstep/internal/protocol/game"
	"github.com/twinstep/twinstep/internal/protocol/ledger"
)

// An outage may be this node's alone, so a worker that it has held up for this long
// is sent to try another node.
const moveOnAfter = time.Minute

// heldUp is the attempts of one worker that wait for an outage to end.
type heldUp struct {
	attempts []uint64
	batches  []uint32
	since    time.Time
}

// noteOutages works from the ledger and the node's own failures. Nothing that the
// worker has said comes into it.
func (a *attendee) noteOutages(l *ledger.Ledger) {
	if a.fleet.outages.Idle() {
		a.heldUp.Store(nil)
		return
	}
	now := &heldUp{since: time.Now()}
	for _, h := range l.Worker(a.worker).Held {
		if a.fleet.outages.Any(dependsOn(h)...) {
			now.attempts, now.batches = append(now.attempts, h.Id), append(now.batches, h.Job.Batch)
		}
	}
	if len(now.attempts) == 0 {
		a.heldUp.Store(nil)
		return
	}
	if before := a.heldUp.Load(); before != nil {
		now.since = before.since
	}
	a.heldUp.Store(now)
	if time.Since(now.since) > moveOnAfter && len(a.fleet.cfg.Nodes) > 1 && a.peer.Owner != game.Referee {
		a.dismiss()
	}
}

// dependsOn returns what the node must be able to do for an attempt to go on.
func dependsOn(h ledger.Held) []outage.Task {
	spec := h.Job.Spec
	tasks := []outage.Task{outage.Fetching(spec.Program)}
	for _, c := range content.InputBlobs(spec) {
		tasks = append(tasks, outage.Fetching(c.Sha256))
	}
	switch {
	case h.State == ledger.Granted:
		return tasks
	case game.Awaited(h.Attempt):
		// Even a small answer may wait in the referee's line, behind some that cannot be stored.
		return append(tasks, outage.Storing, outage.Running(spec.Program))
	}
	return nil
}

// Outage describes what this node cannot do just now, if anything, and returns the
// batches whose attempts wait for that.
func (f *Fleet) Outage() (summary string, batches []uint32) {
	if summary = f.outages.Summary(); summary == "" {
		return "", nil
	}
	f.attendees.each(func(a *attendee) {
		if h := a.heldUp.Load(); h != nil {
			batches = append(batches, h.batches...)
		}
	})
	slices.Sort(batches)
	return summary, slices.Compact(batches)
}
