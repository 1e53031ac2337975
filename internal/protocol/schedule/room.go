package schedule

import (
	"maps"
	"math"
	"slices"
	"time"

	"github.com/twinstep/twinstep/internal/protocol/fit"
	"github.com/twinstep/twinstep/internal/protocol/game"
	"github.com/twinstep/twinstep/internal/protocol/ledger"
	"github.com/twinstep/twinstep/internal/protocol/resources"
	ledgerpb "github.com/twinstep/twinstep/proto/twinstep/ledger"
)

// Batches share the workers' memory and disk, and two rules keep one from stopping another. See journal/fit.md.
//
//   - Room comes free in small pieces, and small jobs would take each at once. So one worker of each party keeps
//     what comes free for a job that has waited for it.
//   - A trace stays until its job closes. So a job that cannot be checked is not started on disk that others may need.

// A reservation has a worker keep room for a job.
type reservation struct {
	job *ledgerpb.Job
	q   *queue
	// When its worker last had too little room, and either had runs to end or had just freed a trace.
	gatheringAt    time.Duration
	busyAt         time.Duration // when it last had runs at all
	leastDiskBytes uint64        // that it has used since the reservation
}

// reserveRoom ends the reservations that are over, and looks at a few of the jobs that wait.
func (s *Scheduler) reserveRoom(store ledger.Reader, queues []*queue) {
	if s.now-s.reservedAt < max(MaxTick, settledSweeps*s.sweepInterval()) {
		return
	}
	s.reservedAt = s.now
	s.reserved = slices.DeleteFunc(s.reserved, func(w *worker) bool {
		if !s.stillReserves(w) {
			w.reservation = nil
			s.stir(s.partyOf(w))
		}
		return w.reservation == nil
	})
	if len(s.queues) < 2 {
		return
	}
	queues = slices.Concat(queues, s.line.begun)
	for _, i := range s.rand.Perm(len(queues))[:min(len(queues), maxReservingBatches)] {
		for _, job := range s.waitingJobs(store, queues[i]) {
			s.reserveFor(queues[i], job)
		}
	}
}

// waitingJobs draws one job from each of the places in which a batch's jobs wait.
func (s *Scheduler) waitingJobs(store ledger.Reader, q *queue) (jobs []*ledgerpb.Job) {
	if parties := slices.Sorted(maps.Keys(q.owed)); len(parties) > 0 {
		if debts := q.owed[parties[s.rand.IntN(len(parties))]].debts; len(debts) > 0 {
			jobs = append(jobs, debts[0].job)
		}
	}
	for _, p := range []*pool{&s.unheard, &q.undrawn, &q.untried} {
		jobs = append(jobs, p.pick(s.rand, func(e waiting) bool { return e.job.Batch == q.batch.Id }))
	}
	if q.mayStart() {
		ahead := 0
		if q.priority() > s.line.lowPriority { // it is to have the whole fleet
			ahead = s.rand.IntN(min(q.unstarted(), max(len(s.active), 1)))
		}
		jobs = append(jobs, ledger.ReadJob(store, ledger.JobID{Batch: q.batch.Id, Index: q.batch.Started + uint32(ahead)}))
	}
	return slices.DeleteFunc(jobs, func(job *ledgerpb.Job) bool { return job == nil })
}

// awaitsRunBy reports whether a job lacks a run that a party could be given.
func (s *Scheduler) awaitsRunBy(q *queue, job *ledgerpb.Job, p *party) bool {
	switch {
	case len(job.Attempts) == 0:
		return s.ledger.MayStart(p.name) && (q.untried.has(job) || job.Index >= q.batch.Started && ledger.Starting(q.batch))
	case q.untried.has(job) || q.undrawn.has(job):
		return !s.ledger.Barred(job, p.name)
	}
	return s.ledger.Job(ledger.IDOf(job)) == job && (len(game.OwedBy(job, p.name)) > 0 || s.unheard.has(job) && p.legacies.has(job))
}

