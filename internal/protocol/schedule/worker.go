package schedule

import (
	"cmp"
	"slices"
	"time"

	"github.com/twinstep/twinstep/internal/protocol/fit"
	"github.com/twinstep/twinstep/internal/protocol/game"
	"github.com/twinstep/twinstep/internal/protocol/ledger"
	"github.com/twinstep/twinstep/internal/protocol/program"
	"github.com/twinstep/twinstep/internal/protocol/reputation"
	"github.com/twinstep/twinstep/internal/protocol/resources"
	ledgerpb "github.com/twinstep/twinstep/proto/twinstep/ledger"
	pb "github.com/twinstep/twinstep/proto/twinstep/v1"
)

// A worker is the ledger's record of one, and what the leader has seen of it.
type worker struct {
	*ledger.Worker
	owner   *owner
	party   *party    // use [Scheduler.partyOf]
	budgets []*budget // that its attempts are charged to
	charged charge
	// What it is charged for stranded roots, by batch.
	stranded map[uint32]float64
	weight   float64 // its part of its party's, at the last sweep

	node    uint32 // that it is connected to; 0 until this leader hears of it
	present bool
	heardAt time.Duration
	leftAt  time.Duration // when it last hung up
	// If it is out of touch because its node or the leader went down, it has until this time to come back.
	excusedUntil time.Duration
	slots        int
	capacity     *pb.Capacity
	traffic

	legacies pool       // jobs that it may owe a root
	attempts []*attempt // all that it holds, by id
	paces    []*pace
	finished bool    // any run
	measured bool    // enough of them to know its slowness
	slowness float64 // its run time over the typical one
	// When any of its runs last made progress, and when it was last granted one.
	advancedAt, grantedAt time.Duration
	lastGranted           *timing
	// When it last answered about a job that has had a dispute.
	disputedAt  time.Duration
	wantedUntil time.Duration // a job that can be checked waits for its disk
	restsUntil  time.Duration // see [Scheduler.rests]
	reservation *reservation  // or nil
	evasive     bool          // at the last sweep. See [Scheduler.evades].

	// From the last refresh, and the grants planned since.
	queue          []*attempt // not yet committed, in the order in which they will run
	queued, urgent int        // the slots that those take, and the urgent ones
	hasWide        bool
	wideRuns       []int         // the slots of each wide one that will outlast the lead
	cover          time.Duration // slot time within the lead that is spoken for
	front          time.Duration // the part of that which a new urgent attempt would wait for
	used           resources.Tally

	stale, listed, dozing bool // in staleWorkers; in hungry; in its party's list
}

// An attempt is the ledger's record of one, and what the leader has seen of it.
type attempt struct {
	ledger.Held
	worker *worker
	timing *timing
	// Its job's. Reading them there, for every heartbeat, costs three misses of the processor's cache.
	work, cores float64
	executable  bool

	timed   bool // its run time is in its worker's pace
	settled bool // its owner has been charged, if it came to nothing

	// By its worker's word.
	started  bool
	step     uint64
	ran      time.Duration
	prefix   *pb.Prefix // the longest. Only the ledger checks it.
	signedTo uint64     // its last state
	// Up to which state that has been compared with the root that it checks, and whether it differs.
	comparedTo  uint64
	contradicts bool
	restarts    int // how often its step has gone down

	// When it was granted or asked its question, and when it last advanced.
	began, since time.Duration
	startedAt    time.Duration
	queuedFor    time.Duration // the most that it can have waited for a slot
	serial       uint32        // of that question
	congestion   time.Duration // the most that it has been allowed for a slow fleet
	behind       time.Duration // the most that it can have to wait for an answer that was begun before it
	backlog      time.Duration // the most that its worker's answers up to this one were expected to take
	unsentAt     time.Duration // when its question was last behind too many others to be sent
	neededFrom   time.Duration // until then its worker was away, and its job waited for another answer anyway
	askedEarly   bool          // for its output
	unjudged     bool          // its answer came, and the node was not fit to judge it
	uploads      time.Duration // the most that its worker's answers up to this one may need on the slowest link
	download     download
	heldUp       bool // by a failure of the cluster's own
	heldUpSince  time.Duration
}

// worker returns a worker by its id, and first meets any that have enrolled since.
func (s *Scheduler) worker(id uint32) *worker {
	for len(s.workers) < int(id) {
		record := s.ledger.Worker(uint32(len(s.workers) + 1))
		s.workers = append(s.workers, &worker{
			Worker: record, owner: s.owner(record.Owner), slots: 1, slowness: 1, excusedUntil: absentAfter,
		})
	}
	if id == 0 {
		return nil
	}
	return s.workers[id-1]
}

