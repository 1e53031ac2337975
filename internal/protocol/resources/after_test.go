package resources

import (
	"testing"
	"time"

	"github.com/twinstep/twinstep/internal/protocol/chunk"
	"github.com/twinstep/twinstep/internal/protocol/trace"
	pb "github.com/twinstep/twinstep/proto/twinstep/v1"
)

func TestAShortRunGivesBackTheDiskThatItDidNotUse(t *testing.T) {
	spec := &pb.Spec{Steps: trace.DefaultBound, StateBytes: uint64(chunk.RefBytes), Bundle: &pb.Bundle{MemoryBytes: 64 << 20, DiskBytes: 64 << 20, StepMs: 5000}}
	limits := &pb.Capacity{Slots: 4, DiskBytes: 20e9}
	reserved := ToKeep(spec, limits, time.Second).DiskBytes
	for _, size := range []int64{1, 10 << 20} {
		if kept := AfterRun(spec, limits, time.Second, TraceMiB(spec, size)).DiskBytes; kept < 2*uint64(size) || kept > reserved/4 {
			t.Errorf("a trace of %d bytes keeps %d of the %d that were reserved", size, kept, reserved)
		}
	}
	for _, claim := range []uint32{0, 1<<32 - 1} { // an earlier release makes none
		if kept := AfterRun(spec, limits, time.Second, claim).DiskBytes; kept != reserved {
			t.Errorf("a claim of %d MiB keeps %d bytes, and not %d", claim, kept, reserved)
		}
	}
}

func TestARunThatWentBeyondItsReservedDiskKeepsWhatItTook(t *testing.T) {
	spec := &pb.Spec{Steps: trace.DefaultBound, StateBytes: uint64(chunk.RefBytes), Bundle: &pb.Bundle{MemoryBytes: 200 << 20, DiskBytes: 20 << 20, StepMs: 5000}}
	if kept := AfterRun(spec, &pb.Capacity{Slots: 1, DiskBytes: 1e9}, time.Minute, TraceMiB(spec, 800<<20)).DiskBytes; kept < 800<<20 {
		t.Errorf("a trace of 800 MiB keeps %d bytes", kept)
	}
}
