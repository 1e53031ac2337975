package verifier

import (
	"context"
	"runtime"
	"testing"
	"testing/synctest"
	"time"

	pb "github.com/twinstep/twinstep/proto/twinstep/v1"
)

// onCores runs a test on the lines of a node with so many cores, under a fake clock.
func onCores(t *testing.T, cores int, test func(*testing.T, lines)) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(cores))
	synctest.Test(t, func(t *testing.T) { test(t, newLines()) })
}

// fill takes places until there is none left, and returns the ways to leave them.
func fill(t *testing.T, spec *pb.Spec, enter func(context.Context, *pb.Spec) (func(), error)) (exits []func()) {
	ctx, cancel := context.WithTimeout(t.Context(), time.Hour)
	defer cancel()
	for {
		leave, err := enter(ctx, spec)
		if err != nil {
			return exits
		}
		exits = append(exits, leave)
	}
}

func TestAStepFunctionThatIsAllowedMuchMemoryIsALargeJob(t *testing.T) {
	for memoryMiB, want := range map[uint64]struct{ answers, tests int }{256: {16, 4}, 512: {3, 3}, 8192: {1, 1}} {
		spec := &pb.Spec{Steps: 9, StateBytes: 64, Bundle: &pb.Bundle{MemoryBytes: memoryMiB << 20}}
		onCores(t, 16, func(t *testing.T, l lines) {
			if got := len(fill(t, spec, l.enter)); got != want.answers {
				t.Errorf("with %d MiB, %d answers are examined at once", memoryMiB, got)
			}
		})
		onCores(t, 16, func(t *testing.T, l lines) {
			if got := len(fill(t, spec, l.enterToSetTest)); got != want.tests {
				t.Errorf("with %d MiB, %d tests are set at once", memoryMiB, got)
			}
		})
	}
}
