package placement

import (
	"cmp"
	"maps"
	"math"
	"slices"
	"time"

	"github.com/twinstep/twinstep/internal/protocol/fit"
	"github.com/twinstep/twinstep/internal/protocol/resources"
	"github.com/twinstep/twinstep/internal/protocol/schedule/estimate"
	"github.com/twinstep/twinstep/internal/protocol/schedule/patience"
)

// Batches share the workers' memory and disk, and two rules keep one from stopping another. See journal/fit.md.
//
//   - Room comes free in small pieces, and small jobs would take each at once. So one worker of each party keeps
//     what comes free for a job that has waited for it.
//   - A trace stays until its job closes. So a job that cannot be checked is not started on disk that others may need.

// reserveRoom ends the reservations that are over, and looks at a few of the jobs that wait.
func (s *Scheduler) reserveRoom(queues []*estimate.Queue) {
	if s.Now-s.reservedAt < max(MaxTick, settledSweeps*s.sweepInterval()) {
		return
	}
	s.reservedAt = s.Now
	s.Reserved = slices.DeleteFunc(s.Reserved, func(w *estimate.Worker) bool {
		if !s.stillReserves(w) {
			w.Reservation = nil
			s.Stir(w.Party)
		}
		return w.Reservation == nil
	})
	if len(s.Queues) < 2 {
		return
	}
	queues = slices.Concat(queues, s.Line.Begun)
	for _, i := range s.Rand.Perm(len(queues))[:min(len(queues), maxReservingBatches)] {
		for _, job := range s.waitingJobs(queues[i]) {
			s.reserveFor(queues[i], job)
		}
	}
}

// waitingJobs draws one job from each of the places in which a batch's jobs wait.
func (s *Scheduler) waitingJobs(q *estimate.Queue) (jobs []*estimate.Job) {
	if parties := slices.Sorted(maps.Keys(q.Owed)); len(parties) > 0 {
		if debts := q.Owed[parties[s.Rand.IntN(len(parties))]].Debts; len(debts) > 0 {
			jobs = append(jobs, debts[0].Job)
		}
	}
	for _, l := range []*estimate.Lane{&s.Troubled, &q.Undrawn, &q.Untried} {
		jobs = append(jobs, l.Pick(s.Rand, func(e estimate.Waiting) bool { return e.Job.Queue == q && (e.Job.IsUnheard || l != &s.Troubled) }))
	}
	if q.MayStart() {
		ahead := 0
		if s.OutranksSome(q) { // it is to have the whole fleet
			ahead = s.Rand.IntN(min(q.Unstarted(), max(len(s.Active), 1)))
		}
		jobs = append(jobs, s.Unstarted(q, q.Batch.Started+uint32(ahead)))
	}
	return slices.DeleteFunc(jobs, func(job *estimate.Job) bool { return job == nil })
}

// AwaitsRunBy reports whether a job lacks a run that a party could be given.
func (s *Scheduler) AwaitsRunBy(q *estimate.Queue, job *estimate.Job, p *estimate.Party) bool {
	switch {
	case len(job.Attempts) == 0:
		return p.MayStart && (q.Untried.Has(job) || job.Index >= q.Batch.Started && q.Batch.Starting)
	case q.Untried.Has(job) || q.Undrawn.Has(job):
		return !job.Bars(&p.Party)
	}
	return slices.ContainsFunc(job.Draws, func(d *estimate.Drawn) bool { return d.Owed && d.Party == p.Name }) || job.IsUnheard && p.Legacies.Has[job]
}

