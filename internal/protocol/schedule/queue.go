package schedule

import (
	"cmp"
	"slices"
	"time"

	"github.com/twinstep/twinstep/internal/protocol/game"
	"github.com/twinstep/twinstep/internal/protocol/ledger"
	ledgerpb "github.com/twinstep/twinstep/proto/twinstep/ledger"
)

// A queue is a batch's supply of work: the jobs that have not started, which are in
// the ledger, and the open ones that lack a run.
type queue struct {
	batch    *ledgerpb.Batch
	timings  []*timing
	closed   bool          // its batch is no longer live
	bornAt   time.Duration // by [Scheduler.lived]
	openedAt time.Duration
	service  time.Duration // its place in fair queueing

	// The time of its latest grant, and the typical run time of that job.
	grantedAt, run time.Duration
	// legsAhead is how many legs follow the latest one granted.
	legsAhead      int
	anyWorkerUntil time.Duration // may start its jobs, however slow
	// The grants that this leader has planned, and the slots that they take.
	grants, grantedSlots int

	// Its reservations that came to nothing since its latest grant, and when it may make the next.
	vainReservations int
	reservesAt       time.Duration

	staging staging
	outlook outlook

	heldUntil time.Duration // the end of its one wait for its sample, once that has begun

	next *ledgerpb.Job // the latest that was read in order to start it. Idle workers that may not start it ask in every plan.

	// The search for jobs behind those that fit nobody.
	passed            pool // started for others to take, and still with no attempt
	looked, passUntil uint32
	lookAt            time.Duration

	untried   pool // jobs that may go to any party, since no root of theirs needs checking
	undrawn   pool
	allBusyAt time.Duration    // when a deal was last put off with no slot idle
	owed      map[string]*owed // by party
	filed     map[*ledgerpb.Draw]bool

	// See line.go.
	inFront, inUndrawn bool
	passedOverAt       time.Duration // or zero if it has had a grant since
	wait               wait

	offered bool // it had jobs left to start when the workers last dozed off

	// Within one plan.
	starting uint32 // jobs that it starts
	urgent   bool
	held     bool // it starts no jobs beyond its sample
}

// owed is the runs of one batch that a party was drawn for, and has yet to start.
type owed struct {
	q      *queue
	listed bool          // in its party's
	debts  []debt        // oldest first
	ableAt time.Duration // when the party last had a worker that could run them
}

type debt struct {
	*ledgerpb.Draw
	job   *ledgerpb.Job
	ahead bool // it was put in front of older ones
}

// queue returns the queue of a live batch, which may be new.
func (s *Scheduler) queue(b *ledgerpb.Batch) *queue {
	if q := s.queues[b.Id]; q == nil || q.batch != b {
		if q != nil {
			q.close()
		}
		s.queues[b.Id] = &queue{
			batch: b, bornAt: s.lived - milliseconds(b.AgeMs), openedAt: s.now, grantedAt: s.now, run: lead,
			owed: map[string]*owed{}, filed: map[*ledgerpb.Draw]bool{},
		}
	}
	return s.queues[b.Id]
}

func (q *queue) close() { q.closed = true }

// beforeDeadline ages a batch, and stops it at its deadline. Unresolved is final, so no
// wall clock has a say: one that steps ahead would end the night. Each leader
// counts on from the age that the last one logged.
func (s *Scheduler) beforeDeadline(q *queue) bool {
	switch b, ageMs := q.batch, (s.lived - q.bornAt).Milliseconds(); {
	case b.Options.GetDeadlineAfterMs() == 0:
	case ageMs >= b.Options.DeadlineAfterMs:
		stop := &ledgerpb.Stop{Batch: b.Id, Reason: "the batch's deadline passed"}
		s.propose(&ledgerpb.Command{Kind: &ledgerpb.Command_Stop{Stop: stop}})
		return false
	case milliseconds(ageMs-b.AgeMs) >= min(max(milliseconds(b.Options.DeadlineAfterMs)/agesPerDeadline, shortestTick), longestBetweenAges):
		s.propose(&ledgerpb.Command{Kind: &ledgerpb.Command_Age{Age: &ledgerpb.Age{Batch: b.Id, AgeMs: ageMs}}})
	}
	return true
}

