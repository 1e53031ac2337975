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

func TestASilentLiarThatMustBeDrawnAgainDoesNotHoldUpItsJob(t *testing.T) {
	toy := func() *pb.Spec { return ledgertest.Spec(ledgertest.Lasting, 1, 400) }
	for kind, spec := range map[string]*pb.Spec{"step function": toy(), "executable": ledgertest.AsExecutable(toy(), 2000, 400)} {
		for _, bothAtOnce := range []bool{false, true} {
			for _, newLies := range []bool{false, true} {
				t.Run(fmt.Sprint(kind, bothAtOnce, newLies), func(t *testing.T) {
					s := newShift(t, ledgertest.Stage("mon", &pb.BatchOptions{BothAtOnce: bothAtOnce}, spec))
					ada := s.hire(1)
					eve := s.Seat("eve", "w", ledgertest.Player{Kind: ledgertest.Honest})
					for _, honest := range []uint32{1, ada} {
						s.stalling[honest] = func(h *ledgerpb.Heartbeat, _ []ledger.Held) {
							h.Capacity.Platforms = []string{ledgertest.Platform}
							s.work(s.Worker(honest))
						}
					}
					s.stalling[eve] = func(h *ledgerpb.Heartbeat, _ []ledger.Held) {
						h.Capacity.Platforms = []string{ledgertest.Platform}
						if queue := s.Worker(eve).Queue(); len(queue) > 0 {
							lie := ledgertest.Player{Kind: ledgertest.Lie, Step: 200}
							if newLies {
								lie.Step += int(queue[0].Id)
							}
							s.Cast(queue[0].Id, lie)
							s.run(queue[0])
						}
					}
					job := func() *ledgerpb.Job { return ledger.ReadJob(s.Store, ledger.JobID{Batch: 1}) }
					waited := time.Duration(0)
					for ; job().Result == nil && waited < time.Hour; waited += time.Second {
						s.pass(time.Second)
					}
					if !game.Agreed(job()) || s.runs[eve] > 2 {
						t.Errorf("after %v, the liar has had %d runs: %s", waited, s.runs[eve], ledgertest.Describe(job()))
					}
				})
			}
		}
	}
}
