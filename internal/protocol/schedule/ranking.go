package schedule

import (
	"cmp"
	"container/heap"
	"slices"
	"time"

	"github.com/twinstep/twinstep/internal/protocol/draw"
	"github.com/twinstep/twinstep/internal/protocol/game"
	"github.com/twinstep/twinstep/internal/protocol/ledger"
	"github.com/twinstep/twinstep/internal/protocol/resources"
	ledgerpb "github.com/twinstep/twinstep/proto/twinstep/ledger"
	pb "github.com/twinstep/twinstep/proto/twinstep/v1"
)

// A ranking lists the parties that could run a job, by when they would finish it. The
// ledger draws among the first of them, so a good ranking keeps every slot busy and
// gives a batch's last runs to the quickest. A bad one costs time and nothing else.
type ranking struct {
	job    *ledgerpb.Job
	timing *timing
	at     time.Duration
	// The sweep that it follows, and whether its batch was urgent.
	sweptAt time.Duration
	urgent  bool

	parties []*contender
	byParty map[string]*contender
	// The least memory and disk of any worker that it counts on.
	room *pb.Capacity
	// The weight of all parties and of those that it lists, and the part of each that is invited.
	total, totalInvited, listed, listedInvited uint64
	// Whether any listed party could make a root that can be checked.
	hasStarter bool
	// The weight of those that do not stall legs, and of those among them that are not in doubt.
	checkable, beyondDoubt uint64
	// The weight of the listed parties that could start the job, and whose machines are interchangeable.
	withHeirs uint64
}

// A contender is one party's place in a ranking.
type contender struct {
	*ledger.Party
	// How long the job would wait behind those that it owes already, and then take. finish
	// is their sum, with a penalty if the party has lately failed to start its runs.
	wait, run, finish time.Duration
	owing             time.Duration // the part of that wait which is for runs that it owes
	quickest          time.Duration // the best prospect of any of its workers
	// What it holds already would keep it from starting the job within any deadline.
	busy bool
	// No run that it has would make room for the job by ending.
	full bool
	// One of its workers is large enough for the job's first attempt.
	canStart bool
	// It counts on workers that have yet to stage.
	unstaged bool
	// How often the party had changed by then.
	changes uint64
	// Its slots, if the batch's checks may be dealt.
	free slots
}

// ranked returns a recent ranking that holds for a job. A plan that has spent long enough on
// rankings makes do with an old one, or with an empty one, which rules out no worker.
func (s *Scheduler) ranked(q *queue, job *ledgerpb.Job) *ranking {
	r := s.timing(job).kin.ranking
	switch holds := r != nil && r.holdsFor(job); {
	case holds && (s.now-r.at <= max(s.sweepInterval(), s.rankInterval()) || s.visits >= maxVisits):
		return r
	case s.visits >= maxVisits:
		return &ranking{}
	}
	return s.rank(q, job)
}

// holdsFor reports whether every worker that a ranking counts on can run another job too. A
// smaller job may suit more workers than those. But if each size had a ranking of its own, one
// small machine would have the whole fleet ranked again for every job.
func (r *ranking) holdsFor(job *ledgerpb.Job) bool {
	return job == r.job || string(job.Spec.Program) == string(r.job.Spec.Program) && resources.Fits(job.Spec, r.room)
}

// rankInterval returns the least time between two rankings for one kin. Each visits the
// whole fleet, so the more of those there are, the less often each is ranked.
func (s *Scheduler) rankInterval() time.Duration {
	return time.Duration(len(s.active)*cmp.Or(len(s.kin), len(s.queues))) * rankTimePerWorker
}

// owedElsewhere returns the run time that each party owes to the batches that q does not go ahead of.
func (s *Scheduler) owedElsewhere(q *queue) map[string]time.Duration {
	owing := map[string]time.Duration{}
	for _, p := range s.allParties {
		p.owing() // which drops those that are over
		for _, o := range slices.Concat(p.owed[:]...) {
			if o.q != q && (o.q.urgent || !q.urgent) {
				owing[p.name] += scale(o.q.run, float64(len(o.debts)))
			}
		}
	}
	return owing
}

