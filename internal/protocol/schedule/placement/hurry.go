package placement

import (
	"slices"
	"time"

	"github.com/twinstep/twinstep/internal/protocol/resources"
	"github.com/twinstep/twinstep/internal/protocol/schedule/estimate"
	"github.com/twinstep/twinstep/internal/protocol/trace"
	"github.com/twinstep/twinstep/internal/protocol/trial"
	ledgerpb "github.com/twinstep/twinstep/proto/twinstep/ledger"
)

// A job takes a run, a check and a delivery, one after the other. A large batch hides that behind its other jobs. At
// its end, and in all of a small one, the lab waits for it. So there the delivery is made during the check, and the
// check is made in pieces, side by side.

// piecesPerRun is how many a check is cut into. More would be shorter, but each costs a transfer of the whole state. See journal/hints.md.
const piecesPerRun = 4

// maxHintedBytes bounds the memory of all the jobs that give hints at once.
const maxHintedBytes = 256 << 30

// A run waits for an idler machine for this part of its length, or for the seconds that an admission test takes.
const waitsPerRun = 32

// hurry adds to a grant what shortens its job's wait.
func (s *Scheduler) hurry(q *estimate.Queue, job *estimate.Job, w *estimate.Worker, grant *ledgerpb.Grant) {
	switch {
	case q.Batch.BothAtOnce:
	case job.Roots == 1:
		first := job.Attempts[slices.IndexFunc(job.Attempts, estimate.IsCommitted)]
		grant.DeliverEarly = (q.AllStarted() && s.Backlog(q) <= q.Run || s.Critical(job, estimate.RunsAfterMishap+1)) && first.Run >= estimate.Lead && first.Worker.Present
	case len(job.Attempts) == 0 && grant.Overtakes == 0 && s.wantsCuts(q, job, w):
		grant.HintEvery, grant.Cuts = max(trace.ExpectedSteps(job.Spec)/uint64(trial.Pieces), 1), true
	case len(job.Attempts) == 0 && grant.Overtakes == 0 && s.wantsHints(q, job, w):
		grant.HintEvery = max(trace.ExpectedSteps(job.Spec)/piecesPerRun, 1)
	}
}

// wantsHints reports whether a job's check is likely to find idle slots. Then it is among the last to start: one for
// each pair of slots. A fleet that is still arriving is taken to be like w, and as large as its weight.
func (s *Scheduler) wantsHints(q *estimate.Queue, job *estimate.Job, w *estimate.Worker) bool {
	pairs, pair := s.pairsOfSlots(job), 2*job.Cores
	if s.IsYoung(q) && w.Slots >= pair && s.Line.Unended <= s.Weight/pair {
		pairs = max(pairs, s.Line.Unended)
	}
	return s.Line.Unstarted-int(q.Starting) < pairs && mayHaveHints(q, job, min(s.Line.Unended, pairs))
}

// mayHaveHints reports whether so many jobs like this one could, and would not swamp the store.
func mayHaveHints(q *estimate.Queue, job *estimate.Job, jobs int) bool {
	return job.Executable && !q.Batch.BothAtOnce && uint64(jobs)*resources.StateBytes(job.Spec) <= maxHintedBytes
}

// pairsOfSlots returns how many jobs like this one the fleet could each run twice at once, on one machine.
func (s *Scheduler) pairsOfSlots(job *estimate.Job) (pairs int) {
	for slots, machines := range s.MachinesBySlots {
		pairs += slots / (2 * job.Cores) * machines
	}
	return min(pairs, s.Slots/2)
}

// spreads reports whether a batch's runs should be spread over the fleet, since their hints need links and slots.
func (s *Scheduler) spreads(q *estimate.Queue) bool {
	return len(q.Timings) > 0 && s.Line.Unended <= s.pairsOfSlots(q.Timings[0].Job) && mayHaveHints(q, q.Timings[0].Job, s.Line.Unended)
}

// leavesToIdler reports whether a run that has waited since some time had better go to another of these workers, which
// would have more slots for it. That one may never take it, so the wait is short.
func (s *Scheduler) leavesToIdler(q *estimate.Queue, w *estimate.Worker, others []*estimate.Worker, sinceMs int64) bool {
	if w.Queued == 0 || len(others) == 0 || !s.spreads(q) {
		return false
	}
	t, patience := q.Timings[0], estimate.Lead
	if t.Known() {
		patience = max(min(estimate.Lead, t.Run(t.Job)/piecesPerRun), t.Run(t.Job)/waitsPerRun)
	}
	from := s.Rand.IntN(len(others))
	for i := 0; i < min(len(others), estimate.MaxSearch) && s.Now-s.At(sinceMs) < patience; i++ {
		o := others[(from+i)%len(others)]
		if o.UsableSlots()*(w.Queued+1) > w.Slots*(o.Queued+1) && !o.Trusted && s.Working(o) {
			return true
		}
	}
	return false
}

// timeLostToSharing returns what to add to a party's place in a ranking, for the pieces that it has too few slots for.
// It has so many runs on so many slots, and its widest machine has room for so many. A ranking counts a whole run for a
// check that takes only one piece's time, so this is on the same scale. Otherwise a slightly quicker machine would get them all.
func (s *Scheduler) timeLostToSharing(q *estimate.Queue, run time.Duration, runs, slots, widest int) time.Duration {
	if !s.spreads(q) {
		return 0
	}
	turns := (piecesPerRun + widest - 1) / widest
	return estimate.Scale(run, float64(turns-1)+piecesPerRun*min(1, float64(runs)/float64(slots)))
}
