package schedule_test

import (
	"testing"
	"time"

	"github.com/twinstep/twinstep/internal/protocol/ledger"
	"github.com/twinstep/twinstep/internal/testbed/ledgertest"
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

func TestAJobThatOnlyAwaitsItsTurnIsNotReplayed(t *testing.T) {
	s := busyShift(t)
	job := s.queueBehind(2, 3)
	if took := s.until(t, "small"); replays(job) > 0 {
		t.Errorf("after %v: %s", took, ledgertest.Describe(job))
	}
}

func TestALongQueueOfOneBatchIsRacedOnlyIfThatHasTheFleetToItself(t *testing.T) {
	const jobs = 30
	for _, alone := range []bool{true, false} {
		s := newShift(t, manyJobs("first", map[bool]int{true: 8, false: 1000}[alone]))
		s.hire(8)
		s.pass(2 * time.Second)
		pair := []uint32{s.hire(1), s.hire(1)}
		s.Do(ledgertest.Command(manyJobs("second", jobs)))
		for index := range uint32(jobs) {
			for _, id := range pair {
				s.Do(s.Grant(ledger.JobID{Batch: 2, Index: index}, id))
			}
		}
		if s.until(t, "second"); (s.backups("second") > 0) != alone {
			t.Errorf("alone %v: it had %d more runs", alone, s.backups("second"))
		}
	}
}

func TestOtherBatchesInItsQueueDoNotExcuseAMachineThatIsInTrouble(t *testing.T) {
	for name, trouble := range map[string]func(*shift, uint32){
		"slow":  func(s *shift, w uint32) { s.slowly(w, 5*time.Second, 5*time.Second) },
		"stuck": func(s *shift, w uint32) { s.stalling[w] = stuck },
		"gone":  func(s *shift, w uint32) { s.stalling[w] = gone },
	} {
		s := busyShift(t)
		const ada, bob = 2, 3
		trouble(s, bob)
		job := s.queueBehind(ada, bob)
		// The job needs Ada's run in any case, which is 2 s away.
		if took := s.until(t, "small"); took > 3*time.Second {
			t.Errorf("beside a %s worker it took %v: %s", name, took, ledgertest.Describe(job))
		}
	}
}

func TestAnAttemptWhoseTurnNeverComesIsRaced(t *testing.T) {
	s := busyShift(t)
	job := s.queueBehind(2, 3)
	pressing := manyJobs("pressing", 3000)
	pressing.Batch.Options = &pb.BatchOptions{Priority: 1}
	s.Do(ledgertest.Command(pressing))
	if s.pass(50 * time.Second); replays(job) > 0 {
		t.Fatal(ledgertest.Describe(job))
	}
	if s.pass(15 * time.Second); replays(job) == 0 {
		t.Error(ledgertest.Describe(job))
	}
}

// A replay is one owner. No leader here lasts long enough to time out the other two.
func TestABusyFleetSecondsTheReplayOfAJobWhoseRunnersHaveGone(t *testing.T) {
	s := busyShift(t)
	ada, bob := s.hire(1), s.hire(1)
	job := s.queueBehind(ada, bob)
	s.stalling[ada], s.stalling[bob] = gone, gone
	for seed := range byte(3) {
		s.newLeader(seed)
		s.pass(8 * time.Second)
	}
	if job.Result.GetOutcome() != pb.Outcome_OUTCOME_ACCEPTED || len(job.Attempts) > 4 {
		t.Error(ledgertest.Describe(job))
	}
	s.checkNobodyIsSuspected(t)
}