// rank makes a new ranking, and keeps it for [Scheduler.ranked].
func (s *Scheduler) rank(q *queue, job *ledgerpb.Job) *ranking {
	r := &ranking{job: job, timing: s.timing(job), at: s.now, sweptAt: s.sweptAt, urgent: q.urgent, byParty: make(map[string]*contender, len(s.parties)), room: &pb.Capacity{}}
	var earlier map[string]*contender
	if old := s.toAmend(q, job); old != nil {
		r.job, r.timing, r.room, earlier = old.job, old.timing, old.room, old.byParty
	}
	elsewhere := s.owedElsewhere(q)
	for _, p := range slices.Clone(s.ledger.Parties()) {
		weight, invited := uint64(p.Weight()), uint64(0)
		if p.Invited {
			invited = weight
		}
		r.total, r.totalInvited = r.total+weight, r.totalInvited+invited
		c, seen := earlier[p.Name], s.party(p.Name)
		if s.visits++; c == nil || c.changes != seen.changes {
			c, s.visits = s.contendStaged(q, r, p, elsewhere[p.Name]), s.visits+len(seen.workers)
		}
		if c != nil {
			c.changes = seen.changes
			r.parties, r.byParty[p.Name] = append(r.parties, c), c
			r.listed, r.listedInvited = r.listed+weight, r.listedInvited+invited
		}
	}
	for _, c := range r.parties {
		if c.canStart && s.party(c.Name).hasHeirs {
			r.withHeirs += uint64(c.Weight())
		}
		starts := c.canStart && s.ledger.MayStart(c.Name) && r.canCheck(q, c.Party)
		if r.hasStarter = r.hasStarter || starts && c.Weight() > 0; starts && !s.stallsLegs(q, c.Name) {
			if r.checkable += uint64(c.Weight()); !c.InDoubt() {
				r.beyondDoubt += uint64(c.Weight())
			}
		}
	}
	s.rand.Shuffle(len(r.parties), func(i, j int) { r.parties[i], r.parties[j] = r.parties[j], r.parties[i] })
	slices.SortStableFunc(r.parties, func(a, b *contender) int { return cmp.Compare(a.finish, b.finish) })
	s.timing(job).kin.ranking = r
	return r
}

// contend works out when a party would finish a ranking's job, or returns nil if it
// cannot run it. The runs that it owes already take its slots in turn as they come free.
func (s *Scheduler) contend(q *queue, r *ranking, p *ledger.Party, workers []*worker, owedElsewhere time.Duration) *contender {
	c, free := &contender{Party: p, quickest: longest, full: true}, s.freeSlots[:0]
	counted, runs, widest := map[*owner]int{}, q.owedBy(p.Name), 1
	evasive := true
	for w := range each(s, workers) {
		if !s.working(w) || !s.canRun(w, r.job) {
			continue
		}
		r.room.MemoryBytes, r.room.DiskBytes = tighter(r.room.MemoryBytes, w.capacity.GetMemoryBytes()), tighter(r.room.DiskBytes, w.capacity.GetDiskBytes())
		run := max(s.prospect(w, r.job), 1)
		c.quickest, c.canStart = min(c.quickest, run), c.canStart || s.canStart(w, r.job)
		slots := max(0, min(w.usableSlots(), int(openPerSlot*w.owner.slots)-counted[w.owner]))
		counted[w.owner] += slots
		evasive = evasive && w.evasive
		runs, widest = runs+w.queued, max(widest, w.usableSlots()/resources.Cores(r.job.Spec))
		untilRoom := s.timeUntilRoom(w, r.job)
		c.full = c.full && untilRoom == longest
		if s.putsOffCheck(q, w, r.job) {
			untilRoom = longest
		}
		free = s.appendSlots(free, w, r.job, slots, untilRoom, run, q.urgent)
	}
	if s.freeSlots = free; len(free) == 0 {
		return nil
	}
	heap.Init(&free)
	unburdened := free[0].finish
	c.busy = !slices.ContainsFunc(free, func(f slot) bool { return f.finish-f.run <= maxAllowedWaitRuns*s.meanRun })
	for range q.owedBy(p.Name) {
		free[0].finish = min(free[0].finish+free[0].run, longest)
		heap.Fix(&free, 0)
	}
	c.finish = free[0].finish + owedElsewhere/time.Duration(len(free))
	c.run, c.wait, c.owing = free[0].run, c.finish-free[0].run, c.finish-unburdened
	if s.mayDeal(q) {
		c.free = slices.Clone(free)
	}
	c.finish += s.timeLostToSharing(q, c.run, runs, len(free), widest)
	lapsed := s.party(p.Name).lapsed
	c.finish += scale(s.usualAllowance(r.job, c.quickest), lapsed/(lapsed+float64(max(p.Weight(), 1))))
	// Volunteers can leave their debts behind with their names, so their whole party waits for the trusted workers.
	if evasive || p.Invited && s.party(p.Name).unheard > s.trustedSlots || !slices.ContainsFunc(s.party(p.Name).owners, func(o *owner) bool { return !s.costsReplays(o) }) {
		c.finish += longest
	}
	return c
}

