package resources

import (
	"testing"

	pb "github.com/twinstep/twinstep/proto/twinstep/v1"
)

func TestHowManyLargeRunsAWorkerTakes(t *testing.T) {
	const ownBytes = 100e6
	for _, c := range []struct {
		limitMiB, peakMiB, memoryBytes uint64
		runs                           int
	}{
		{6112, 4098, 128e9, 28}, {6112, 4098, 8e9, 1}, {6112, 4098, 6e9, 0},
		{6112, 0, 128e9, 19},   // from an earlier release
		{6112, 100, 128e9, 38}, // at half of the limit
		{4100, 5000, 128e9, 29},
	} {
		spec := &pb.Spec{Steps: 100, StateBytes: 40, Bundle: &pb.Bundle{Size: 2 << 20, MemoryBytes: c.limitMiB << 20, PeakBytes: c.peakMiB << 20, DiskBytes: 1 << 20}}
		var used Tally
		runs := 0
		for ; used.Plus(ToRun(spec, nil)).Within(&pb.Capacity{MemoryBytes: c.memoryBytes - ownBytes}); runs++ {
			used.Add(ToRun(spec, nil))
		}
		if runs != c.runs {
			t.Errorf("%+v: it takes %d", c, runs)
		}
	}
}
