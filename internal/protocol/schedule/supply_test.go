package schedule_test

import (
	"testing"
	"time"

	"github.com/twinstep/twinstep/internal/protocol/game"
	"github.com/twinstep/twinstep/internal/protocol/ledger"
	"github.com/twinstep/twinstep/internal/testbed/ledgertest"
	ledgerpb "github.com/twinstep/twinstep/proto/twinstep/ledger"
	pb "github.com/twinstep/twinstep/proto/twinstep/v1"
)

// lastQuestion has two workers run an executable for an hour, and dispute until they are asked about the step. Both are then stuck.
func lastQuestion(t *testing.T) (s *shift, ada, eve ledger.Held) {
	s = newShift(t, ledgertest.Stage("night", nil, ledgertest.AsExecutable(ledgertest.Spec(ledgertest.Lasting, 0, 100), 1000, 100)))
	s.StateBytes = 4 << 30
	workers := []uint32{s.hire(1), s.Seat("eve", "w", ledgertest.Player{Kind: ledgertest.Lie, Step: 50})}
	s.commitOn(time.Hour)
	for _, id := range workers {
		s.stalling[id] = stuck
		s.runForAnHour(s.Worker(id))
	}
	ada, eve = s.Worker(workers[0]).Held[0], s.Worker(workers[1]).Held[0]
	for ada.Question.Kind != pb.QuestionKind_QUESTION_KIND_STEP {
		s.Do(s.Answer(ada), s.Answer(eve))
	}
	return s, ada, eve
}

func (s *shift) runForAnHour(w *ledger.Worker) {
	grant := s.Grant(ledger.JobID{Batch: 1}, w.Id)
	grant.GetGrant().Platform = ledgertest.Platform
	s.Do(grant)
	s.NowMs += time.Hour.Milliseconds()
	commit := s.Run(w.Held[0])
	commit.GetCommit().RunUs = uint64(time.Hour.Microseconds())
	s.Do(commit)
}

func TestALiarCannotStallTheHearingOfAStateThatItHasSent(t *testing.T) {
	s, ada, eve := lastQuestion(t)
	for s.Do(s.Answer(ada), s.Answer(eve)); eve.Question.Part != nil; {
		s.Do(s.Answer(eve))
	}
	delete(s.stalling, ada.Worker)
	if s.pass(10 * time.Second); eve.Verdict == 0 {
		t.Error(ledgertest.Describe(eve.Job))
	}
}

func TestTheOtherSideIsAskedOnlyOnceTheRefereeHasHadItsTime(t *testing.T) {
	s, ada, eve := lastQuestion(t)
	for s.Do(s.Answer(ada), s.Answer(eve)); ada.Question.Part != nil; {
		s.Do(s.Answer(ada))
	}
	s.scheduler.Hear(1, []*ledgerpb.Heartbeat{{Worker: ada.Worker, Answering: []uint64{ada.Id}}})
	for range 50 { // a worker reports only every few seconds
		s.scheduler.Hear(1, nil)
		s.plan(beat)
	}
	s.stalling[ada.Worker] = func(p *ledgerpb.Heartbeat, _ []ledger.Held) { p.Answering = []uint64{ada.Id} }
	if s.pass(5 * time.Minute); !game.Is(ada.Attempt, game.Asked) || game.Awaited(eve.Attempt) {
		t.Error(ledgertest.Describe(eve.Job))
	}
	delete(s.stalling, eve.Worker)
	if s.pass(10 * time.Minute); eve.Verdict == 0 {
		t.Error("one side can keep the hearing going for ever:", ledgertest.Describe(eve.Job))
	}
}

func TestALiarThatLeavesTheDisputeOfAnAcceptedJobIsNamedWithoutItsWholeWait(t *testing.T) {
	s, ada, eve := lastQuestion(t)
	job := ada.Job
	s.Do(s.Answer(ada))
	pool := s.WorkerNamed(game.Referee, "pool")
	s.canReplay(pool, job)
	s.runForAnHour(pool)
	delete(s.stalling, ada.Worker)
	if s.pass(time.Minute); job.Result == nil || eve.Verdict != 0 {
		t.Fatal(ledgertest.Describe(job))
	}
	s.stalling[eve.Worker] = gone
	if s.pass(40 * time.Minute); eve.Verdict == 0 {
		t.Error(ledgertest.Describe(job))
	}
}

// canReplay has a trusted worker say that it runs a job's build.
func (s *shift) canReplay(pool *ledger.Worker, job *ledgerpb.Job) {
	s.stalling[pool.Id] = func(p *ledgerpb.Heartbeat, _ []ledger.Held) {
		p.Capacity.Platforms = job.Spec.Bundle.Platforms
		s.work(pool)
	}
}

func TestAWitnessThatLeavesIsReplacedWithoutItsWholeWait(t *testing.T) {
	s, ada, eve := lastQuestion(t)
	job, rented := ada.Job, s.WorkerNamed(game.Referee, "pool")
	s.Do(ledgertest.Command(&ledgerpb.Silence{Attempt: eve.Id, Serial: eve.Serial}))
	s.runForAnHour(rented)
	for replay := rented.Held[0]; replay.Purpose != game.Naming; {
		s.work(s.Worker(ada.Worker))
		if replay.Purpose != game.Naming {
			s.work(rented)
		}
	}
	s.stalling[rented.Id] = gone
	s.canReplay(s.Worker(s.Seat(game.Referee, "another", ledgertest.Player{})), job)
	if s.pass(40 * time.Minute); eve.Verdict == 0 || rented.SuspicionMilli > 0 {
		t.Error(ledgertest.Describe(job))
	}
}
