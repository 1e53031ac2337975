package placement

import (
	"cmp"
	"slices"

	"github.com/twinstep/twinstep/internal/protocol/schedule/estimate"
)

// OutOfTime returns the idle workers that have too little time left for every run that may still be wanted, in order.
// Their nodes do not know how long runs take, and would keep them waiting.
func (s *Scheduler) OutOfTime() (ids []uint32) {
	idle := slices.DeleteFunc(slices.Clone(s.Active), func(w *estimate.Worker) bool { return w.Queued > 0 || w.Capacity.GetSecondsLeft() == 0 })
	if len(idle) == 0 || s.Line.Many { // most of those have yet to be timed
		return nil
	}
	jobs := s.shortestJobs()
	for _, w := range idle {
		if len(jobs) > 0 && !slices.ContainsFunc(jobs, func(job *estimate.Job) bool { return s.mayGetTimeFor(w, job) }) {
			ids = append(ids, w.Id)
		}
	}
	slices.Sort(ids)
	return ids
}

// mayGetTimeFor is HasTimeFor, or true while the estimate is still to be made or corrected.
func (s *Scheduler) mayGetTimeFor(w *estimate.Worker, job *estimate.Job) bool {
	t := s.Timing(job)
	return !t.Known() || s.HasTimeFor(w, job) || s.TooLong(t) && t.OtherPace > 0 && !t.Shown && w.Lasts(t.Least)
}

// shortestJobs returns one for each program of each batch. Of the jobs that have not started, it looks at the next
// and at the last, since those that declare their lengths start longest first.
func (s *Scheduler) shortestJobs() (jobs []*estimate.Job) {
	add := func(job *estimate.Job) {
		if job == nil {
			return
		}
		if i := slices.IndexFunc(jobs, func(other *estimate.Job) bool {
			return other.Batch == job.Batch && string(other.Spec.Program) == string(job.Spec.Program)
		}); i < 0 {
			jobs = append(jobs, job)
		} else if job.Work < jobs[i].Work || job.Work == jobs[i].Work && job.Index < jobs[i].Index {
			jobs[i] = job
		}
	}
	for _, job := range s.Jobs {
		if job.Undecided || len(job.Draws) > 0 {
			add(job)
		}
	}
	for _, q := range s.Line.Live {
		if b := q.Batch; b.Starting && b.Started < b.Jobs {
			add(s.Unstarted(q, b.Started))
			add(s.Unstarted(q, b.Jobs-1))
		}
	}
	slices.SortFunc(jobs, func(a, b *estimate.Job) int {
		return cmp.Or(cmp.Compare(a.Batch, b.Batch), cmp.Compare(a.Index, b.Index))
	})
	return jobs
}
