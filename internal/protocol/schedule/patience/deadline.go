package patience

import (
	"maps"
	"math"
	"slices"
	"time"

	"github.com/twinstep/twinstep/internal/protocol/schedule/estimate"
	"github.com/twinstep/twinstep/internal/protocol/trace"
	ledgerpb "github.com/twinstep/twinstep/proto/twinstep/ledger"
)

// Every run has one deadline. It is logged with the grant or the draw, on the cluster's clock. Once the batch's length is known, its own worker
// cannot move it: it grows only if the referee or most of the fleet finds the batch's runs to be longer. A run that
// passes it is late: the job is drawn again, and the late run goes on. That costs the worker no standing, so a
// deadline can be short, and an estimate that is far too low does little harm.
//
// A run is closed with suspicion only if it stops making progress. heard.go decides what becomes of one that is late.
//
// An executable's job may be a million times as long as its program's trial. Until most of the fleet has finished
// some of a batch's runs, their length is unknown, and the leader cannot tell a long run from a worker that stalls.
// So it believes no single party about the length for long. A run that signs sections at a healthy pace gets a bounded
// time more (earned). After that, the next run is allowed as much time as the late one has had
// (outlasting). See journal/unknown-lengths.md.

// Allowed returns the time until the deadline of a run that should be over within finish.
func (s *Supervisor) Allowed(q *estimate.Queue, job *estimate.Job, finish time.Duration) time.Duration {
	usual := estimate.Scale(s.UsualAllowance(job, finish), doubling(job))
	// Nobody waits for a run while its batch has much else to do, and a miss would waste one.
	left := s.BacklogOfAll(q)
	return max(usual, min(estimate.Scale(left, relaxedShare), estimate.Scale(usual, maxRelaxed)), s.outlasting(job))
}

// outlasting returns the least time that is allowed for one more run of unknown length. Without it, a long job
// would use up its attempts before one of them had ended. The time is the age of the job's oldest late run, so each
// miss doubles the wait. Until some run has ended, that age is multiplied by the number of late parties, which
// spares a long job about half of its wasted runs. One party can at most double the wait, however many workers it
// has.
func (s *Supervisor) outlasting(job *estimate.Job) time.Duration {
	if s.Timing(job).KnowsLength() {
		return 0
	}
	var age time.Duration
	late := map[string]bool{}
	for _, a := range job.Attempts {
		if a.WasLate && a.Granted() {
			age, late[a.Party] = max(age, s.Now-s.At(a.SinceMs)), true
		}
	}
	if slices.ContainsFunc(job.Attempts, hasEnded) {
		return age
	}
	return estimate.Scale(age, float64(len(late)))
}

// hasEnded reports whether a run has given a root that is not refuted.
func hasEnded(a *estimate.Attempt) bool {
	return a.Committed && !a.Judged && !a.Refuted
}

// close ends a run, with the latest prefix that this leader has heard of.
func (s *Supervisor) close(a *estimate.Attempt, reason ledgerpb.Close_Reason) {
	s.Propose(&ledgerpb.Command{Kind: &ledgerpb.Command_Close{Close: &ledgerpb.Close{Reason: reason, Attempt: a.Id, Prefix: a.Prefix}}})
}

func (s *Supervisor) UsualAllowance(job *estimate.Job, finish time.Duration) time.Duration {
	slack := estimate.Scale(s.Timeouts.Progress, deadlineSlack) + s.Timeouts.Delay() + 2*s.Lag
	moving := job.Handling + estimate.TimeToMove(job.InputBytes(), estimate.UsualLinkBytesPerSecond)
	// A job that took one party long will take the next as long, whatever the estimate says.
	for _, a := range job.Attempts {
		if run := a.Run; a.Committed && (a.WasLate || !s.Timing(job).KnowsLength()) {
			finish = max(finish, run)
		}
	}
	return slack + moving + estimate.Scale(finish, estimate.DeadlineFactor) + estimate.Scale(s.Timing(job).Expected(job), estimate.DeadlineMargin)
}

