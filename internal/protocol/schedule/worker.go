package schedule

import (
	"cmp"
	"slices"
	"time"

	"github.com/twinstep/twinstep/internal/protocol/ledger"
	"github.com/twinstep/twinstep/internal/protocol/platform"
	"github.com/twinstep/twinstep/internal/protocol/resources"
	ledgerpb "github.com/twinstep/twinstep/proto/twinstep/ledger"
	pb "github.com/twinstep/twinstep/proto/twinstep/v1"
)

// A worker is the ledger's record of one, and what the leader has seen of it.
type worker struct {
	*ledger.Worker
	account
	owner *owner

	node    uint32 // that it is connected to; 0 until this leader hears of it
	present bool
	heardAt time.Duration
	// It is out of touch because its node or the leader went, and has until then to come back.
	excusedUntil time.Duration
	slots        int
	capacity     *pb.Capacity

	attempts []*attempt // all that it holds, by id
	paces    []*pace
	finished bool    // any run
	measured bool    // enough of them to know its slowness
	slowness float64 // its run time over the typical one

	// From the last refresh, and the grants planned since.
	queue          []*attempt // not yet committed, in the order in which they will run
	queued, urgent int
	cover          time.Duration // slot time within the lead that is spoken for
	front          time.Duration // the part of that which a new urgent attempt would wait for
	overdue        time.Duration // how late all its runs are, at the last sweep
	used           resources.Usage

	stale, listed bool // in staleWorkers; in hungry
}

// An attempt is the ledger's record of one, and what the leader has seen of it.
type attempt struct {
	ledger.Held
	timing    *timing
	grantedAt time.Duration
	slots     int           // that its worker offered when it was granted
	unsettled bool          // it has yet to be entered in the accounts
	took      time.Duration // its run time, once it has committed

	// By its worker's word.
	started bool
	step    uint64
	ran     time.Duration

	// When it reached a slot or was asked its question, and when it last advanced.
	began, since time.Duration
	behind       time.Duration // how much of its lease's slack was used up by then
	serial       uint32        // of that question
	congestion   time.Duration // the most that it has been allowed for a slow fleet
	heldUp       bool          // by a failure of the cluster's own
}

