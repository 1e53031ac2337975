package schedule

import (
	"cmp"
	"math"
	"slices"
	"time"

	"github.com/twinstep/twinstep/internal/protocol/ledger"
	ledgerpb "github.com/twinstep/twinstep/proto/twinstep/ledger"
)

// A queue is a batch's supply of work: the jobs that have not started, which are in
// the ledger, and the open ones that lack a run.
type queue struct {
	batch    *ledgerpb.Batch
	timings  []*timing
	age      time.Duration
	openedAt time.Duration
	service  time.Duration // its place in fair queueing

	// The time of its latest grant, and the typical run time of that job.
	grantedAt, run time.Duration
	anyWorkerUntil time.Duration // may start its jobs, however slow

	untried pool // started, but with no attempt yet
	undrawn pool
	draws   []*draw
	drawOf  map[*ledgerpb.Job]*draw
	tickets map[*owner][]*draw // oldest first

	late   []ledger.Held                       // runs, at the last sweep
	covers map[*ledgerpb.Job]*ledgerpb.Attempt // the run for which a job wants a spare

	// Within one plan.
	starting uint32         // jobs that it starts
	misses   map[*owner]int // offers that found nothing
	urgent   bool
}

// openQueues returns a queue for each batch that may need workers, and ends overdue batches.
func (s *Scheduler) openQueues(elapsed time.Duration, wallMs int64) (queues []*queue) {
	pruning := false
	for _, b := range s.ledger.Batches() {
		switch {
		case !ledger.Whole(b.Batch):
			if wallMs-b.SubmittedMs > abandonedAfter.Milliseconds() {
				s.propose(&ledgerpb.Command{Kind: &ledgerpb.Command_Discard{Discard: &ledgerpb.Discard{Batch: b.Id}}})
			}
			continue
		case ledger.Pruning(b.Batch) && !pruning:
			pruning = true // one at a time, so that no entry is long
			s.propose(&ledgerpb.Command{Kind: &ledgerpb.Command_Drop{Drop: &ledgerpb.Drop{Batch: b.Id}}})
		}
		if q := s.queue(b.Batch); !ledger.Running(b.Batch) || s.beforeDeadline(q, elapsed) {
			queues = append(queues, q)
		}
	}
	for id, q := range s.queues {
		if s.ledger.Batch(id) == nil {
			delete(s.queues, id)
			for _, t := range q.timings {
				t.live = false
			}
		}
	}
	return queues
}

// queue returns the queue of a live batch, which may be new.
func (s *Scheduler) queue(b *ledgerpb.Batch) *queue {
	if q := s.queues[b.Id]; q == nil || q.batch != b {
		s.queues[b.Id] = &queue{
			batch: b, age: time.Duration(b.AgeMs) * time.Millisecond, openedAt: s.now, grantedAt: s.now, run: lead,
			drawOf: map[*ledgerpb.Job]*draw{}, tickets: map[*owner][]*draw{}, covers: map[*ledgerpb.Job]*ledgerpb.Attempt{},
		}
	}
	return s.queues[b.Id]
}

// beforeDeadline ages a batch, and stops it at its deadline. Unresolved is final, so no
// wall clock has a say: one that steps ahead would end the night. Each leader
// counts on from the age that the last one logged.
func (s *Scheduler) beforeDeadline(q *queue, elapsed time.Duration) bool {
	if q.openedAt == s.now { // the batch may be newer than a long pause
		elapsed = min(elapsed, MaxTick)
	}
	q.age += elapsed
	switch b, ageMs := q.batch, q.age.Milliseconds(); {
	case b.Options.GetDeadlineAfterMs() == 0:
	case ageMs >= b.Options.DeadlineAfterMs:
		stop := &ledgerpb.Stop{Batch: b.Id, Reason: "the batch's deadline passed"}
		s.propose(&ledgerpb.Command{Kind: &ledgerpb.Command_Stop{Stop: stop}})
		return false
	case ageMs-b.AgeMs >= min(max(b.Options.DeadlineAfterMs/100, 1000), 30_000):
		s.propose(&ledgerpb.Command{Kind: &ledgerpb.Command_Age{Age: &ledgerpb.Age{Batch: b.Id, AgeMs: ageMs}}})
	}
	return true
}

