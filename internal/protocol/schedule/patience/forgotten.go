package patience

import (
	"slices"
	"time"

	"github.com/twinstep/twinstep/internal/protocol/schedule/estimate"
	"github.com/twinstep/twinstep/internal/protocol/view"
)

// The least time between two searches of all open jobs, and that for each of them.
const forgottenInterval, searchTimePerJob = 30 * time.Second, 500 * time.Microsecond

// Forgotten returns the open jobs that nothing will move on: they have no run, owe no answer, and are in no lane. There should be none.
// It asks the ledger, so it also finds a change that no update has told of. It returns a job once, when a second search in a row finds it.
func (s *Supervisor) Forgotten() (ids []view.JobID) {
	if s.Now-s.searchedAt < max(forgottenInterval, time.Duration(len(s.Jobs))*searchTimePerJob) {
		return nil
	}
	before := s.forgotten
	s.searchedAt, s.forgotten = s.Now, map[view.Stillness]int{}
	s.Ledger.Ask(func(rules *view.Rules) {
		for id, still := range rules.StillJobs() {
			if job := s.Jobs[still.Key]; job == nil || !s.isInLine(job) {
				if s.forgotten[still] = before[still] + 1; s.forgotten[still] == 2 {
					ids = append(ids, id)
				}
			} else {
				rules.Renew(&job.Job)
			}
		}
	})
	return ids
}

func (s *Supervisor) isInLine(job *estimate.Job) bool {
	return job.IsUnheard || job.Places[estimate.ForRun].Lane != nil || s.Replays.Has(job) || s.Audits.Has(job) ||
		slices.ContainsFunc(job.Draws, func(d *estimate.Drawn) bool { return d.Owed && d.Filed })
}
