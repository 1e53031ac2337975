package worker

import (
	"github.com/twinstep/twinstep/internal/protocol/printed"
	pb "github.com/twinstep/twinstep/proto/twinstep/v1"
)

// keepPrinted returns where a run's printing goes, and what to call when the run has ended.
func (w *worker) keepPrinted(attempt uint64) (_ *printed.Tails, forget func()) {
	tails := new(printed.Tails)
	w.tails.Store(attempt, tails)
	return tails, func() { w.tails.CompareAndDelete(attempt, tails) }
}

// answerPeek says what an attempt has printed. The planner knows nothing of this. The reply is
// left out if it would take the place of a report that is waiting for the link.
func (w *worker) answerPeek(attempt uint64) {
	reply := &pb.Printed{Attempt: attempt}
	if tails, running := w.tails.Load(attempt); running {
		reply = tails.(*printed.Tails).Read(attempt)
	}
	w.mu.Lock()
	defer w.mu.Unlock()
	if w.ctx.Err() == nil && w.stream.unsent == nil {
		w.send(&pb.Report{Printed: reply})
	}
}
