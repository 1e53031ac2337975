package schedule

import (
	"slices"
	"time"

	"github.com/twinstep/twinstep/internal/protocol/game"
	"github.com/twinstep/twinstep/internal/protocol/ledger"
	ledgerpb "github.com/twinstep/twinstep/proto/twinstep/ledger"
)

// ForgottenJob is what a leader logs of each job that [Scheduler.Forgotten] returns.
const ForgottenJob = "a job is open, but nothing runs for it and nothing is awaited; please report this bug"

// forgottenInterval is the time between two searches of all open jobs.
const forgottenInterval = 30 * time.Second

// Forgotten returns the open jobs that nothing will move on: they have no run, owe no answer, and are in no line for a worker.
// There should be none. It is cheap to call after every plan. It returns a job once, when a second search in a row finds it.
func (s *Scheduler) Forgotten() (jobs []*ledgerpb.Job) {
	if s.now-s.searchedAt < forgottenInterval {
		return nil
	}
	s.searchedAt = s.now
	before := s.forgotten
	s.forgotten = map[sighting]int{}
	for id := range each(s, s.ledger.OpenJobs()) {
		if job := s.ledger.Job(id); job != nil && !s.isAttended(job) {
			seen := sighting{job, len(job.Attempts), len(job.Draws), ledger.Commitments(job)}
			if s.forgotten[seen] = before[seen] + 1; s.forgotten[seen] == 2 {
				jobs = append(jobs, job)
			}
		}
	}
	return jobs
}

// A sighting is a job, and how far it had got. One that has changed during a pause is only filed by the next plan.
type sighting struct {
	job                    *ledgerpb.Job
	attempts, draws, roots int
}

func (s *Scheduler) isAttended(job *ledgerpb.Job) bool {
	active := func(a *ledgerpb.Attempt) bool { return a.State == ledger.Granted || game.Awaited(a) }
	if slices.ContainsFunc(job.Attempts, active) || s.ledger.Parked(job.Spec) {
		return true
	}
	q := s.queues[job.Batch]
	if q == nil {
		return false
	}
	pools := []*pool{&q.untried, &q.undrawn, &s.replays, &s.audits, &s.unheard, &s.old.gambles, &s.old.others}
	return slices.ContainsFunc(pools, func(p *pool) bool { return p.has(job) }) ||
		slices.ContainsFunc(job.Draws, func(d *ledgerpb.Draw) bool { return game.Owed(d) && q.filed[d] }) ||
		s.ledger.HeldBack(job)
}
