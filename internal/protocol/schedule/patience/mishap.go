package patience

import (
	"slices"

	"github.com/twinstep/twinstep/internal/protocol/schedule/estimate"
	"github.com/twinstep/twinstep/internal/protocol/view"
)

// A trusted replay takes one run time, whatever else is wrong with its job. The usual ways out of a mishap are cheaper, but
// their steps come one after another. So a trusted slot that is idle replays a job that would otherwise delay its batch.
//
// Such a replay never takes the place of a run that is on time ([game.AllHeard]).

// GainsByReplay reports whether a job should have a trusted slot that nothing else needs.
func (s *Supervisor) GainsByReplay(job *estimate.Job) bool {
	q := job.LiveQueue()
	if q == nil || job.Ended || q.Outlook.End == 0 || !s.MayHurry(q, job) || job.Parked || slices.ContainsFunc(job.Attempts, func(a *estimate.Attempt) bool { return a.Trusted }) {
		return false
	}
	running := slices.ContainsFunc(job.Attempts, estimate.IsUnderWay)
	if job.Roots == 0 { // the replay can end nothing without the run that is under way
		return running && s.outOfPatience(job) && (!slices.ContainsFunc(job.Attempts, func(a *estimate.Attempt) bool { return a.Partial }) || s.Critical(job, estimate.RunsAfterMishap-1))
	}
	if job.ExpectedRuns > 0 {
		return running && slices.ContainsFunc(job.Attempts, func(a *estimate.Attempt) bool {
			return tooQuick(job, a) || a.Contradicts && estimate.IsUnderWay(a)
		})
	}
	return slices.ContainsFunc(job.Attempts, func(a *estimate.Attempt) bool {
		if a.Purpose != view.Opening || !a.Held {
			return a.Stands && a.Opposed && s.Critical(job, estimate.RunsAfterMishap-1)
		}
		run := s.UsualRun(job)
		left := max(usualRun(a)/2-(s.Now-a.Began), 0) + estimate.Scale(run, 1-estimate.SignedShare(job, a.OpensState))
		return left > run && s.Now+left > q.Outlook.End
	})
}

// hadMishap reports whether a job is worth asking [Supervisor.GainsByReplay] about.
func hadMishap(job *estimate.Job) bool {
	return !job.Ended && (job.Disputed || slices.ContainsFunc(job.Attempts, func(a *estimate.Attempt) bool {
		return a.Is(view.Late) || a.Is(view.Closed) && !a.Interchangeable || tooQuick(job, a)
	}))
}

// tooQuick reports whether a root is probably made up. Its dispute would come only after the check, and if
// its worker then kept silent, only a replay could name the step.
func tooQuick(job *estimate.Job, a *estimate.Attempt) bool {
	return a.Committed && !a.Failed && !a.IsFinished && !a.Inherits && float64(a.Run.Milliseconds()) < tooQuickShare*float64(job.RunMs) && job.Executable
}

// IsBehind reports whether a job's next run should go ahead of its batch's others.
func (s *Supervisor) IsBehind(job *estimate.Job) bool {
	if hadMishap(job) {
		return s.Critical(job, estimate.RunsAfterMishap+1)
	}
	return s.Critical(job, estimate.RunsAfterMishap-1) && job.LiveQueue().Outlook.LastRun > 0 && s.UsualRun(job) > 2*job.LiveQueue().Outlook.MeanRun
}

// CheckTroubled finds the jobs that idle trusted slots should take, and the replays that have waited too long to accuse.
func (s *Supervisor) CheckTroubled() {
	for _, e := range s.Troubled.Entries {
		if job := e.Job; job.Mishap && s.GainsByReplay(job) && job.Places[estimate.ForReplay].Lane == nil {
			job.Enter(estimate.ForReplay, &s.Hurried, s.Now)
		} else if s.Hurried.Has(job) && !s.GainsByReplay(job) {
			s.Hurried.Drop(job)
		}
		if e.Job.Accused {
			s.checkAccused(e.Job)
		}
	}
	s.Looks += len(s.Troubled.Entries)
}
