package placement

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"github.com/twinstep/twinstep/internal/protocol/schedule/estimate"
	"github.com/twinstep/twinstep/internal/protocol/schedule/patience"
	ledgerpb "github.com/twinstep/twinstep/proto/twinstep/ledger"
)

// No work may grow with the batches times the workers, or times the plans. So workers are offered the jobs of only a few
// batches, the front. While the batches are few, all are in it. Otherwise the rest stand in line, which is put in order
// a few times a second. Checks never stand in line: their jobs are drawn, and are owed by a party, wherever their batch is.
// See journal/many-batches.md.

// lineUp brings the front up to date.
func (s *Scheduler) lineUp(wallMs int64) {
	l := &s.Line
	if l.Many && s.Now-l.MadeAt < time.Duration(len(s.Queues))*lineTimePerBatch {
		for i := range l.Front {
			s.moveUp(l.Front, i)
		}
		return
	}
	for _, q := range l.Front {
		if q.InFront = false; l.PassedOver && q.GrantedAt <= l.MadeAt {
			q.PassedOverAt = s.Now
		}
	}
	s.openQueues(wallMs)
	l.MadeAt, l.PassedOver, l.Many = s.Now, false, len(l.Live) > FewBatches
	s.LineUpLabs(l.Live)
	l.Unended, l.Unstarted = 0, 0
	for _, q := range l.Live {
		b := q.Batch
		l.Unstarted += q.Unstarted()
		l.Unended += q.Unstarted() + max(0, int(b.Started)-int(b.Ended))
	}
	l.Front, l.Behind, l.Begun, l.BehindWork, l.ManyYoung = l.Front[:0], nil, l.Begun[:0], 0, l.ManyYoung && l.Many
	if l.Many {
		s.chooseFront()
	} else {
		l.Front = append(l.Front, l.Live...)
	}
	for _, q := range l.Front {
		q.InFront = true
	}
	for _, q := range l.Begun {
		q.Urgent, q.MayOvertake = s.IsUrgent(q), s.CouldOvertake(q)
	}
	s.findKin()
}

// chooseFront fills one half of it with the batches that should go first. Those may fit no worker, so the other
// half is for the batches that idle workers have never passed over, or not for the longest time.
func (s *Scheduler) chooseFront() {
	type place struct {
		q        *estimate.Queue
		priority int32
		service  time.Duration
		turn     int // among its lab's
	}
	l, young := &s.Line, 0
	places := make([]place, 0, len(l.Live))
	for _, q := range l.Live {
		if q.Waiting() > 0 {
			l.Begun = append(l.Begun, q)
		}
		if !q.HasFirstRuns() {
			continue
		}
		p := place{q: q, priority: q.Batch.Priority, service: q.Service}
		if s.IsNew(q) { // oldest first, so that few are under way at once
			p.service, young = -1, young+1
		}
		places = append(places, p)
	}
	l.ManyYoung = young > FewBatches || l.ManyYoung && young > FewBatches/4
	slices.SortStableFunc(places, func(a, b place) int {
		return cmp.Or(cmp.Compare(b.priority, a.priority), cmp.Compare(a.service, b.service))
	})
	if s.SeveralLabs() { // each has batches in the front, however many the others have
		turns := map[*estimate.Lab]int{}
		for i, p := range places {
			places[i].turn = turns[p.q.Lab]
			turns[p.q.Lab]++
		}
		slices.SortFunc(places, func(a, b place) int {
			if a.q.Batch.Rank == b.q.Batch.Rank && a.turn != b.turn {
				return a.turn - b.turn
			}
			return estimate.CompareLabs(a.q, b.q)
		})
	}
	slices.SortStableFunc(places[min(len(places), FewBatches/2):], func(a, b place) int { return cmp.Compare(a.q.PassedOverAt, b.q.PassedOverAt) })
	for i, p := range places {
		if i < FewBatches {
			l.Front = append(l.Front, p.q)
		} else if l.Behind = append(l.Behind, p.q); p.q.PassedOverAt == 0 {
			l.BehindWork = estimate.Duration(float64(l.BehindWork) + 2*float64(p.q.Unstarted())*float64(s.TypicalRun)/float64(max(s.Slots, 1)))
		}
	}
}

