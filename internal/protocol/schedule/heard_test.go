package schedule_test

import (
	"testing"
	"time"

	"github.com/twinstep/twinstep/internal/protocol/ledger"
	"github.com/twinstep/twinstep/internal/testbed/ledgertest"
	ledgerpb "github.com/twinstep/twinstep/proto/twinstep/ledger"
	pb "github.com/twinstep/twinstep/proto/twinstep/v1"
)

func TestAMachineIsNotItsOwnHeirAtOnceHoweverOldTheLastTick(t *testing.T) {
	for beats := range time.Duration(20) {
		s := newShift(t, blind(ledgertest.Stage("night", nil, ledgertest.Spec(ledgertest.Lasting, 1, 5000))))
		s.refereeRun, s.Keyed = time.Minute, true
		spot := s.Seat("cloud", "spot", ledgertest.Player{Kind: ledgertest.Honest})
		s.Do(ledgertest.Command(&ledgerpb.SetOwner{Name: "cloud", Party: new("cloud"), Interchangeable: new(true)}))
		s.stalling[spot] = func(p *ledgerpb.Heartbeat, held []ledger.Held) {
			for _, h := range held {
				p.Progress = append(p.Progress, &pb.Progress{Attempt: h.Id, Started: true, Step: uint64(10 * s.beats)})
			}
		}
		s.pass(10*time.Second + 3*beats*beat)
		run := s.Worker(spot).Held[0]
		s.Do(ledgertest.Command(s.Leave(run, 4)))
		if s.pass(8 * beat); len(run.Job.Attempts) != 1 {
			t.Fatal("its heartbeat was not waited for: ", ledgertest.Describe(run.Job))
		}
		if s.pass(10 * time.Second); len(run.Job.Attempts) != 2 {
			t.Fatal("it stayed, but was never the heir: ", ledgertest.Describe(run.Job))
		}
	}
}