// awaitsSample reports whether a batch should start no more jobs, because its sample is failing.
// The ledger pauses the batch only when the whole sample has been checked. Jobs that fail at
// once go by so fast that the fleet could start all of the others before then.
//
// A worker's word is enough here, and the jobs that will succeed may still be running. So the
// wait has a fixed end, which further reports do not move. That is all that a false failure can cost.
func (s *Scheduler) awaitsSample(q *queue) bool {
	if q.heldUntil != 0 && s.now >= q.heldUntil || s.ledger.SampleFailures(q.batch) < failuresToHold {
		return false
	}
	q.heldUntil = cmp.Or(q.heldUntil, s.now+longestHold)
	return true
}

// file puts a job where its needs call for, and takes it out of the other places.
func (s *Scheduler) file(job *ledgerpb.Job) {
	var need ledger.Need
	open := s.ledger.Job(ledger.IDOf(job)) == job
	if open && !game.Exhausted(job) {
		need = s.ledger.Needs(job)
	}
	s.fileDebts(job, open && !game.Exhausted(job))
	s.mishaps.set(job, open && hadMishap(job), s.now)
	s.hurried.set(job, false, 0)
	s.accused.set(job, open && (ledger.SeeksOpponent(job) || ledger.LacksThirdParty(job, need)), s.now)
	s.fileNeeds(job, need)
}

func (s *Scheduler) fileNeeds(job *ledgerpb.Job, need ledger.Need) {
	s.replays.set(job, need.Replay && !need.Background && (!need.Hearing || s.turnToTrusted(job)), s.now)
	s.audits.set(job, need.Background, s.now)
	held := s.holdsBack(job, need.Runs > 0)
	b := s.ledger.Batch(job.Batch)
	if b == nil {
		return
	}
	q := s.queue(b.Batch)
	// Even a run that checks nothing is drawn once the job has lost one. Otherwise those
	// who give jobs back, and so are always idle, could use up all of a job's attempts.
	free := len(job.Attempts) == 0 || len(job.Attempts) == 1 && q.batch.Options.GetBothAtOnce()
	s.workForAll = s.workForAll || need.Runs > 0 && free && !q.untried.has(job)
	q.untried.set(job, need.Runs > 0 && free, s.now)
	q.passed.set(job, need.Runs > 0 && len(job.Attempts) == 0, s.now)
	q.undrawn.set(job, need.Runs > 0 && !free && !s.awaitsHeir(job) && !held, s.now)
	if len(q.undrawn.entries) > 0 && !q.inUndrawn {
		q.inUndrawn, s.line.undrawn = true, append(s.line.undrawn, q)
	}
	for _, d := range job.Draws {
		if !game.Owed(d) {
			delete(q.filed, d)
		} else if !q.filed[d] {
			if q.filed[d] = true; q.owed[d.Party] == nil {
				q.owed[d.Party] = &owed{q: q, ableAt: s.now}
			}
			p, o := s.party(d.Party), q.owed[d.Party]
			if s.stir(p); !o.listed && s.isUrgent(q) {
				p.owed[0] = append(p.owed[0], o)
			} else if !o.listed {
				p.owed[1] = append(p.owed[1], o)
			}
			o.listed = true
			if s.isBehind(job) {
				o.debts = slices.Insert(o.debts, 0, debt{d, job, true})
			} else {
				o.debts = append(o.debts, debt{d, job, false})
			}
		}
	}
}

func (q *queue) owedBy(party string) int {
	if o := q.owed[party]; o != nil {
		return len(o.debts)
	}
	return 0
}

// tidy forgets the runs that a party no longer owes.
func (q *queue) tidy(o *owed) {
	o.debts = slices.DeleteFunc(o.debts, func(d debt) bool { return !game.Owed(d.Draw) })
}