// doubling lengthens a job's deadlines once so many runs have missed theirs that the job
// itself is probably long. Once two runs have ended, later misses say nothing new about that,
// and only stallers would gain if they counted.
func doubling(job *estimate.Job) float64 {
	var ended, inTime int
	var missedBy []string
	for _, a := range job.Attempts {
		if ended < 2 && (a.WasLate || a.TimedOut) {
			// A party counts at most twice, for the same reason.
			if first := slices.Index(missedBy, a.Party); first < 0 || !slices.Contains(missedBy[first+1:], a.Party) {
				missedBy = append(missedBy, a.Party)
			}
		}
		if hasEnded(a) {
			if ended++; !a.WasLate {
				inTime++
			}
		}
	}
	if inTime >= 2 {
		return 1
	}
	return math.Exp2(float64(min(max(0, len(missedBy)-missesBeforeDoubling), MaxDoublings)))
}

// AllowedRun returns the run time that a deadline allows a worker of this slowness.
func AllowedRun(t *estimate.Timing, job *estimate.Job, slowness float64) time.Duration {
	return estimate.Scale(t.Expected(job), min(slowness, MaxAllowedSlowness))
}

// allowedFor returns the time from an attempt's grant to its deadline, or false if it has
// none yet. If the referee or most of the fleet has since found the runs to be longer, that counts.
func (s *Supervisor) allowedFor(a *estimate.Attempt) (time.Duration, bool) {
	if a.AllowedMs > 0 {
		return max(estimate.Milliseconds(a.AllowedMs), estimate.Scale(a.Timing.Expected(a.Job), a.Turns()*(estimate.DeadlineFactor+estimate.DeadlineMargin))), a.Timing.Known() || !a.Timing.Guessed()
	}
	usual := s.UsualAllowance(a.Job, estimate.Lead+estimate.Scale(AllowedRun(a.Timing, a.Job, estimate.UnknownSlowness), a.Turns()))
	return estimate.Scale(usual, doubling(a.Job)), a.Timing.Known()
}

// patience returns how long a run may go without progress. A new leader cannot tell that
// until it has timed the batch again.
func (s *Supervisor) patience(w *estimate.Worker, a *estimate.Attempt) time.Duration {
	spec, run := a.Job.Spec, a.Timing.Expected(a.Job)
	step, stepLimit := run/time.Duration(max(trace.ExpectedSteps(spec), 1)), estimate.Milliseconds(spec.Bundle.GetStepMs())
	if stepLimit > 0 { // a run that is longer than its trial has more steps, and not longer ones
		step = min(step, stepLimit)
	}
	limit := max(s.Timeouts.Progress, 2*stepLimit) + a.Job.Handling + run/progressPerRun + estimate.Scale(step, estimate.UnknownSlowness*stepsPerProgress)
	if !a.Started && w.Present && w.Capacity.GetPreparing() {
		limit += estimate.TimeToMove(spec.Bundle.GetSize()+a.Job.InputBytes(), estimate.SlowLinkBytesPerSecond)
	}
	return estimate.Scale(limit, doubling(a.Job)*a.Turns())
}

// checkRuns finds a worker's runs that are late, and those that are to be taken back.
func (s *Supervisor) checkRuns(w *estimate.Worker, elapsed time.Duration) {
	var patience, slowest time.Duration
	crowding := s.Crowding(w)
	for _, a := range w.Queue {
		if a.HeldUp { // the cluster is the cause, so this time does not count
			a.Began, a.Since = a.Began+elapsed, s.Now
		}
		if !a.Started && w.Urgent > 0 && s.outranked(a) || awaitsSlots(w, a) || a.AwaitsOvertaker() { // nor does the wait behind a higher priority, or for several slots
			a.Began += elapsed
		}
		if !a.Started { // it waits for a slot for as long as the runs before it advance
			a.Since = max(a.Since, w.AdvancedAt)
		}
		if own := s.patience(w, a); a.Started || !w.Present {
			patience = own
		} else { // and their steps may be far longer than its own
			patience = max(own, slowest)
		}
		slowest = max(slowest, patience)
		s.noteAbsence(w, a)
		allowed, due := s.allowedFor(a)
		if !a.Timing.Known() && s.Now-a.Began > allowed {
			s.NeedTiming(a.Timing)
		}
		if w.Trusted && a.Started {
			allowed = estimate.Longest // its progress is true, so a second replay would only end later
		}
		switch taken := s.Now - a.Began; {
		case !s.Full() && a.CheckedEnough && a.WeighedTo > a.SignedTo:
			s.close(a, ledgerpb.Close_REASON_LATE)
		case !s.Full() && s.mustMove(w, a):
			w.RestsUntil = s.Now + restAfterOutage
			s.close(a, ledgerpb.Close_REASON_LATE)
		case a.Stopping && s.overdue(w, a, s.Now-s.At(a.SinceMs), s.patience(w, a)):
			s.close(a, ledgerpb.Close_REASON_LATE)
		case !s.Full() && passedAnEnd(a):
			s.Propose(&ledgerpb.Command{Kind: &ledgerpb.Command_Miss{Miss: &ledgerpb.Miss{Attempt: a.Id, OverranTo: steps(a)}}})
		case !due || s.Full():
		case a.Timing.Known() && s.overdue(w, a, s.Now-a.Since, patience):
			s.close(a, ledgerpb.Close_REASON_SILENT)
		case s.abandoned(w, a), s.overrun(a), isNeedless(a):
			s.close(a, ledgerpb.Close_REASON_LATE)
		case !a.WasLate && (taken > allowed+earned(a)+crowding && s.Now >= RollCall || s.deserted(w, a) || s.givesWay(a) || s.crawls(a) || s.stalls(w, a)):
			if w.Present {
				s.NoteHurry(a.Job)
			}
			s.Propose(&ledgerpb.Command{Kind: &ledgerpb.Command_Miss{Miss: &ledgerpb.Miss{Attempt: a.Id}}})
		}
	}
}

