package estimate

import (
	"cmp"
	"slices"
	"time"

	"github.com/twinstep/twinstep/internal/protocol/fit"
	"github.com/twinstep/twinstep/internal/protocol/reputation"
	"github.com/twinstep/twinstep/internal/protocol/resources"
	"github.com/twinstep/twinstep/internal/protocol/view"
	pb "github.com/twinstep/twinstep/proto/twinstep/v1"
)

// A Worker is the latest view of one, and what the leader has seen of it. What a sweep reads comes first.
type Worker struct {
	Owner *Owner
	Party *Party

	Present, draining     bool
	Uneasy                bool // see patience/alarm.go
	Stale, Listed, Dozing bool // in StaleWorkers; in hungry; in its party's list
	finished              bool // any run
	measured              bool // enough of them to know its slowness
	Evasive               bool // at its last check. See [patience.Supervisor.evades].
	HasWide               bool
	cameInLoop            bool   // see crashloop.go
	hasOvertaker          bool   // that has started, and is not late
	Node                  uint32 // that it is connected to; 0 until this leader hears of it
	HeardAt               time.Duration
	Slots                 int
	traffic

	view.Worker

	Attempts []*Attempt // all that it holds, by id
	Paces    []Pace
	Slowness float64   // its run time over the typical one
	weight   float64   // its part of its party's, at the last sweep
	place    int       // among its party's workers, then
	Budgets  []*Budget // that its attempts are charged to

	// From the last refresh, and the grants planned since.
	Queue          []*Attempt    // not yet committed, in the order in which they will run
	Queued, Urgent int           // the slots that those take, and the urgent ones
	Cover          time.Duration // slot time within the lead that is spoken for
	Front          time.Duration // the part of that which a new urgent attempt would wait for
	// From the last refresh alone.
	SummedAt       time.Duration
	RefreshAt      time.Duration // until then, a heartbeat with no news brings none
	summedSlowness float64
	runTime        time.Duration // of the runs that have a slot
	longestRun     time.Duration // of those
	freeAt         time.Duration // one of those

	WideRuns []int // the slots of each wide one that will outlast the lead
	Used     resources.Tally
	charged  charge
	// What it is charged for stranded roots, by batch.
	Stranded map[uint32]float64

	Alarm       int // its place in the heap, or -1
	WakeAt      time.Duration
	UneasySince time.Duration // or since it was last checked
	CheckedIn   int           // which plan

	Capacity *pb.Capacity
	LeftAt   time.Duration // when it last hung up
	// If it is out of touch because its node or the leader went down, it has until this time to come back.
	ExcusedUntil time.Duration
	// When any of its runs last made progress, and when it was last granted one.
	AdvancedAt, GrantedAt time.Duration
	LastGranted           *Timing
	// When it last answered about a job that has had a dispute.
	DisputedAt  time.Duration
	WantedUntil time.Duration // a job that can be checked waits for its disk
	RestsUntil  time.Duration // see [placement.Scheduler.rests]
	Reservation *Reservation  // or nil
	Legacies    Legacies
	newcomer
	Offers      []*Job // see placement/offers.go
	OvertakenIn int    // which plan last had one of its runs overtaken
}

func (s *State) MarkStale(w *Worker) {
	if !w.Stale {
		w.Stale = true
		s.StaleWorkers = append(s.StaleWorkers, w)
	}
}

