package sim

import (
	"time"

	"github.com/twinstep/twinstep/internal/protocol/trace"
)

// attendToSpans ends a span that has taken its range, and wakes the worker for that or for a run's next cut.
func (w *Worker) attendToSpans(r *run) {
	var step uint64
	switch h := r.hinting; {
	case r.stopped || !r.Open() || r.Parked:
		return
	case r.Task.Until > 0:
		layout, _ := trace.LayoutOf(r.Task.Spec)
		if step = layout.Sections()[r.Task.Until-1].Last; r.Step() >= step && w.Behaviour != nil && w.sign(r) != nil {
			w.planner.Signed(r.id, r.prefix)
		}
	case h != nil && len(h.toGive) > 0 && h.toGive[0].Prefix != nil:
		step = h.toGive[0].Step
	}
	if wait := r.timeOf(step) - r.Ran() + time.Millisecond; r.Step() < step && wait > 0 && wait < 24*time.Hour && r.wakesAt <= w.now {
		wait = max(wait, 10*time.Millisecond)
		r.wakesAt = w.now + wait
		w.ending(wait, func() {})
	}
}