// file puts a job in the pool that its needs call for, and takes it out of the others.
func (s *Scheduler) file(job *ledgerpb.Job) {
	var need ledger.Need
	open := s.ledger.Job(ledger.IDOf(job)) == job && len(job.Attempts) < ledger.MaxAttempts
	if open {
		need = s.ledger.Needs(job)
	}
	s.replays.set(job, need.Replay, s.now)
	q := s.queues[job.Batch]
	if q == nil {
		return
	}
	if late := q.covers[job]; late != nil && (!open || need.Runs > 0 || !ledger.Coverable(job, late)) {
		delete(q.covers, job)
		q.withdraw(job) // whatever it needs now, its wait starts afresh
	}
	wanted, tried := need.Runs > 0 || q.covers[job] != nil, len(job.Attempts) > 0
	q.untried.set(job, wanted && !tried, s.now)
	if !wanted || !tried {
		q.withdraw(job)
	} else if q.drawOf[job] == nil {
		q.undrawn.set(job, true, s.now)
	}
}

// withdraw takes a job out of its draw, or out of those that await one.
func (q *queue) withdraw(job *ledgerpb.Job) {
	q.undrawn.set(job, false, 0)
	if d := q.drawOf[job]; d != nil {
		d.set(job, false, 0)
		delete(q.drawOf, job)
	}
}

// rank readies the queues that have work to give, and puts them in order.
func (s *Scheduler) rank(queues []*queue) []*queue {
	lowest := int32(math.MaxInt32)
	for _, q := range queues {
		if ledger.Running(q.batch) {
			lowest = min(lowest, q.priority())
		}
	}
	queues = slices.DeleteFunc(queues, func(q *queue) bool { return !q.hasWork() })
	for _, q := range queues {
		q.misses, q.urgent = map[*owner]int{}, q.priority() > lowest || s.isYoung(q)
	}
	slices.SortStableFunc(queues, s.compare)
	return queues
}

// isYoung reports whether a batch has yet to start a job for each slot. Young batches
// go ahead of their equals, so that a small one need not wait behind the night.
func (s *Scheduler) isYoung(q *queue) bool {
	return ledger.Running(q.batch) && int(q.batch.Started+q.starting) <= max(maxQueued, s.slots)
}

func (s *Scheduler) compare(a, b *queue) int {
	age := func(q *queue) int {
		if s.isYoung(q) {
			return 0
		}
		return 1
	}
	return cmp.Or(cmp.Compare(b.priority(), a.priority()), cmp.Compare(age(a), age(b)), cmp.Compare(a.service, b.service))
}

func (q *queue) priority() int32 { return q.batch.Options.GetPriority() }

func (q *queue) unstarted() int {
	if !ledger.Running(q.batch) {
		return 0
	}
	return int(q.batch.Jobs - q.batch.Started - q.starting)
}

func (q *queue) allStarted() bool { return q.unstarted() == 0 }

// mayStart reports whether the batch has a job to start now.
func (q *queue) mayStart() bool {
	b := q.batch
	open := int(b.Started+q.starting) - int(b.Accepted+b.BothWrong+b.Unresolved+b.OpenDisputes)
	return q.unstarted() > 0 && (q.run >= briefRun || open < maxAhead)
}

// waiting counts the batch's open jobs that lack a run.
func (q *queue) waiting() int { return len(q.untried.entries) + len(q.undrawn.entries) + len(q.drawOf) }

func (q *queue) hasWork() bool { return q.mayStart() || q.waiting() > 0 }

// backlog returns how long the whole fleet would need for the runs that a batch has yet to grant.
func (s *Scheduler) backlog(q *queue) time.Duration {
	return scale(q.run, float64(2*q.unstarted()+q.waiting())/float64(max(s.slots, 1)))
}
