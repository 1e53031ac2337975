package workerside_test

import (
	"testing"
	"time"

	"github.com/twinstep/twinstep/internal/protocol/messaging/workerside"
)

func TestAWorkerLeavesAfterItsIdleTimeButNotWhileItKeepsATrace(t *testing.T) {
	s := offline(t, 1)
	s.Planner = workerside.New(workerside.Config{Slots: 1, IdleExit: time.Minute})
	s.wait(50 * time.Second)
	s.connect()
	s.orders(run(9, 1))
	s.finish(1)
	s.orders(keep(9, 1))
	s.Disconnected(s.now)
	s.wait(time.Hour)
	s.expect("run 1")

	s.connect()
	s.orders(keep(9))
	s.Disconnected(s.now)
	s.wait(59 * time.Second)
	s.expect("free run 1")
	s.wait(2 * time.Second)
	s.expect("leave")
}

func TestAWorkerTellsItsTimeLeftDrainsBeforeItsDeadlineAndLeavesAtIt(t *testing.T) {
	s := offline(t, 1)
	s.Planner = workerside.New(workerside.Config{Slots: 1, Deadline: s.now.Add(100 * time.Second)})
	s.connect()
	if c := s.last().Capacity; c.SecondsLeft != 85 || c.Draining {
		t.Errorf("at its start it says {%v}", c)
	}
	s.orders(run(9, 1, 2))
	s.Disconnected(s.now)
	s.wait(90 * time.Second)
	s.connect()
	s.says("held 1, held 2, fail 2")
	if c := s.last().Capacity; c.SecondsLeft != 1 || !c.Draining {
		t.Errorf("near its deadline it says {%v}", c)
	}
	s.Disconnected(s.now)
	s.wait(9 * time.Second)
	s.expect("run 1")
	s.wait(time.Second)
	s.expect("leave")
}

func TestAPausedWorkerFinishesOrHandsBackWhatItHasAndStillAnswers(t *testing.T) {
	s := connected(t, 1)
	s.orders(run(9, 1, 2, 3))
	s.SetPause(s.now, workerside.Finishing)
	s.finish(1)
	s.expect("run 1, run 2")
	if !s.last().Capacity.Draining {
		t.Error("it asks for more work")
	}
	s.SetPause(s.now, workerside.HandingBack)
	s.Disconnected(s.now)
	s.wait(time.Second)
	s.expect("stop run 2")
	s.says("held 1, held 2, held 3, commit 1, fail 2, fail 3")
	s.orders(ask(9, 1, 1))
	s.expect("reply 1.1")
}
