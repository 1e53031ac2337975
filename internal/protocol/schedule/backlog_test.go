package schedule_test

import (
	"testing"
	"time"

	"github.com/twinstep/twinstep/internal/protocol/game"
	"github.com/twinstep/twinstep/internal/protocol/ledger"
	"github.com/twinstep/twinstep/internal/protocol/schedule"
	"github.com/twinstep/twinstep/internal/testbed/ledgertest"
	"github.com/twinstep/twinstep/internal/testbed/long"
	ledgerpb "github.com/twinstep/twinstep/proto/twinstep/ledger"
)

// disputing returns a shift with a dispute in each of so many jobs. Neither side answers yet.
func disputing(t *testing.T, jobs int) (s *shift, ada, eve *ledger.Worker) {
	s = newShift(t, manyJobs("night", jobs))
	s.scheduler = schedule.New(s.Ledger, schedule.DefaultTimeouts, [32]byte{})
	s.withoutReplays()
	ada, eve = s.Worker(s.hire(1)), s.Worker(s.Seat("eve", "w", ledgertest.Player{Kind: ledgertest.Lie, Step: 5}))
	s.stalling[ada.Id], s.stalling[eve.Id] = stuck, stuck
	for index := range jobs {
		for _, w := range []*ledger.Worker{ada, eve} {
			s.Do(s.Grant(ledger.JobID{Batch: 1, Index: uint32(index)}, w.Id))
			s.run(w.Held[index])
		}
	}
	return s, ada, eve
}

// answerEvery has a worker answer one question in so many beats. It takes them in turn, and takes no more runs.
func (s *shift) answerEvery(beats int, w *ledger.Worker) {
	var last uint64
	s.stalling[w.Id] = func(beat *ledgerpb.Heartbeat, _ []ledger.Held) {
		beat.Capacity.Draining = true
		for _, after := range []uint64{last, 0} {
			for _, h := range w.Held {
				if s.beats%beats == 0 && h.Id > after && game.Awaited(h.Attempt) {
					last, beat.Answering = h.Id, []uint64{h.Id}
					s.Do(s.Answer(h))
					return
				}
			}
		}
	}
}

func (s *shift) wantAVerdictInEveryJob(t *testing.T, jobs int) {
	t.Helper()
	var unnamed []*ledgerpb.Job
	for index := range uint32(jobs) {
		if job := ledger.ReadJob(s.Store, ledger.JobID{Batch: 1, Index: index}); job.Attempts[1].Verdict == 0 {
			unnamed = append(unnamed, job)
		}
	}
	if len(unnamed) > 0 {
		t.Errorf("%d of %d lies have no verdict, such as %s", len(unnamed), jobs, ledgertest.Describe(unnamed[0]))
	}
}

func TestAWorkerThatIsWorkingThroughABacklogOfDisputesIsNotTakenForSilent(t *testing.T) {
	long.Test(t)
	const jobs = 100
	s, ada, eve := disputing(t, jobs)
	s.answerEvery(5, ada)
	s.answerEvery(5, eve)
	s.pass(10 * time.Minute)
	s.wantAVerdictInEveryJob(t, jobs)
	if ada.SuspicionMilli > 0 {
		t.Error("the honest side is suspected")
	}
}

func TestALiarThatIsAwayIsNotGivenUpWhileItsWitnessHasABacklog(t *testing.T) {
	long.Test(t)
	const jobs = 100
	s, ada, eve := disputing(t, jobs)
	s.answerEvery(5, ada)
	s.stalling[eve.Id] = gone
	s.pass(3 * time.Minute)
	s.answerEvery(1, eve)
	s.pass(5 * time.Minute)
	s.wantAVerdictInEveryJob(t, jobs)
}

func TestATrickleOfAnswersDoesNotKeepTheOtherQuestionsOpenForEver(t *testing.T) {
	s, ada, eve := disputing(t, 100)
	delete(s.stalling, ada.Id)
	s.answerEvery(200, eve)
	last := eve.Held[99]
	if s.pass(4 * time.Minute); !last.Silent {
		t.Error(ledgertest.Describe(last.Job))
	}
}

func TestAQuestionIsNotGivenUpBeforeItsSteadyWorkerHasBeenSentIt(t *testing.T) {
	long.Test(t)
	const jobs = 2 * ledger.MaxAsks
	s, ada, eve := disputing(t, jobs)
	s.answerEvery(5, ada)
	s.answerEvery(5, eve)
	last := eve.Held[jobs-1]
	if s.pass(jobs * 5 * beat); last.Silent {
		t.Error(ledgertest.Describe(last.Job))
	}
}

func TestADeliveryThatWaitsBehindABacklogOfDisputesIsNotTakenForSilent(t *testing.T) {
	long.Test(t)
	const jobs = ledger.MaxAsks + 100
	s, ada, eve := disputing(t, jobs)
	s.Do(&ledgerpb.Command{Kind: &ledgerpb.Command_Stage{Stage: manyJobs("next", 1)}})
	bob := s.Worker(s.hire(1))
	for _, w := range []*ledger.Worker{bob, ada} {
		s.Do(s.Grant(ledger.JobID{Batch: 2}, w.Id))
		s.run(w.Held[len(w.Held)-1])
	}
	delivery := ada.Held[jobs]
	if s.stalling[bob.Id] = stuck; !game.Awaited(delivery.Attempt) {
		t.Fatal(ledgertest.Describe(delivery.Job))
	}
	s.answerEvery(5, ada)
	s.answerEvery(5, eve)
	if s.pass(time.Minute); delivery.Silent || ada.SuspicionMilli > 0 {
		t.Error(ada.SuspicionMilli, ledgertest.Describe(delivery.Job))
	}
}
