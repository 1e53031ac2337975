package schedule_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/twinstep/twinstep/internal/protocol/game"
	"github.com/twinstep/twinstep/internal/protocol/ledger"
	"github.com/twinstep/twinstep/internal/testbed/ledgertest"
	ledgerpb "github.com/twinstep/twinstep/proto/twinstep/ledger"
	pb "github.com/twinstep/twinstep/proto/twinstep/v1"
)

func stuck(*ledgerpb.Heartbeat, []ledger.Held) {}

// withoutReplays takes the pool away, so that nothing can overtake a run.
func (s *shift) withoutReplays() {
	s.stalling[s.WorkerNamed(game.Referee, "pool").Id] = func(p *ledgerpb.Heartbeat, _ []ledger.Held) { p.Gone = true }
}

// owing returns a shift in which one worker, now stuck, has just been asked a
// question and has a run to make. Nobody can relieve it of either.
func owing(t *testing.T) (s *shift, question, run ledger.Held) {
	s = newShift(t, ledgertest.Stage("night", nil, ledgertest.Spec(ledgertest.Lasting, 0, 1000), ledgertest.Spec(ledgertest.Lasting, 1, 1000)))
	ada, eve := s.hire(1), s.Seat("eve", "w", ledgertest.Player{Kind: ledgertest.Lie, Step: 5})
	for index := range uint32(2) {
		s.Do(s.Grant(ledger.JobID{Batch: 1, Index: index}, ada))
		s.Do(s.Grant(ledger.JobID{Batch: 1, Index: index}, eve))
	}
	s.work(s.Worker(ada))
	s.work(s.Worker(ada))
	s.Do(s.Run(s.Worker(eve).Held[0]))
	s.Do(ledgertest.Command(&ledgerpb.TakeAction{Worker: eve, Action: pb.Action_ACTION_DRAIN})) // or it would get the job again
	s.stalling[eve] = stuck
	s.withoutReplays()
	return s, s.Worker(eve).Held[0], s.Worker(eve).Held[1]
}

func waitedFor(question, run ledger.Held) bool {
	return !question.Silent && run.State == ledger.Granted
}

// idle has the leader plan for a while, hearing only from node 1's workers.
func (s *shift) idle(d, pause time.Duration) {
	for range d / beat {
		s.scheduler.Hear(1, nil)
		s.plan(pause)
	}
}

func TestATimeoutBringsSuspicionAndNoBlame(t *testing.T) {
	s, question, run := owing(t)
	if s.pass(4 * time.Second); !waitedFor(question, run) {
		t.Fatal("it was given up on early")
	}
	if s.pass(2 * time.Second); !question.Silent || run.State != ledger.Granted {
		t.Fatalf("after 6 s: %v and %v", question.Attempt, run.Attempt)
	}
	s.pass(6 * time.Second)
	if w := s.Worker(run.Worker); run.State != pb.AttemptState_ATTEMPT_STATE_TIMED_OUT || w.SuspicionMilli == 0 || w.Faults > 0 {
		t.Fatalf("after 12 s: %v of %v", run.Attempt, w.Worker)
	}
}

func TestAJobThatHasEndedDoesNotWaitOutEachSilentSideInFull(t *testing.T) {
	s := newShift(t, manyJobs("night", 1))
	for i := range 3 {
		liar := s.Seat(fmt.Sprint("liar", i), "w", ledgertest.Player{Kind: ledgertest.Lie, Step: 3 + i})
		s.Do(s.Grant(ledger.JobID{Batch: 1}, liar))
		s.Do(s.Run(s.Worker(liar).Held[0]))
		s.stalling[liar] = stuck
		s.Do(ledgertest.Command(&ledgerpb.TakeAction{Worker: liar, Action: pb.Action_ACTION_DRAIN}))
	}
	s.hire(2)
	s.until(t, "night")
	if s.pass(timeouts.Answer + timeouts.Answer/2); len(s.OpenJobs()) > 0 {
		t.Errorf("it is still open: %s", ledgertest.Describe(s.Job(ledger.JobID{Batch: 1})))
	}
}

func TestProgressRenewsALease(t *testing.T) {
	s, _, run := owing(t)
	s.refereeRun = 4000 * time.Second
	s.stalling[run.Worker] = func(p *ledgerpb.Heartbeat, _ []ledger.Held) {
		p.Progress = []*pb.Progress{{Attempt: run.Id, Started: true, Step: uint64(s.beats / 80)}}
	}
	if s.pass(2 * time.Minute); run.State != ledger.Granted {
		t.Fatalf("a run that takes a step every 8 s is %v", run.State)
	}
}

