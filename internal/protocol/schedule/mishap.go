package schedule

import (
	"slices"

	"github.com/twinstep/twinstep/internal/protocol/game"
	"github.com/twinstep/twinstep/internal/protocol/ledger"
	"github.com/twinstep/twinstep/internal/protocol/program"
	ledgerpb "github.com/twinstep/twinstep/proto/twinstep/ledger"
)

// A trusted replay takes one run time, whatever else is wrong with its job. The usual ways out of a mishap are cheaper, but
// their steps come one after another. So a trusted slot that is idle replays a job that would otherwise delay its batch.
//
// Such a replay never takes the place of a run that is on time ([game.AllHeard]).

// gainsByReplay reports whether a job should have a trusted slot that nothing else needs.
func (s *Scheduler) gainsByReplay(job *ledgerpb.Job) bool {
	q := s.queues[job.Batch]
	if q == nil || job.Result != nil || q.outlook.end == 0 || !s.mayHurry(q, job) || s.ledger.Parked(job.Spec) || slices.ContainsFunc(job.Attempts, game.Trusted) {
		return false
	}
	running := slices.ContainsFunc(job.Attempts, game.UnderWay)
	if ledger.Commitments(job) == 0 { // the replay can end nothing without the run that is under way
		return running && s.outOfPatience(job) && (!slices.ContainsFunc(job.Attempts, game.Partial) || s.critical(job, runsAfterMishap-1))
	}
	if game.ExpectedRuns(job) > 0 {
		return running && slices.ContainsFunc(job.Attempts, func(a *ledgerpb.Attempt) bool {
			held := s.worker(a.Worker).attempt(a.Id)
			return tooQuick(job, a) || held != nil && held.contradicts && game.UnderWay(a)
		})
	}
	return slices.ContainsFunc(job.Attempts, func(a *ledgerpb.Attempt) bool {
		asked := s.worker(a.Worker).attempt(a.Id)
		if a.Purpose != game.Opening || asked == nil {
			return game.Stands(job, a) && game.Opposed(job, a) && s.critical(job, runsAfterMishap-1)
		}
		run := s.usualRun(job)
		left := max(asked.usualRun()/2-(s.now-asked.began), 0) + scale(run, 1-signedShare(job, game.OpenedFor(job, a).GetPrefix()))
		return left > run && s.now+left > q.outlook.end
	})
}

// hadMishap reports whether a job is worth asking [Scheduler.gainsByReplay] about.
func hadMishap(job *ledgerpb.Job) bool {
	return job.Result == nil && (len(job.Disputes) > 0 || slices.ContainsFunc(job.Attempts, func(a *ledgerpb.Attempt) bool {
		return game.Is(a, game.Late) || game.Is(a, game.Closed) && !a.Interchangeable || tooQuick(job, a)
	}))
}

// tooQuick reports whether a root is probably made up. Its dispute would come only after the check, and if
// its worker then kept silent, only a replay could name the step.
func tooQuick(job *ledgerpb.Job, a *ledgerpb.Attempt) bool {
	return game.Committed(a) && a.Failure == "" && a.FinishedBy == 0 && a.Inherits == 0 && float64(a.RunUs/1000) < tooQuickShare*float64(job.RunMs) && program.KindOf(job.Spec) == program.Executable
}

// isBehind reports whether a job's next run should go ahead of its batch's others.
func (s *Scheduler) isBehind(job *ledgerpb.Job) bool {
	if hadMishap(job) {
		return s.critical(job, runsAfterMishap+1)
	}
	return s.critical(job, runsAfterMishap-1) && s.queues[job.Batch].outlook.lastRun > 0 && s.usualRun(job) > 2*s.queues[job.Batch].outlook.meanRun
}

// compareWithFirst foresees the dispute of a critical job. A drift nearly always shows in the first section.
func (s *Scheduler) compareWithFirst(store ledger.Reader, a *attempt) {
	if first := a.Job.Attempts[0]; game.Committed(first) && a.signedTo > a.comparedTo && s.critical(a.Job, runsAfterMishap+1) {
		a.comparedTo, a.contradicts = a.signedTo, ledger.ReadContradicts(store, a.Job, first, a.prefix.Outline)
	}
	if a.contradicts && game.Granted(a.Attempt) {
		s.mishaps.set(a.Job, true, s.now)
	}
}

// checkMishaps finds the jobs that idle trusted slots should take.
func (s *Scheduler) checkMishaps() {
	for _, e := range s.mishaps.entries {
		s.hurried.set(e.job, s.gainsByReplay(e.job), s.now)
	}
}

func (s *Scheduler) takeHurried(w *worker) *ledgerpb.Job {
	if w.queued >= w.slots {
		return nil
	}
	job := s.take(&s.hurried, w)
	if job == nil || !s.gainsByReplay(job) {
		return nil
	}
	s.noteHurry(job)
	return job
}
