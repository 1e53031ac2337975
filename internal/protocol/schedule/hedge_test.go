package schedule_test

import (
	"slices"
	"testing"
	"time"

	"github.com/twinstep/twinstep/internal/protocol/game"
	"github.com/twinstep/twinstep/internal/protocol/ledger"
	"github.com/twinstep/twinstep/internal/protocol/schedule"
	"github.com/twinstep/twinstep/internal/testbed/ledgertest"
	ledgerpb "github.com/twinstep/twinstep/proto/twinstep/ledger"
	pb "github.com/twinstep/twinstep/proto/twinstep/v1"
)

func gone(p *ledgerpb.Heartbeat, _ []ledger.Held) { p.Gone = true }

func replays(job *ledgerpb.Job) (n int) {
	for _, a := range job.Attempts {
		if a.Owner == game.Referee {
			n++
		}
	}
	return n
}

// commitOn has each worker commit to the first job, having taken this long.
func (s *shift) commitOn(run time.Duration, workers ...uint32) *ledgerpb.Job {
	s.scheduler = schedule.New(s.Ledger, schedule.DefaultTimeouts, [32]byte{})
	for _, id := range workers {
		s.scheduler.Hear(1, []*ledgerpb.Heartbeat{{Worker: id}})
		s.Do(s.Grant(ledger.JobID{Batch: 1}, id))
		s.NowMs += run.Milliseconds()
		command := s.Run(s.Worker(id).Held[0])
		command.GetCommit().RunUs = uint64(run.Microseconds())
		s.Do(command)
	}
	s.refereeRun = run
	return s.Job(ledger.JobID{Batch: 1})
}

func (s *shift) checkNobodyIsSuspected(t *testing.T) {
	t.Helper()
	if i := slices.IndexFunc(s.Workers(), func(w *ledger.Worker) bool { return w.SuspicionMilli > 0 }); i >= 0 {
		t.Errorf("it is suspected: %v", s.Workers()[i].Worker)
	}
}

func TestAnOutputIsTakenFromItsOtherHolderAtOnce(t *testing.T) {
	for _, run := range []time.Duration{time.Millisecond, 18 * time.Minute} {
		s := newShift(t, manyJobs("night", 1))
		ada, bob := s.hire(1), s.hire(1)
		job := s.commitOn(run, ada, bob)
		s.stalling[bob] = gone
		if took := s.until(t, "night"); took > time.Second || len(job.Attempts) > 2 {
			t.Errorf("with runs of %v, after %v: %s", run, took, ledgertest.Describe(job))
		}
		s.checkNobodyIsSuspected(t)
	}
}

func TestAnOutputWhoseHoldersHaveGoneIsRecomputedWithoutAReplay(t *testing.T) {
	s := newShift(t, manyJobs("night", 1))
	ada, bob := s.hire(1), s.hire(1)
	job := s.commitOn(time.Millisecond, ada, bob)
	s.stalling[ada], s.stalling[bob] = gone, gone
	s.hire(1)
	if took := s.until(t, "night"); took > 2*time.Second || replays(job) > 0 {
		t.Errorf("after %v: %s", took, ledgertest.Describe(job))
	}
	s.checkNobodyIsSuspected(t)
}

func TestALongRunIsNotRepeatedForHoldersThatAreSoonBack(t *testing.T) {
	s := newShift(t, manyJobs("night", 1))
	ada, bob := s.hire(1), s.hire(1)
	job := s.commitOn(18*time.Minute, ada, bob)
	s.stalling[ada], s.stalling[bob] = gone, gone
	s.hire(1)
	s.pass(3 * time.Minute)
	delete(s.stalling, bob) // it was asked first, and still owes the answer
	if s.until(t, "night"); len(job.Attempts) > 2 {
		t.Error(ledgertest.Describe(job))
	}
}

func TestAnAnswerThatIsLostAFewTimesCostsNoReplay(t *testing.T) {
	s := newShift(t, manyJobs("night", 1))
	ada, eve := s.hire(1), s.Seat("eve", "w", ledgertest.Player{Kind: ledgertest.Lie, Step: 5})
	job := s.commitOn(time.Millisecond, ada, eve)
	s.hire(1)
	s.stalling[ada] = stuck
	s.pass(900 * time.Millisecond)
	delete(s.stalling, ada)
	if s.until(t, "night"); replays(job) > 0 {
		t.Error(ledgertest.Describe(job))
	}
}

func TestANewLeaderReplacesTheVanishedRunnersOfABatchsLastJob(t *testing.T) {
	s := newShift(t, manyJobs("night", 2))
	ada, bob := s.hire(1), s.hire(1)
	s.commitOn(time.Millisecond, ada, bob)
	s.work(s.Worker(bob))
	for _, id := range []uint32{ada, bob} {
		s.Do(s.Grant(ledger.JobID{Batch: 1, Index: 1}, id))
		s.stalling[id] = gone
	}
	s.hire(2)
	s.newLeader(0)
	// The spares have committed by the time that the two have had their chance to come back.
	if took := s.until(t, "night"); took > 21*time.Second {
		t.Errorf("it took %v", took)
	}
}

// Each new leader gives absent workers time to find it, so the job may wait for one that lasts.
func TestAJobEndsThoughItsHoldersAndItsReplayVanishBetweenElections(t *testing.T) {
	for name, replayCommits := range map[string]bool{"while it runs": false, "before it delivers": true} {
		s := newShift(t, manyJobs("night", 1))
		ada, eve := s.hire(1), s.Seat("eve", "w", ledgertest.Player{Kind: ledgertest.Lie, Step: 5})
		job := s.commitOn(time.Millisecond, ada, eve)
		if s.Do(s.Grant(ledger.JobID{Batch: 1}, pool)); replayCommits {
			s.Do(s.Run(s.Worker(pool).Held[0]))
		}
		s.stalling[ada], s.stalling[eve], s.stalling[pool] = gone, gone, gone
		s.Seat(game.Referee, "other", honestPlayer)
		s.hire(1)
		for range 3 {
			s.scheduler = schedule.New(s.Ledger, schedule.DefaultTimeouts, [32]byte{})
			s.pass(8 * time.Second)
		}
		s.pass(15 * time.Second)
		if job.Result.GetOutcome() != pb.Outcome_OUTCOME_ACCEPTED || s.Worker(ada).SuspicionMilli > 0 {
			t.Errorf("when the replay vanishes %s: %s, and %v", name, ledgertest.Describe(job), s.Worker(ada).Worker)
		}
	}
}
