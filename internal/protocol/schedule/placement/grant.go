package placement

import (
	"slices"
	"time"

	"github.com/twinstep/twinstep/internal/protocol/platform"
	"github.com/twinstep/twinstep/internal/protocol/schedule/estimate"
	"github.com/twinstep/twinstep/internal/protocol/schedule/patience"
	"github.com/twinstep/twinstep/internal/protocol/view"
	ledgerpb "github.com/twinstep/twinstep/proto/twinstep/ledger"
)

// mayBegin reports whether w may take a job out of a lane. That depends on its party and its budgets only
// if the job has had no attempt yet.
func (s *Scheduler) mayBegin(q *estimate.Queue, job *estimate.Job, w *estimate.Worker) bool {
	if w.Trusted || len(job.Attempts) > 0 {
		return w.Trusted || !s.putsOffCheck(q, w, job)
	}
	if AwaitsChecks(w, q) || s.CrowdsOut(q, w, job) || s.onProbation(q, w, job) {
		return false
	}
	r := s.ranked(q, job)
	return s.mayGoFirst(q, r, w.Party) && !s.leavesToSurer(q, r, w.PartyName, job) && !s.wouldStrandDisk(q, job, w) && !s.tooSmall(q, w, job)
}

// prospect returns how long a run would take on w, with a deadline's time for each miss that it risks.
func (s *Scheduler) prospect(w *estimate.Worker, job *estimate.Job) time.Duration {
	t := s.Timing(job)
	run := w.RunOn(t, job)
	if job.Queue.MayOvertake && w.RebuildsState() { // which shares its cores, perhaps for all of so short a run
		run += run / time.Duration(w.Slots)
	}
	if risk := w.Risk() - s.UsualRisk; risk > 0 {
		run += estimate.Scale(s.UsualAllowance(job, t.Run(job)), risk)
	}
	return run
}

// inTime reports whether w would finish a job about as soon as a typical worker that
// started it at the end of the backlog.
func (s *Scheduler) inTime(w *estimate.Worker, job *estimate.Job, backlog time.Duration) bool {
	run := s.UsualRun(job)
	if q := job.LiveQueue(); q != nil && q.Outlook.End > 0 { // a long job may have less time to spare than the others
		backlog = min(backlog, q.Outlook.End-s.Now-estimate.Scale(run, float64(2-min(job.Roots, 1))))
	}
	return estimate.Scale(s.prospect(w, job)-estimate.Scale(run, estimate.AboutAsFast), estimate.DeadlineFactor+estimate.X([]string{"firstin", "checkin"}[min(job.Roots, 1)])) <= max(backlog, 0)+s.Timeouts.Delay()
}

// take removes and returns a job of a lane that w can run now, or nil.
func (s *Scheduler) take(p *estimate.Lane, w *estimate.Worker) *estimate.Job {
	job := p.Pick(s.Rand, func(e estimate.Waiting) bool { return s.mayTake(w, e) })
	p.Drop(job)
	return job
}

func (s *Scheduler) mayTake(w *estimate.Worker, e estimate.Waiting) bool {
	return !s.passesUp(w, e) && !s.leavesOffered(e.Job, w) && !e.Job.Bars(&w.Party.Party) && s.Fits(w, e.Job) && !s.poorPlace(w, e.Job, s.Now-e.Since, len(s.Active)) && s.mayBegin(e.Job.Queue, e.Job, w)
}

// passesUp reports whether w leaves a job that it has had to others. Any worker does so for a while, and a trusted
// one for as long as it has a stand-in that is a better choice. The order keeps two from leaving it to each other.
func (s *Scheduler) passesUp(w *estimate.Worker, e estimate.Waiting) bool {
	own := recordOn(w, e.Job)
	isBetter := func(other *estimate.Worker) bool { return recordOn(other, e.Job) < own }
	return own > newToIt && s.Now-e.Since < estimate.Lead || own > hadIt && slices.ContainsFunc(s.StandIns(w, e.Job), isBetter)
}

// A worker's record on a job, from the best choice for its next run to the worst.
const (
	newToIt = iota
	hadIt
	hadItAndWasHeldUp
)

func recordOn(w *estimate.Worker, job *estimate.Job) int {
	switch own := func(a *estimate.Attempt) bool { return a.WorkerID == w.Id }; {
	case !slices.ContainsFunc(job.Attempts, own):
		return newToIt
	case w.RestsUntil != 0:
		return hadItAndWasHeldUp
	}
	return hadIt
}

// grant plans an attempt that has at most so long until its deadline. The job and the
// worker are looked at again in the next plan, in case the ledger says no.
func (s *Scheduler) grant(q *estimate.Queue, job *estimate.Job, w *estimate.Worker, urgent bool, atMost time.Duration) {
	t := s.Timing(job)
	grant := &ledgerpb.Grant{
		Batch: job.Batch, Index: job.Index, After: uint32(len(job.Attempts)), Worker: w.Id, Urgent: urgent || s.way.Attempt != nil, Overtakes: s.way.IdOrZero(),
		Platform: platform.Choose(w.Capacity.GetPlatforms(), job.Spec),
	}
	if w.Trusted {
		if lost := s.ToFinish(job); lost != nil {
			grant.Finishes = lost.Id
		}
		grant.Hurried = job.Wants.Replay().Class <= view.Optional
	} else {
		s.hurry(q, job, w, grant)
	}
	q.Grants, q.GrantedSlots = q.Grants+1, q.GrantedSlots+w.Width(job)
	if q.GrantedAt, w.GrantedAt, q.Run = s.Now, s.Now, s.UsualRun(job); t.Known() || t.Guessed() {
		finish := estimate.Scale(patience.AllowedRun(t, job, w.AssumedSlowness()), w.Turns(job)) + s.waitOn(w, job)
		grant.AllowedMs = min(s.Allowed(q, job, finish), max(atMost, s.UsualAllowance(job, finish))).Milliseconds()
	}
	s.Propose(&ledgerpb.Command{Kind: &ledgerpb.Command_Grant{Grant: grant}})
	delete(q.Offers, job.Index)
	if job.Open {
		s.Refile(job)
	}
	if grant.Overtakes != 0 && w.Slots == 1 {
 w.OvertakenIn = s.Plans }
	s.MarkStale(w)
	s.Stir(w.Party)
	if s.noteTrial(w, job); len(job.Attempts) == 0 {
		s.noteTry(w.Owner)
	}
	s.noteGrantInStaging(q, job, w)
	q.VainReservations, q.ReservesAt, q.PassedOverAt, w.LastGranted = 0, 0, 0, t
	if w.Queued < w.Slots && !w.Suspect && !w.Trusted {
		s.rush(q.Run) // a slot is idle until this is logged
	}
	run := w.RunOn(t, job)
	if t.EndsUnforeseen(job) {
		run = estimate.Lead
	}
	s.Count(w, job, w.Load(t, job), run, urgent, false)
	if !w.Trusted {
		s.Charge(q, job, grant.Overtakes != 0)
	}
}

// waitOn returns the time that a deadline allows for a run to start.
func (s *Scheduler) waitOn(w *estimate.Worker, job *estimate.Job) time.Duration {
	switch a := s.way.Attempt; {
	case s.way.Saves: // at the end of its step
		return s.way.Wait + s.UsualRun(a.Job)/time.Duration(max(a.Job.Steps, 1))
	case a != nil:
		return s.way.Wait
	case w.Queued >= w.Slots:
		return s.WaitForSlots(w, job) + min(w.Cover/time.Duration(w.Slots), estimate.Lead)
	}
	return s.WaitForSlots(w, job)
}