// reserveFor has room kept for a job in each party that lacks it only because of other batches' jobs that are smaller, or less urgent.
func (s *Scheduler) reserveFor(q *estimate.Queue, job *estimate.Job) {
	var chosen []*estimate.Worker
	parties, size, shared := 0, resources.SizeOf(job.Spec), job.Queue.Batch.Shared
	overdue := max(s.Now-q.GrantedAt, job.Waited(estimate.ForRun, s.Now)) > estimate.AbsentAfter || len(job.Draws) > 0
	inTheWay := func(a *estimate.Attempt) bool {
		other := a.Job.LiveQueue()
		if other == nil || other == q {
			return false
		}
		return s.Stranded(a.Job) || q.Outranks(other) || !other.Outranks(q) && overdue && !size.Within(resources.SizeOf(a.Job.Spec))
	}
	for _, p := range s.AllParties {
		var best *estimate.Worker
		able, served := false, !s.AwaitsRunBy(q, job, p)
		for _, w := range p.Workers {
			f := fit.OnceAdmitted(w.Capacity, job.Spec, shared) // a full disk may be what keeps it from staging, and so from its test
			if f < fit.Checks || w.Drifts(job.Spec.Program) || !s.HasTimeFor(w, job) {
				continue
			}
			r, takes, admitted := w.Reservation, f == fit.Starts || len(job.Attempts) > 0, w.Admitted(job.Spec.Program)
			if able, served = true, served || takes && admitted && s.HasRoom(w, job) || r != nil && r.Job.JobID == job.JobID; served {
				break
			}
			// A check comes before a first run, since it frees a trace.
			free := r == nil || q.Outranks(r.Queue) || !r.Queue.Outranks(q) && len(r.Job.Attempts) == 0 && len(job.Attempts) > 0
			if free && (takes || !admitted) && !s.HasRoom(w, job) && (best == nil || s.clearsSooner(w, best, job)) && slices.ContainsFunc(w.Attempts, inTheWay) {
				best = w
			}
		}
		if able {
			parties++
		}
		if best != nil && !served {
			chosen = append(chosen, best)
		}
	}
	if parties < 2 {
		return
	}
	for _, w := range chosen {
		if !slices.ContainsFunc(w.Attempts, func(a *estimate.Attempt) bool { return s.Stranded(a.Job) && !s.canStandIn(a.Job) }) {
			w.WantedUntil = s.Now + estimate.AbsentAfter + settledSweeps*s.sweepInterval()
		}
		if s.Now < q.ReservesAt {
			continue
		}
		if w.Reservation == nil {
			s.Reserved = append(s.Reserved, w)
		}
		w.Reservation = &estimate.Reservation{Job: job, Queue: q, GatheringAt: s.Now, BusyAt: s.Now, LeastDiskBytes: w.Used.DiskBytes}
	}
}

func (s *Scheduler) HasRoom(w *estimate.Worker, job *estimate.Job) bool {
	return !resources.Limited(w.Capacity) || w.Used.Plus(s.toReserve(w, job)).Within(w.Capacity)
}

// toReserve is the room for a job's next run or, if w could never make that one, for a check.
func (s *Scheduler) toReserve(w *estimate.Worker, job *estimate.Job) resources.Usage {
	if need := s.ToJoin(job, w.Capacity); need.Within(w.Capacity) {
		return need
	}
	return resources.ToRun(job.Spec, w.Capacity)
}

func (s *Scheduler) clearsSooner(w, other *estimate.Worker, job *estimate.Job) bool {
	if admitted := w.Admitted(job.Spec.Program); admitted != other.Admitted(job.Spec.Program) {
		return admitted
	}
	if len(w.Stranded) != len(other.Stranded) {
		return len(w.Stranded) < len(other.Stranded)
	}
	return s.TimeUntilRoom(w, job) < s.TimeUntilRoom(other, job)
}

