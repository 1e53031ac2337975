package schedule_test

import (
	"testing"
	"time"

	"github.com/twinstep/twinstep/internal/protocol/ledger"
	"github.com/twinstep/twinstep/internal/testbed/ledgertest"
	"github.com/twinstep/twinstep/internal/testbed/long"
	"github.com/twinstep/twinstep/internal/testbed/sim"
	ledgerpb "github.com/twinstep/twinstep/proto/twinstep/ledger"
	pb "github.com/twinstep/twinstep/proto/twinstep/v1"
)

// busyShift returns a shift in which eight workers have seconds of a night queued,
// and will have for a minute.
func busyShift(t *testing.T) *shift {
	s := newShift(t, manyJobs("night", 2500))
	s.hire(8)
	s.pass(5 * time.Second)
	return s
}

// queueBehind submits a batch of one job, and puts it at the back of two workers' queues.
func (s *shift) queueBehind(workers ...uint32) *ledgerpb.Job {
	s.Do(ledgertest.Command(manyJobs("small", 1)))
	id := ledger.JobID{Batch: ledger.ReadBatch(s.Store, "small").Id}
	for _, worker := range workers {
		s.Do(s.Grant(id, worker))
	}
	return s.Job(id)
}

func TestAJobThatOnlyAwaitsItsTurnIsNotRunAgain(t *testing.T) {
	s := busyShift(t)
	job := s.queueBehind(2, 3)
	if took := s.until(t, "small"); len(job.Attempts) > 2 {
		t.Errorf("after %v: %s", took, ledgertest.Describe(job))
	}
	s.checkNobodyIsSuspected(t)
}

func TestOtherBatchesInItsQueueGiveAWorkerInTroubleNoMoreThanOneLease(t *testing.T) {
	for name, trouble := range map[string]func(*shift, uint32){
		"slow":  func(s *shift, w uint32) { s.slowly(w, 5*time.Second, 5*time.Second) },
		"stuck": func(s *shift, w uint32) { s.stalling[w] = stuck },
		"gone":  func(s *shift, w uint32) { s.stalling[w] = gone },
	} {
		s := busyShift(t)
		const ada, bob = 2, 3
		trouble(s, bob)
		job := s.queueBehind(ada, bob)
		if took := s.until(t, "small"); took > timeouts.Progress+2*time.Second || replays(job) > 1 {
			t.Errorf("beside a %s worker it took %v: %s", name, took, ledgertest.Describe(job))
		}
	}
}

// Queued attempts wait behind urgent ones, and that wait is the cluster's own doing.
func TestAPressingBatchCostsNoWorkerTheAttemptsThatItHasQueued(t *testing.T) {
	long.Test(t)
	for _, run := range []time.Duration{3 * beat, time.Second, 20 * time.Second} {
		n := sim.New(1)
		n.AddTrusted(1)
		n.AddMany(4, sim.Machine{})
		n.AddMany(2, sim.Machine{Slots: 2})
		n.Submit(sim.Batch{Name: "night", Jobs: 400, Run: beat})
		n.Pass(5 * time.Second)
		n.Submit(sim.Batch{Name: "pressing", Jobs: int(2 * time.Minute / run), Run: run, Options: &pb.BatchOptions{Priority: 1}})
		if r, err := n.Finish(time.Hour); err != nil || r.Ousted > 0 || r.ReplayShare > 0 || r.Unresolved > 0 {
			t.Errorf("with runs of %v: %v, %v", run, r, err)
		}
	}
}

func TestABusyFleetTakesOverAJobWhoseRunnersHaveGoneOnceALeaderLasts(t *testing.T) {
	s := busyShift(t)
	ada, bob := s.hire(1), s.hire(1)
	job := s.queueBehind(ada, bob)
	s.stalling[ada], s.stalling[bob] = gone, gone
	for seed := range byte(3) {
		s.newLeader(seed)
		s.pass(8 * time.Second)
	}
	s.checkNobodyIsSuspected(t)
	if s.pass(15 * time.Second); job.Result.GetOutcome() != pb.Outcome_OUTCOME_ACCEPTED || len(job.Attempts) > 4 || replays(job) > 1 {
		t.Error(ledgertest.Describe(job))
	}
}

func TestThePlacesThatABatchKeepsForItsChecksDoNotGoToALowerPriority(t *testing.T) {
	for _, run := range []time.Duration{3 * beat, time.Second, 20 * time.Second} {
		n := sim.New(1)
		n.AddTrusted(1)
		n.AddMany(16, sim.Machine{Slots: 2})
		n.Pass(5 * time.Second)
		high := n.Submit(sim.Batch{Name: "high", Jobs: 40, Run: run, Options: &pb.BatchOptions{Priority: 2}})
		low := n.Submit(sim.Batch{Name: "low", Jobs: 40, Run: run, Options: &pb.BatchOptions{Priority: 1}})
		var overtook uint32
		n.Until(time.Hour, func() bool {
			done := n.Ledger().Batch(high).Started == 40
			if !done {
				overtook = n.Ledger().Batch(low).Started
			}
			return done
		})
		if _, err := n.Finish(time.Hour); err != nil || overtook > 0 {
			t.Errorf("with runs of %v, %d jobs of the lower priority went first: %v", run, overtook, err)
		}
	}
}

func TestTheWorkersThatABatchFindsTooSlowStartNoLowerPriorityAheadOfIt(t *testing.T) {
	const run = 5 * time.Second
	n := sim.New(1)
	n.AddTrusted(1)
	n.AddMany(6, sim.Machine{Slots: 1})
	n.AddMany(4, sim.Machine{Slots: 1, Speed: 0.2})
	n.Pass(5 * time.Second)
	low := n.Submit(sim.Batch{Name: "low", Jobs: 120, Run: run})
	n.Pass(15 * run)
	high := n.Submit(sim.Batch{Name: "high", Jobs: 40, Run: run, Options: &pb.BatchOptions{Priority: 1}})
	n.Until(time.Hour, func() bool { return n.Ledger().Batch(high).Started > 0 })
	before, overtook := n.Ledger().Batch(low).Started, uint32(0)
	n.Until(time.Hour, func() bool {
		done := n.Ledger().Batch(high).Started == 40
		if !done {
			overtook = n.Ledger().Batch(low).Started - before
		}
		return done
	})
	if _, err := n.Finish(time.Hour); err != nil || overtook > 0 {
		t.Errorf("%d jobs of the lower priority went first: %v", overtook, err)
	}
}
