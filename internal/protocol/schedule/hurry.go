package schedule

import (
	"slices"
	"time"

	"github.com/twinstep/twinstep/internal/protocol/game"
	"github.com/twinstep/twinstep/internal/protocol/ledger"
	"github.com/twinstep/twinstep/internal/protocol/program"
	"github.com/twinstep/twinstep/internal/protocol/resources"
	"github.com/twinstep/twinstep/internal/protocol/trace"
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
func (s *Scheduler) hurry(q *queue, job *ledgerpb.Job, w *worker, grant *ledgerpb.Grant) {
	switch {
	case q.batch.Options.GetBothAtOnce():
	case ledger.Commitments(job) == 1:
		first := job.Attempts[slices.IndexFunc(job.Attempts, game.Committed)]
		grant.DeliverEarly = (q.allStarted() && s.backlog(q) <= q.run || s.critical(job, runsAfterMishap+1)) && first.RunUs >= uint64(lead.Microseconds()) && s.worker(first.Worker).present
	case len(job.Attempts) == 0 && s.wantsHints(q, job, w):
		grant.HintEvery = max(trace.ExpectedSteps(job.Spec)/piecesPerRun, 1)
	}
}

// wantsHints reports whether a job's check is likely to find idle slots. Then it is among the last to start: one for
// each pair of slots. A fleet that is still arriving is taken to be like w, and as large as its weight.
func (s *Scheduler) wantsHints(q *queue, job *ledgerpb.Job, w *worker) bool {
	pairs, pair := s.pairsOfSlots(job), 2*resources.Cores(job.Spec)
	if s.isYoung(q) && w.slots >= pair && s.line.unended <= s.weight/pair {
		pairs = max(pairs, s.line.unended)
	}
	return s.line.unstarted-int(q.starting) < pairs && mayHaveHints(q, job, min(s.line.unended, pairs))
}

// mayHaveHints reports whether so many jobs like this one could, and would not swamp the store.
func mayHaveHints(q *queue, job *ledgerpb.Job, jobs int) bool {
	return program.KindOf(job.Spec) == program.Executable && !q.batch.Options.GetBothAtOnce() && uint64(jobs)*resources.StateBytes(job.Spec) <= maxHintedBytes
}

// pairsOfSlots returns how many jobs like this one the fleet could each run twice at once, on one machine.
func (s *Scheduler) pairsOfSlots(job *ledgerpb.Job) (pairs int) {
	for slots, machines := range s.machinesBySlots {
		pairs += slots / (2 * resources.Cores(job.Spec)) * machines
	}
	return min(pairs, s.slots/2)
}

func (s *Scheduler) countMachines() {
	s.machinesBySlots = map[int]int{}
	for w := range each(s, s.active) {
		if w.present && !w.Trusted && w.usableSlots() > 1 {
			s.machinesBySlots[w.slots]++
		}
	}
}

// spreads reports whether a batch's runs should be spread over the fleet, since their hints need links and slots.
func (s *Scheduler) spreads(q *queue) bool {
	return len(q.timings) > 0 && s.line.unended <= s.pairsOfSlots(q.timings[0].job) && mayHaveHints(q, q.timings[0].job, s.line.unended)
}

// leavesToIdler reports whether a run that has waited since some time had better go to another of these workers, which
// would have more slots for it. That one may never take it, so the wait is short.
func (s *Scheduler) leavesToIdler(q *queue, w *worker, others []*worker, sinceMs int64) bool {
	if w.queued == 0 || len(others) == 0 || !s.spreads(q) {
		return false
	}
	t, patience := q.timings[0], lead
	if t.known() {
		patience = max(min(lead, t.run(t.job)/piecesPerRun), t.run(t.job)/waitsPerRun)
	}
	from := s.rand.IntN(len(others))
	for i := 0; i < min(len(others), maxSearch) && s.now-s.at(sinceMs) < patience; i++ {
		o := others[(from+i)%len(others)]
		if o.usableSlots()*(w.queued+1) > w.slots*(o.queued+1) && !o.Trusted && s.working(o) {
			return true
		}
	}
	return false
}

// timeLostToSharing returns what to add to a party's place in a ranking, for the pieces that it has too few slots for.
// It has so many runs on so many slots, and its widest machine has room for so many. A ranking counts a whole run for a
// check that takes only one piece's time, so this is on the same scale. Otherwise a slightly quicker machine would get them all.
func (s *Scheduler) timeLostToSharing(q *queue, run time.Duration, runs, slots, widest int) time.Duration {
	if !s.spreads(q) {
		return 0
	}
	turns := (piecesPerRun + widest - 1) / widest
	return scale(run, float64(turns-1)+piecesPerRun*min(1, float64(runs)/float64(slots)))
}