func (w *worker) attempt(id uint64) *attempt {
	if i, ok := slices.BinarySearchFunc(w.attempts, id, func(a *attempt, id uint64) int { return cmp.Compare(a.Id, id) }); ok {
		return w.attempts[i]
	}
	return nil
}

func (s *Scheduler) markStale(w *worker) {
	if !w.stale {
		w.stale = true
		s.staleWorkers = append(s.staleWorkers, w)
	}
}

// Hear takes in what a node has heard from its workers. A node calls in even
// with nothing to tell, to show that it is alive.
func (s *Scheduler) Hear(node uint32, heartbeats []*ledgerpb.Heartbeat) {
	s.nodeHeard[node] = s.now
	for beat := range each(s, heartbeats) {
		if s.ledger.Worker(beat.Worker) == nil {
			continue
		}
		w := s.worker(beat.Worker)
		if beat.Gone {
			if w.present && w.node == node { // it may have moved already
				w.present, w.leftAt, w.owner.leaver = false, s.now, w
			}
			continue
		}
		s.hearTraffic(w, beat.Capacity)
		w.node, w.present, w.heardAt, w.capacity = node, true, s.now, beat.Capacity
		w.slots = int(min(max(beat.Capacity.GetSlots(), 1), MaxSlots))
		s.matchAttempts(w)
		for _, a := range w.attempts {
			if a.heldUp || s.now < w.excusedUntil {
				a.since = s.now
			}
			if !a.heldUp {
				a.heldUpSince = s.now
			}
			a.heldUp, a.unjudged = slices.Contains(beat.HeldUp, a.Id), slices.Contains(beat.Unjudged, a.Id)
		}
		w.excusedUntil = 0
		for _, progress := range beat.Progress {
			s.hearProgress(w, progress)
		}
		s.hearAnswering(w, beat.Answering)
		s.markStale(w)
	}
}

// checkPresence notices a worker that has gone quiet. If its node went quiet
// too, the fault is ours, and its timeouts wait until it is back.
func (s *Scheduler) checkPresence(w *worker) {
	if w.present && s.now-s.nodeHeard[w.node] > nodeDownAfter {
		w.present, w.excusedUntil, s.upsetAt = false, s.now+absentAfter, s.now
	}
	w.present = w.present && s.now-w.heardAt <= absentAfter
	for i := 0; s.now-w.heardAt > absentAfter && i < len(w.attempts); i++ {
		w.attempts[i].heldUp = false // no node will say when that outage ends
	}
}

// Present returns the slots of each worker that is in touch, by id.
func (s *Scheduler) Present() map[uint32]uint32 {
	present := map[uint32]uint32{}
	for w := range each(s, s.workers) {
		if w.present {
			present[w.Id] = uint32(w.slots)
		}
	}
	return present
}

// matchAttempts brings w.attempts into line with the ledger.
func (s *Scheduler) matchAttempts(w *worker) {
	kept := w.attempts[:0]
	for i, a := range w.attempts {
		if a.State == ledger.Committed && !a.timed {
			if a.timed, w.finished, w.advancedAt = true, true, s.now; a.Failure == "" && a.Finishes == 0 {
				w.pace(a.timing).add(scale(max(time.Duration(a.RunUs)*time.Microsecond, s.seenRunning(a)), 1/w.turns(a.Job)), a.Job)
				a.timing.trials[w.Party()].finish(w.pace(a.timing).finished())
				a.timing.slowestFinished = max(a.timing.slowestFinished, w.pace(a.timing).finished())
			}
		}
		held := w.holds(i, a)
		if held {
			kept = append(kept, a)
		}
		if !held || a.Verdict != 0 || a.Refuted != nil {
			s.settle(w, a)
		}
	}
	clear(w.attempts[len(kept):])
	w.attempts = kept
	for i, h := range w.Held {
		if i == len(w.attempts) || w.attempts[i].Id != h.Id {
			a := &attempt{Held: h, worker: w, timing: s.timing(h.Job), began: s.now, since: s.now, queuedFor: 2 * lead, settled: h.Refuted != nil || h.Verdict != 0}
			a.work, a.cores, a.executable = workOf(h.Job), cores(h.Job), program.KindOf(h.Job.Spec) == program.Executable
			a.download.staged = h.Id >= s.firstGrant && slices.Contains(w.capacity.GetStaged(), h.Job.Batch)
			if h.Id < s.firstGrant && h.State == ledger.Granted {
				a.began = s.at(h.SinceMs)
			}
			w.attempts = slices.Insert(w.attempts, i, a)
		}
	}
}