// stillReserves reports whether w should go on keeping room. If that has been in vain, the batch
// makes no reservation for a time that doubles, so one that cannot run costs the others less and less.
func (s *Scheduler) stillReserves(w *estimate.Worker) bool {
	r := w.Reservation
	r.Job = cmp.Or(r.Queue.Open[r.Job.Index], r.Job) // it may have started since
	if !s.Working(w) || w.Trusted || r.Queue.Closed || !s.AwaitsRunBy(r.Queue, r.Job, w.Party) {
		return false
	}
	if w.Queued > 0 {
		r.BusyAt = s.Now
	}
	if !s.HasRoom(w, r.Job) && (w.Queued > 0 && len(w.Stranded) == 0 || w.Used.DiskBytes < r.LeastDiskBytes) {
		r.GatheringAt, r.LeastDiskBytes = s.Now, min(r.LeastDiskBytes, w.Used.DiskBytes)
	}
	allowed := longestRefusal + 2*s.MeanRun // for the checks of its traces, and for staging
	if s.Now-r.GatheringAt <= allowed {
		return true
	}
	if q := r.Queue; s.Now >= q.ReservesAt {
		q.ReservesAt = s.Now + estimate.Scale(allowed, math.Exp2(float64(min(q.VainReservations, patience.MaxDoublings))))
		q.VainReservations++
	}
	return false
}

// CrowdsOut reports whether a job would take the room that w keeps for another batch.
func (s *Scheduler) CrowdsOut(q *estimate.Queue, w *estimate.Worker, job *estimate.Job) bool {
	r := w.Reservation
	return r != nil && r.Queue != q && !q.Outranks(r.Queue) &&
		!w.Used.Plus(resources.ToRun(job.Spec, w.Capacity)).Plus(s.toReserve(w, r.Job)).Within(w.Capacity)
}

// putsOffCheck is CrowdsOut for a job's later runs. A worker that stays idle takes those
// all the same, since they free the traces for which other workers wait.
func (s *Scheduler) putsOffCheck(q *estimate.Queue, w *estimate.Worker, job *estimate.Job) bool {
	if !s.CrowdsOut(q, w, job) {
		return false
	}
	r, wait := w.Reservation, 2*estimate.Lead // for the job of its last run to close
	if s.HasRoom(w, r.Job) {
		wait = estimate.AbsentAfter // for a test or a draw
	}
	return w.Queued > 0 || s.Now-r.BusyAt < wait
}

// canBeChecked reports whether enough parties could run a job at present.
func (s *Scheduler) canBeChecked(q *estimate.Queue, job *estimate.Job) bool {
	enough := func(r *ranking) bool {
		return r.hasStarter && (len(r.parties) > 1 || !q.Batch.BothAtOnce)
	}
	r := s.ranked(q, job)
	if !enough(r) && r.job != nil && s.visits < maxVisits && !resources.SizeOf(r.job.Spec).Within(resources.SizeOf(job.Spec)) {
		r = s.rank(q, job) // that one was for a larger job
	}
	return enough(r)
}

// canStandIn reports whether the referee could check a job that no party can.
func (s *Scheduler) canStandIn(job *estimate.Job) bool {
	q := job.LiveQueue()
	return q != nil && !q.Batch.BothAtOnce && !job.Parked && s.CanReplay(job)
}

// wouldStrandDisk reports whether a job that cannot be checked at present must leave w's disk to others.
// If the referee can stand in, such traces go in time. They may then take half of a disk, and the batch may always have
// one for each trusted slot. Otherwise they stay for as long as that lasts, so only a party that is alone makes them.
// A batch may also have the one run whose length its checkers wait to see.
func (s *Scheduler) wouldStrandDisk(q *estimate.Queue, job *estimate.Job, w *estimate.Worker) bool {
	disk := w.Capacity.GetDiskBytes()
	if disk == 0 || s.canBeChecked(q, job) {
		return false
	}
	withinHalf := w.Used.Plus(s.ToJoin(job, w.Capacity)).DiskBytes <= disk/2
	begun := q.RunsUnderWay() - len(q.Untried.Entries)
	switch {
	case s.Now < w.WantedUntil:
		return true
	case begun == 0 && s.othersAwaitPace(job, w):
		return false
	case !s.canStandIn(job):
		return !withinHalf || slices.ContainsFunc(s.AllParties, func(p *estimate.Party) bool { return len(p.Workers) > 0 && p != w.Party })
	case withinHalf:
		return false
	}
	return begun >= max(s.TrustedSlots, 1) || w.GrantedAt == s.Now || slices.ContainsFunc(w.Attempts, func(a *estimate.Attempt) bool { return a.Job.Queue == q })
}

