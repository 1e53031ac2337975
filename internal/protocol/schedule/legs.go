package schedule

import (
	"time"

	"github.com/twinstep/twinstep/internal/protocol/ledger"
	ledgerpb "github.com/twinstep/twinstep/proto/twinstep/ledger"
)

const (
	// Legs weaken promise 2, so they are never advised for runs that fit into a night with their checks.
	shortestRunForLegs = 4 * time.Hour
	// A run of this length is lost so often, at 1% an hour, that nobody should wait for that to happen.
	runThatNeedsLegs = 12 * time.Hour
)

// A batch with legs has this many runs under way for each slot. So a slot finds a leg while others wait for their uploads and checks.
const openRunsPerSlot = 2

// takeUntried is take for the jobs that need no draw. Of runs in legs it picks one that has the furthest to go, so that
// all end together. A run's legs come one after the other, so one that fell behind would keep the fleet idle for days.
func (s *Scheduler) takeUntried(store ledger.Reader, q *queue, w *worker) (job *ledgerpb.Job) {
	if !ledger.HasLegs(q.batch.Options) {
		return s.take(&q.untried, w)
	}
	defer func() {
		if job != nil {
			q.legsAhead = int(min((stepsLeft(job)-1)/job.Spec.Steps, ledger.MaxLegs))
		}
	}()
	if min(q.runsUnderWay(), q.unstarted()) < openRunsPerSlot*s.slots && s.ledger.MayStart(w.Party()) && !w.awaitsChecks(q) {
		if job = s.start(store, q, w); job != nil {
			return job
		}
	}
	for i := range min(len(q.untried.entries), maxSearch) {
		if e := q.untried.shuffleTo(s.rand, i); (job == nil || stepsLeft(e.job) > stepsLeft(job)) && s.mayTake(w, e) {
			job = e.job
		}
	}
	q.untried.set(job, false, 0)
	return job
}

func stepsLeft(job *ledgerpb.Job) uint64 { return job.Spec.Leg.GetWhole() - job.Spec.Leg.GetAfter() }

func (q *queue) runsUnderWay() int {
	return int(q.batch.Started+q.starting) - int(q.batch.Accepted+q.batch.BothWrong+q.batch.Unresolved)
}

// legsToCome counts the later legs of the runs that have no slot now. While there are such runs, a slow machine delays nobody.
func (s *Scheduler) legsToCome(q *queue) int {
	if q.legsAhead == 0 {
		return 0
	}
	return q.legsAhead * max(0, q.runsUnderWay()+q.unstarted()-s.places(q))
}

// stallsLegs reports whether others should not leave the first runs to a party. They would wait for it again in every leg.
func (s *Scheduler) stallsLegs(q *queue, party string) bool {
	return ledger.HasLegs(q.batch.Options) && s.party(party).failing()
}

// WouldGainByLegs returns the hours of a run in each batch that should have been submitted with legs, by its name.
func (s *Scheduler) WouldGainByLegs() map[string]float64 {
	hours, owed := map[string]float64{}, s.TrustedHoursOwed()
	for _, q := range s.queues {
		b := q.batch
		run := milliseconds(b.Options.GetRunMs())
		for _, t := range q.timings {
			run = max(run, t.run(t.job))
		}
		behind := owed[b.Name]/float64(max(s.trustedSlots, 1)) > run.Hours()/2
		if ledger.Running(b) && !ledger.HasLegs(b.Options) && (run >= runThatNeedsLegs || run > shortestRunForLegs && behind) {
			hours[b.Name] = run.Hours()
		}
	}
	return hours
}