// worker returns a worker by its id, and first meets any that have enrolled since.
func (s *Scheduler) worker(id uint32) *worker {
	for len(s.workers) < int(id) {
		record := s.ledger.Worker(uint32(len(s.workers) + 1))
		s.workers = append(s.workers, &worker{
			Worker: record, account: account{start: maxQueued}, owner: s.owner(record.Owner), slots: 1, slowness: 1, excusedUntil: absentAfter,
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
	for _, beat := range heartbeats {
		if s.ledger.Worker(beat.Worker) == nil {
			continue
		}
		w := s.worker(beat.Worker)
		if beat.Gone {
			w.present = w.present && w.node != node // it may have moved already
			continue
		}
		w.node, w.present, w.heardAt, w.capacity = node, true, s.now, beat.Capacity
		w.slots = int(min(max(beat.Capacity.GetSlots(), 1), MaxSlots))
		s.matchAttempts(w)
		for _, a := range w.attempts {
			if a.heldUp = a.heldUp || s.now < w.excusedUntil; a.heldUp {
				s.restart(a)
			}
			a.heldUp = slices.Contains(beat.HeldUp, a.Id)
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
	if w.present && s.now-s.nodeHeard[w.node] > lead {
		w.present, w.excusedUntil = false, s.now+absentAfter
	}
	w.present = w.present && s.now-w.heardAt <= absentAfter
}

// Present returns the slots of each worker that is in touch, by id.
func (s *Scheduler) Present() map[uint32]uint32 {
	present := map[uint32]uint32{}
	for _, w := range s.workers {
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
		if a.State == ledger.Committed && a.took == 0 {
			// The leader's own clock limits a claim of speed.
			a.took = max(time.Duration(a.RunUs)*time.Microsecond, s.now-a.began-s.timeouts.delay()-2*s.lag, 1)
			w.pace(a.timing).add(a.took, a.Job.Spec)
			w.finished = true
		}
		held := w.holds(i, a)
		if held {
			kept = append(kept, a)
		}
		if !held || refuted(a) {
			s.settle(w, a)
		}
	}
	clear(w.attempts[len(kept):])
	w.attempts = kept
	for i, h := range w.Held {
		if i == len(w.attempts) || w.attempts[i].Id != h.Id {
			w.attempts = slices.Insert(w.attempts, i, &attempt{
				Held: h, timing: s.timing(h.Job), slots: w.slots, grantedAt: s.now, began: s.now, since: s.now,
				unsettled: h.State == ledger.Granted || h.Job.Result == nil,
			})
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
	w.charge(-w.running, -w.unconfirmed)
	w.stale, w.queue, w.queued, w.urgent, w.cover, w.front, w.used = false, w.queue[:0], 0, 0, 0, 0, resources.Usage{}
	for _, a := range w.attempts {
		if a.State == ledger.Granted {
			w.queue = append(w.queue, a)
			s.count(w, a.Job.Spec, a.timing, s.timeLeft(w, a), a.Urgent, a.started)
			continue
		}
		// Committing at once frees no slot of a window, or a cheat could take jobs without limit.
		load := a.timing.load(a.Job.Spec)
		if w.charge(0, load); s.now-a.grantedAt < scale(max(a.timing.run(a.Job.Spec), lead), 1/lateRuns) && a.Id >= s.firstGrant {
			w.charge(load, 0)
		}
		if resources.Limited(w.capacity) {
			w.used = w.used.Plus(resources.ToKeep(a.Job.Spec))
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
	if !w.listed && s.wants(w, s.young) {
		w.listed = true
		s.hungry = append(s.hungry, w)
	}
}

// count adds an attempt that has this long left to run.
func (s *Scheduler) count(w *worker, spec *pb.Spec, t *timing, left time.Duration, urgent, started bool) {
	s.queued++
	w.queued++
	w.cover += min(left, lead)
	if urgent {
		w.urgent++
	}
	if urgent || started {
		w.front += min(left, lead)
	}
	w.charge(t.load(spec), t.load(spec))
	if resources.Limited(w.capacity) {
		w.used = w.used.Plus(resources.ToRun(spec))
	}
}

// working reports whether a worker is online, and neither draining nor kept from work.
func (s *Scheduler) working(w *worker) bool {
	return w.present && !w.capacity.GetDraining() && s.ledger.MayWork(w.Worker)
}

// wants reports whether a worker has a place for another attempt. A young batch
// gets two places at the front of each slot's queue, however full that is.
func (s *Scheduler) wants(w *worker, young bool) bool {
	leads := time.Duration(w.slots) * lead
	switch {
	case !s.working(w) || !w.withinWindows():
		return false
	case w.queued < w.slots:
		return true
	case !w.finished && w.queued >= 2*w.slots && (w.cover >= briefRun || w.queued >= maxQueued/4):
		return false // it has yet to show how fast it is
	case s.queued >= s.slots+maxAhead:
		return false
	}
	return w.cover < leads && w.queued < w.slots*maxQueued || young && !w.Trusted && w.front < leads && w.urgent < 2*w.slots
}

// fits reports whether a worker can run a job beside what it holds, and in the time that it has left.
func (s *Scheduler) fits(w *worker, job *ledgerpb.Job) bool {
	limit := time.Duration(w.capacity.GetSecondsLeft()) * time.Second
	return !s.awaitsTiming(w, job) && w.Admitted(job.Spec.Program) && platform.Runs(w.capacity.GetPlatforms(), job.Spec) &&
		(limit == 0 || scale(w.runOn(s.timing(job), job.Spec), lateRuns)+lead < limit) &&
		(!resources.Limited(w.capacity) || w.used.Plus(toJoin(job)).Within(w.capacity))
}

// awaitsTiming reports whether w has a time limit, and the referee has yet to say how long the job takes.
func (s *Scheduler) awaitsTiming(w *worker, job *ledgerpb.Job) bool {
	if w.capacity.GetSecondsLeft() == 0 {
		return false
	}
	t := s.timing(job)
	return t.live && t.referee == 0
}

// toJoin returns the resources that a job's next attempt needs. A first attempt must
// leave the disk for another job's second. A trace stays until its job closes, so a
// fleet whose disks were full of first attempts would wait for ever.
func toJoin(job *ledgerpb.Job) resources.Usage {
	if len(job.Attempts) == 0 {
		return resources.ToRun(job.Spec).Plus(resources.ToKeep(job.Spec))
	}
	return resources.ToRun(job.Spec)
}