// hasten moves an attempt to the front of w's queue, before the urgent ones that have overtaken it make it late.
// Otherwise a stream of young batches could keep it from ever starting, and an honest party would miss its draw.
func (s *Supervisor) hasten(w *estimate.Worker) {
	var ahead time.Duration
	var lastUrgent uint64
	for _, a := range w.Queue {
		left := s.TimeLeft(w, a)
		if a.Urgent && !a.Started {
			lastUrgent = max(lastUrgent, a.Id)
		} else if !a.Started && a.Id < lastUrgent && !s.outranked(a) && !s.Full() {
			finish := estimate.Scale(ahead/time.Duration(w.Slots)+left, estimate.AboutAsFast) + estimate.Lead/2 + s.Timeouts.Delay()
			if allowed, due := s.allowedFor(a); (due || a.Timing.Guessed()) && s.Now-a.Began+finish > allowed {
				s.Propose(&ledgerpb.Command{Kind: &ledgerpb.Command_Hasten{Hasten: &ledgerpb.Hasten{Attempt: a.Id}}})
			}
		}
		ahead = min(ahead+left, estimate.Longest)
	}
}

// unstick has an attempt overtake a long run that it has ended up behind. That may have begun as it was granted, or be longer than was thought.
func (s *Supervisor) unstick(w *estimate.Worker) {
	for _, a := range w.Queue {
		if !a.IsStuck() || s.Now-s.At(a.SinceMs) < s.Timeouts.Delay() || s.Full() {
			continue
		}
		if way, ok := s.WayFor(w, a.Job); ok {
			s.Propose(&ledgerpb.Command{Kind: &ledgerpb.Command_Hasten{Hasten: &ledgerpb.Hasten{Attempt: a.Id, Overtakes: way.Id}}})
			w.OvertakenIn = s.Plans
			return
		}
	}
}

// outranked reports whether an attempt gives way to a higher priority, for as long as that takes.
func (s *Supervisor) outranked(a *estimate.Attempt) bool {
	q := a.Job.LiveQueue()
	return q != nil && s.IsOutranked(q)
}

// deserted reports whether a run's worker has gone, at a time when its batch has nothing
// else left to do. The deadline is not waited for then.
func (s *Supervisor) deserted(w *estimate.Worker, a *estimate.Attempt) bool {
	q := a.Job.LiveQueue()
	return !w.Present && !s.findingUs(w) && (a.Started || !s.Receiving(w)) && (s.NearsEnd(a.Job) || q != nil && slices.ContainsFunc(a.Job.Attempts, mayLeaveSoon)) && s.Now-w.HeardAt > s.graceForAbsence(q)+s.Crowding(w) && !s.mayBeRestarting(w, a)
}

// mayLeaveSoon reports whether a root is on a rented machine. A lost run can be finished only while that is there to open its state.
func mayLeaveSoon(a *estimate.Attempt) bool { return a.Interchangeable && a.Committed }

