package placement

import (
	"github.com/twinstep/twinstep/internal/protocol/schedule/estimate"
	"github.com/twinstep/twinstep/internal/protocol/view"
)

// A batch with legs has this many runs under way for each slot. So a slot finds a leg while others wait for their uploads and checks.
const openRunsPerSlot = 2

// takeUntried is take for the jobs that need no draw. Of runs in legs it picks one that has the furthest to go, so that
// all end together. A run's legs come one after the other, so one that fell behind would keep the fleet idle for days.
func (s *Scheduler) takeUntried(q *estimate.Queue, w *estimate.Worker) (job *estimate.Job) {
	if !q.Batch.Legs {
		return s.take(&q.Untried, w)
	}
	defer func() {
		if job != nil {
			q.LegsAhead = int(min((stepsLeft(job)-1)/job.Spec.Steps, view.MaxLegs))
		}
	}()
	if min(q.RunsUnderWay(), q.Unstarted()) < openRunsPerSlot*s.Slots && w.Party.MayStart && !AwaitsChecks(w, q) {
		if job = s.start(q, w); job != nil {
			return job
		}
	}
	for i := range min(len(q.Untried.Entries), estimate.MaxSearch) {
		if e := q.Untried.ShuffleTo(s.Rand, i); (job == nil || stepsLeft(e.Job) > stepsLeft(job)) && s.mayTake(w, e) {
			job = e.Job
		}
	}
	q.Untried.Drop(job)
	return job
}

func stepsLeft(job *estimate.Job) uint64 { return job.Spec.Leg.GetWhole() - job.Spec.Leg.GetAfter() }

// stallsLegs reports whether others should not leave the first runs to a party. They would wait for it again in every leg.
func (s *Scheduler) stallsLegs(q *estimate.Queue, party string) bool {
	return q.Batch.Legs && s.Party(party).Failing()
}