// Refresh works out how much work a worker has left, and whether it should have more.
func (s *State) Refresh(w *Worker) {
	s.Looks++
	s.queued -= w.Queued
	s.resetCharges(w)
	w.Stale, w.Queue, w.Queued, w.Urgent, w.Cover, w.Front = false, w.Queue[:0], 0, 0, 0, 0
	w.HasWide, w.WideRuns = false, w.WideRuns[:0]
	w.Used.Reset()
	for _, a := range w.Attempts {
		load := a.load()
		if a.Prefix != nil && !a.WasLate && !a.FoundWrong() {
			w.charge(charge{signed: load})
		}
		switch {
		case a.Granted():
			w.Queue = append(w.Queue, a)
			a.Left = s.TimeLeft(w, a)
			if s.Count(w, a.Job, load, s.slotTime(w, a), a.Urgent, a.Started); a.WasLate {
				w.charge(charge{late: load})
			}
			if a.memoryBytes > 0 {
				w.Used.RunBytes += a.Memory().RunBytes - resources.Holding(a.Job.Spec, 0).RunBytes
			}
			continue
		// A cheat could take checks without limit, if it committed at once and never answered.
		case a.Awaited() && a.Purpose != view.Delivering:
			w.charge(charge{open: load, unconfirmed: load})
		// A wait for a trusted replay is not the owner's doing. If it were charged, one batch
		// with many replays could use up every budget, and leave the fleet idle.
		case a.Job.Ended || a.Job.NeedsReplay || s.Replays.Has(a.Job):
		// Nor is a wait that only this batch has. It holds back this batch's new jobs, and no other's.
		case s.Stranded(a.Job):
			w.chargeInBatch(a.Job.Batch, load)
		default:
			w.charge(charge{unconfirmed: load})
		}
		if resources.Limited(w.Capacity) {
			w.Used.Add(resources.AfterRun(a.Job.Spec, w.Capacity, a.Run, a.TraceMib))
		}
		if w.Capacity.GetMemoryBytes() > 0 && a.Awaited() {
			w.Used.Usage = w.Used.Usage.Plus(resources.ToAnswer(a.Job.Spec, a.Question))
		}
	}
	rank := func(a *Attempt) int {
		switch {
		case a.Started:
			return 0
		case a.Overtakes != 0:
			return 1
		case a.Urgent:
			return 2
		}
		return 3
	}
	slices.SortStableFunc(w.Queue, func(a, b *Attempt) int { return rank(a) - rank(b) })
	s.noteOvertaking(w)
	s.sumUp(w)
}

// load is [Worker.Load] for an attempt that it holds.
func (a *Attempt) load() float64 {
	if a.narrow && Duration(a.Timing.pace()*a.work) >= Lead {
		return 1
	}
	return a.Worker.Load(a.Timing, a.Job)
}

// Count adds an attempt that has this long left to run.
func (s *State) Count(w *Worker, job *Job, load float64, left time.Duration, urgent, started bool) {
	width := w.Width(job)
	covered := min(left, Lead) * time.Duration(width)
	s.queued += width
	w.Queued += width
	w.Cover += covered
	if urgent {
		w.Urgent += width
	}
	if urgent || started || width > 1 { // the slots that a wide run has gathered are not for others
		w.Front += covered
	}
	if w.HasWide = w.HasWide || width > 1; width > 1 && left >= Lead {
		w.WideRuns = append(w.WideRuns, width)
	}
	w.charge(charge{open: load, unconfirmed: load})
	if resources.Limited(w.Capacity) {
		w.Used.Add(resources.ToRun(job.Spec, w.Capacity))
	}
}

// Working reports whether a worker is online, and neither draining nor kept from work.
func (s *State) Working(w *Worker) bool {
	return w.Present && !w.draining && w.MayWork && (!w.cameInLoop || s.Now >= w.waitsUntil)
}

// Wants reports whether a worker has a place for another attempt. A young batch
// gets places at the front of each slot's queue, however full that is.
func (s *State) Wants(w *Worker, young bool) bool {
	leads := time.Duration(w.Slots) * Lead
	switch {
	case !s.Working(w) || !w.WithinBudget():
		return false
	case w.GetsOneRun() && !w.Trusted:
		return w.Queued == 0
	case w.Queued < w.Slots:
		return true
	case !w.finished && w.Queued >= firstQueuedPerSlot*w.Slots:
		return false
	case s.queued >= s.Slots+maxAhead:
		return false
	}
	return w.Cover < time.Duration(w.Slots)*s.Ahead && w.Queued < maxQueuedPerSlot*w.Slots || young && !w.Trusted && w.Front < leads && w.Urgent < UrgentPerSlot*w.Slots
}

