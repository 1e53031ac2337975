package trace

import (
	"fmt"
	"slices"
	"testing"
	"time"

	pb "github.com/twinstep/twinstep/proto/twinstep/v1"
)

func specWithMemory(mib uint64) *pb.Spec {
	return &pb.Spec{Steps: DefaultBound, StateBytes: 40, Bundle: &pb.Bundle{MemoryBytes: mib << 20, DiskBytes: 1 << 20, StepMs: 600_000}}
}

func TestALargeLimitOnMemoryGivesShortStretches(t *testing.T) {
	for _, c := range []struct{ mib, state, length uint64 }{
		{2047, 0, 8}, {2047, 16, 16}, {2047, 100, 32}, {2048, 16, 8}, {2048, 100, 8}, {2048, 4095, 8}, {2048, 4096, 64}, {1 << 20, DefaultBound, maxStretchStates},
	} {
		if g, _ := LayoutOf(specWithMemory(c.mib)); g.Stretch(c.state).Len() != c.length {
			t.Errorf("%+v has %v", c, g.Stretch(c.state))
		}
	}
	g, _ := LayoutOf(specWithMemory(2048))
	for stretch, next := uint64(0), uint64(0); stretch < g.stretches(); stretch++ {
		states := g.states(stretch)
		if states.First != next || g.stretchOf(states.First) != stretch || g.stretchOf(states.Last) != stretch {
			t.Fatalf("stretch %d has %v", stretch, states)
		}
		next = states.Last + 1
	}
}

func TestCheckpointsAreSpacedByTheirSize(t *testing.T) {
	for mib, want := range map[uint64]time.Duration{176: 6, 300: 10, 1200: 20, 6112: 45, 30_000: 60} {
		if gap := CheckpointGap(mib << 20); gap.Round(time.Minute) != want*time.Minute {
			t.Errorf("with %d MiB the gap is %v", mib, gap)
		}
	}
}

// The leader sets disk aside by [CheckpointsWithin], so no job may come earlier than that says.
func TestJobsThatBeginTogetherWriteTheirCheckpointsApart(t *testing.T) {
	const slots, periods = 58, 8
	spec := specWithMemory(6112)
	gap := CheckpointGap(spec.Bundle.MemoryBytes)
	var writers [periods]int
	for member := range slots {
		spec.Args = []string{fmt.Sprint(member)}
		pace, first := NewPace(spec, 0), time.Duration(0)
		for !pace.Keeps(1, first, func() uint64 { return spec.Bundle.MemoryBytes }) {
			first += time.Second
		}
		writers[periods*(first%gap)/gap]++
		for n := range MaxCheckpoints {
			if CheckpointsWithin(spec, first+time.Duration(n)*gap) <= n {
				t.Fatalf("a job whose first checkpoint comes at %v has no room for number %d", first, n+1)
			}
		}
	}
	if slices.Max(writers[:]) > 2*slots/periods {
		t.Errorf("so many write in each part of a gap: %v", writers)
	}
}