// mayBeRestarting reports whether a worker has gone so lately that it may come back, and resume a run that is well under way.
func (s *Supervisor) mayBeRestarting(w *estimate.Worker, a *estimate.Attempt) bool {
	return a.Prefix != nil && s.Now-max(w.HeardAt, w.LeftAt) < min(max(estimate.Lead, a.Ran/2), usualRestart)
}

// findingUs reports whether a worker lost its node or its leader so lately that it is
// probably on its way to another.
func (s *Supervisor) findingUs(w *estimate.Worker) bool {
	return s.Now < w.ExcusedUntil-estimate.AbsentAfter+usualReconnection
}

// CheckDraws finds the drawn parties that are late to start, or that have gone.
func (s *Supervisor) CheckDraws(q *estimate.Queue) {
	if len(q.Owed) == 0 {
		return
	}
	for _, name := range slices.Sorted(maps.Keys(q.Owed)) {
		owed := q.Owed[name]
		if q.Tidy(owed); len(owed.Debts) == 0 {
			delete(q.Owed, name)
			continue
		}
		if s.partyCanRun(name, owed.Debts[0].Job) {
			owed.AbleAt = s.Now
		}
		// Its workers may be on their way to this leader, or to another node.
		gone := s.Now-max(owed.AbleAt, s.UpsetAt+usualReconnection) > s.graceForAbsence(q)+s.Party(name).Crowded
		for _, d := range owed.Debts {
			if (gone || s.isLapsing(q, d) && s.Now >= RollCall) && !s.Full() {
				s.Party(name).Lapsed += s.Timing(d.Job).Load(d.Job)
				lapse := &ledgerpb.Close{Reason: ledgerpb.Close_REASON_NOT_STARTED, Batch: d.Job.Batch, Index: d.Job.Index, Leg: d.Job.Spec.Leg.GetNumber(), Draw: uint32(slices.Index(d.Job.Draws, d.Drawn))}
				s.Propose(&ledgerpb.Command{Kind: &ledgerpb.Command_Close{Close: lapse}})
			}
		}
	}
}

// partyCanRun reports whether a party has a worker that could run a job. One that has none counts as gone.
func (s *Supervisor) partyCanRun(party string, job *estimate.Job) bool {
	return slices.ContainsFunc(s.Party(party).Workers, func(w *estimate.Worker) bool { return s.CanRun(w, job) })
}

// graceForAbsence returns how long a batch waits for a worker or a party that has gone.
func (s *Supervisor) graceForAbsence(q *estimate.Queue) time.Duration {
	if q.AllStarted() {
		return s.Timeouts.Delay() + q.Run/GracesPerRun
	}
	return max(estimate.AbsentAfter, q.Run/GracesPerRun)
}

// WaitForSlots returns how long a new run would wait for the runs that w has, if any of them or the new one is wide.
// How long those have left is a claim, so each is believed only as far as its deadline allows.
func (s *Supervisor) WaitForSlots(w *estimate.Worker, job *estimate.Job) (wait time.Duration) {
	if w.Width(job) == 1 && !w.HasWide || w.Queued+w.Width(job) <= w.Slots {
		return 0
	}
	for _, a := range w.Queue {
		wait = max(wait, min(s.TimeLeft(w, a), estimate.Scale(AllowedRun(a.Timing, a.Job, MaxAllowedSlowness), w.Turns(a.Job))))
	}
	return wait
}

// awaitsSlots reports whether a run is held back by a wide one, or is wide itself, while a run that is ahead of it is still in time.
func awaitsSlots(w *estimate.Worker, a *estimate.Attempt) bool {
	if !w.HasWide || a.Started || !w.Present || w.Queued <= w.Slots && w.Used.Within(w.Capacity) {
		return false
	}
	return slices.ContainsFunc(w.Queue, func(b *estimate.Attempt) bool {
		return b.Started && !b.WasLate && (b.Id < a.Id || b.Urgent && !a.Urgent)
	})
}

// TimeUntil returns how long a drawn party still has. That moves by the time for which the leader has had its runs overtaken.
func (s *Supervisor) TimeUntil(d estimate.Debt) time.Duration {
	return s.At(d.SinceMs+d.AllowedMs) + s.Party(d.Party).Overtaken - d.Overtaken - s.Now
}