// holds reports whether the ledger still lists an attempt, most likely at position i.
func (w *worker) holds(i int, a *attempt) bool {
	if i >= len(w.Held) || w.Held[i].Id != a.Id {
		i, _ = slices.BinarySearchFunc(w.Held, a.Id, func(h ledger.Held, id uint64) int { return cmp.Compare(h.Id, id) })
	}
	return i < len(w.Held) && w.Held[i].Attempt == a.Attempt
}

// refresh works out how much work a worker has left, and whether it should have more.
func (s *Scheduler) refresh(w *worker) {
	s.matchAttempts(w)
	s.queued -= w.queued
	s.resetCharges(w)
	w.stale, w.queue, w.queued, w.urgent, w.cover, w.front = false, w.queue[:0], 0, 0, 0, 0
	w.hasWide, w.wideRuns = false, w.wideRuns[:0]
	w.used.Reset()
	for _, a := range w.attempts {
		load := a.load()
		if a.prefix != nil && !a.Late && !game.Refuted(a.Attempt) {
			w.charge(charge{signed: load})
		}
		switch {
		case a.State == ledger.Granted:
			w.queue = append(w.queue, a)
			if s.count(w, a.Job, a.timing, s.slotTime(w, a), a.Urgent, a.started); a.Late {
				w.charge(charge{late: load})
			}
			continue
		// A cheat could take checks without limit, if it committed at once and never answered.
		case game.Awaited(a.Attempt) && a.Purpose != ledgerpb.Purpose_PURPOSE_DELIVERY:
			w.charge(charge{open: load, unconfirmed: load})
		// A wait for a trusted replay is not the owner's doing. If it were charged, one batch
		// with many replays could use up every budget, and leave the fleet idle.
		case a.Job.Result != nil || a.Job.NeedsReplay || a.Job.AllMarked || s.replays.has(a.Job):
		// Nor is a wait that only this batch has. It holds back this batch's new jobs, and no other's.
		case s.stranded(a.Job):
			w.chargeInBatch(a.Job.Batch, load)
		default:
			w.charge(charge{unconfirmed: load})
		}
		if resources.Limited(w.capacity) {
			w.used.Add(resources.AfterRun(a.Job.Spec, w.capacity, time.Duration(a.RunUs)*time.Microsecond, a.TraceMib))
		}
	}
	rank := func(a *attempt) int {
		switch {
		case a.started:
			return 0
		case a.Urgent:
			return 1
		}
		return 2
	}
	slices.SortStableFunc(w.queue, func(a, b *attempt) int { return rank(a) - rank(b) })
	s.list(w)
}

// load is [worker.load] for an attempt that it holds.
func (a *attempt) load() float64 {
	if a.cores == 1 && duration(a.timing.pace()*a.work) >= lead {
		return 1
	}
	return a.worker.load(a.timing, a.Job)
}

// count adds an attempt that has this long left to run.
func (s *Scheduler) count(w *worker, job *ledgerpb.Job, t *timing, left time.Duration, urgent, started bool) {
	width := w.width(job)
	covered := min(left, lead) * time.Duration(width)
	s.queued += width
	w.queued += width
	w.cover += covered
	if urgent {
		w.urgent += width
	}
	if urgent || started || width > 1 { // the slots that a wide run has gathered are not for others
		w.front += covered
	}
	if w.hasWide = w.hasWide || width > 1; width > 1 && left >= lead {
		w.wideRuns = append(w.wideRuns, width)
	}
	load := w.load(t, job)
	w.charge(charge{open: load, unconfirmed: load})
	if resources.Limited(w.capacity) {
		w.used.Add(resources.ToRun(job.Spec, w.capacity))
	}
}

// working reports whether a worker is online, and neither draining nor kept from work.
func (s *Scheduler) working(w *worker) bool {
	return w.present && !w.capacity.GetDraining() && s.ledger.MayWork(w.Worker)
}

