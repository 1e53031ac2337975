package placement

import (
	"cmp"
	"slices"
	"time"

	"github.com/twinstep/twinstep/internal/protocol/draw"
	"github.com/twinstep/twinstep/internal/protocol/resources"
	"github.com/twinstep/twinstep/internal/protocol/schedule/estimate"
	"github.com/twinstep/twinstep/internal/protocol/schedule/patience"
	pb "github.com/twinstep/twinstep/proto/twinstep/v1"
)

// A ranking lists the parties that could run a job, by when they would finish it. The
// ledger draws among the first of them, so a good ranking keeps every slot busy and
// gives a batch's last runs to the quickest. A bad one costs time and nothing else.
type ranking struct {
	job    *estimate.Job
	timing *estimate.Timing
	at     time.Duration
	// The sweep that it follows, and whether its batch was urgent.
	sweptAt time.Duration
	urgent  bool
	samples bool // it goes by a few workers of each party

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
	*estimate.Party
	// How long the job would wait behind those that it owes already, and then take. finish
	// is their sum, with a penalty if the party has lately failed to start its runs.
	wait, run, finish time.Duration
	owing             time.Duration // the part of that wait which is for runs that it owes
	quickest          time.Duration // the best prospect of any of its workers
	fastest           slot          // after those runs. It may be a better place for a longer job.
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
func (s *Scheduler) ranked(q *estimate.Queue, job *estimate.Job) *ranking {
	r := s.kinOf(s.Timing(job)).ranking
	switch holds := r != nil && r.holdsFor(job); {
	case holds && (s.Now-r.at <= max(s.sweepInterval(), s.rankInterval()) || s.visits >= maxVisits):
		return r
	case s.visits >= maxVisits:
		return &ranking{}
	}
	return s.rank(q, job)
}

// holdsFor reports whether every worker that a ranking counts on can run another job too. A
// smaller job may suit more workers than those. But if each size had a ranking of its own, one
// small machine would have the whole fleet ranked again for every job.
func (r *ranking) holdsFor(job *estimate.Job) bool {
	return job == r.job || string(job.Spec.Program) == string(r.job.Spec.Program) && resources.Fits(job.Spec, r.room)
}

// rankInterval returns the least time between two rankings for one kin. Each visits the
// whole fleet, so the more of those there are, the less often each is ranked.
func (s *Scheduler) rankInterval() time.Duration {
	return time.Duration(len(s.Active)*s.kinCount()) * rankTimePerWorker
}

// owedElsewhere returns the run time that each party owes to the batches that q does not go ahead of.
func (s *Scheduler) owedElsewhere(q *estimate.Queue) map[string]time.Duration {
	times := map[string]time.Duration{}
	for _, p := range s.AllParties {
		owing(p) // which drops those that are over
		for _, o := range slices.Concat(p.Owed[:]...) {
			if o.Queue != q && (o.Queue.Urgent || !q.Urgent) && (o.Queue.MayOvertake || !q.MayOvertake) {
				times[p.Name] += estimate.Scale(o.Queue.Run, float64(len(o.Debts)))
			}
		}
	}
	return times
}

// rank makes a new ranking, and keeps it for [Scheduler.ranked].
func (s *Scheduler) rank(q *estimate.Queue, job *estimate.Job) *ranking {
	r := &ranking{job: job, timing: s.Timing(job), at: s.Now, sweptAt: s.SweptAt, urgent: q.Urgent, byParty: make(map[string]*contender, len(s.Parties)), room: &pb.Capacity{}}
	var earlier map[string]*contender
	if old := s.toAmend(q, job); old != nil {
		r.job, r.timing, r.room, earlier = old.job, old.timing, old.room, old.byParty
	}
	r.samples = len(s.Active) >= leastToSample && r.job.Cores == 1 && !s.mayDeal(q) && !s.spreads(q)
	elsewhere := s.owedElsewhere(q)
	for _, p := range s.Roll {
		weight, invited := uint64(p.Weight), uint64(0)
		if p.Invited {
			invited = weight
		}
		r.total, r.totalInvited = r.total+weight, r.totalInvited+invited
		c := earlier[p.Name]
		if s.visits++; c == nil || c.changes != p.Changes {
			c = s.contendStaged(q, r, p, elsewhere[p.Name])
		}
		if c != nil {
			c.changes = p.Changes
			r.parties, r.byParty[p.Name] = append(r.parties, c), c
			r.listed, r.listedInvited = r.listed+weight, r.listedInvited+invited
		}
	}
	for _, c := range r.parties {
		if c.canStart && c.Party.HasHeirs {
			r.withHeirs += uint64(c.Weight)
		}
		starts := c.canStart && c.MayStart && r.canCheck(q, c.Party)
		if r.hasStarter = r.hasStarter || starts && c.Weight > 0; starts && !s.stallsLegs(q, c.Name) {
			if r.checkable += uint64(c.Weight); !c.InDoubt {
				r.beyondDoubt += uint64(c.Weight)
			}
		}
	}
	kept := r.keptForFirstRuns(q)
	s.Rand.Shuffle(len(r.parties), func(i, j int) { r.parties[i], r.parties[j] = r.parties[j], r.parties[i] })
	slices.SortStableFunc(r.parties, func(a, b *contender) int { return cmp.Compare(a.finish+kept(a), b.finish+kept(b)) })
	s.kinOf(s.Timing(job)).ranking = r
	return r
}

// contend works out when a party would finish a ranking's job, or returns nil if it
// cannot run it. The runs that it owes already take its slots in turn as they come free.
func (s *Scheduler) contend(q *estimate.Queue, r *ranking, p *estimate.Party, onlyStaged bool, owedElsewhere time.Duration) *contender {
	able := func(w *estimate.Worker) bool {
		s.visits, s.Looks = s.visits+1, s.Looks+1
		return s.Working(w) && (!onlyStaged || s.HasStaged(w, q)) && s.CanRun(w, r.job)
	}
	if count := q.OwedBy(p.Name) + sampledWorkers; r.samples && len(p.Workers) > 2*count {
		first := s.firstFree(p, count, able)
		c := s.contendWith(q, r, p, first, estimate.Scale(owedElsewhere, float64(len(first))/float64(len(p.Workers))))
		if len(first) < count || c != nil && c.canStart && !c.busy {
			return c
		}
	}
	s.sample = slices.DeleteFunc(append(s.sample[:0], p.Workers...), func(w *estimate.Worker) bool { return !able(w) })
	return s.contendWith(q, r, p, s.sample, owedElsewhere)
}

// firstFree returns so many of a party's able workers, those that look as if they would finish a run first.
func (s *Scheduler) firstFree(p *estimate.Party, count int, able func(*estimate.Worker) bool) []*estimate.Worker {
	ends := s.sampleEnds[:0]
	for i, o := range p.Openings {
		ends = append(ends, slot{finish: max(o.At, s.Now) + o.Run, run: time.Duration(i)})
	}
	s.sampleEnds, s.sample = ends, s.sample[:0]
	for ends.order(); len(ends) > 0 && len(s.sample) < count; ends.sink(0) {
		if w := p.Workers[ends[0].run]; able(w) {
			s.sample = append(s.sample, w)
		}
		ends[0], ends = ends[len(ends)-1], ends[:len(ends)-1]
	}
	return s.sample
}

// contendWith is contend for some workers that can run the job.
func (s *Scheduler) contendWith(q *estimate.Queue, r *ranking, p *estimate.Party, workers []*estimate.Worker, owedElsewhere time.Duration) *contender {
	c, free := &contender{Party: p, quickest: estimate.Longest, full: true}, s.freeSlots[:0]
	runs, widest, evasive := q.OwedBy(p.Name), 1, true
	for _, w := range s.warmed(workers, func(*estimate.Worker) bool { return false }) {
		w.Owner.Counted = 0
	}
	for _, w := range workers {
		r.room.MemoryBytes, r.room.DiskBytes = tighter(r.room.MemoryBytes, w.Capacity.GetMemoryBytes()), tighter(r.room.DiskBytes, w.Capacity.GetDiskBytes())
		run := max(s.prospect(w, r.job), 1)
		c.quickest, c.canStart = min(c.quickest, run), c.canStart || s.CanStart(w, r.job)
		slots := max(0, min(w.UsableSlots(), int(estimate.OpenPerSlot*w.Owner.Slots)-w.Owner.Counted))
		w.Owner.Counted += slots
		evasive = evasive && w.Evasive
		runs, widest = runs+w.Queued, max(widest, w.UsableSlots()/r.job.Cores)
		untilRoom := s.TimeUntilRoom(w, r.job)
		c.full = c.full && untilRoom == estimate.Longest
		if s.putsOffCheck(q, w, r.job) {
			untilRoom = estimate.Longest
		}
		if way, ok := s.WayFor(w, r.job); ok && slots > 0 && w.WithinBudget() && !w.GetsOneRun() {
			free, slots = append(free, slot{finish: way.Wait + run + run/runPerOvertaking, run: run}), slots-1
		}
		free = s.appendSlots(free, w, r.job, slots, untilRoom, run, q.Urgent)
	}
	if s.freeSlots = free; len(free) == 0 {
		return nil
	}
	free.order()
	unburdened := free[0].finish
	c.busy = !slices.ContainsFunc(free, func(f slot) bool { return f.finish-f.run <= patience.MaxAllowedWaitRuns*s.MeanRun })
	for i := range q.OwedBy(p.Name) {
		run := free[0].run
		if q.Outlook.End > 0 {
			run = estimate.Scale(run, r.relative(q.Owed[p.Name].Debts[i].Job))
		}
		free[0].finish = min(free[0].finish+run, estimate.Longest)
		free.sink(0)
	}
	c.finish = free[0].finish + owedElsewhere/time.Duration(len(free))
	c.run, c.wait, c.owing = free[0].run, c.finish-free[0].run, c.finish-unburdened
	c.fastest = slices.MinFunc(free, func(a, b slot) int { return cmp.Or(cmp.Compare(a.run, b.run), cmp.Compare(a.finish, b.finish)) })
	if s.mayDeal(q) {
		c.free = slices.Clone(free)
	}
	c.finish += s.timeLostToSharing(q, c.run, runs, len(free), widest)
	if q.Outlook.End > 0 { c.finish += estimate.Scale(c.run, estimate.X("quick")) }
	lapsed := p.Lapsed
	c.finish += estimate.Scale(s.UsualAllowance(r.job, c.quickest), lapsed/(lapsed+float64(max(p.Weight, 1))))
	// Volunteers can leave their debts behind with their names, so their whole party waits for the trusted workers.
	if evasive || p.Invited && p.Unheard > s.TrustedSlots || !slices.ContainsFunc(p.Owners, func(o *estimate.Owner) bool { return !s.costsReplays(o) }) {
		c.finish += estimate.Longest
	}
	return c
}

func tighter(a, b uint64) uint64 { return min(cmp.Or(a, b), cmp.Or(b, a)) }

// appendSlots adds so many of a worker's slots, with the time at which each would finish a
// new run. An urgent run waits only for those that have started or are urgent themselves.
func (s *Scheduler) appendSlots(free slots, w *estimate.Worker, job *estimate.Job, n int, untilRoom, run time.Duration, urgent bool) slots {
	// An owner that has used up its budget must wait for its losses to fade.
	var overdrawn, behind time.Duration
	for _, b := range w.Budgets {
		if b.Overdraft() >= 0 && b.Wasted()+b.Late > 0 {
			overdrawn = max(overdrawn, estimate.Scale(s.MeanRun, 1+b.Overdraft()/b.Slots))
		}
	}
	if w.HasWide || w.Width(job) > 1 {
		return s.appendWideSlots(free, w, job, n, max(overdrawn, untilRoom), run)
	}
	first := len(free)
	for range n {
		free = append(free, slot{run: run})
	}
	for i, a := range w.Queue {
		switch {
		case urgent && !a.Urgent && !a.Started && i >= n:
		case i < n:
			free[first+i].finish = s.TimeLeft(w, a)
		default:
			behind += s.TimeLeft(w, a) / time.Duration(max(n, 1))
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

// order is heap.Init, and sink is heap.Fix for a time that has grown.
func (h slots) order() {
	for i := len(h)/2 - 1; i >= 0; i-- {
		h.sink(i)
	}
}

func (h slots) sink(i int) {
	for child := 2*i + 1; child < len(h); i, child = child, 2*child+1 {
		if child+1 < len(h) && h[child+1].finish < h[child].finish {
			child++
		}
		if h[child].finish >= h[i].finish {
			return
		}
		h[i], h[child] = h[child], h[i]
	}
}

// canCheck reports whether a draw could be held for a root of p's, as things stand.
func (r *ranking) canCheck(q *estimate.Queue, p *estimate.Party) bool {
	total, listed := r.total-r.totalInvited, r.listed-r.listedInvited
	if weight := uint64(p.Weight); !p.Invited {
		if total, listed = r.total-min(r.total, weight), r.listed; r.byParty[p.Name] != nil {
			listed -= min(listed, weight)
		}
	}
	return q.Batch.BothAtOnce || listed >= draw.Needed(total, q.Batch.DrawShare)
}

// mayGoFirst reports whether a party should be given a run whose root another must then
// check. What a party in doubt starts is run a third time, and a root that no draw can be held
// for has to wait. So such parties start jobs only if too few others can, or if those have long started none.
func (s *Scheduler) mayGoFirst(q *estimate.Queue, r *ranking, p *estimate.Party) bool {
	if s.Now-q.GrantedAt > estimate.AbsentAfter+2*q.Run {
		return p.MayStart
	}
	return p.MayStart && (r.canCheck(q, p) || r.checkable == 0) &&
		(!p.InDoubt || float64(r.beyondDoubt) < leastStarters*float64(r.listed))
}

// relative returns a job's length over that of the ranking's.
func (r *ranking) relative(job *estimate.Job) float64 {
	if job.Queue != r.job.Queue {
		return 1
	}
	return float64(r.timing.Likely(job)) / float64(max(r.timing.Likely(r.job), 1))
}

// endOf returns when the party would finish one more job, which is so many times as long as the ranking's.
func (c *contender) endOf(relative float64) time.Duration {
	if relative <= 1 {
		return c.wait + estimate.Scale(c.run, relative)
	}
	return min(c.wait+estimate.Scale(c.run, relative), c.fastest.finish+estimate.Scale(c.fastest.run, relative-1))
}

// keptForFirstRuns returns how much later a party ranks, so that its slots start jobs. Once so many parties are in doubt
// that they start jobs too, each job that another starts saves a third run. So the checks go to those in doubt, while they keep up.
func (r *ranking) keptForFirstRuns(q *estimate.Queue) func(*contender) time.Duration {
	var inDoubt uint64
	for _, c := range r.parties {
		if c.InDoubt && !c.Invited {
			inDoubt += uint64(c.Weight)
		}
	}
	keeps := q.MayStart() && float64(inDoubt) > (1-leastStarters)*float64(r.listed)
	return func(c *contender) time.Duration {
		if keeps && c.MayStart && !c.InDoubt {
			return keptForRuns * c.run
		}
		return 0
	}
}
