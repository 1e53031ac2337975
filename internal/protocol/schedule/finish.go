package schedule

import (
	"cmp"
	"slices"
	"time"

	"github.com/twinstep/twinstep/internal/protocol/game"
	"github.com/twinstep/twinstep/internal/protocol/trace"
	ledgerpb "github.com/twinstep/twinstep/proto/twinstep/ledger"
	pb "github.com/twinstep/twinstep/proto/twinstep/v1"
)

// A trusted worker can finish a lost run or replay it. Either is safe, so this file only chooses the cheaper.

// turnToTrusted reports whether a job that is owed a root should now wait for a trusted slot. Before a finish, it first
// has the run closed and its state opened. So no slot is taken until the state has arrived. A late run whose worker is
// there is not closed: it goes on beside the replay.
func (s *Scheduler) turnToTrusted(job *ledgerpb.Job) bool {
	if !s.outOfPatience(job) {
		return false
	}
	lost := game.Finishable(job)
	if lost == nil {
		return true
	}
	w := s.worker(lost.Worker)
	if a := w.attempt(lost.Id); a != nil && game.Granted(lost) && !w.present && s.worthFinishing(job, a.prefix) {
		if !s.mayBeRestarting(w, a) {
			s.close(a, ledgerpb.Close_REASON_LATE)
		}
		return false
	}
	if game.Opener(job, lost) != nil && s.worthFinishing(job, lost.Prefix) {
		s.propose(&ledgerpb.Command{Kind: &ledgerpb.Command_Open{Open: &ledgerpb.Open{Batch: job.Batch, Index: job.Index}}})
		return false
	}
	return true
}

// toFinish returns the closed attempt that a trusted worker should finish, or nil if it should replay the job.
func (s *Scheduler) toFinish(job *ledgerpb.Job) *ledgerpb.Attempt {
	if closed := game.Finishable(job); closed.GetOpened() != nil && s.ledger.Needs(job).Hearing {
		return closed
	}
	return nil
}

// takeReplay takes a job that waits for a trusted worker. At a batch's end its longest go first, so that the trusted slots end together.
func (s *Scheduler) takeReplay(w *worker) *ledgerpb.Job {
	job := s.replays.pick(s.rand, func(e waiting) bool { return s.mayTake(w, e) })
	if job != nil && s.critical(job, runsAfterMishap) {
		left := func(job *ledgerpb.Job) time.Duration {
			return scale(s.usualRun(job), 1-signedShare(job, s.toFinish(job).GetPrefix()))
		}
		for _, e := range s.replays.entries[:min(len(s.replays.entries), maxSearch)] {
			if e.job.Batch == job.Batch && left(e.job) > left(job) && s.mayTake(w, e) {
				job = e.job
			}
		}
	}
	s.replays.set(job, false, 0)
	return job
}

// worthFinishing reports whether a prefix spares the trusted workers more than it costs to move a state.
func (s *Scheduler) worthFinishing(job *ledgerpb.Job, prefix *pb.Prefix) bool {
	q, share, run := s.queues[job.Batch], signedShare(job, prefix), s.longestRun(job)
	if q == nil || share < leastSignedShare || scale(run, share) < lead/2+scale(handling(job.Spec), leastShareOfHandling) || !s.canReplay(job) {
		return false
	}
	// A run that was only started beside a late one does not check it. After a replay that is no matter, but a finish would be followed by a third run.
	drawn := len(job.Draws) == 0 || slices.ContainsFunc(job.Draws, func(d *ledgerpb.Draw) bool { return d.Checks != 0 })
	return drawn || q.batch.Options.GetBothAtOnce() || s.backlog(q) > run
}

// signedShare returns how much of a job's run a prefix covers, from 0 to 1.
func signedShare(job *ledgerpb.Job, prefix *pb.Prefix) float64 {
	if prefix == nil {
		return 0
	}
	return min(1, float64(trace.Prefix(prefix.Outline).LastState(job.Spec))/float64(max(likelySteps(job), 1)))
}

// likelySteps returns the length of a job's run, by the longest root that stands or else by its program's trial.
func likelySteps(job *ledgerpb.Job) (steps uint64) {
	for _, a := range job.Attempts {
		if game.Stands(job, a) {
			steps = max(steps, game.Steps(job, a))
		}
	}
	return cmp.Or(steps, trace.ExpectedSteps(job.Spec))
}

// abandoned reports whether to close a run whose worker has gone, without waiting for its timeout. An heir loses
// little by that. Otherwise it is done only at the end of a batch, and only if the run can be finished.
func (s *Scheduler) abandoned(w *worker, a *attempt) bool {
	if w.present || w.Trusted {
		return false
	}
	// One that has only lost its connection dials again at once.
	hungUp := w.leftAt >= w.heardAt && w.leftAt > 0 && s.now-w.leftAt > max(lead+s.timeouts.delay(), s.usualRun(a.Job)/gracesPerRun)+s.crowding(w)
	if a.Interchangeable && (hungUp || s.now-w.heardAt > 2*absentAfter) && s.now >= w.excusedUntil {
		return true
	}
	return s.deserted(w, a) && (a.Interchangeable || s.worthFinishing(a.Job, a.prefix))
}

// overrun reports whether a finish has gone on for too long to bear a root out. A state that is made up may never end.
func (s *Scheduler) overrun(a *attempt) bool {
	return a.Finishes != 0 && a.started && (a.step > likelySteps(a.Job) || a.ran > absentAfter+handling(a.Job.Spec)+scale(s.longestRun(a.Job), longestFinishRuns*a.turns()))
}

// TrustedHoursOwed returns, by batch, how long one trusted slot would need for the runs that trusted workers hold, for
// those that wait for them, and for those that lost runs will need unless their workers come back.
// It leaves out audits, which take only the time that is left over.
func (s *Scheduler) TrustedHoursOwed() map[string]float64 {
	hours := map[string]float64{}
	owe := func(job *ledgerpb.Job, d time.Duration) {
		if b := s.ledger.Batch(job.Batch); b != nil {
			hours[b.Name] += cores(job) * d.Hours()
		}
	}
	for _, w := range s.trusted {
		for _, a := range w.queue {
			if a.Urgent && game.Granted(a.Attempt) {
				owe(a.Job, scale(s.timeLeft(w, a), 1/a.turns()))
			}
		}
	}
	for _, job := range s.awaitingTrusted() {
		s.pause()
		owe(job, scale(s.longestRun(job), 1-signedShare(job, game.Finishable(job).GetPrefix())))
	}
	return hours
}

// TrustedJobsWaiting counts, by batch, the replays and finishes that no trusted worker has been given yet.
func (s *Scheduler) TrustedJobsWaiting() map[string]uint32 {
	jobs := map[string]uint32{}
	for _, job := range s.awaitingTrusted() {
		if b := s.ledger.Batch(job.Batch); b != nil {
			jobs[b.Name]++
		}
	}
	return jobs
}

func (s *Scheduler) awaitingTrusted() (jobs []*ledgerpb.Job) {
	for i, e := range slices.Concat(s.replays.entries, s.unheard.entries) {
		if s.pause(); i < len(s.replays.entries) || !s.replays.has(e.job) && !game.Replaying(e.job) && !s.awaitsHeir(e.job) {
			jobs = append(jobs, e.job)
		}
	}
	return jobs
}
