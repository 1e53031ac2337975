package patience

import (
	"github.com/twinstep/twinstep/internal/protocol/schedule/estimate"
	"github.com/twinstep/twinstep/internal/protocol/trial"
)

// DrawsEarly reports whether a party should be drawn for a job whose first run goes on. See journal/twins.md.
func (s *Supervisor) DrawsEarly(job *estimate.Job) bool {
	if len(job.Attempts) == 0 || !job.Attempts[0].GivesCuts || !estimate.IsUnderWay(job.Attempts[0]) || job.Mishap || job.Ended || job.LiveQueue() == nil {
		return false
	}
	first, q := job.Attempts[0], job.Queue
	if len(job.Draws) > 0 {
		return trial.Spans > 1 && len(job.Cuts) > 0 && len(job.Draws) < trial.Spans
	}
	run, left := s.UsualRun(job), s.TimeLeft(first.Worker, first)
	return (trial.Free || trial.Relay && len(job.Cuts) > 0 || isFresh(job)) && len(job.Attempts) == 1 && first.Started && first.Worker.Present &&
		s.Now+left+estimate.Scale(run, trial.Critical) > q.Outlook.End && left > estimate.Scale(run, trial.Left) && left < estimate.Scale(run, trial.MostLeft) &&
		s.Backlog(q) <= estimate.Scale(q.Run, trial.Backlog)
}

// checkCuts finds the jobs for which that has changed.
func (s *Supervisor) checkCuts() {
	for _, q := range s.Line.Live {
		for i := uint32(0); trial.On && i < q.Batch.Started; i++ {
			if job := q.Open[i]; job != nil && !job.Stale && job.Roots == 0 && len(job.Attempts) > 0 && job.Attempts[0].GivesCuts && s.DrawsEarly(job) != q.Undrawn.Has(job) {
				s.fileWants(job)
			}
		}
	}
}

// isFresh reports whether a job's first run has only just passed its latest cut. A twin that is drawn later leaves as much to the span.
func isFresh(job *estimate.Job) bool {
	return len(job.Cuts) > 0 && job.Attempts[0].Step <= job.Cuts[len(job.Cuts)-1].State+job.Steps/8
}
