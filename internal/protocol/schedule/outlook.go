package schedule

import (
	"slices"
	"time"

	"github.com/twinstep/twinstep/internal/protocol/ledger"
	ledgerpb "github.com/twinstep/twinstep/proto/twinstep/ledger"
)

// A batch is as long as its last job. If all jobs are alike, only a mishap near the end can delay it. But a run of four
// hours and its check fill a whole night, so for that job the end is near from the start. The leader therefore works out when
// a batch should end, and compares each job with that. See journal/critical-jobs.md.

// An outlook is what a batch has left to do.
type outlook struct {
	begun bool
	// Evenly spaced jobs, in the order in which they start. It has only one if they are all alike.
	profile []*ledgerpb.Job
	// The mean and the least run time of the jobs that have yet to start, or zero if they are all alike.
	meanRun, lastRun time.Duration
	uneven           bool // some of its jobs take over twice as long as others

	end, madeAt time.Duration // end is zero while the runs are too short to need it
	work        time.Duration // of two runs of every job
	hurried     time.Duration // of the runs that were made only to end sooner
}

// lookOut brings a batch's outlook up to date. It believes no worker's progress, and leaves out every job that
// has had a mishap. Otherwise one late job would let all the others be as late.
func (s *Scheduler) lookOut(store ledger.Reader, q *queue) {
	o := &q.outlook
	if !o.begun && ledger.Running(q.batch) {
		o.begun = true
		// Otherwise the first runs would be granted before anything was known of their length.
		if job := ledger.ReadJob(store, ledger.JobID{Batch: q.batch.Id, Index: min(q.batch.Started, q.batch.Jobs-1)}); job != nil && (job.RunMs > 0 || q.batch.Shared != nil) {
			s.timing(job)
		}
	}
	if len(q.timings) == 0 || !ledger.Running(q.batch) || ledger.HasLegs(q.batch.Options) || s.now-o.madeAt < min(q.run, s.now-q.openedAt)/outlooksPerRun {
		return
	}
	o.madeAt = s.now
	if s.measureUnstarted(store, q); q.run < longRun && o.meanRun < longRun {
		o.end = 0
		return
	}
	var running float64
	var longestLeft time.Duration
	for w := range each(s, s.active) {
		for _, a := range w.queue {
			if job := a.Job; job.Batch == q.batch.Id && !w.Trusted && len(job.Attempts) <= min(ledger.Commitments(job)+1, 2) {
				run := s.usualRun(job)
				left := max(run-(s.now-a.began), 0)
				if len(job.Attempts) == 1 && !q.batch.Options.GetBothAtOnce() {
					left += run
				}
				s.compareWithFirst(store, a)
				running, longestLeft = running+float64(left), max(longestLeft, left)
			}
		}
	}
	lastEnds := o.work / time.Duration(4*q.batch.Jobs) // half a run after the others
	o.end = s.now + lastEnds + max(longestLeft, s.backlogOfAll(q)+duration(running/float64(max(q.runsIn(max(s.slots, s.weight)), 1))))
}

// measureUnstarted goes by a few of the jobs. That is enough because they are sorted by length.
func (s *Scheduler) measureUnstarted(store ledger.Reader, q *queue) {
	o, t, jobs := &q.outlook, q.timings[0], uint64(q.batch.Jobs)
	if o.profile == nil {
		alike := true
		for i := range uint64(profileJobs) {
			job := ledger.ReadJob(store, ledger.JobID{Batch: q.batch.Id, Index: uint32((2*i + 1) * jobs / (2 * profileJobs))})
			o.profile = append(o.profile, job)
			alike = alike && workOf(job) == workOf(o.profile[0])
		}
		if alike || len(q.batch.Programs) > 1 {
			o.profile = o.profile[:1]
		}
		o.uneven = slices.ContainsFunc(o.profile, func(job *ledgerpb.Job) bool { return workOf(job) > 2*workOf(o.profile[len(o.profile)-1]) })
	}
	var all, left, count float64
	for _, job := range o.profile {
		run := float64(t.run(job))
		if all += run; job.Index >= q.batch.Started || job == o.profile[len(o.profile)-1] {
			left, count, o.lastRun = left+run, count+1, duration(run)
		}
	}
	if o.meanRun = duration(left / count); len(o.profile) == 1 {
		all, o.meanRun, o.lastRun = float64(q.run), 0, 0
	}
	o.work = time.Duration(min(2*all/float64(len(o.profile))*float64(jobs), 1<<62))
}

// backlogOfAll is [Scheduler.backlog] if the declared slots that are away were there too.
func (s *Scheduler) backlogOfAll(q *queue) time.Duration {
	return scale(s.backlog(q), float64(max(s.slots, 1))/float64(max(s.slots, s.weight, 1)))
}

// critical reports whether a job would delay its batch, if it still needed so many run times.
func (s *Scheduler) critical(job *ledgerpb.Job, runs float64) bool {
	q := s.queues[job.Batch]
	return q != nil && q.outlook.end > 0 && s.now+scale(s.usualRun(job), runs) > q.outlook.end
}

// nearsEnd reports whether a job has no time to lose by waiting for a worker.
func (s *Scheduler) nearsEnd(job *ledgerpb.Job) bool {
	q := s.queues[job.Batch]
	return q != nil && (q.allStarted() || s.critical(job, runsAfterMishap))
}

// mayGiveUpEarly is nearsEnd for a worker that is there, and is only thought to be too slow.
func (s *Scheduler) mayGiveUpEarly(job *ledgerpb.Job) bool {
	q := s.queues[job.Batch]
	return s.nearsEnd(job) && (q.allStarted() || s.mayHurry(q, job)) && s.canReplay(job)
}

// mayHurry limits what a wrong estimate, or an attacker, can cost in runs that were not needed.
func (s *Scheduler) mayHurry(q *queue, job *ledgerpb.Job) bool {
	return float64(q.outlook.hurried+s.usualRun(job)) <= hurriedShare*float64(q.outlook.work)
}

func (s *Scheduler) noteHurry(job *ledgerpb.Job) {
	if q := s.queues[job.Batch]; q != nil {
		q.outlook.hurried += s.usualRun(job)
	}
}