func tighter(a, b uint64) uint64 { return min(cmp.Or(a, b), cmp.Or(b, a)) }

// appendSlots adds so many of a worker's slots, with the time at which each would finish a
// new run. An urgent run waits only for those that have started or are urgent themselves.
func (s *Scheduler) appendSlots(free slots, w *worker, job *ledgerpb.Job, n int, untilRoom, run time.Duration, urgent bool) slots {
	// An owner that has used up its budget must wait for its losses to fade.
	var overdrawn, behind time.Duration
	for _, b := range w.budgets {
		if b.overdraft() >= 0 && b.wasted()+b.late > 0 {
			overdrawn = max(overdrawn, scale(s.meanRun, 1+b.overdraft()/b.slots))
		}
	}
	if w.hasWide || w.width(job) > 1 {
		return s.appendWideSlots(free, w, job, n, max(overdrawn, untilRoom), run)
	}
	first := len(free)
	for range n {
		free = append(free, slot{run: run})
	}
	for i, a := range w.queue {
		switch {
		case urgent && !a.Urgent && !a.started && i >= n:
		case i < n:
			free[first+i].finish = s.timeLeft(w, a)
		default:
			behind += s.timeLeft(w, a) / time.Duration(max(n, 1))
		}
	}
	for i := range n {
		free[first+i].finish = max(free[first+i].finish+behind, overdrawn, untilRoom) + run
	}
	return free
}

// slots is a heap, with the slot that would finish first at the top.
type slots []slot

type slot struct{ finish, run time.Duration }

func (h slots) Len() int           { return len(h) }
func (h slots) Less(i, j int) bool { return h[i].finish < h[j].finish }
func (h slots) Swap(i, j int)      { h[i], h[j] = h[j], h[i] }
func (h *slots) Push(any)          { panic("the number of slots is fixed") }
func (h *slots) Pop() any          { panic("the number of slots is fixed") }

// canCheck reports whether a draw could be held for a root of p's, as things stand.
func (r *ranking) canCheck(q *queue, p *ledger.Party) bool {
	total, listed := r.total-r.totalInvited, r.listed-r.listedInvited
	if weight := uint64(p.Weight()); !p.Invited {
		if total, listed = r.total-min(r.total, weight), r.listed; r.byParty[p.Name] != nil {
			listed -= min(listed, weight)
		}
	}
	return q.batch.Options.GetBothAtOnce() || listed >= draw.Needed(total, ledger.DrawShare(q.batch))
}

// mayGoFirst reports whether a party should be given a run whose root another must then
// check. What a party in doubt starts is run a third time, and a root that no draw can be held
// for has to wait. So such parties start jobs only if too few others can, or if those have long started none.
func (s *Scheduler) mayGoFirst(q *queue, r *ranking, party string) bool {
	p, isParty := s.recordOfParty(party)
	if !isParty {
		return false
	}
	if s.now-q.grantedAt > absentAfter+2*q.run {
		return s.ledger.MayStart(party)
	}
	return s.ledger.MayStart(party) && (r.canCheck(q, p) || r.checkable == 0) &&
		(!p.InDoubt() || float64(r.beyondDoubt) < leastStarters*float64(r.listed))
}

