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

func replayedInFull(name string, jobs int) *ledgerpb.Stage {
	stage := manyJobs(name, jobs)
	stage.Batch.Options = &pb.BatchOptions{TrustedShare: 1}
	return stage
}

func heldUp(p *ledgerpb.Heartbeat, held []ledger.Held) {
	for _, h := range held {
		p.HeldUp = append(p.HeldUp, h.Id)
	}
}

func TestAReplayLeavesANodeThatIsHeldUpButOnlyOnce(t *testing.T) {
	const jobs = 6
	for _, everyNode := range []bool{false, true} {
		s := newShift(t, replayedInFull("night", jobs))
		second := s.Seat(game.Referee, "pool-2", ledgertest.Player{Kind: ledgertest.Honest})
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

func TestTwoNodesThatWereHeldUpOnceDoNotLeaveAJobToEachOther(t *testing.T) {
	s := newShift(t, replayedInFull("mon", 1))
	nodes := []uint32{1, s.Seat(game.Referee, "pool-2", ledgertest.Player{Kind: ledgertest.Honest})}
	s.hire(2)
	for i, next := range []string{"tue", "wed"} {
		s.Do(s.Grant(ledger.JobID{Batch: uint32(i + 1)}, nodes[i]))
		s.stalling[nodes[i]] = heldUp
		s.pass(10 * time.Minute)
		clear(s.stalling)
		s.Do(ledgertest.Command(replayedInFull(next, 1)))
	}
	wednesday := ledger.JobID{Batch: 3}
	for _, node := range nodes {
		s.Do(s.Grant(wednesday, node))
		s.Do(ledgertest.Command(ledgertest.TimeOut(s.Worker(node).Held[0].Id)))
	}
	s.pass(10 * time.Minute)
	if job := ledger.ReadJob(s.Store, wednesday); job.Result.GetOutcome() != pb.Outcome_OUTCOME_ACCEPTED {
		t.Error(ledgertest.Describe(job))
	}
}