// wants reports whether a worker has a place for another attempt. A young batch
// gets places at the front of each slot's queue, however full that is.
func (s *Scheduler) wants(w *worker, young bool) bool {
	leads := time.Duration(w.slots) * lead
	switch {
	case !s.working(w) || !w.withinBudget():
		return false
	case w.Suspect() && !w.Trusted:
		return w.queued == 0
	case w.queued < w.slots:
		return true
	case !w.finished && w.queued >= firstQueuedPerSlot*w.slots:
		return false
	case s.queued >= s.slots+maxAhead:
		return false
	}
	return w.cover < time.Duration(w.slots)*s.ahead && w.queued < maxQueuedPerSlot*w.slots || young && !w.Trusted && w.front < leads && w.urgent < urgentPerSlot*w.slots
}

// usableSlots is one for a suspect worker, whatever it offers.
func (w *worker) usableSlots() int {
	if w.Suspect() {
		return 1
	}
	return w.slots
}

// risk returns how many deadlines a run on w may be expected to miss, going by its own
// past and its owner's.
func (w *worker) risk() float64 {
	return max(float64(w.SuspicionMilli)/reputation.ForTimeout, w.owner.risk())
}

// canRun reports whether a worker could run a job once it had nothing else.
func (s *Scheduler) canRun(w *worker, job *ledgerpb.Job) bool {
	return w.suits(job) && s.hasTimeFor(w, job)
}

// canStart is canRun for a job's first attempt, which needs more disk.
func (s *Scheduler) canStart(w *worker, job *ledgerpb.Job) bool {
	return fit.Of(w.Worker, w.capacity, job.Spec, s.ledger.Shared(job.Batch)) == fit.Starts && s.hasTimeFor(w, job)
}

// suits is canRun for a worker with no time limit.
func (w *worker) suits(job *ledgerpb.Job) bool {
	return fit.ToCheck(w.Worker, w.capacity, job.Spec) == fit.Checks
}

// fits reports whether a worker can run a job beside what it holds.
func (s *Scheduler) fits(w *worker, job *ledgerpb.Job) bool {
	if !s.canRun(w, job) || s.awaitsTrial(w, job) || w.wouldGainNothing(job) || !s.hasTimeBeside(w, job) || s.line.many && w.hasEnoughOf(s.timing(job)) {
		return false
	} else if !resources.Limited(w.capacity) {
		return true
	}
	need := s.toJoin(job, w.capacity)
	used := w.used.Plus(need)
	if w.width(job) > 1 && len(w.wideRuns) == 0 { // it waits for the memory of narrower runs, as it does for their slots
		used.RunBytes = need.RunBytes
	}
	return used.Within(w.capacity)
}

// timeUntilRoom returns how long a job would wait for w's memory and disk. A run frees its memory when
// it ends, but its trace stays until its job closes, and nobody can say when that will be.
func (s *Scheduler) timeUntilRoom(w *worker, job *ledgerpb.Job) time.Duration {
	if !resources.Limited(w.capacity) {
		return 0
	}
	used := w.used.Plus(resources.ToRun(job.Spec, w.capacity))
	if used.Within(w.capacity) {
		return 0
	}
	for _, a := range slices.SortedStableFunc(slices.Values(w.queue), func(a, b *attempt) int { return cmp.Compare(s.timeLeft(w, a), s.timeLeft(w, b)) }) {
		if used.RunBytes -= min(used.RunBytes, resources.ToRun(a.Job.Spec, w.capacity).RunBytes); used.Within(w.capacity) {
			return s.timeLeft(w, a)
		}
	}
	return longest
}

// makeRoom frees the traces of w's refuted roots if they keep it from work. Otherwise one job that needs many
// runs could fill every disk, and leave no room for its own next run. A root that has no verdict yet may
// still be named at its step, so its trace goes only once the job is at a stand.
func (s *Scheduler) makeRoom(w *worker) {
	if w.capacity.GetDiskBytes() == 0 {
		return
	}
	for _, a := range w.attempts {
		if ledger.Spent(a.Held) && (a.Verdict != 0 || s.stranded(a.Job)) && !s.full() &&
			w.used.Plus(resources.ToStart(a.Job.Spec, s.ledger.Shared(a.Job.Batch), w.capacity)).DiskBytes > w.capacity.DiskBytes {
			s.propose(&ledgerpb.Command{Kind: &ledgerpb.Command_FreeTrace{FreeTrace: &ledgerpb.FreeTrace{Attempt: a.Id}}})
		}
	}
}

// toJoin returns the resources that a job's next attempt needs.
func (s *Scheduler) toJoin(job *ledgerpb.Job, c *pb.Capacity) resources.Usage {
	if len(job.Attempts) == 0 {
		return resources.ToStart(job.Spec, s.ledger.Shared(job.Batch), c)
	}
	return resources.ToRun(job.Spec, c)
}
