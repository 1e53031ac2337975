package resources_test

import (
	"math"
	"testing"
	"time"

	"github.com/twinstep/twinstep/internal/protocol/resources"
	pb "github.com/twinstep/twinstep/proto/twinstep/v1"
)

func TestAFinishedLargeJobKeepsRoomForItsAnswerBesideSmallerRuns(t *testing.T) {
	large, medium := &pb.Spec{Steps: 1000, StateBytes: 100 << 20}, &pb.Spec{Steps: 1000, StateBytes: 40 << 20}
	limits := &pb.Capacity{MemoryBytes: 400 << 20}
	used := resources.ToKeep(large, nil, 0).Plus(resources.ToKeep(large, nil, 0))
	for runs, fits := range []bool{true, true, true, false} {
		if used.Within(limits) != fits {
			t.Errorf("with %d runs it takes %+v", runs, used)
		}
		used = used.Plus(resources.ToRun(medium, nil))
	}
}

func TestNoJobIsSoLargeThatItFits(t *testing.T) {
	const huge = math.MaxUint64
	for _, spec := range []*pb.Spec{
		{Steps: 1, StateBytes: huge/4 + 1},
		{Steps: 1, Input: &pb.Content{Size: huge}, Bundle: &pb.Bundle{MemoryBytes: 3, Size: 1}},
	} {
		r := resources.ToRun(spec, nil).Plus(resources.ToRun(spec, nil))
		if r.Within(&pb.Capacity{MemoryBytes: 1 << 40}) || r.Within(&pb.Capacity{DiskBytes: 1 << 40}) {
			t.Errorf("%v takes only %+v", spec, r)
		}
	}
}

func TestAnExecutableSetsNoDiskAsideForCheckpointsThatItCannotReach(t *testing.T) {
	const memoryBytes = 176 << 20
	disk := func(steps uint64) uint64 {
		return resources.ToRun(&pb.Spec{Steps: steps, Bundle: &pb.Bundle{MemoryBytes: memoryBytes, DiskBytes: 1, StepMs: 5000}}, nil).DiskBytes
	}
	if short, long := disk(20)/memoryBytes, disk(100_000)/memoryBytes; short != 0 || long != 8 {
		t.Errorf("a short job has room for %d checkpoints, and a long one for %d", short, long)
	}
}

func TestAFinishedRunOfUnknownLengthKeepsOnlyTheDiskThatItsTimeAllowed(t *testing.T) {
	const memoryBytes = 256 << 20
	spec := &pb.Spec{Steps: 1 << 40, Bundle: &pb.Bundle{MemoryBytes: memoryBytes, DiskBytes: 1, StepMs: 5000}}
	for run, want := range map[time.Duration]uint64{time.Minute: 0, 15 * time.Minute: 1, 1000 * time.Hour: 8} {
		if got := resources.ToKeep(spec, nil, run).DiskBytes / memoryBytes; got != want {
			t.Errorf("a run of %v has room for %d checkpoints", run, got)
		}
	}
}

func TestAWorkerWithLittleDiskKeepsFewCheckpointsAndStillFillsItsSlots(t *testing.T) {
	spec := &pb.Spec{Steps: 1 << 40, Bundle: &pb.Bundle{MemoryBytes: 224 << 20, DiskBytes: 64 << 20, StepMs: 500_000}}
	for _, c := range []struct {
		slots, diskGB, checkpoints int
	}{{2, 3, 1}, {2, 10, 5}, {32, 50, 1}, {32, 500, 8}} {
		capacity := &pb.Capacity{Slots: uint32(c.slots), DiskBytes: uint64(c.diskGB) * 1e9}
		// Each slot has a run, and one that waits for its check. One more has to fit for a job to start.
		used := resources.ToRun(spec, capacity)
		for range c.slots {
			used = used.Plus(resources.ToRun(spec, capacity)).Plus(resources.ToKeep(spec, capacity, time.Minute))
		}
		if got := resources.Checkpoints(spec, capacity); got != c.checkpoints || !used.Within(capacity) {
			t.Errorf("%+v: it keeps %d, and needs %d bytes", c, got, used.DiskBytes)
		}
	}
}

func TestALargerDiskStartsWhatASmallerOneDoes(t *testing.T) {
	spec := &pb.Spec{Steps: 1 << 40, Bundle: &pb.Bundle{MemoryBytes: 256 << 20, DiskBytes: 256 << 20, StepMs: 500_000}}
	least := resources.ToStart(spec, nil, &pb.Capacity{DiskBytes: 1}).DiskBytes
	for disk := least; disk < 10*least; disk += 10e6 {
		if c := (&pb.Capacity{Slots: 1, DiskBytes: disk}); !resources.ToStart(spec, nil, c).Within(c) {
			t.Fatalf("%d bytes are enough, and %d are not", least, disk)
		}
	}
}
