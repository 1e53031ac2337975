package schedule

import (
	"cmp"
	"container/heap"
	"slices"
	"time"

	"github.com/twinstep/twinstep/internal/protocol/ledger"
	ledgerpb "github.com/twinstep/twinstep/proto/twinstep/ledger"
)

// A draw is held among half of the weight, so the last few of a batch mostly fall on parties that have their last run
// already. That costs the batch one more wave. So a batch of few waves collects its last roots for as long as every
// slot has work, and then has them dealt (draw/deal.go). If the odds allow no deal, they are drawn as usual.

const (
	// A batch is dealt only if it has so few jobs for each slot, and if its runs are so long.
	maxDealtJobsPerSlot = 8
	leastDealtRun       = 2 * lead
	// With fewer parties a draw has little choice, and hardly any deal is fair.
	leastDealtParties = 4
	// Its last waves of jobs start before any more checks, so that their deal is large enough to even out the earlier draws.
	dealtWaves = 2
	// The ledger shuffles until no party checks itself, and each clash that it must expect makes that take 2.7 times as long.
	maxClashes = 6
	// A slot stays idle for a deal for no more than this part of a run.
	runPerIdleWait = 4
)

// mayDeal reports whether a batch is near enough to its end, and small enough. On a fleet that is half idle, draws do as well.
func (s *Scheduler) mayDeal(q *queue) bool {
	jobs, places := int(q.batch.Jobs), s.places(q)
	return q.unstarted() <= dealtWaves*places && q.run >= leastDealtRun && !q.outlook.uneven && !q.batch.Options.GetBothAtOnce() && !ledger.HasLegs(q.batch.Options) &&
		len(s.ledger.Parties()) >= leastDealtParties && places/2 < jobs && jobs <= maxDealtJobsPerSlot*places && places <= ledger.JobsPerEntry
}

// deal asks for one if that is due. It returns the jobs that are not to be drawn: those that it deals, or keeps for a later deal.
func (s *Scheduler) deal(q *queue, r *ranking) (kept []*ledgerpb.Job) {
	parties := slices.DeleteFunc(slices.Clone(r.parties), func(c *contender) bool { return c.busy || c.free == nil })
	if len(parties) == 0 {
		return nil
	}
	for _, e := range q.undrawn.entries {
		if s.ledger.Dealable(e.job) && r.holdsFor(e.job) && r.canCheck(q, s.ledger.Party(e.job.Attempts[0].Party)) {
			kept = append(kept, e.job)
		}
	}
	if q.grantedAt == s.now { // the ranking does not know of this plan's grants yet
		r.timing.kin.drawAt = s.now + s.rankInterval()
		return kept
	}
	toCome, within := s.rootsToCome(q)
	if len(kept) == 0 || s.awaitsRoots(q, parties, toCome > 0 && within <= q.run/runPerIdleWait) {
		for _, job := range kept { // that is no wait for missing parties
			q.undrawn.entries[q.undrawn.at[job]].since = s.now
		}
		return kept
	}
	s.rand.Shuffle(len(kept), func(i, j int) { kept[i], kept[j] = kept[j], kept[i] })
	jobs := kept[:min(len(kept), ledger.JobsPerEntry)]
	names, turns := tickets(parties, len(jobs))
	d, n := s.ledger.DealOf(jobs, names), len(jobs)
	for ; n > 0; n-- {
		d.Firsts, d.Tickets = d.Firsts[:n], d.Tickets[:n]
		// A deal of only a few is never fair, so the last must not be left with those.
		if left := len(kept) + toCome - n; (left == 0 || left >= min(n, s.places(q))) && d.Clashes() <= maxClashes && d.Fair() {
			break
		}
	}
	if n == 0 || turns[n-1].wait > maxAllowedWaitRuns*s.meanRun/2 {
		return nil
	}
	c := &ledgerpb.Deal{Tickets: names[:n]}
	for _, job := range jobs[:n] {
		c.Jobs = append(c.Jobs, s.drawFor(q, r, job, job.Attempts[0], &turns[n-1]))
	}
	s.propose(&ledgerpb.Command{Kind: &ledgerpb.Command_Deal{Deal: c}})
	return kept
}

// rootsToCome returns how many of a batch's jobs have yet to end their first run, and how soon they all should.
func (s *Scheduler) rootsToCome(q *queue) (count int, within time.Duration) {
	if count = q.unstarted(); count > 0 {
		within = q.run
	}
	for _, w := range s.active {
		for _, a := range w.queue {
			if a.Job.Batch == q.batch.Id && len(a.Job.Attempts) == 1 {
				count, within = count+1, max(within, s.timeLeft(w, a))
			}
		}
	}
	return count, within
}

// awaitsRoots reports whether to put a deal off. That is free while every slot has work. Idle ones wait only
// if the last roots are about to come, and since that is a claim, only for a fixed time.
func (s *Scheduler) awaitsRoots(q *queue, parties []*contender, soon bool) bool {
	needsCheck := func(c *contender) bool { return c.wait == 0 || c.wait <= lead/2 && !q.mayStart() }
	if !slices.ContainsFunc(parties, needsCheck) {
		q.allBusyAt = s.now
		return true
	}
	q.allBusyAt = cmp.Or(q.allBusyAt, s.now)
	return soon && s.now-q.allBusyAt <= lead/2+q.run/runPerIdleWait
}

// tickets gives each of so many runs to the party that would finish it first. turns[i] has the longest wait and run up to ticket i.
func tickets(ranked []*contender, count int) (names []string, turns []contender) {
	parties := make([]*contender, len(ranked))
	for i, c := range ranked { // the next ranking may use them again
		parties[i] = new(*c)
		parties[i].free = slices.Clone(c.free)
	}
	next := func(c *contender) time.Duration { return c.free[0].finish + c.finish - c.wait - c.run } // with its penalty
	const tieBreak = 64                                                                              // so that like parties take turns, each ticket counts this part of a run more
	var worst contender
	for range count {
		c := slices.MinFunc(parties, func(a, b *contender) int { return cmp.Compare(next(a), next(b)) })
		slot := &c.free[0]
		worst.wait, worst.run = max(worst.wait, slot.finish-slot.run), max(worst.run, slot.run)
		names, turns = append(names, c.Name), append(turns, worst)
		slot.finish = min(slot.finish+slot.run, longest)
		c.finish += slot.run / time.Duration(tieBreak*len(c.free))
		heap.Fix(&c.free, 0)
	}
	return names, turns
}