func TestNoClaimOfSpeedCutsAnothersLeaseShortOfAStep(t *testing.T) {
	for name, c := range map[string]struct {
		refereeRun, stepLimit, wait time.Duration
	}{
		"the referee took as long":               {10 * time.Minute, 0, 9 * time.Minute},
		"its program allows a minute for a step": {beat, time.Minute, 110 * time.Second},
	} {
		stage := manyJobs("night", 2)
		stage.Jobs[1].Spec.Bundle = &pb.Bundle{StepMs: c.stepLimit.Milliseconds()}
		s := newShift(t, stage)
		s.withoutReplays()
		s.refereeRun = c.refereeRun
		boaster, ada := s.hire(1), s.hire(1)
		s.slowly(boaster, beat, time.Microsecond)
		s.stalling[ada] = func(p *ledgerpb.Heartbeat, held []ledger.Held) {
			for _, h := range held {
				p.Progress = append(p.Progress, &pb.Progress{Attempt: h.Id, Started: true, Step: uint64(s.beats / 600)})
			}
		}
		s.Do(s.Grant(ledger.JobID{Batch: 1}, boaster))
		s.Do(s.Grant(ledger.JobID{Batch: 1, Index: 1}, ada))
		run := s.Worker(ada).Held[0]
		if s.pass(c.wait); run.State != ledger.Granted {
			t.Errorf("a run that takes a step a minute is %v, although %s", run.State, name)
		}
	}
}

func TestTimeWithoutALeaderCountsAgainstNobody(t *testing.T) {
	s, question, run := owing(t)
	for range 5 {
		s.pass(4 * time.Second)
		s.NowMs += time.Hour.Milliseconds()
		s.newLeader(0)
		s.idle(15*time.Second, beat) // and its workers take their time to find it
	}
	if !waitedFor(question, run) {
		t.Fatalf("%v and %v", question.Attempt, run.Attempt)
	}
	if s.idle(time.Minute, beat); !question.Silent && (!question.Bypassed || question.Refuted == nil) || run.State == ledger.Granted {
		t.Fatal("a job still waits for a worker that has gone")
	}
	if s.idle(15*time.Minute, beat); !question.Silent {
		t.Fatal("a worker that never comes back is waited for for ever")
	}
}

func TestALeadersOwnPausesCountAgainstNobody(t *testing.T) {
	s, question, run := owing(t)
	s.pass(time.Second)
	if s.idle(time.Second, time.Hour); !waitedFor(question, run) {
		t.Fatalf("%v and %v", question.Attempt, run.Attempt)
	}
}

// An idle worker learns that its node has frozen only at its next heartbeat.
func TestAFrozenNodesWorkersAreWaitedFor(t *testing.T) {
	s, question, run := owing(t)
	s.pass(time.Second)
	s.scheduler.Hear(2, []*ledgerpb.Heartbeat{{Worker: run.Worker}})
	s.idle(15*time.Second, beat)
	if s.pass(timeouts.Answer - time.Second); !waitedFor(question, run) {
		t.Fatalf("%v and %v", question.Attempt, run.Attempt)
	}
}

func TestStallersCannotKeepAJobFromTheOneMachineThatWouldRunIt(t *testing.T) {
	const stallers = 4
	for seed := range byte(4) {
		s := newShift(t, manyJobs("night", 1))
		s.newLeader(seed)
		s.withoutReplays()
		s.hire(1)
		ada := s.hire(1)
		s.stalling[ada] = stuck // until it has timed out, and is no better a choice than they
		s.pass(3 * beat)
		run := s.Worker(ada).Held[0]
		for run.State == ledger.Granted {
			s.pass(beat)
		}
		delete(s.stalling, ada)
		for range stallers {
			s.stalling[s.hire(1)] = stuck
		}
		s.until(t, "night")
		turns := map[uint32]int{}
		for _, a := range run.Job.Attempts {
			if a.State != pb.AttemptState_ATTEMPT_STATE_TIMED_OUT {
				continue
			}
			if turns[a.Worker]++; turns[a.Worker] > 1 {
				t.Fatalf("a staller had a second turn first: %s", ledgertest.Describe(run.Job))
			}
		}
	}
}

func TestADrifterCannotUseUpAJobsAttempts(t *testing.T) {
	s := newShift(t, manyJobs("night", 1))
	s.withoutReplays()
	s.hire(1)
	bob := s.hire(1)
	s.stalling[bob] = stuck // once, which puts it behind a worker that has never timed out
	s.pass(3 * beat)
	run := s.Worker(bob).Held[0]
	for run.State == ledger.Granted {
		s.pass(beat)
	}
	delete(s.stalling, bob)
	s.Seat("dee", "w", ledgertest.Player{Kind: ledgertest.Drift, Step: 5})
	if s.until(t, "night"); len(run.Job.Attempts) > 4 {
		t.Error(ledgertest.Describe(run.Job))
	}
}

func TestAnAnswerThatTheRefereeWasUnfitToJudgeBringsNoSuspicion(t *testing.T) {
	for _, unjudged := range []bool{true, false} {
		s, ada, eve := disputing(t, 1)
		h := ada.Held[0]
		s.Do(s.Answer(eve.Held[0]))
		s.stalling[ada.Id] = func(beat *ledgerpb.Heartbeat, _ []ledger.Held) {
			if beat.Capacity.Draining = true; unjudged {
				beat.Unjudged = []uint64{h.Id}
			}
		}
		if s.pass(time.Minute); !h.Silent || (ada.SuspicionMilli == 0) != unjudged {
			t.Errorf("unjudged is %t, and its suspicion %d: %s", unjudged, ada.SuspicionMilli, ledgertest.Describe(h.Job))
		}
	}
}
