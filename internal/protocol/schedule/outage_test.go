package schedule_test

import (
	"testing"
	"time"

	"github.com/twinstep/twinstep/internal/protocol/ledger"
	"github.com/twinstep/twinstep/internal/testbed/ledgertest"
	ledgerpb "github.com/twinstep/twinstep/proto/twinstep/ledger"
	pb "github.com/twinstep/twinstep/proto/twinstep/v1"
)

func TestAReplayLeavesANodeThatIsHeldUpButOnlyOnce(t *testing.T) {
	const jobs = 6
	heldUp := func(p *ledgerpb.Heartbeat, held []ledger.Held) {
		for _, h := range held {
			p.HeldUp = append(p.HeldUp, h.Id)
		}
	}
	for _, everyNode := range []bool{false, true} {
		stage := manyJobs("night", jobs)
		stage.Batch.Options = &pb.BatchOptions{TrustedShare: 1}
		s := newShift(t, stage)
		second := s.Seat(ledger.Referee, "pool-2", ledgertest.Player{Kind: ledgertest.Honest})
		s.hire(2)
		if s.stalling[1] = heldUp; everyNode {
			s.stalling[second] = heldUp
			s.pass(30 * time.Minute)
			clear(s.stalling)
		}
		s.pass(3 * time.Minute)
		for index := range uint32(jobs) {
			if job := ledger.ReadJob(s.Store, ledger.JobID{Batch: 1, Index: index}); job.Result.GetOutcome() != pb.Outcome_OUTCOME_ACCEPTED || replays(job) > 2 {
				t.Errorf("with every node held up (%v): %s", everyNode, ledgertest.Describe(job))
			}
		}
	}
}
