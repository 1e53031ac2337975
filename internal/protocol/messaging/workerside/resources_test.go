package workerside_test

import (
	"slices"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/twinstep/twinstep/internal/protocol/messaging/workerside"
	"github.com/twinstep/twinstep/internal/protocol/resources"
	pb "github.com/twinstep/twinstep/proto/twinstep/v1"
)

func limited(t *testing.T, cfg workerside.Config) *script {
	s := offline(t, 0)
	s.Planner = workerside.New(cfg)
	s.connect()
	return s
}

func (s *script) wantPreparing(want bool) {
	s.t.Helper()
	if s.connect(); s.last().Capacity.Preparing != want {
		s.t.Fatalf("the report says %v", s.last().Capacity)
	}
}

func TestARunWaitsForMemoryAndSaysSo(t *testing.T) {
	each := resources.ToRun(task(1).Spec, nil)
	s := limited(t, workerside.Config{Slots: 4, MemoryBytes: each.Plus(each).MemoryBytes()})
	s.orders(run(4, 1, 2, 3))
	s.expect("run 1, run 2")
	s.wantPreparing(true)
	s.finish(1)
	s.expect("run 3")
	s.wantPreparing(false)
}

func TestARunThatWouldOverfillTheDiskIsGivenBack(t *testing.T) {
	s := limited(t, workerside.Config{Slots: 1, DiskBytes: 2 * resources.ToKeep(task(1).Spec, nil, 0).DiskBytes})
	s.orders(run(4, 1, 2, 3))
	s.finish(1)
	s.finish(2)
	s.expect("run 1, run 2")
	s.says("held 1, held 2, held 3, commit 1, commit 2, fail 3")
}

func TestARestartWithALittleLessDiskCostsOnlyTheRunThatDoesNotFit(t *testing.T) {
	s := offline(t, 0)
	s.Planner = workerside.New(workerside.Config{Slots: 3, DiskBytes: 3*resources.ToKeep(task(1).Spec, nil, 0).DiskBytes - 1})
	for id := range uint64(3) {
		s.Interrupted(task(1+id), &pb.Progress{Step: 50})
	}
	s.connect()
	s.orders(run(4, 1, 2, 3))
	s.expect("run 2, run 3")
}

func TestAnAttemptThatWaitsBehindATestSaysSo(t *testing.T) {
	s := connected(t, 1)
	orders := run(2, 1)
	orders.Probes = []*pb.Probe{{Id: 1, Spec: task(1).Spec}}
	s.orders(orders)
	s.expect("probe")
	s.wantPreparing(true)
}

func TestAnInterruptedRunOutlastsALaggingNodeAndGoesFirst(t *testing.T) {
	s := offline(t, 1)
	s.names[s.Interrupted(task(2), &pb.Progress{Step: 50, RunUs: 50e6})] = "unfinished 2"
	s.names[s.Interrupted(task(3), &pb.Progress{Step: 50, RunUs: 50e6})] = "unfinished 3"
	s.connect()
	s.orders(run(2))
	s.expect("")
	s.orders(run(4, 1, 2))
	s.expect("run 2, free unfinished 3")
	for _, step := range []uint64{0, 5, 50} {
		s.Progressed(s.ids["run 2"], step)
		if s.connect(); s.last().Held[1].RunUs != step*1e6 {
			t.Errorf("it took a second a step, and reports %v", s.last().Held[1])
		}
	}
}

// A restored cluster may give out the same id for the same job, and choose another build.
func TestNoTraceOfOneBuildIsUsedForAnAttemptThatWasGrantedAnother(t *testing.T) {
	s := offline(t, 2)
	s.found(1)
	s.names[s.Interrupted(task(2), &pb.Progress{Step: 50})] = "unfinished 2"
	s.connect()
	orders := run(3, 1, 2)
	for _, task := range orders.Tasks {
		task.Platform = "wasm"
	}
	s.orders(orders)
	s.expect("run 1, run 2, free found 1, free unfinished 2")
}

func TestADrainingWorkerStaysToHandOverALargeState(t *testing.T) {
	s, _ := withTraces(t, 1)
	orders := ask(2, 1, 1)
	orders.Tasks[0].Spec.StateBytes = 1 << 30
	s.Drain()
	for range 60 {
		s.orders(proto.CloneOf(orders))
		s.wait(time.Second)
	}
	if slices.Contains(s.did, "leave") {
		t.Fatal("it left in the middle of an answer")
	}
	if s.orders(keep(2)); !slices.Contains(s.did, "leave") {
		t.Errorf("afterwards it did %v", s.did)
	}
}

func withCores(o *pb.Orders, cores ...uint32) *pb.Orders {
	for i, task := range o.Tasks {
		task.Spec.Bundle = &pb.Bundle{Cores: cores[i]}
	}
	return o
}

func TestAWideRunGathersItsSlotsAndNoNarrowOneGoesPastIt(t *testing.T) {
	s := connected(t, 4)
	s.orders(withCores(run(6, 1, 2, 3, 4, 5), 1, 2, 3, 1, 1))
	s.expect("run 1, run 2")
	s.finish(1)
	s.expect("")
	s.finish(2)
	s.expect("run 3, run 4")
}

func TestARunThatIsWiderThanItsWorkerTakesAllSlots(t *testing.T) {
	s := connected(t, 2)
	s.orders(withCores(run(3, 1, 2), 8, 1))
	s.expect("run 1")
	s.finish(1)
	s.expect("run 2")
}
