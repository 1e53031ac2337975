package schedule

import (
	"slices"
	"time"

	"github.com/twinstep/twinstep/internal/protocol/content"
	"github.com/twinstep/twinstep/internal/protocol/ledger"
	"github.com/twinstep/twinstep/internal/protocol/resources"
	"github.com/twinstep/twinstep/internal/protocol/trace"
	ledgerpb "github.com/twinstep/twinstep/proto/twinstep/ledger"
	pb "github.com/twinstep/twinstep/proto/twinstep/v1"
)

// A lease is the schedule that a run must keep. Each step earns it an equal part of
// the time allowed, and it may fall behind by the slack. Being ahead earns nothing,
// so a worker that vanishes is noticed after the slack alone.
//
// Stalling, creeping and preparing for ever all break this one rule. Lying about
// progress gains nothing past allowed + slack.
type lease struct{ allowed, slack time.Duration }

// lease returns the lease of a job's run, on a worker that is expected to take own.
// Nothing that another worker says can shorten it.
func (s *Scheduler) lease(t *timing, spec *pb.Spec, own time.Duration) lease {
	typical := t.expected(spec)
	own = max(own, typical)
	step := max(s.timeouts.Progress, 2*time.Duration(spec.Bundle.GetStepMs())*time.Millisecond)
	return lease{
		allowed: (typical + own) / 2 * leaseRuns,
		slack:   step + handling(spec) + typical/2 + own/8 + leaseRuns*own/time.Duration(max(spec.Steps, 1)),
	}
}

// leaseOf doubles for each earlier timeout on the job, in case the job is to blame.
func (s *Scheduler) leaseOf(a *attempt) lease {
	own := time.Duration(a.ExpectedMs) * time.Millisecond
	if own == 0 { // it was granted before the batch was timed
		own = a.timing.expected(a.Job.Spec) * unknownSlowness
	}
	l := s.lease(a.timing, a.Job.Spec, own)
	factor := 1.0
	for _, earlier := range a.Job.Attempts {
		if earlier.State == ledger.TimedOut && earlier.Id < a.Id && earlier.Id != a.Covers {
			factor = min(2*factor, maxLeaseFactor)
		}
	}
	// What doubles is a lease that claims can hardly stretch, or stallers could multiply the two.
	capped := timing{referee: a.timing.referee, typical: min(a.timing.typical, unknownSlowness*a.timing.referee)}
	base := s.lease(&capped, a.Job.Spec, 0)
	return lease{max(l.allowed, scale(base.allowed, factor)), max(l.slack, scale(base.slack, factor))}
}

// handling returns the time that a worker is allowed for moving one of a job's states
// about, and for reading its input.
func handling(spec *pb.Spec) time.Duration {
	return timeToMove(resources.StateBytes(spec)+spec.Input.GetSize(), diskBytesPerSecond)
}

// fetching returns the time that a worker is allowed for downloading what a job needs.
func fetching(spec *pb.Spec) time.Duration {
	size := spec.Bundle.GetSize()
	for _, blob := range content.InputBlobs(spec) {
		size += blob.Size
	}
	return timeToMove(size, linkBytesPerSecond)
}

// restart starts an attempt's lease, or the wait for its answer, afresh.
func (s *Scheduler) restart(a *attempt) { a.began, a.since, a.behind = s.now, s.now, 0 }

// hearProgress credits a run with the steps past the furthest that it had reached.
func (s *Scheduler) hearProgress(w *worker, p *pb.Progress) {
	a := w.attempt(p.Attempt)
	if a == nil || a.State != ledger.Granted {
		return
	}
	if !a.started { // its download, if any, is done
		a.started, a.since = true, min(s.now, a.since+fetching(a.Job.Spec))
	}
	if step := min(p.Step, a.Job.Spec.Steps); step > a.step {
		earned := scale(s.leaseOf(a).allowed, float64(step-a.step)/float64(a.Job.Spec.Steps))
		if a.timing.referee == 0 {
			earned = longest
		}
		a.behind = max(0, a.behind+s.now-a.since-earned)
		a.step, a.since, a.ran = step, s.now, duration(float64(p.RunUs)*1000)
	}
}