// moveUp gives the place of a batch that has no more first runs to the next in line, or to its lab's next if that is about as far on.
func (s *Scheduler) moveUp(front []*estimate.Queue, i int) {
	l := &s.Line
	if len(l.Behind) == 0 || front[i].HasFirstRuns() {
		return
	}
	gone := front[i]
	if own := slices.IndexFunc(l.Behind[:min(len(l.Behind), estimate.MaxSearch)], func(q *estimate.Queue) bool { return q.Lab == gone.Lab }); own > 0 && !l.Behind[0].Outranks(l.Behind[own]) {
		next := l.Behind[own]
		copy(l.Behind[1:], l.Behind[:own])
		l.Behind[0] = next
	}
	next := l.Behind[0]
	l.Front[slices.Index(l.Front, gone)], front[i], l.Behind, l.Left = next, next, l.Behind[1:], append(l.Left, gone)
	gone.InFront, next.InFront, next.Urgent = false, true, s.IsUrgent(next)
}

// openQueues finds the batches that may need workers, and ends overdue ones.
func (s *Scheduler) openQueues(wallMs int64) {
	l := &s.Line
	for _, id := range slices.Sorted(maps.Keys(s.Unstaged)) {
		if wallMs-s.Unstaged[id] > abandonedAfter.Milliseconds() {
			s.Propose(&ledgerpb.Command{Kind: &ledgerpb.Command_Discard{Discard: &ledgerpb.Discard{Batch: id}}})
		}
	}
	for _, q := range l.Met { // which may be newer than a long pause
		q.OpenedAt, q.BornAt = s.Now, s.lived-s.step-estimate.Milliseconds(q.Batch.AgeMs)
		q.GrantedAt = s.Now
		at, _ := slices.BinarySearchFunc(l.All, q.Batch.Id, func(q *estimate.Queue, id uint32) int { return cmp.Compare(q.Batch.Id, id) })
		l.All = slices.Insert(l.All, at, q)
	}
	l.Met, l.All, l.Live = nil, slices.DeleteFunc(l.All, func(q *estimate.Queue) bool { return q.Closed }), l.Live[:0]
	for _, q := range l.All {
		if !q.Batch.Running || s.beforeDeadline(q) {
			q.Held = s.awaitsSample(q)
			q.Offered = q.Offered && q.MayStart()
			l.Live = append(l.Live, q)
		}
	}
	s.Looks += len(l.All)
}

// inOrder readies the batches of the front that have work to give, and puts them in order.
func (s *Scheduler) inOrder() []*estimate.Queue {
	queues := slices.DeleteFunc(slices.Clone(s.Line.Front), func(q *estimate.Queue) bool { return !q.HasWork() })
	for _, q := range queues {
		q.Urgent = s.IsUrgent(q)
	}
	slices.SortStableFunc(queues, s.compare)
	return queues
}

func (s *Scheduler) compare(a, b *estimate.Queue) int {
	age := func(q *estimate.Queue) int {
		if s.IsYoung(q) {
			return 0
		}
		return 1
	}
	if byLab := estimate.CompareLabs(a, b); byLab != 0 {
		return byLab
	}
	return cmp.Or(cmp.Compare(b.Batch.Priority, a.Batch.Priority), cmp.Compare(age(a), age(b)), cmp.Compare(a.Service, b.Service))
}

// restoreOrder follows a grant to the batch in place i. Its lab's other batches may have to move back with it.
func (s *Scheduler) restoreOrder(queues []*estimate.Queue, i int) {
	if s.SeveralLabs() {
		slices.SortStableFunc(queues, s.compare)
		return
	}
	for ; i+1 < len(queues) && s.compare(queues[i], queues[i+1]) > 0; i++ {
		queues[i], queues[i+1] = queues[i+1], queues[i]
	}
}