// GetsOneRun reports whether a worker has only one at a time, whatever it offers.
func (w *Worker) GetsOneRun() bool { return w.Suspect || w.IsOnProbation() }

func (w *Worker) UsableSlots() int {
	if w.GetsOneRun() {
		return 1
	}
	return w.Slots
}

// Risk returns how many deadlines a run on w may be expected to miss, going by its own
// past and its owner's.
func (w *Worker) Risk() float64 {
	return max(float64(w.SuspicionMilli)/reputation.ForTimeout, w.Owner.risk())
}

// CanRun reports whether a worker could run a job once it had nothing else.
func (s *State) CanRun(w *Worker, job *Job) bool {
	return w.Suits(job) && s.HasTimeFor(w, job)
}

// CanStart is CanRun for a job's first attempt, which needs more disk.
func (s *State) CanStart(w *Worker, job *Job) bool {
	return w.Fit(w.Capacity, job.Spec, job.Queue.Batch.Shared) == fit.Starts && s.HasTimeFor(w, job)
}

// Suits is CanRun for a worker with no time limit.
func (w *Worker) Suits(job *Job) bool {
	return w.FitToCheck(w.Capacity, job.Spec) == fit.Checks
}

// TimeUntilRoom returns how long a job would wait for w's memory and disk. A run frees its memory when
// it ends, but its trace stays until its job closes, and nobody can say when that will be.
func (s *State) TimeUntilRoom(w *Worker, job *Job) time.Duration {
	if !resources.Limited(w.Capacity) {
		return 0
	}
	used := w.Used.Plus(resources.ToRun(job.Spec, w.Capacity))
	if used.Within(w.Capacity) {
		return 0
	}
	for _, a := range slices.SortedStableFunc(slices.Values(w.Queue), func(a, b *Attempt) int { return cmp.Compare(s.TimeLeft(w, a), s.TimeLeft(w, b)) }) {
		if used.RunBytes -= min(used.RunBytes, a.Memory().RunBytes); used.Within(w.Capacity) {
			return s.TimeLeft(w, a)
		}
	}
	return Longest
}

// ToJoin returns the resources that a job's next attempt needs.
func (s *State) ToJoin(job *Job, c *pb.Capacity) resources.Usage {
	if len(job.Attempts) == 0 {
		return resources.ToStart(job.Spec, job.Queue.Batch.Shared, c)
	}
	return resources.ToRun(job.Spec, c)
}

// Stir notes that a party's runs or debts have changed.
func (s *State) Stir(p *Party) {
	if p.Changes++; !p.Stirred {
		p.Stirred, s.Stirred = true, append(s.Stirred, p)
	}
}

func (w *Worker) HasEnoughOf(t *Timing) bool {
	return t.Guessed() && w.Queued >= w.Slots && (w.LastGranted == t || slices.ContainsFunc(w.Queue, func(a *Attempt) bool { return a.Timing == t }))
}

// A Reservation has a worker keep room for a job.
type Reservation struct {
	Job   *Job
	Queue *Queue
	// When its worker last had too little room, and either had runs to end or had just freed a trace.
	GatheringAt    time.Duration
	BusyAt         time.Duration // when it last had runs at all
	LeastDiskBytes uint64        // that it has used since the reservation
}

// CanReplay reports whether a trusted worker that is online could run a job.
func (s *State) CanReplay(job *Job) bool {
	return slices.ContainsFunc(s.Trusted, func(w *Worker) bool { return w.Trusted && s.Working(w) && s.CanRun(w, job) })
}

// slotTime is [State.TimeLeft], except that a run which waits for staging leaves its slot to other batches.
func (s *State) slotTime(w *Worker, a *Attempt) time.Duration {
	if !a.Started && !s.HasStaged(w, a.Job.Queue) {
		return 0
	}
	if a.Timing.EndsUnforeseen(a.Job) {
		return Lead
	}
	return a.Left
}