// checkRuns revokes a worker's attempts whose leases have run out, and notes those that are late.
func (s *Scheduler) checkRuns(w *worker) {
	var lost, late bool // one of the runs so far is
	debt := longest     // the least that any of them would be behind if it ended now
	w.overdue = 0
	for i, a := range w.queue {
		// An attempt that waits for a slot takes over the debt of the run before it, and is
		// lost with that run. Otherwise each attempt in a queue would have a slack to use up.
		waiting := i >= a.slots && !a.started
		if waiting || a.heldUp || a.timing.referee == 0 {
			s.restart(a)
		}
		if waiting {
			a.behind = debt
		}
		l, behind := s.leaseOf(a), a.behind+s.now-a.since
		if !a.started && w.present && w.capacity.GetPreparing() {
			behind -= fetching(a.Job.Spec)
		}
		debt = max(0, min(debt, l.slack, behind-scale(l.allowed, 1-a.share())))
		if i == min(w.slots, len(w.queue))-1 {
			w.overdue = s.lateBy(w, a)
		}
		if !waiting && s.overdue(w, a, behind, l.slack) || waiting && lost && !s.full() {
			lost = true
			s.propose(&ledgerpb.Command{Kind: &ledgerpb.Command_Revoke{Revoke: &ledgerpb.Revoke{Attempt: a.Id}}})
			// An honest worker that is just slow gets a longer lease next time.
			if run, known := a.claimedRun(); known {
				w.pace(a.timing).add(min(run, l.allowed*leaseRuns), a.Job.Spec)
			}
		} else if s.runIsLate(w, a, behind, l) || waiting && late {
			late = true
			s.noteLate(a)
		}
	}
}

// overdue reports whether a wait has passed its limit, and the leader may act on that.
//
// When the whole fleet is slow to answer, as behind a congested link, a fixed limit
// would fail honest workers by the hundred. What is added for that never shrinks during
// one wait, since the last worker to get through a bad spell does so after the rest.
func (s *Scheduler) overdue(w *worker, a *attempt, waited, limit time.Duration) bool {
	a.congestion = max(a.congestion, min(congestionFactor*(s.lag-usualDelay), 2*DefaultTimeouts.Answer))
	if w.present {
		limit += a.congestion
	}
	return waited > limit && s.now >= w.excusedUntil && !s.full()
}

// hearAnswering stops the clock on the answers that a node has in hand. A worker gives
// one large answer at a time, so that also stops the clock on its other large ones.
func (s *Scheduler) hearAnswering(w *worker, answering []uint64) {
	large := func(a *attempt) bool { return resources.StateBytes(a.Job.Spec) > content.MaxInlineBytes }
	blocked := false
	for _, id := range answering {
		if a := w.attempt(id); a != nil && ledger.Awaited(a.Attempt) {
			a.since, blocked = s.now, blocked || large(a)
		}
	}
	for i := 0; blocked && i < len(w.attempts); i++ {
		if a := w.attempts[i]; large(a) && ledger.Awaited(a.Attempt) {
			a.since = s.now
		}
	}
}

// checkAnswers gives up on questions that have gone unanswered. An answer may
// mean rebuilding states from a checkpoint, and may wait behind others.
func (s *Scheduler) checkAnswers(w *worker) {
	var making, uploading time.Duration
	for _, a := range w.attempts {
		if !ledger.Awaited(a.Attempt) {
			continue
		}
		if a.serial != a.Serial || a.heldUp {
			a.serial, a.congestion = a.Serial, 0
			s.restart(a)
		}
		run := time.Duration(a.RunUs) * time.Microsecond
		making += timeToAnswer(a.Job.Spec, run)
		uploading += timeToMove(trace.MaxReruns*a.Job.Spec.StateBytes+trace.MaxPackBytes(a.Job.Spec), linkBytesPerSecond)
		limit := s.timeouts.Answer
		// Once a job has its outcome and one side is silent, the others may well have gone too.
		if a.Job.Result != nil && slices.ContainsFunc(a.Job.Attempts, (*ledgerpb.Attempt).GetSilent) {
			limit /= 4
		}
		limit += run/2 + making
		// A worker can keep an answer on its way for ever, so that too has a limit.
		if s.overdue(w, a, s.now-a.since, limit) || s.overdue(w, a, s.now-a.began, 2*leaseRuns*limit+uploading) {
			s.propose(&ledgerpb.Command{Kind: &ledgerpb.Command_Silence{Silence: &ledgerpb.Silence{Attempt: a.Id, Serial: a.Serial}}})
		} else {
			s.hedgeAnswer(w, a, making)
		}
	}
}

// timeToAnswer allows for going from a checkpoint to a stretch, and for replaying
// that stretch and hashing each state. In a run of few steps, a stretch is all of it.
func timeToAnswer(spec *pb.Spec, run time.Duration) time.Duration {
	layout, ok := trace.LayoutOf(spec)
	if !ok {
		return 0
	}
	stretch := float64(layout.Stretch(spec.Steps/2).Len()) / float64(spec.Steps+1)
	return run/16 + scale(run, 4*stretch) + handling(spec) + shortCommitInterval
}
