package placement

import (
	"slices"
	"time"

	"github.com/twinstep/twinstep/internal/protocol/schedule/estimate"
	"github.com/twinstep/twinstep/internal/protocol/schedule/patience"
)

// serveTrusted plans a replay for w. An audit gets only the time that is left over.
func (s *Scheduler) serveTrusted(w *estimate.Worker) bool {
	job, urgent := s.takeUnheard(w), true
	if job == nil {
		job = s.takeReplay(w)
	}
	if job == nil {
		job = s.takeHurried(w)
	}
	if job == nil {
		job, urgent = s.take(&s.Audits, w), false
	}
	if job != nil {
		s.grantReplay(job, w, urgent)
	}
	return job != nil
}

func (s *Scheduler) grantReplay(job *estimate.Job, w *estimate.Worker, urgent bool) {
	s.chargeForReplay(job)
	s.SetUnheard(job, false)
	s.grant(job.Queue, job, w, urgent, estimate.Longest)
}

// takeUnheard takes a replay for an unheard worker, if there are so many others that it could be lost among them. Any
// lab can ask for thousands, and one lost run would then hold up another's batch, and its owner's next jobs, until they were made.
func (s *Scheduler) takeUnheard(w *estimate.Worker) *estimate.Job {
	if len(s.Replays.Entries) <= s.Unheard {
		return nil
	}
	job := s.Troubled.Pick(s.Rand, func(e estimate.Waiting) bool {
		return e.Job.IsUnheard && s.Replays.Has(e.Job) && s.mayTake(w, s.Replays.Entries[e.Job.Places[estimate.ForReplay].At])
	})
	s.Replays.Drop(job)
	return job
}

// takeReplay takes a job that waits for a trusted worker. At a batch's end its longest go first, so that the trusted slots end together.
func (s *Scheduler) takeReplay(w *estimate.Worker) *estimate.Job {
	job := s.Replays.Pick(s.Rand, func(e estimate.Waiting) bool { return s.mayTake(w, e) })
	if job != nil && s.Critical(job, estimate.RunsAfterMishap) {
		left := func(job *estimate.Job) time.Duration {
			return estimate.Scale(s.UsualRun(job), 1-estimate.SignedShare(job, s.ToFinish(job).PrefixEnd()))
		}
		for _, e := range s.Replays.Entries[:min(len(s.Replays.Entries), estimate.MaxSearch)] {
			if e.Job.Batch == job.Batch && left(e.Job) > left(job) && s.mayTake(w, e) {
				job = e.Job
			}
		}
	}
	s.Replays.Drop(job)
	return job
}

// chargeForReplay is called when a job is granted to a trusted worker.
func (s *Scheduler) chargeForReplay(job *estimate.Job) {
	unsigned := 1 - estimate.SignedShare(job, s.ToFinish(job).PrefixEnd()) // if the finish fails, the replay is charged too
	for _, d := range job.Unheard {
		if a := job.Attempt(d.Attempt); patience.Forfeited(a) {
			for _, b := range a.Worker.Budgets {
				b.Replayed += unsigned * s.Timing(job).Load(job)
			}
		}
	}
}

// takeHurried takes the job that would otherwise end last.
func (s *Scheduler) takeHurried(w *estimate.Worker) *estimate.Job {
	if w.Queued >= w.Slots {
		return nil
	}
	var job *estimate.Job
	var longest time.Duration
	for i := range min(len(s.Hurried.Entries), estimate.MaxSearch) {
		e := s.Hurried.ShuffleTo(s.Rand, i)
		if left := s.GainOfReplay(e.Job, s.IsSpare(w)); left > longest && patience.HasOtherVoice(e.Job) && s.mayTake(w, e) {
			job, longest = e.Job, left
		}
	}
	if job != nil {
		s.Hurried.Drop(job)
		s.NoteHurry(job)
	}
	return job
}

// rests reports whether a node that was lately held up should leave the replays to others.
func (s *Scheduler) rests(w *estimate.Worker) bool {
	return s.Now < w.RestsUntil && slices.ContainsFunc(s.Trusted, func(other *estimate.Worker) bool { return s.StandsInFor(other, w) })
}
