package placement

import (
	"time"

	"github.com/twinstep/twinstep/internal/protocol/schedule/estimate"
	"github.com/twinstep/twinstep/internal/protocol/schedule/patience"
)

// grantToHeir plans a run that w or its party owes, and reports whether it did.
func (s *Scheduler) grantToHeir(w *estimate.Worker) bool {
	for _, l := range []*estimate.Legacies{&w.Legacies, &w.Owner.Legacies, &w.Party.Legacies} {
		job := l.Take(s.Rand, func(e estimate.Waiting) bool {
			return w.MayInherit(e.Job) && s.Fits(w, e.Job) && s.worthInheriting(e.Job.Queue, e.Job, w, e.Since)
		})
		if job != nil {
			s.SetUnheard(job, false)
			s.Replays.Drop(job)
			job.Queue.Undrawn.Drop(job)
			w.Party.InheritedAt = s.Now
			s.grant(job.Queue, job, w, !s.IsOutranked(job.Queue), 0) // with the shortest deadline, or a staller would have a long one twice
			return true
		}
	}
	return false
}

// worthInheriting reports whether w's run is likely to spare a replay, without holding up the batch.
func (s *Scheduler) worthInheriting(q *estimate.Queue, job *estimate.Job, w *estimate.Worker, filedAt time.Duration) bool {
	// That a machine is leaving comes with its heartbeat, which the log can overtake. It would use up its own run's heirs meanwhile.
	// The log dates the loss by its last tick, which in a quiet cluster is long past.
	if n := len(job.Attempts); w.Owner.Interchangeable && n > 0 && job.Attempts[n-1].WorkerID == w.Id && s.Now-max(filedAt, s.At(job.Attempts[n-1].SinceMs)) < heartbeatLag {
		return false
	} else if !s.CanReplay(job) {
		return patience.Barren(job, w) < patience.BarrenHeirsWithNoReplay
	} else if patience.OutOfHeirs(job, w) {
		return false
	}
	if w.Owner.Interchangeable && w.Slowness <= patience.MaxAllowedSlowness {
		// The loss says nothing of this machine.
		return !s.poorPlace(w, job, 2*(s.Now-s.At(job.Attempts[len(job.Attempts)-1].SinceMs)), len(w.Party.Workers))
	}
	// Close to the end, another party's check is a surer run than that of a worker which has just lost this one.
	return s.inTime(w, job, s.Backlog(q)) || job.Roots > 0 && s.replaysAreBehind()
}

// keepsSlotsForHeirs reports whether a small owner is about to need heirs. A machine's replacement would otherwise
// fill up with new runs just before, and the heirs would wait for those to end.
func (s *Scheduler) keepsSlotsForHeirs(o *estimate.Owner) bool {
	w := o.Leaver
	return o.Interchangeable && w != nil && !w.Present && len(w.Queue)*placesPerPassedJob > o.Offered && s.Now-w.LeftAt < estimate.AbsentAfter && s.UsualRun(w.Queue[0].Job) >= estimate.LongRun
}

func (s *Scheduler) replaysAreBehind() bool {
	return s.TrustedSlots > 0 && s.OwedReplays > s.TrustedSlots
}

// costsReplays reports whether an owner has lately cost more replays than it has had results, while the trusted workers
// are behind. It then starts only jobs that nobody else will, and its party ranks last if it has no other owner. That ends when they catch up.
func (s *Scheduler) costsReplays(o *estimate.Owner) bool {
	return o.Unheard+o.Replayed > max(o.Confirmed, estimate.LeastLoad) && s.replaysAreBehind()
}
