package schedule

import (
	"cmp"
	"math"
	"slices"
	"time"

	"github.com/twinstep/twinstep/internal/protocol/ledger"
	ledgerpb "github.com/twinstep/twinstep/proto/twinstep/ledger"
)

// No work may grow with the batches times the workers, or times the plans. So workers are offered the jobs of only a few
// batches, the front. While the batches are few, all are in it. Otherwise the rest stand in line, which is put in order
// a few times a second. Checks never stand in line: their jobs are drawn, and are owed by a party, wherever their batch is.
// See journal/many-batches.md.

// A line is the order in which batches are served.
type line struct {
	live    []*queue // all that may need workers, oldest first
	front   []*queue
	behind  []*queue // the others that have first runs to give, in order
	begun   []*queue // those outside the front whose open jobs lack runs
	undrawn []*queue // those that may have jobs to draw
	left    []*queue // the front, in this plan

	madeAt      time.Duration
	many        bool // there are too many for the front
	manyYoung   bool // and so many are young that none can go ahead for that
	passedOver  bool // since it was made, an idle worker has found nothing in the front
	behindWork  time.Duration
	topPriority int32 // of the running batches
	lowPriority int32
	// Jobs of all batches.
	unended, unstarted int
}

// lineUp brings the front up to date.
func (s *Scheduler) lineUp(wallMs int64) {
	l := &s.line
	if l.many && s.now-l.madeAt < time.Duration(len(s.queues))*lineTimePerBatch {
		for i := range l.front {
			s.moveUp(l.front, i)
		}
		return
	}
	for _, q := range l.front {
		if q.inFront = false; l.passedOver && q.grantedAt <= l.madeAt {
			q.passedOverAt = s.now
		}
	}
	s.openQueues(wallMs)
	l.madeAt, l.passedOver, l.many = s.now, false, len(l.live) > fewBatches
	l.topPriority, l.lowPriority, l.unended, l.unstarted = math.MinInt32, math.MaxInt32, 0, 0
	for _, q := range l.live {
		b := q.batch
		if ledger.Running(b) {
			l.topPriority, l.lowPriority = max(l.topPriority, q.priority()), min(l.lowPriority, q.priority())
		}
		l.unstarted += q.unstarted()
		l.unended += q.unstarted() + max(0, int(b.Started)-int(b.Accepted+b.BothWrong+b.Unresolved))
	}
	l.front, l.behind, l.begun, l.behindWork, l.manyYoung = l.front[:0], nil, l.begun[:0], 0, l.manyYoung && l.many
	if l.many {
		s.chooseFront()
	} else {
		l.front = append(l.front, l.live...)
	}
	for _, q := range l.front {
		q.inFront = true
	}
	for _, q := range l.begun {
		q.urgent = s.isUrgent(q)
	}
	s.findKin()
}

// chooseFront fills one half of it with the batches that should go first. Those may fit no worker, so the other
// half is for the batches that idle workers have never passed over, or not for the longest time.
func (s *Scheduler) chooseFront() {
	type place struct {
		q        *queue
		priority int32
		service  time.Duration
	}
	l, young := &s.line, 0
	places := make([]place, 0, len(l.live))
	for _, q := range l.live {
		if q.waiting() > 0 {
			l.begun = append(l.begun, q)
		}
		if !q.hasFirstRuns() {
			continue
		}
		p := place{q, q.priority(), q.service}
		if s.isNew(q) { // oldest first, so that few are under way at once
			p.service, young = -1, young+1
		}
		places = append(places, p)
	}
	l.manyYoung = young > fewBatches || l.manyYoung && young > fewBatches/4
	slices.SortStableFunc(places, func(a, b place) int {
		return cmp.Or(cmp.Compare(b.priority, a.priority), cmp.Compare(a.service, b.service))
	})
	slices.SortStableFunc(places[min(len(places), fewBatches/2):], func(a, b place) int { return cmp.Compare(a.q.passedOverAt, b.q.passedOverAt) })
	for i, p := range places {
		if i < fewBatches {
			l.front = append(l.front, p.q)
		} else if l.behind = append(l.behind, p.q); p.q.passedOverAt == 0 {
			l.behindWork = duration(float64(l.behindWork) + 2*float64(p.q.unstarted())*float64(s.typicalRun)/float64(max(s.slots, 1)))
		}
	}
}

