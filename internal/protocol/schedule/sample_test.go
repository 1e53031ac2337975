package schedule_test

import (
	"testing"
	"time"

	"github.com/twinstep/twinstep/internal/protocol/ledger"
	"github.com/twinstep/twinstep/internal/testbed/sim"
)

func TestAFailingBatchWaitsForTheLastOfItsSample(t *testing.T) {
	n := sim.New(1)
	n.AddTrusted(1)
	n.AddMany(4, sim.Machine{Slots: 2})
	id := n.Submit(sim.Batch{Name: "hopeless", Jobs: 300, Crashes: func(int) bool { return true }, RunOf: func(index int) time.Duration {
		if index == ledger.SampleJobs-1 {
			return 5 * time.Second
		}
		return 10 * time.Millisecond
	}})
	n.Pass(time.Minute)
	if b := ledger.ReadBatchByID(n.Store, id); b.Paused == "" || b.Started > 2*ledger.SampleJobs {
		t.Errorf("%d jobs have started, and the reason for its pause is %q", b.Started, b.Paused)
	}
}

// To the scheduler, these quick failures look the same as false ones from a hostile party.
func TestQuickFailuresDoNotMakeABatchWaitForTheLongRunsOfItsSample(t *testing.T) {
	const slots, failures = 8, ledger.SampleJobs - 1
	n := sim.New(1)
	n.AddTrusted(1)
	n.AddMany(4, sim.Machine{Slots: slots / 4})
	fails := func(index int) bool { return index < failures }
	id := n.Submit(sim.Batch{Name: "night", Jobs: 300, Crashes: fails, RunOf: func(index int) time.Duration {
		if fails(index) {
			return time.Second
		}
		return time.Hour
	}})
	n.Pass(time.Minute)
	if b := ledger.ReadBatchByID(n.Store, id); b.Started < failures+slots {
		t.Errorf("after a minute only %d jobs have started", b.Started)
	}
}
