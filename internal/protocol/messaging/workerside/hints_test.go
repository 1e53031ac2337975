package workerside_test

import (
	"testing"
	"time"

	"github.com/twinstep/twinstep/internal/protocol/messaging/workerside"
	"github.com/twinstep/twinstep/internal/protocol/resources"
	pb "github.com/twinstep/twinstep/proto/twinstep/v1"
)

// hinted is run, with three hints for attempt 1.
func hinted(attempts ...uint64) *pb.Orders {
	o := run(attempts[len(attempts)-1]+1, attempts...)
	for _, task := range o.Tasks {
		task.Spec.Bundle = &pb.Bundle{MemoryBytes: 1 << 30, DiskBytes: 1 << 20}
	}
	o.Hints = []*pb.Hints{{Attempt: 1, Given: []*pb.Hint{{Step: 15}, {Step: 31}, {Step: 63}}}}
	return o
}

func TestPiecesHaveOnlyTheSlotsThatNoAttemptNeeds(t *testing.T) {
	s := connected(t, 3)
	s.orders(hinted(1))
	s.expect("run 1, piece 1.3, piece 1.2")
	s.orders(hinted(1, 2))
	s.expect("run 2, stop piece 1.2")
	s.PieceEnded(s.ids["piece 1.2"])
	s.PieceEnded(s.ids["piece 1.3"])
	s.expect("piece 1.2")
	s.finish(2)
	s.expect("piece 1.1")
	s.finish(1)
	s.expect("stop piece 1.2, stop piece 1.1")
}

func TestPiecesStayWithinAWorkersLimits(t *testing.T) {
	need := resources.ToRun(hinted(1).Tasks[0].Spec, nil)
	for want, cfg := range map[string]workerside.Config{
		"run 1, piece 1.3": {Slots: 8, MemoryBytes: need.MemoryBytes() + need.RunBytes},
		"run 1":            {Slots: 8, DiskBytes: need.DiskBytes + 1<<30},
	} {
		s := offline(t, 1)
		s.Planner = workerside.New(cfg)
		s.connect()
		s.orders(hinted(1))
		s.expect(want)
	}
}

func TestAPieceGoesOnOnlyWhileItsRunCanUseIt(t *testing.T) {
	s := connected(t, 4)
	s.orders(hinted(1))
	s.expect("run 1, piece 1.3, piece 1.2, piece 1.1")
	s.Reached(s.ids["run 1"], 1, false)
	s.expect("stop piece 1.1")
	s.Reached(s.ids["run 1"], 2, true)
	s.orders(hinted(1, 2, 3, 4))
	s.expect("run 2, run 3, run 4, stop piece 1.3")
	s.orders(hinted(2, 3, 4))
	s.expect("stop run 1, stop piece 1.2")
}

func TestAHintIsSentUntilItIsHeard(t *testing.T) {
	s := connected(t, 1)
	s.orders(run(9, 1))
	s.Hinted(s.ids["run 1"], &pb.Hint{Step: 15})
	s.untilReport()
	if s.untilReport(); len(s.last().Hints) != 1 {
		t.Error("it went with a lost report")
	}
	s.orders(run(9, 1))
	if s.wait(5 * time.Second); len(s.last().Hints) != 0 {
		t.Error("it is sent again")
	}
}
