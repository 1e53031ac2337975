package estimate

import (
	"slices"
	"time"
)

// A batch is as long as its last job. If all jobs are alike, only a mishap near the end can delay it. But a run of four
// hours and its check fill a whole night, so for that job the end is near from the start. The leader therefore works out when
// a batch should end, and compares each job with that. See journal/critical-jobs.md.

// An outlook is what a batch has left to do.
type outlook struct {
	begun bool
	// Evenly spaced jobs, in the order in which they start. It has only one if they are all alike.
	profile []*Job
	// The mean and the least run time of the jobs that have yet to start, or zero if they are all alike.
	MeanRun, LastRun time.Duration
	Uneven           bool // some of its jobs take over twice as long as others

	End, madeAt time.Duration // end is zero while the runs are too short to need it
	Work        time.Duration // of two runs of every job
	hurried     time.Duration // of the runs that were made only to end sooner
}

// LookOut brings a batch's outlook up to date. It believes no worker's progress, and leaves out every job that
// has had a mishap. Otherwise one late job would let all the others be as late.
func (s *State) LookOut(q *Queue) {
	o := &q.Outlook
	if !o.begun && q.Batch.Running {
		o.begun = true
		// Otherwise the first runs would be granted before anything was known of their length.
		if job := s.Unstarted(q, min(q.Batch.Started, q.Batch.Jobs-1)); job != nil && (job.RunMs > 0 || q.Batch.Shared != nil) {
			s.Timing(job)
		}
	}
	if len(q.Timings) == 0 || !q.Batch.Running || q.Batch.Legs || s.Now-o.madeAt < min(q.Run, s.Now-q.OpenedAt)/outlooksPerRun {
		return
	}
	o.madeAt = s.Now
	if s.measureUnstarted(q); q.Run < LongRun && o.MeanRun < LongRun && !q.MayOvertake {
		o.End = 0
		return
	}
	running, longestLeft := q.Tally.after(s.Now-s.SweptAt).left, max(q.Tally.endsAt-s.Now, 0)
	lastEnds := o.Work / time.Duration(4*q.Batch.Jobs) // half a run after the others
	o.End = s.Now + lastEnds + max(longestLeft, s.BacklogOfAll(q)+Duration(running/float64(max(q.RunsIn(max(s.Slots, s.Weight)), 1))))
}

// measureUnstarted goes by a few of the jobs. That is enough because they are sorted by length.
func (s *State) measureUnstarted(q *Queue) {
	o, t, jobs := &q.Outlook, q.Timings[0], uint64(q.Batch.Jobs)
	if o.profile == nil {
		alike := true
		for i := range uint64(profileJobs) {
			job := s.Unstarted(q, uint32((2*i+1)*jobs/(2*profileJobs)))
			if job == nil {
				o.profile = nil
				return
			}
			o.profile = append(o.profile, job)
			alike = alike && job.Work == o.profile[0].Work
		}
		if alike || len(q.Batch.Programs) > 1 {
			o.profile = o.profile[:1]
		}
		o.Uneven = slices.ContainsFunc(o.profile, func(job *Job) bool { return job.Work > 2*o.profile[len(o.profile)-1].Work })
	}
	var all, left, count float64
	for _, job := range o.profile {
		run := float64(t.Likely(job))
		if all += run; job.Index >= q.Batch.Started || job == o.profile[len(o.profile)-1] {
			left, count, o.LastRun = left+run, count+1, Duration(run)
		}
	}
	if o.MeanRun = Duration(left / count); len(o.profile) == 1 {
		all, o.MeanRun, o.LastRun = float64(q.Run), 0, 0
	}
	o.Work = time.Duration(min(2*all/float64(len(o.profile))*float64(jobs), 1<<62))
}

// BacklogOfAll is [State.Backlog] if the declared slots that are away were there too.
func (s *State) BacklogOfAll(q *Queue) time.Duration {
	return Scale(s.Backlog(q), float64(max(s.Slots, 1))/float64(max(s.Slots, s.Weight, 1)))
}

// Critical reports whether a job would delay its batch, if it still needed so many run times.
func (s *State) Critical(job *Job, runs float64) bool {
	q := job.LiveQueue()
	return q != nil && q.Outlook.End > 0 && s.Now+Scale(s.UsualRun(job), runs) > q.Outlook.End
}

// NearsEnd reports whether a job has no time to lose by waiting for a worker.
func (s *State) NearsEnd(job *Job) bool {
	q := job.LiveQueue()
	return q != nil && (q.AllStarted() || s.Critical(job, RunsAfterMishap))
}

// MayGiveUpEarly is NearsEnd for a worker that is there, and is only thought to be too slow.
func (s *State) MayGiveUpEarly(job *Job) bool {
	q := job.LiveQueue()
	return s.NearsEnd(job) && (q.AllStarted() || s.MayHurry(q, job, false)) && s.CanReplay(job)
}

// MayHurry limits what a wrong estimate, or an attacker, can cost in runs that were not needed. That share of a small batch is
// less than one run. So a few are always allowed on trusted machines that have nothing else to do.
func (s *State) MayHurry(q *Queue, job *Job, onSpare bool) bool {
	share := hurriedShare
	if onSpare {
		share = max(share, leastHurriedRuns/float64(2*q.Batch.Jobs))
	}
	return float64(q.Outlook.hurried+s.UsualRun(job)) <= share*float64(q.Outlook.Work)
}

func (s *State) NoteHurry(job *Job) {
	if q := job.LiveQueue(); q != nil {
		q.Outlook.hurried += s.UsualRun(job)
	}
}