func (q *queue) priority() int32 { return q.batch.Options.GetPriority() }

func (q *queue) unstarted() int {
	if !ledger.Starting(q.batch) {
		return 0
	}
	return max(int(q.batch.Jobs-q.batch.Started)-int(q.starting), 0) // a plan that seemed lost may be applied in a pause
}

func (q *queue) allStarted() bool { return q.unstarted() == 0 }

// keepsPlaceForCheck reports whether the place behind w's runs is kept free for one of the batch's first
// checks. Long runs that began together end together. If every slot had queued its next job by then, the
// first result would come a whole run later, and so would the first lie's dispute.
func (q *queue) keepsPlaceForCheck(w *worker) bool {
	b := q.batch
	if b.Accepted+b.BothWrong+b.Unresolved > 0 || q.run < lead || w.queued < w.slots {
		return false
	}
	return !slices.ContainsFunc(w.queue, func(a *attempt) bool { return a.Job.Batch != b.Id })
}

// mayStart reports whether the batch has a job to start now.
func (q *queue) mayStart() bool {
	b := q.batch
	if q.held && b.Started+q.starting >= ledger.SampleJobs {
		return false
	}
	open := int(b.Started+q.starting) - int(b.Accepted+b.BothWrong+b.Unresolved+b.OpenDisputes)
	if q.passing() {
		open -= len(q.passed.entries)
	}
	if q.run < briefRun && open >= maxOpenBriefJobs || b.Options.GetTrustedShare() > 0 && open >= maxOpenReplayedJobs {
		return false
	}
	return q.unstarted() > 0
}

// passing reports whether a job that a worker could run is known to be among those that have not started.
func (q *queue) passing() bool { return q.batch.Started+q.starting < q.passUntil }

// waiting counts the batch's open jobs that lack a run.
func (q *queue) waiting() int { return len(q.untried.entries) + len(q.undrawn.entries) + len(q.filed) }

// hasFirstRuns reports whether the batch has runs to give that need no draw.
func (q *queue) hasFirstRuns() bool { return q.mayStart() || len(q.untried.entries) > 0 }

func (q *queue) hasWork() bool { return q.mayStart() || q.waiting() > 0 }

// backlog returns how long the whole fleet would need for the runs that a batch has yet to grant.
func (s *Scheduler) backlog(q *queue) time.Duration {
	work := float64(2*q.unstarted())*float64(cmp.Or(q.outlook.meanRun, q.run)) + float64(2*s.legsToCome(q)+q.waiting())*float64(q.run)
	return duration(work/float64(max(s.places(q), 1))) + s.workBehind(q)
}

// startsFirst reports whether a batch is down to its last jobs, which start before any more checks do.
func (s *Scheduler) startsFirst(q *queue) bool {
	jobs := float64(q.unstarted() + s.legsToCome(q))
	if o := q.outlook; o.lastRun > 0 { // the checks of longer jobs cannot wait for as many
		jobs *= float64(o.meanRun) / float64(o.lastRun)
	}
	perSlot := max(lastJobsPerSlot, float64(lastJobsLast)/float64(max(q.run, 2*briefRun)))
	return s.mayDeal(q) || jobs <= perSlot*float64(s.places(q)) && !q.batch.Options.GetBothAtOnce()
}

// workAhead returns the lead, or less as the work runs out. A job that sits in one worker's queue cannot go to another
// that is idle, and its check cannot be drawn. See journal/draining-queues.md.
func (s *Scheduler) workAhead(queues []*queue) time.Duration {
	if s.line.many {
		return lead
	}
	var left time.Duration
	least := leastAhead
	for _, q := range queues {
		if ledger.Running(q.batch) {
			left, least = left+s.backlog(q), max(least, q.run)
		} else if q.waiting() > 0 {
			return lead
		}
	}
	return min(max(left/2, least), lead)
}
