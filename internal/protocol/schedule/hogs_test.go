package schedule_test

import (
	"testing"
	"time"

	"github.com/twinstep/twinstep/internal/protocol/ledger"
	"github.com/twinstep/twinstep/internal/testbed/ledgertest"
	ledgerpb "github.com/twinstep/twinstep/proto/twinstep/ledger"
	pb "github.com/twinstep/twinstep/proto/twinstep/v1"
)

// With both halves of the pair stalling, no run ever ends to time the program,
// so only the referee's timing can end this.
func TestStallersThatClaimProgressCannotSetTheirOwnLease(t *testing.T) {
	s := newShift(t, longJob("night"))
	for range 2 {
		staller := s.hire(1)
		s.stalling[staller] = func(p *ledgerpb.Heartbeat, held []ledger.Held) {
			for _, h := range held {
				p.Progress = append(p.Progress, &pb.Progress{Attempt: h.Id, Started: true, Step: h.Job.Spec.Steps - 1, RunUs: 1})
			}
		}
		s.Do(s.Grant(ledger.JobID{Batch: 1}, staller))
	}
	s.pass(time.Second)
	s.hire(2)
	if took := s.until(t, "night"); took > time.Minute || s.backups("night") == 0 {
		t.Errorf("it took %v, with %d backups", took, s.backups("night"))
	}
}

// The wait for an answer grows with the run's time, which is the worker's to choose.
func TestASlowRunBuysLittleTimeForAnAnswerThatIsAlwaysOnItsWay(t *testing.T) {
	const run = 2 * time.Minute
	stage := longJob("night")
	stage.Jobs[0].Spec.Layout = &pb.Layout{StretchStates: 2, FingerprintBytes: 8} // an answer has little to replay
	s := newShift(t, stage)
	liar := s.Seat("rogue", "liar", ledgertest.Player{Kind: ledgertest.Lie, Step: 5})
	s.slowly(liar, run, run)
	s.slowly(s.hire(1), run, run)
	s.pass(time.Second)
	held := s.Worker(liar).Held[0]
	for held.State == ledger.Granted {
		s.pass(beat)
	}
	s.stalling[liar] = func(p *ledgerpb.Heartbeat, _ []ledger.Held) { p.Answering = []uint64{held.Id} }
	if s.pass(run); !ledger.Awaited(held.Attempt) {
		t.Fatalf("a slow answer was not waited for: %s", ledgertest.Describe(held.Job))
	}
	if s.pass(3 * run); !held.Silent {
		t.Errorf("it is still waited for: %s", ledgertest.Describe(held.Job))
	}
}
