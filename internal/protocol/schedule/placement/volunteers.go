package placement

import (
	"time"

	"github.com/twinstep/twinstep/internal/protocol/schedule/estimate"
)

// yields reports whether w is a volunteer that gets only the runs which the other volunteers leave. The draws limit
// how many runs their party gets. So a volunteer must not take runs from the others if it is new, or has recently
// had more than its slots could make at the typical speed.
func (s *Scheduler) yields(w *estimate.Worker) bool {
	o := w.Owner
	return (s.isNewcomer(o.MetAt) || o.ShownSlots() > float64(o.Offered)) && w.Party.Invited
}

// isNewcomer is for an owner that was met at some time. A new leader counts none as new.
func (s *Scheduler) isNewcomer(metAt time.Duration) bool {
	return s.Now-metAt < min(newForRuns*s.MeanRun, metAt)
}

// leavesToEarlier reports whether a new volunteer waits a little before it takes a run. New names that are very
// quick are always idle, and would take each run that was drawn just before another volunteer's slot came free.
func (s *Scheduler) leavesToEarlier(w *estimate.Worker, d estimate.Debt) bool {
	return w.Party.Invited && s.isNewcomer(w.Owner.MetAt) && !s.isNewcomer(w.Party.FirstMetAt) &&
		s.Now-s.At(d.SinceMs) < s.UsualRun(d.Job)/newcomerWaitsPerRun && !s.NearsEnd(d.Job)
}
