package placement

import (
	"cmp"
	"slices"
	"time"

	"github.com/twinstep/twinstep/internal/protocol/draw"
	"github.com/twinstep/twinstep/internal/protocol/schedule/estimate"
	"github.com/twinstep/twinstep/internal/protocol/schedule/patience"
	"github.com/twinstep/twinstep/internal/protocol/view"
	ledgerpb "github.com/twinstep/twinstep/proto/twinstep/ledger"
)

// A draw is held among half of the weight, so the last few of a batch mostly fall on parties that have their last run
// already. That costs the batch one more wave. So a batch of few waves collects its last roots for as long as every
// slot has work, and then has them dealt (draw/deal.go). If the odds allow no deal, they are drawn as usual.

const (
	// A batch is dealt only if it has so few jobs for each slot, and if its runs are so long.
	maxDealtJobsPerSlot = 8
	leastDealtRun       = 2 * estimate.Lead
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
// One that overtakes has no waves, and no slot ever comes free for it.
func (s *Scheduler) mayDeal(q *estimate.Queue) bool {
	jobs, places := int(q.Batch.Jobs), s.Places(q)
	return q.Unstarted() <= dealtWaves*places && q.Run >= leastDealtRun && !q.Outlook.Uneven && !q.Batch.BothAtOnce && !q.Batch.Legs && !q.MayOvertake &&
		len(s.Roll) >= leastDealtParties && places/2 < jobs && jobs <= maxDealtJobsPerSlot*places && places <= view.JobsPerEntry
}

// deal asks for one if that is due. It returns the jobs that are not to be drawn: those that it deals, or keeps for a later deal.
func (s *Scheduler) deal(q *estimate.Queue, r *ranking) (kept []*estimate.Job) {
	parties := slices.DeleteFunc(slices.Clone(r.parties), func(c *contender) bool { return c.busy || c.free == nil })
	if len(parties) == 0 {
		return nil
	}
	for _, e := range q.Undrawn.Entries {
		if e.Job.Dealable && r.holdsFor(e.Job) && r.canCheck(q, s.Party(e.Job.Attempts[0].Party)) {
			kept = append(kept, e.Job)
		}
	}
	if q.GrantedAt == s.Now { // the ranking does not know of this plan's grants yet
		s.kinOf(r.timing).drawAt = s.lived + s.rankInterval()
		return kept
	}
	toCome, within := s.rootsToCome(q)
	if len(kept) == 0 || s.awaitsRoots(q, parties, toCome > 0 && within <= q.Run/runPerIdleWait) {
		for _, job := range kept { // that is no wait for missing parties
			q.Undrawn.Entries[job.Places[estimate.ForRun].At].Since = s.Now
		}
		return kept
	}
	s.Rand.Shuffle(len(kept), func(i, j int) { kept[i], kept[j] = kept[j], kept[i] })
	jobs := kept[:min(len(kept), view.JobsPerEntry)]
	names, turns := tickets(parties, len(jobs))
	views := make([]*view.Job, len(jobs))
	for i, job := range jobs {
		views[i] = &job.Job
	}
	var d draw.Deal
	var current bool
	if s.Ledger.Ask(func(rules *view.Rules) { d, current = rules.Deal(views, names) }); !current {
		return kept
	}
	n := len(jobs)
	for ; n > 0; n-- {
		d.Firsts, d.Tickets = d.Firsts[:n], d.Tickets[:n]
		// A deal of only a few is never fair, so the last must not be left with those.
		if left := len(kept) + toCome - n; (left == 0 || left >= min(n, s.Places(q))) && d.Clashes() <= maxClashes && d.Fair() {
			break
		}
	}
	if n == 0 || turns[n-1].wait > patience.MaxAllowedWaitRuns*s.MeanRun/2 {
		return nil
	}
	c := &ledgerpb.Deal{Tickets: names[:n]}
	for _, job := range jobs[:n] {
		c.Jobs = append(c.Jobs, s.drawFor(q, r, job, job.Attempts[0], &turns[n-1]))
	}
	s.Propose(&ledgerpb.Command{Kind: &ledgerpb.Command_Deal{Deal: c}})
	return kept
}

// rootsToCome returns how many of a batch's jobs have yet to end their first run, and how soon they all should.
func (s *Scheduler) rootsToCome(q *estimate.Queue) (count int, within time.Duration) {
	if count = q.Unstarted(); count > 0 {
		within = q.Run
	}
	for _, w := range s.Active {
		for _, a := range w.Queue {
			if a.Job.Batch == q.Batch.Id && len(a.Job.Attempts) == 1 {
				count, within = count+1, max(within, s.TimeLeft(w, a))
			}
		}
	}
	return count, within
}

// awaitsRoots reports whether to put a deal off. That is free while every slot has work. Idle ones wait only
// if the last roots are about to come, and since that is a claim, only for a fixed time.
func (s *Scheduler) awaitsRoots(q *estimate.Queue, parties []*contender, soon bool) bool {
	needsCheck := func(c *contender) bool { return c.wait == 0 || c.wait <= estimate.Lead/2 && !q.MayStart() }
	if !slices.ContainsFunc(parties, needsCheck) {
		q.AllBusyAt = s.Now
		return true
	}
	q.AllBusyAt = cmp.Or(q.AllBusyAt, s.Now)
	return soon && s.Now-q.AllBusyAt <= estimate.Lead/2+q.Run/runPerIdleWait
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
		slot.finish = min(slot.finish+slot.run, estimate.Longest)
		c.finish += slot.run / time.Duration(tieBreak*len(c.free))
		c.free.sink(0)
	}
	return names, turns
}