// requestAllDraws goes through the batches that have jobs to draw, those of one kin together.
func (s *Scheduler) requestAllDraws() {
	var due []*kin
	s.line.undrawn = slices.DeleteFunc(s.line.undrawn, func(q *queue) bool {
		if q.inUndrawn = len(q.undrawn.entries) > 0 && !q.closed; !q.inUndrawn {
			return true
		}
		if len(q.timings) == 0 {
			s.timing(q.undrawn.entries[0].job)
		}
		if len(q.timings) > 0 && s.now >= q.timings[0].kin.drawAt {
			k := q.timings[0].kin
			if k.queues = append(k.queues, q); len(k.queues) == 1 {
				due = append(due, k)
			}
		}
		return false
	})
	slices.SortStableFunc(due, func(a, b *kin) int { return s.compare(a.queues[0], b.queues[0]) })
	for _, k := range due {
		if !s.full() && s.visits < maxVisits {
			s.requestDraws(k)
		}
		k.queues = nil
	}
}

// requestDraws asks the ledger to draw parties for the jobs of one kin that wait for one. Each
// draw makes the ranking a little less true, and the scheduler learns who won only from the
// next entry. So a wave of jobs is drawn a part at a time.
func (s *Scheduler) requestDraws(k *kin) {
	if len(k.queues) > 1 {
		s.rand.Shuffle(len(k.queues), func(i, j int) { k.queues[i], k.queues[j] = k.queues[j], k.queues[i] })
	}
	q := k.queues[0]
	q.urgent, k.drawAt = s.isUrgent(q), s.now+max(s.rankInterval(), negligible(q.run)/2, s.unhurried/2)
	r := s.rank(q, q.undrawn.pick(s.rand, func(waiting) bool { return true }))
	c := &drawing{r: r}
	// The ledger ranks a party last once it has failed this job, even a large party that has lost only one machine.
	// Parties that fail every job are worse than that, so a second draw leaves them out if it can.
	c.again = s.newDraws(r, func(c *contender) bool { return !c.busy && !s.party(c.Name).failing() })
	// A draw that fell on a busy party would only lapse. To put a draw off does not change its odds.
	c.checks = s.newDraws(r, func(c *contender) bool { return !c.busy })
	c.starts = s.newDraws(r, func(c *contender) bool { return !c.busy && s.mayGoFirst(q, r, c.Name) })
	c.short = s.newShortfall(r, c.checks)
	most := int(max(1, drawsPerSlot*float64(s.slots)*max(1, float64(lead)/float64(max(q.run, 1)))))
	if s.spreads(q) { // each check then takes several slots
		most = max(1, most/piecesPerRun)
	}
	parties, dealt := len(s.ledger.Parties()), s.deal(q, r)
	tries := most + maxSearch + len(dealt)
	for _, q := range k.queues {
		c.short.counted = false
		for i := 0; i < len(q.undrawn.entries) && tries > 0 && c.jobs() < min(most, maxCommands); i, tries = i+1, tries-1 {
			if s.pause(); len(s.ledger.Parties()) != parties {
				break // they have new places
			}
			if e := q.undrawn.shuffleTo(s.rand, i); r.holdsFor(e.job) && !slices.Contains(dealt, e.job) {
				s.requestDrawFor(c, q, e)
			}
		}
	}
	for _, d := range append(c.sure.lists[:], c.again, c.checks, c.starts, c.short.standIns, c.short.online) {
		for jobs := range slices.Chunk(d.GetJobs(), ledger.JobsPerEntry) {
			s.propose(&ledgerpb.Command{Kind: &ledgerpb.Command_HoldDraws{HoldDraws: &ledgerpb.HoldDraws{Ranking: d.Ranking, StandIn: d.StandIn, Jobs: jobs}}})
		}
	}
	if c.jobs() == 0 {
		k.drawAt = s.now + s.sweepInterval()
	}
}

// A drawing is the commands that are being put together from one ranking.
type drawing struct {
	r                     *ranking
	again, checks, starts draws
	sure                  sureDraws
	short                 *shortfall
}

func (c *drawing) jobs() int {
	return c.sure.jobs + len(c.again.Jobs) + len(c.checks.Jobs) + len(c.starts.Jobs) + len(c.short.standIns.Jobs) + len(c.short.online.Jobs)
}