// owing returns the first few urgent batches whose runs a party owes, and the first few others. The oldest debts come first.
func owing(p *estimate.Party) []*estimate.Owed {
	p.FirstOwed = p.FirstOwed[:0]
	for i, list := range p.Owed {
		first, n := len(p.FirstOwed), 0
		for ; n < len(list) && len(p.FirstOwed)-first < estimate.MaxSearch; n++ {
			if o := list[n]; len(o.Debts) > 0 && !o.Queue.Closed {
				p.FirstOwed = append(p.FirstOwed, o)
			} else {
				o.Listed = false
			}
		}
		dropped := n - len(p.FirstOwed[first:])
		clear(list[:dropped])
		p.Owed[i] = list[dropped:]
		copy(p.Owed[i], p.FirstOwed[first:])
	}
	return p.FirstOwed
}

// beforeDeadline ages a batch, and stops it at its deadline. Unresolved is final, so no
// wall clock has a say: one that steps ahead would end the night. Each leader
// counts on from the age that the last one logged.
func (s *Scheduler) beforeDeadline(q *estimate.Queue) bool {
	switch b, ageMs := q.Batch, (s.lived - q.BornAt).Milliseconds(); {
	case b.DeadlineAfterMs == 0:
	case ageMs >= b.DeadlineAfterMs:
		stop := &ledgerpb.Stop{Batch: b.Id, Reason: "the batch's deadline passed"}
		s.Propose(&ledgerpb.Command{Kind: &ledgerpb.Command_Stop{Stop: stop}})
		return false
	case estimate.Milliseconds(ageMs-b.AgeMs) >= min(max(estimate.Milliseconds(b.DeadlineAfterMs)/agesPerDeadline, patience.ShortestTick), longestBetweenAges):
		s.Propose(&ledgerpb.Command{Kind: &ledgerpb.Command_Age{Age: &ledgerpb.Age{Batch: b.Id, AgeMs: ageMs}}})
	}
	return true
}

// awaitsSample reports whether a batch should start no more jobs, because its sample is failing.
// The ledger pauses the batch only when the whole sample has been checked. Jobs that fail at
// once go by so fast that the fleet could start all of the others before then.
//
// A worker's word is enough here, and the jobs that will succeed may still be running. So the
// wait has a fixed end, which further reports do not move. That is all that a false failure can cost.
func (s *Scheduler) awaitsSample(q *estimate.Queue) bool {
	if q.HeldUntil != 0 && s.Now >= q.HeldUntil || q.Batch.SampleFailures < failuresToHold {
		return false
	}
	q.HeldUntil = cmp.Or(q.HeldUntil, s.Now+longestHold)
	return true
}

// keepsPlaceForCheck reports whether the place behind w's runs is kept free for one of the batch's first
// checks. Long runs that began together end together. If every slot had queued its next job by then, the
// first result would come a whole run later, and so would the first lie's dispute.
func keepsPlaceForCheck(q *estimate.Queue, w *estimate.Worker) bool {
	b := q.Batch
	if b.Ended > 0 || q.Run < estimate.Lead || w.Queued < w.Slots {
		return false
	}
	return !slices.ContainsFunc(w.Queue, func(a *estimate.Attempt) bool { return a.Job.Batch != b.Id })
}

// startsFirst reports whether a batch is down to its last jobs, which start before any more checks do.
func (s *Scheduler) startsFirst(q *estimate.Queue) bool {
	jobs := float64(q.Unstarted() + s.LegsToCome(q))
	if o := q.Outlook; o.LastRun > 0 { // the checks of longer jobs cannot wait for as many
		jobs *= float64(o.MeanRun) / float64(o.LastRun)
	}
	perSlot := max(lastJobsPerSlot, float64(lastJobsLast)/float64(max(q.Run, 2*estimate.BriefRun)))
	if x := estimate.X("perslot"); x > 0 { perSlot = x }
	return s.mayDeal(q) || jobs <= perSlot*float64(s.Places(q)) && !q.Batch.BothAtOnce
}
