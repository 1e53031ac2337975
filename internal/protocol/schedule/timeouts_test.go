package schedule_test

import (
	"testing"
	"time"

	"github.com/twinstep/twinstep/internal/protocol/ledger"
	"github.com/twinstep/twinstep/internal/protocol/schedule"
	"github.com/twinstep/twinstep/internal/testbed/ledgertest"
	ledgerpb "github.com/twinstep/twinstep/proto/twinstep/ledger"
	pb "github.com/twinstep/twinstep/proto/twinstep/v1"
)

// The other tests bring a shorter timeout of their own. This one holds what a
// cluster gets by default to the times in docs/internals/protocol.md.
func TestAClusterWaitsAsLongAsTheProtocolSays(t *testing.T) {
	s, question, run := owing(t)
	s.scheduler = schedule.New(s.Ledger, schedule.DefaultTimeouts, [32]byte{})
	for _, stage := range []struct {
		after           time.Duration
		running, silent bool
	}{{9 * time.Second, true, false}, {11 * time.Second, false, false}, {29 * time.Second, false, false}, {31 * time.Second, false, true}} {
		s.pass(stage.after - time.Duration(s.beats)*beat)
		if (run.State == ledger.Granted) != stage.running || question.Silent != stage.silent {
			t.Fatalf("after %v: %v and %v", stage.after, question.Attempt, run.Attempt)
		}
	}
}

// A short run of an executable keeps no checkpoint, so a late step takes a whole run to reach, or
// two on half a core. A question that needs no state does not wait behind that answer, and gets no time for it.
func TestAWorkerThatMustRunAJobAgainToAnswerIsWaitedFor(t *testing.T) {
	const steps, run = 1000, 4 * time.Minute
	stage := ledgertest.Stage("night", nil, ledgertest.Spec(ledgertest.Lasting, 0, steps), ledgertest.Spec(ledgertest.Lasting, 1, steps))
	for _, job := range stage.Jobs {
		job.Spec.Bundle = &pb.Bundle{MemoryBytes: 176 << 20, DiskBytes: 1, StepMs: 5000}
	}
	s := newShift(t, stage)
	s.withoutReplays()
	ada, eve := s.Worker(s.hire(1)), s.Worker(s.Seat("eve", "w", ledgertest.Player{Kind: ledgertest.Lie, Step: steps - 1}))
	s.stalling[ada.Id], s.stalling[eve.Id] = stuck, stuck
	for index := range uint32(2) {
		for _, w := range []*ledger.Worker{ada, eve} {
			s.Do(s.Grant(ledger.JobID{Batch: 1, Index: index}, w.Id))
		}
	}
	s.NowMs += run.Milliseconds()
	dispute := func(index int) ledger.Held {
		for _, w := range []*ledger.Worker{ada, eve} {
			c := s.Run(w.Held[index])
			c.GetCommit().RunUs = uint64(run.Microseconds())
			s.Do(c)
		}
		return ada.Held[index]
	}
	slow := dispute(1)
	for slow.Question.Kind != pb.QuestionKind_QUESTION_KIND_STEP {
		s.Do(s.Answer(slow), s.Answer(eve.Held[1]))
	}
	quick := dispute(0)
	if s.pass(timeouts.Answer - time.Second); quick.Silent {
		t.Fatalf("it was not waited for: %v", quick.Attempt)
	}
	if s.pass(timeouts.Answer); !quick.Silent {
		t.Errorf("a question that needs no state is still waited for: %v", quick.Attempt)
	}
	if s.pass(2*run - 2*timeouts.Answer + time.Second); slow.Silent {
		t.Fatalf("it was not waited for: %v", slow.Attempt)
	}
	if s.pass(2 * run); !slow.Silent || !quick.Silent {
		t.Errorf("it is still waited for: %v and %v", slow.Attempt, quick.Attempt)
	}
}

// A run that has kept no checkpoint starts again from its first step when its worker is restarted.
func TestARunThatGoesBackAndRedoesItsStepsIsNotTakenForStuck(t *testing.T) {
	const run, restartAt = time.Minute, 50 * time.Second
	s := newShift(t, longJob("night"))
	s.refereeRun = run
	s.withoutReplays()
	w := s.Worker(s.hire(1))
	s.Do(s.Grant(ledger.JobID{Batch: 1}, w.Id))
	held := w.Held[0]
	s.stalling[w.Id] = func(h *ledgerpb.Heartbeat, _ []ledger.Held) {
		ran := time.Duration(s.beats) * beat % restartAt
		h.Progress = []*pb.Progress{{Attempt: held.Id, Started: true, Step: held.Job.Spec.Steps * uint64(ran) / uint64(run)}}
	}
	if s.pass(2 * restartAt); held.State != ledger.Granted {
		t.Errorf("it was taken back: %s", ledgertest.Describe(held.Job))
	}
}

func TestAMachineThatFlippedABitIsNamedWhenItComesBack(t *testing.T) {
	s := newShift(t, blind(manyJobs("night", 1)))
	flaky := s.Worker(s.Seat("cloud", "flaky", ledgertest.Player{Kind: ledgertest.Flip, Step: 5}))
	for len(flaky.Held) == 0 || flaky.Held[0].State != ledger.Committed {
		s.pass(beat)
	}
	s.stalling[flaky.Id] = gone
	s.hire(2)
	s.until(t, "night")
	s.pass(5 * time.Minute)
	delete(s.stalling, flaky.Id)
	if s.pass(5 * time.Second); flaky.Faults != 1 || len(s.OpenJobs()) > 0 {
		t.Error(ledgertest.Describe(ledger.ReadJob(s.Store, ledger.JobID{Batch: 1})))
	}
}