// requestDrawFor adds a job to the command that suits it, if any does.
func (s *Scheduler) requestDrawFor(c *drawing, q *queue, e waiting) {
	r, job := c.r, e.job
	// A party that was wrong about this job goes last, but a new leader has yet to hear from the others.
	if s.now < rollCall && slices.ContainsFunc(job.Attempts, func(a *ledgerpb.Attempt) bool { return a.Verdict != 0 }) {
		return
	}
	candidates := s.ledger.Checkable(job)
	if ledger.Recalled(job) {
		candidates = []*ledgerpb.Attempt{nil}
	}
	switch {
	case slices.ContainsFunc(candidates, func(a *ledgerpb.Attempt) bool {
		// With a trusted replay, any ranking is enough for a draw. One that left out the only
		// honest parties would let the others use up the job's attempts.
		if len(game.RecentAttempts(job)) >= game.MaxAttempts/4 && s.requestDraw(c.short.online, q, r, job, a) {
			return true
		}
		return s.requestSureDraw(&c.sure, q, r, job, a) || len(job.Draws) > 0 && s.requestDraw(c.again, q, r, job, a) || s.requestDraw(c.checks, q, r, job, a)
	}):
	case q.batch.Options.GetBothAtOnce() && job.Result == nil:
		s.requestDraw(c.checks, q, r, job, nil)
	case len(candidates) == 0 && s.requestSureDraw(&c.sure, q, r, job, nil):
	case len(candidates) == 0:
		s.requestDraw(c.starts, q, r, job, nil)
	default:
		s.makeUpFor(c.short, c.starts, q, e, candidates)
	}
}

// draws is a command that is being put together, and its ranking as the ledger will read it.
type draws struct {
	*ledgerpb.HoldDraws
	ranks *ledger.Ranking
	// If doubtful parties were moved to the end, the party before them. It may be slower than they seem.
	lastSure *contender
}

// newDraws begins a command whose ranking has only the parties that pass a test.
func (s *Scheduler) newDraws(r *ranking, listed func(*contender) bool) draws {
	command := &ledgerpb.HoldDraws{}
	for _, c := range r.parties {
		if listed(c) {
			command.Ranking = append(command.Ranking, c.Name)
		}
	}
	return draws{HoldDraws: command, ranks: s.ledger.Ranks(command.Ranking)}
}

// requestDraw adds a job to a command, and reports false if the ledger would hold no draw
// for it. The deadline allows for the worst-ranked party that can be drawn. If that one owes
// too much already, the job is left for later, since a deadline cannot allow for any wait.
func (s *Scheduler) requestDraw(c draws, q *queue, r *ranking, job *ledgerpb.Job, checked *ledgerpb.Attempt) bool {
	list, ok := s.ledger.Shortlist(job, checked, c.ranks)
	if !ok && !c.StandIn {
		return false
	}
	last := &contender{}
	if list.Last() != draw.StandIn {
		last = r.byParty[s.ledger.Parties()[list.Last()].Name]
	}
	if c.lastSure != nil && s.party(last.Name).doubtful && c.lastSure.finish > last.finish {
		last = c.lastSure
	}
	if last.owing > maxAllowedWaitRuns*s.meanRun/2 {
		return true
	}
	c.Jobs = append(c.Jobs, s.drawFor(q, r, job, checked, last))
	return true
}

// drawFor returns the request for a job's next draw, with a deadline that the last party to be drawn could meet.
func (s *Scheduler) drawFor(q *queue, r *ranking, job *ledgerpb.Job, checked *ledgerpb.Attempt, last *contender) *ledgerpb.DrawFor {
	t, wait := s.timing(job), min(last.wait, maxAllowedWaitRuns*s.meanRun)
	if q.outlook.uneven && last.wait > 0 { // the ranking takes the runs ahead of this one to be no longer
		wait = max(wait, min(wait+s.meanRun, maxAllowedWaitRuns*s.meanRun))
	}
	if s.startsFirst(q) {
		wait += scale(q.run, float64(q.unstarted())/float64(max(s.places(q), 1)))
	}
	finish := wait + t.allowedRun(job, float64(last.run)/float64(max(r.timing.run(r.job), 1)))
	return &ledgerpb.DrawFor{
		Batch: job.Batch, Index: job.Index, After: uint32(len(job.Draws)), Checks: checked.GetId(), AllowedMs: s.allowed(q, job, finish).Milliseconds(),
	}
}
