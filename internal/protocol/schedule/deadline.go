package schedule

import (
	"maps"
	"math"
	"slices"
	"time"

	"github.com/twinstep/twinstep/internal/protocol/content"
	"github.com/twinstep/twinstep/internal/protocol/game"
	"github.com/twinstep/twinstep/internal/protocol/ledger"
	"github.com/twinstep/twinstep/internal/protocol/resources"
	"github.com/twinstep/twinstep/internal/protocol/trace"
	ledgerpb "github.com/twinstep/twinstep/proto/twinstep/ledger"
	pb "github.com/twinstep/twinstep/proto/twinstep/v1"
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

// allowed returns the time until the deadline of a run that should be over within finish.
func (s *Scheduler) allowed(q *queue, job *ledgerpb.Job, finish time.Duration) time.Duration {
	usual := scale(s.usualAllowance(job, finish), doubling(job))
	// Nobody waits for a run while its batch has much else to do, and a miss would waste one.
	left := s.backlogOfAll(q)
	return max(usual, min(scale(left, relaxedShare), scale(usual, maxRelaxed)), s.outlasting(job))
}

// outlasting returns the least time that is allowed for one more run of unknown length. Without it, a long job
// would use up its attempts before one of them had ended. The time is the age of the job's oldest late run, so each
// miss doubles the wait. Until some run has ended, that age is multiplied by the number of late parties, which
// spares a long job about half of its wasted runs. One party can at most double the wait, however many workers it
// has.
func (s *Scheduler) outlasting(job *ledgerpb.Job) time.Duration {
	if s.timing(job).knowsLength() {
		return 0
	}
	var age time.Duration
	late := map[string]bool{}
	for _, a := range job.Attempts {
		if a.Late && a.State == ledger.Granted {
			age, late[a.Party] = max(age, s.now-s.at(a.SinceMs)), true
		}
	}
	if slices.ContainsFunc(job.Attempts, hasEnded) {
		return age
	}
	return scale(age, float64(len(late)))
}

// hasEnded reports whether a run has given a root that is not refuted.
func hasEnded(a *ledgerpb.Attempt) bool {
	return a.State == ledger.Committed && a.Verdict == 0 && a.Refuted == nil
}

// close ends a run, with the latest prefix that this leader has heard of.
func (s *Scheduler) close(a *attempt, reason ledgerpb.Close_Reason) {
	s.propose(&ledgerpb.Command{Kind: &ledgerpb.Command_Close{Close: &ledgerpb.Close{Reason: reason, Attempt: a.Id, Prefix: a.prefix}}})
}

func (s *Scheduler) usualAllowance(job *ledgerpb.Job, finish time.Duration) time.Duration {
	slack := scale(s.timeouts.Progress, deadlineSlack) + s.timeouts.delay() + 2*s.lag
	moving := handling(job.Spec) + timeToMove(inputBytes(job.Spec), usualLinkBytesPerSecond)
	// A job that took one party long will take the next as long, whatever the estimate says.
	for _, a := range job.Attempts {
		if run := time.Duration(a.RunUs) * time.Microsecond; a.State == ledger.Committed && (a.Late || !s.timing(job).knowsLength()) {
			finish = max(finish, run)
		}
	}
	return slack + moving + scale(finish, deadlineFactor) + scale(s.timing(job).expected(job), deadlineMargin)
}

// doubling lengthens a job's deadlines once so many runs have missed theirs that the job
// itself is probably long. Once two runs have ended, later misses say nothing new about that,
// and only stallers would gain if they counted.
func doubling(job *ledgerpb.Job) float64 {
	var ended, inTime int
	var missedBy []string
	for _, a := range job.Attempts {
		if ended < 2 && (a.Late || a.State == ledger.TimedOut) {
			// A party counts at most twice, for the same reason.
			if first := slices.Index(missedBy, a.Party); first < 0 || !slices.Contains(missedBy[first+1:], a.Party) {
				missedBy = append(missedBy, a.Party)
			}
		}
		if hasEnded(a) {
			if ended++; !a.Late {
				inTime++
			}
		}
	}
	if inTime >= 2 {
		return 1
	}
	return math.Exp2(float64(min(max(0, len(missedBy)-missesBeforeDoubling), maxDoublings)))
}

// allowedRun returns the run time that a deadline allows a worker of this slowness.
func (t *timing) allowedRun(job *ledgerpb.Job, slowness float64) time.Duration {
	return scale(t.expected(job), min(slowness, maxAllowedSlowness))
}

// allowedFor returns the time from an attempt's grant to its deadline, or false if it has
// none yet. If the referee or most of the fleet has since found the runs to be longer, that counts.
func (s *Scheduler) allowedFor(a *attempt) (time.Duration, bool) {
	if a.AllowedMs > 0 {
		return max(milliseconds(a.AllowedMs), scale(a.timing.expected(a.Job), a.turns()*(deadlineFactor+deadlineMargin))), a.timing.known() || !a.timing.guessed()
	}
	usual := s.usualAllowance(a.Job, lead+scale(a.timing.allowedRun(a.Job, unknownSlowness), a.turns()))
	return scale(usual, doubling(a.Job)), a.timing.known()
}

// patience returns how long a run may go without progress. A new leader cannot tell that
// until it has timed the batch again.
func (s *Scheduler) patience(w *worker, a *attempt) time.Duration {
	spec, run := a.Job.Spec, a.timing.expected(a.Job)
	step, stepLimit := run/time.Duration(max(trace.ExpectedSteps(spec), 1)), milliseconds(spec.Bundle.GetStepMs())
	if stepLimit > 0 { // a run that is longer than its trial has more steps, and not longer ones
		step = min(step, stepLimit)
	}
	limit := max(s.timeouts.Progress, 2*stepLimit) + handling(spec) + run/progressPerRun + scale(step, unknownSlowness*stepsPerProgress)
	if !a.started && w.present && w.capacity.GetPreparing() {
		limit += timeToMove(spec.Bundle.GetSize()+inputBytes(spec), slowLinkBytesPerSecond)
	}
	return scale(limit, doubling(a.Job)*a.turns())
}

// handling returns the time that a worker is allowed for moving one of a job's states
// about, and for reading its input.
func handling(spec *pb.Spec) time.Duration {
	return timeToMove(resources.StateBytes(spec)+spec.Input.GetSize(), diskBytesPerSecond)
}

func inputBytes(spec *pb.Spec) (size uint64) {
	for _, blob := range content.InputBlobs(spec) {
		size += blob.Size
	}
	return size
}

func (s *Scheduler) hearProgress(w *worker, p *pb.Progress) {
	a := w.attempt(p.Attempt)
	if a == nil || a.State != ledger.Granted {
		return
	}
	if len(p.Prefix.GetOutline()) > len(a.prefix.GetOutline()) {
		a.prefix, a.signedTo = p.Prefix, trace.Prefix(p.Prefix.Outline).LastState(a.Job.Spec)
	}
	step := min(p.Step, a.Job.Spec.Steps)
	// A restarted run goes back to its last checkpoint, which may be its start, and what it redoes
	// is progress. That is believed only a few times, or a staller could go to and fro for ever.
	restarted := step < a.step && a.restarts < maxRestarts
	if restarted {
		a.restarts++
	}
	if step > a.step || restarted || !a.started {
		if !a.started {
			s.allowForEarlierDownload(w, a, p)
			a.startedAt, a.queuedFor = s.now, min(s.now-a.began, a.queuedFor)
		}
		a.started, a.step, a.ran = true, step, duration(float64(p.RunUs)*float64(time.Microsecond))
		if a.ran = max(a.ran, s.seenRunning(a)); a.Finishes != 0 { // the estimates are of whole runs
			a.ran += scale(s.longestRun(a.Job), signedShare(a.Job, game.WithID(a.Job.Attempts, a.Finishes).Prefix))
		}
		a.since, w.advancedAt = s.now, s.now
		a.timing.trials[w.Party()].advance(a.ran)
	}
}

// checkRuns finds a worker's runs that are late, and those that are to be taken back.
func (s *Scheduler) checkRuns(w *worker, elapsed time.Duration) {
	var patience, slowest time.Duration
	crowding := s.crowding(w)
	for _, a := range w.queue {
		if a.heldUp { // the cluster is the cause, so this time does not count
			a.began, a.since = a.began+elapsed, s.now
		}
		if !a.started && w.urgent > 0 && s.outranked(a) || w.awaitsSlots(a) { // nor does the wait behind a higher priority, or for several slots
			a.began += elapsed
		}
		if !a.started { // it waits for a slot for as long as the runs before it advance
			a.since = max(a.since, w.advancedAt)
		}
		if own := s.patience(w, a); a.started || !w.present {
			patience = own
		} else { // and their steps may be far longer than its own
			patience = max(own, slowest)
		}
		slowest = max(slowest, patience)
		allowed, due := s.allowedFor(a)
		if !a.timing.known() && s.now-a.began > allowed {
			s.needTiming(a.timing)
		}
		if w.Trusted && a.started {
			allowed = longest // its progress is true, so a second replay would only end later
		}
		switch taken := s.now - a.began; {
		case !s.full() && game.HasCheckedEnough(a.Job, a.Attempt, a.prefix.GetOutline()):
			s.close(a, ledgerpb.Close_REASON_LATE)
		case !s.full() && s.mustMove(w, a):
			w.restsUntil = s.now + restAfterOutage
			s.close(a, ledgerpb.Close_REASON_LATE)
		case game.Stopping(a.Attempt) && s.overdue(w, a, s.now-s.at(a.SinceMs), s.patience(w, a)):
			s.close(a, ledgerpb.Close_REASON_LATE)
		case !s.full() && a.passedAnEnd():
			s.propose(&ledgerpb.Command{Kind: &ledgerpb.Command_Miss{Miss: &ledgerpb.Miss{Attempt: a.Id, OverranTo: a.steps()}}})
		case !due || s.full():
		case a.timing.known() && s.overdue(w, a, s.now-a.since, patience):
			s.close(a, ledgerpb.Close_REASON_SILENT)
		case s.abandoned(w, a), s.overrun(a):
			s.close(a, ledgerpb.Close_REASON_LATE)
		case !a.Late && (taken > allowed+a.earned()+crowding && s.now >= rollCall || s.deserted(w, a) || s.crawls(a) || s.stalls(w, a)):
			if w.present {
				s.noteHurry(a.Job)
			}
			s.propose(&ledgerpb.Command{Kind: &ledgerpb.Command_Miss{Miss: &ledgerpb.Miss{Attempt: a.Id}}})
		}
	}
}

// hasten moves an attempt to the front of w's queue, before the urgent ones that have overtaken it make it late.
// Otherwise a stream of young batches could keep it from ever starting, and an honest party would miss its draw.
func (s *Scheduler) hasten(w *worker) {
	var ahead time.Duration
	var lastUrgent uint64
	for _, a := range w.queue {
		left := s.timeLeft(w, a)
		if a.Urgent && !a.started {
			lastUrgent = max(lastUrgent, a.Id)
		} else if !a.started && a.Id < lastUrgent && !s.outranked(a) && !s.full() {
			finish := scale(ahead/time.Duration(w.slots)+left, aboutAsFast) + lead/2 + s.timeouts.delay()
			if allowed, due := s.allowedFor(a); (due || a.timing.guessed()) && s.now-a.began+finish > allowed {
				s.propose(&ledgerpb.Command{Kind: &ledgerpb.Command_Hasten{Hasten: &ledgerpb.Hasten{Attempt: a.Id}}})
			}
		}
		ahead = min(ahead+left, longest)
	}
}

// outranked reports whether an attempt gives way to a higher priority, for as long as that takes.
func (s *Scheduler) outranked(a *attempt) bool {
	q := s.queues[a.Job.Batch]
	return q != nil && q.priority() < s.line.topPriority
}

// deserted reports whether a run's worker has gone, at a time when its batch has nothing
// else left to do. The deadline is not waited for then.
func (s *Scheduler) deserted(w *worker, a *attempt) bool {
	q := s.queues[a.Job.Batch]
	return !w.present && !s.findingUs(w) && (a.started || !s.receiving(w)) && (s.nearsEnd(a.Job) || q != nil && slices.ContainsFunc(a.Job.Attempts, mayLeaveSoon)) && s.now-w.heardAt > s.graceForAbsence(q)+s.crowding(w) && !s.mayBeRestarting(w, a)
}

// mayLeaveSoon reports whether a root is on a rented machine. A lost run can be finished only while that is there to open its state.
func mayLeaveSoon(a *ledgerpb.Attempt) bool { return a.Interchangeable && game.Committed(a) }

// mayBeRestarting reports whether a worker has gone so lately that it may come back, and resume a run that is well under way.
func (s *Scheduler) mayBeRestarting(w *worker, a *attempt) bool {
	return a.prefix != nil && s.now-max(w.heardAt, w.leftAt) < min(max(lead, a.ran/2), usualRestart)
}

// findingUs reports whether a worker lost its node or its leader so lately that it is
// probably on its way to another.
func (s *Scheduler) findingUs(w *worker) bool {
	return s.now < w.excusedUntil-absentAfter+usualReconnection
}

// checkDraws finds the drawn parties that are late to start, or that have gone.
func (s *Scheduler) checkDraws(q *queue) {
	if len(q.owed) == 0 {
		return
	}
	for name := range each(s, slices.Sorted(maps.Keys(q.owed))) {
		owed := q.owed[name]
		if q.tidy(owed); len(owed.debts) == 0 {
			delete(q.owed, name)
			continue
		}
		if s.partyCanRun(name, owed.debts[0].job) {
			owed.ableAt = s.now
		}
		// Its workers may be on their way to this leader, or to another node.
		gone := s.now-max(owed.ableAt, s.upsetAt+usualReconnection) > s.graceForAbsence(q)+s.party(name).crowded
		for _, d := range owed.debts {
			if (gone || s.isLapsing(q, d) && s.now >= rollCall) && !s.full() {
				s.party(name).lapsed += s.timing(d.job).load(d.job)
				lapse := &ledgerpb.Close{Reason: ledgerpb.Close_REASON_NOT_STARTED, Batch: d.job.Batch, Index: d.job.Index, Leg: d.job.Spec.Leg.GetNumber(), Draw: uint32(slices.Index(d.job.Draws, d.Draw))}
				s.propose(&ledgerpb.Command{Kind: &ledgerpb.Command_Close{Close: lapse}})
			}
		}
	}
}

// partyCanRun reports whether a party has a worker that could run a job. One that has none counts as gone.
func (s *Scheduler) partyCanRun(party string, job *ledgerpb.Job) bool {
	return slices.ContainsFunc(s.party(party).workers, func(w *worker) bool { return s.canRun(w, job) })
}

// graceForAbsence returns how long a batch waits for a worker or a party that has gone.
func (s *Scheduler) graceForAbsence(q *queue) time.Duration {
	if q.allStarted() {
		return s.timeouts.delay() + q.run/gracesPerRun
	}
	return max(absentAfter, q.run/gracesPerRun)
}