// moveUp gives the place of a batch that has no more first runs to the next in line.
func (s *Scheduler) moveUp(front []*queue, i int) {
	l := &s.line
	if len(l.behind) == 0 || front[i].hasFirstRuns() {
		return
	}
	gone, next := front[i], l.behind[0]
	l.front[slices.Index(l.front, gone)], front[i], l.behind, l.left = next, next, l.behind[1:], append(l.left, gone)
	gone.inFront, next.inFront, next.urgent = false, true, s.isUrgent(next)
}

// openQueues finds the batches that may need workers, and ends overdue ones.
func (s *Scheduler) openQueues(wallMs int64) {
	live := s.line.live[:0]
	for _, b := range s.ledger.Batches() {
		if !ledger.FullyStaged(b.Batch) {
			if wallMs-b.SubmittedMs > abandonedAfter.Milliseconds() {
				s.propose(&ledgerpb.Command{Kind: &ledgerpb.Command_Discard{Discard: &ledgerpb.Discard{Batch: b.Id}}})
			}
			continue
		}
		isNew := s.queues[b.Id] == nil
		q := s.queue(b.Batch)
		if isNew { // it may be newer than a long pause
			q.bornAt -= s.step
		}
		if !ledger.Running(b.Batch) || s.beforeDeadline(q) {
			q.held = s.awaitsSample(q)
			q.offered = q.offered && q.mayStart()
			live = append(live, q)
		}
	}
	s.line.live = live
	for id, q := range s.queues {
		if s.ledger.Batch(id) == nil {
			q.close()
			delete(s.queues, id)
		}
	}
}

// inOrder readies the batches of the front that have work to give, and puts them in order.
func (s *Scheduler) inOrder() []*queue {
	queues := slices.DeleteFunc(slices.Clone(s.line.front), func(q *queue) bool { return !q.hasWork() })
	for _, q := range queues {
		q.urgent = s.isUrgent(q)
	}
	slices.SortStableFunc(queues, s.compare)
	return queues
}

func (s *Scheduler) isUrgent(q *queue) bool { return q.priority() > s.line.lowPriority || s.isYoung(q) }

// isYoung reports whether a batch goes ahead of its equals for being new, so that a small one need not wait behind the night.
func (s *Scheduler) isYoung(q *queue) bool {
	return s.isNew(q) && (!s.line.manyYoung || q.priority() > s.line.lowPriority)
}

// isNew reports whether a batch has yet to start a job for each slot.
func (s *Scheduler) isNew(q *queue) bool {
	return ledger.Running(q.batch) && int(q.batch.Started+q.starting) <= max(youngJobs, s.places(q))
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

// workBehind returns how long the fleet will be busy with the line, if a batch is no more pressing than those in it.
func (s *Scheduler) workBehind(q *queue) time.Duration {
	if l := &s.line; len(l.behind) > 0 && !s.isUrgent(q) {
		return l.behindWork
	}
	return 0
}

// owing returns the first few urgent batches whose runs a party owes, and the first few others. The oldest debts come first.
func (p *party) owing() []*owed {
	p.firstOwed = p.firstOwed[:0]
	for i, list := range p.owed {
		first, n := len(p.firstOwed), 0
		for ; n < len(list) && len(p.firstOwed)-first < maxSearch; n++ {
			if o := list[n]; len(o.debts) > 0 && !o.q.closed {
				p.firstOwed = append(p.firstOwed, o)
			} else {
				o.listed = false
			}
		}
		dropped := n - len(p.firstOwed[first:])
		clear(list[:dropped])
		p.owed[i] = list[dropped:]
		copy(p.owed[i], p.firstOwed[first:])
	}
	return p.firstOwed
}