// reserveFor has room kept for a job in each party that lacks it only because of other batches' jobs that are smaller, or less urgent.
func (s *Scheduler) reserveFor(q *queue, job *ledgerpb.Job) {
	var chosen []*worker
	parties, size, shared := 0, resources.SizeOf(job.Spec), s.ledger.Shared(job.Batch)
	overdue := max(s.now-q.grantedAt, q.undrawn.waited(job, s.now), q.untried.waited(job, s.now)) > absentAfter || len(job.Draws) > 0
	inTheWay := func(a *attempt) bool {
		other := s.queues[a.Job.Batch]
		if other == nil || other == q {
			return false
		}
		return s.stranded(a.Job) || other.priority() < q.priority() || other.priority() == q.priority() && overdue && !size.Within(resources.SizeOf(a.Job.Spec))
	}
	for p := range each(s, s.allParties) {
		var best *worker
		able, served := false, !s.awaitsRunBy(q, job, p)
		for _, w := range p.workers {
			f := fit.OnceAdmitted(w.capacity, job.Spec, shared) // a full disk may be what keeps it from staging, and so from its test
			if f < fit.Checks || w.Admission(job.Spec.Program).GetPassesNeeded() > 0 || !s.hasTimeFor(w, job) {
				continue
			}
			r, takes, admitted := w.reservation, f == fit.Starts || len(job.Attempts) > 0, w.Admitted(job.Spec.Program)
			if able, served = true, served || takes && admitted && s.hasRoom(w, job) || r != nil && ledger.IDOf(r.job) == ledger.IDOf(job); served {
				break
			}
			// A check comes before a first run, since it frees a trace.
			free := r == nil || r.q.priority() < q.priority() || r.q.priority() == q.priority() && len(r.job.Attempts) == 0 && len(job.Attempts) > 0
			if free && (takes || !admitted) && !s.hasRoom(w, job) && (best == nil || s.clearsSooner(w, best, job)) && slices.ContainsFunc(w.attempts, inTheWay) {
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
		if !slices.ContainsFunc(w.attempts, func(a *attempt) bool { return s.stranded(a.Job) && !s.canStandIn(a.Job) }) {
			w.wantedUntil = s.now + absentAfter + settledSweeps*s.sweepInterval()
		}
		if s.now < q.reservesAt {
			continue
		}
		if w.reservation == nil {
			s.reserved = append(s.reserved, w)
		}
		w.reservation = &reservation{job, q, s.now, s.now, w.used.DiskBytes}
	}
}

func (s *Scheduler) hasRoom(w *worker, job *ledgerpb.Job) bool {
	return !resources.Limited(w.capacity) || w.used.Plus(s.toReserve(w, job)).Within(w.capacity)
}

// toReserve is the room for a job's next run or, if w could never make that one, for a check.
func (s *Scheduler) toReserve(w *worker, job *ledgerpb.Job) resources.Usage {
	if need := s.toJoin(job, w.capacity); need.Within(w.capacity) {
		return need
	}
	return resources.ToRun(job.Spec, w.capacity)
}

func (s *Scheduler) clearsSooner(w, other *worker, job *ledgerpb.Job) bool {
	if admitted := w.Admitted(job.Spec.Program); admitted != other.Admitted(job.Spec.Program) {
		return admitted
	}
	if len(w.stranded) != len(other.stranded) {
		return len(w.stranded) < len(other.stranded)
	}
	return s.timeUntilRoom(w, job) < s.timeUntilRoom(other, job)
}

// stillReserves reports whether w should go on keeping room. If that has been in vain, the batch
// makes no reservation for a time that doubles, so one that cannot run costs the others less and less.
func (s *Scheduler) stillReserves(w *worker) bool {
	r := w.reservation
	if open := s.ledger.Job(ledger.IDOf(r.job)); open != nil {
		r.job = open
	}
	if !s.working(w) || w.Trusted || s.queues[r.job.Batch] != r.q || !s.awaitsRunBy(r.q, r.job, s.partyOf(w)) {
		return false
	}
	if w.queued > 0 {
		r.busyAt = s.now
	}
	if !s.hasRoom(w, r.job) && (w.queued > 0 && len(w.stranded) == 0 || w.used.DiskBytes < r.leastDiskBytes) {
		r.gatheringAt, r.leastDiskBytes = s.now, min(r.leastDiskBytes, w.used.DiskBytes)
	}
	patience := longestRefusal + 2*s.meanRun // for the checks of its traces, and for staging
	if s.now-r.gatheringAt <= patience {
		return true
	}
	if q := r.q; s.now >= q.reservesAt {
		q.reservesAt = s.now + scale(patience, math.Exp2(float64(min(q.vainReservations, maxDoublings))))
		q.vainReservations++
	}
	return false
}

// crowdsOut reports whether a job would take the room that w keeps for another batch.
func (s *Scheduler) crowdsOut(q *queue, w *worker, job *ledgerpb.Job) bool {
	r := w.reservation
	return r != nil && r.q != q && r.q.priority() >= q.priority() &&
		!w.used.Plus(resources.ToRun(job.Spec, w.capacity)).Plus(s.toReserve(w, r.job)).Within(w.capacity)
}

// putsOffCheck is crowdsOut for a job's later runs. A worker that stays idle takes those
// all the same, since they free the traces for which other workers wait.
func (s *Scheduler) putsOffCheck(q *queue, w *worker, job *ledgerpb.Job) bool {
	if !s.crowdsOut(q, w, job) {
		return false
	}
	r, wait := w.reservation, 2*lead // for the job of its last run to close
	if s.hasRoom(w, r.job) {
		wait = absentAfter // for a test or a draw
	}
	return w.queued > 0 || s.now-r.busyAt < wait
}

// canBeChecked reports whether enough parties could run a job at present.
func (s *Scheduler) canBeChecked(q *queue, job *ledgerpb.Job) bool {
	enough := func(r *ranking) bool {
		return r.hasStarter && (len(r.parties) > 1 || !q.batch.Options.GetBothAtOnce())
	}
	r := s.ranked(q, job)
	if !enough(r) && r.job != nil && s.visits < maxVisits && !resources.SizeOf(r.job.Spec).Within(resources.SizeOf(job.Spec)) {
		r = s.rank(q, job) // that one was for a larger job
	}
	return enough(r)
}

// canStandIn reports whether the referee could check a job that no party can.
func (s *Scheduler) canStandIn(job *ledgerpb.Job) bool {
	q := s.queues[job.Batch]
	return q != nil && !q.batch.Options.GetBothAtOnce() && !s.ledger.Parked(job.Spec) && s.canReplay(job)
}

// wouldStrandDisk reports whether a job that cannot be checked at present must leave w's disk to others.
// If the referee can stand in, such traces go in time. They may then take half of a disk, and the batch may always have
// one for each trusted slot. Otherwise they stay for as long as that lasts, so only a party that is alone makes them.
// A batch may also have the one run whose length its checkers wait to see.
func (s *Scheduler) wouldStrandDisk(q *queue, job *ledgerpb.Job, w *worker) bool {
	disk := w.capacity.GetDiskBytes()
	if disk == 0 || s.canBeChecked(q, job) {
		return false
	}
	withinHalf := w.used.Plus(s.toJoin(job, w.capacity)).DiskBytes <= disk/2
	begun := q.runsUnderWay() - len(q.untried.entries)
	switch {
	case s.now < w.wantedUntil:
		return true
	case begun == 0 && s.othersAwaitPace(job, w):
		return false
	case !s.canStandIn(job):
		return !withinHalf || slices.ContainsFunc(s.allParties, func(p *party) bool { return len(p.workers) > 0 && p != s.partyOf(w) })
	case withinHalf:
		return false
	}
	return begun >= max(s.trustedSlots, 1) || w.grantedAt == s.now || slices.ContainsFunc(w.Held, func(h ledger.Held) bool { return h.Job.Batch == job.Batch })
}