// AwaitsChecks reports whether so many results are unconfirmed that w may start no new job of a batch.
// The rest of the budget is kept for checks, which are what confirms results.
func AwaitsChecks(w *estimate.Worker, q *estimate.Queue) bool {
	return slices.ContainsFunc(w.Budgets, func(b *estimate.Budget) bool {
		return b.Unconfirmed+b.Stranded[q.Batch.Id] >= unconfirmedPerSlot*b.Slots
	})
}

// hasTimeBeside reports whether w has the time for a job after the runs that it would wait for. Among narrow
// runs, that wait is within the lead.
func (s *Scheduler) hasTimeBeside(w *estimate.Worker, job *estimate.Job) bool {
	lacking := w.Queued + w.Width(job) - w.Slots
	if w.Capacity.GetSecondsLeft() == 0 || w.Width(job) == 1 && !w.HasWide {
		return true
	}
	left := func(a *estimate.Attempt) time.Duration {
		return max(s.TimeLeft(w, a), w.DeclaredOn(a.Timing, a.Job)-a.Ran)
	}
	wait := s.TimeUntilRoom(w, job)
	for _, a := range slices.SortedStableFunc(slices.Values(w.Queue), func(a, b *estimate.Attempt) int { return cmp.Compare(left(a), left(b)) }) {
		if lacking > 0 {
			wait, lacking = max(wait, left(a)), lacking-w.Width(a.Job)
		}
	}
	if lacking > 0 { // this plan has granted them, and the next will know for how long
		return false
	}
	t, has := s.Timing(job), s.HasTimeAfter(w, job, wait)
	if !has && !s.OnTrial(w, job) {
		w.Pace(t).TooBusyIn = new(w.Capacity.Life)
	}
	return has
}

// othersAwaitPace reports whether another party may have the time for a job, once a run by w has shown how long it takes.
func (s *Scheduler) othersAwaitPace(job *estimate.Job, w *estimate.Worker) bool {
	t := s.Timing(job)
	return t.TooLong && t.OtherPace > 0 && !t.Shown && slices.ContainsFunc(s.Active, func(other *estimate.Worker) bool {
		return !other.Trusted && other.PartyName != w.PartyName && s.Working(other) && other.Suits(job) && s.OnTrial(other, job) && other.Lasts(t.Least)
	})
}

// awaitsTrial reports whether w should leave a job until its party's trial has ended.
func (s *Scheduler) awaitsTrial(w *estimate.Worker, job *estimate.Job) bool {
	if !s.OnTrial(w, job) {
		return false
	}
	trial := s.Timing(job).Trials[w.PartyName]
	return trial != nil && trial.Pace == 0 && trial.By.Present && trial.By.Queued > 0
}

// noteTrial is called when w is granted a job.
func (s *Scheduler) noteTrial(w *estimate.Worker, job *estimate.Job) {
	if !s.OnTrial(w, job) {
		return
	}
	t := s.Timing(job)
	if t.Trials == nil {
		t.Trials = map[string]*estimate.Trial{}
	}
	if t.Trials[w.PartyName] == nil {
		t.Trials[w.PartyName] = &estimate.Trial{}
	}
	t.Trials[w.PartyName].By = w
}

// Fits reports whether a worker can run a job beside what it holds.
func (s *Scheduler) Fits(w *estimate.Worker, job *estimate.Job) bool {
	if !s.CanRun(w, job) || s.awaitsTrial(w, job) || wouldGainNothing(w, job) || !s.hasTimeBeside(w, job) || s.Line.Many && w.HasEnoughOf(s.Timing(job)) {
		return false
	} else if !resources.Limited(w.Capacity) {
		return true
	}
	need := s.ToJoin(job, w.Capacity)
	used := s.way.Freeing(w.Used.Plus(need))
	if w.Width(job) > 1 && len(w.WideRuns) == 0 { // it waits for the memory of narrower runs, as it does for their slots
		used.RunBytes = need.RunBytes
	}
	return used.Within(w.Capacity)
}
