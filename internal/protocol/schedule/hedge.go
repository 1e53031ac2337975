package schedule

import (
	"time"

	"github.com/twinstep/twinstep/internal/protocol/ledger"
	ledgerpb "github.com/twinstep/twinstep/proto/twinstep/ledger"
)

// Timeouts are long, because they take work away and bring suspicion. So once a batch
// has started all its jobs, it hedges against what is merely late: an idle worker runs
// a spare for a late run, and a job goes on without a late answer. Neither costs the
// late worker anything, so it does no harm if a claim has made it look late.

// findingUs reports whether a worker lost its node or its leader so lately that it is
// probably on its way to another. Most need a small part of the time that they are given.
func (s *Scheduler) findingUs(w *worker) bool { return s.now < w.excusedUntil-absentAfter*3/4 }

// runIsLate reports whether a run looks as if its lease may run out.
func (s *Scheduler) runIsLate(w *worker, a *attempt, behind time.Duration, l lease) bool {
	if s.findingUs(w) || a.heldUp {
		return false
	}
	return (!w.present || behind > l.slack/2) && s.now-a.since > s.timeouts.delay() || s.lateBy(w, a) > 0
}

// lateBy returns how much longer than expected a run has been going, or zero.
func (s *Scheduler) lateBy(w *worker, a *attempt) time.Duration {
	expected := max(a.timing.expected(a.Job.Spec), w.runOn(a.timing, a.Job.Spec))
	return max(0, s.now-a.began-scale(expected, lateRuns)-s.timeouts.delay()-2*s.lag)
}

// noteLate lists a run for a spare. One that was a spare itself gets none, or stallers
// could pass a job from one to the next while better workers wait their turn.
func (s *Scheduler) noteLate(a *attempt) {
	if q := s.queues[a.Job.Batch]; q != nil && q.allStarted() && mayHedge(a.Job) && a.Covers == 0 && ledger.Coverable(a.Job, a.Attempt) {
		q.late = append(q.late, a.Held)
	}
}

// mayHedge keeps half of a job's attempts for the runs that it cannot do without.
func mayHedge(job *ledgerpb.Job) bool { return len(job.Attempts) < ledger.MaxAttempts/2 }

// offerSpares puts the jobs of a batch's late runs into its draw.
func (s *Scheduler) offerSpares(q *queue) {
	for _, h := range q.late {
		q.covers[h.Job] = h.Attempt
		s.file(h.Job)
	}
}

// hedgeAnswer has a job go on without an answer that is late. making is the time that
// the worker needs for it.
func (s *Scheduler) hedgeAnswer(w *worker, a *attempt, making time.Duration) {
	q := s.queues[a.Job.Batch]
	if q == nil || !q.allStarted() || a.Bypassed || a.Job.Result != nil && !ledger.Recalled(a.Job) || a.Purpose == ledgerpb.Purpose_PURPOSE_SPOT_CHECK || s.full() {
		return
	}
	late := s.now - a.since - s.timeouts.delay()
	if w.present {
		late -= making + 2*s.lag
	}
	// Asking the output's other holder is cheap, even beside an answer that is on its way.
	// Anything else costs more, and waits longer.
	if s.ledger.HasOtherHolder(a.Held) {
		late = max(late, s.now-a.began-s.timeouts.Answer-making)
	} else {
		if s.findingUs(w) || !mayHedge(a.Job) {
			return
		}
		late -= s.timeouts.delay() + time.Duration(q.batch.OpenDisputes)*timePerDispute
		if a.Purpose == ledgerpb.Purpose_PURPOSE_DELIVERY {
			late -= time.Duration(a.RunUs) * time.Microsecond / 2
		}
	}
	if late >= 0 {
		s.propose(&ledgerpb.Command{Kind: &ledgerpb.Command_Bypass{Bypass: &ledgerpb.Bypass{Attempt: a.Id, Serial: a.Serial}}})
	}
}
