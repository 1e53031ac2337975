package verifier

import (
	"context"
	"runtime"
	"sync"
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

func TestTwoOwnersCannotTakeEveryPlaceInALine(t *testing.T) {
	for name, c := range map[string]struct {
		spec   *pb.Spec
		places int
	}{
		"small":  {&pb.Spec{StateBytes: 64}, 16},
		"medium": {&pb.Spec{StateBytes: 1 << 20}, 8},
		"large":  {&pb.Spec{StateBytes: 64, Bundle: &pb.Bundle{MemoryBytes: 400 << 20}}, 5},
	} {
		onCores(t, 16, func(t *testing.T, l lines) {
			for range 2 { // the second time shows that every place and pass came back
				held := append(fill(t, c.spec, l.enterFor("bonnie")), fill(t, c.spec, l.enterFor("clyde"))...)
				honest := fill(t, c.spec, l.enterFor("north"))
				if len(held) != c.places-1 || len(honest) != 1 {
					t.Errorf("in the %s line, two owners took %d places and left %d", name, len(held), len(honest))
				}
				if late := fill(t, c.spec, l.enterFor("south")); len(late) > 0 {
					t.Errorf("the %s line has grown", name)
				}
				for _, leave := range append(held, honest...) {
					leave()
				}
			}
			if len(fill(t, c.spec, l.enterFor("south"))) != c.places-2 {
				t.Errorf("an owner that gave up waiting in the %s line has lost its pass", name)
			}
		})
	}
}

func TestAnOwnersBacklogDoesNotWaitAheadOfOtherOwners(t *testing.T) {
	onCores(t, 1, func(t *testing.T, l lines) {
		const slow = 10 * time.Minute
		var answers sync.WaitGroup
		defer answers.Wait()
		for range 100 {
			answers.Go(func() {
				leave, _ := l.enterFor("bonnie")(t.Context(), &pb.Spec{})
				time.Sleep(slow)
				leave()
			})
		}
		synctest.Wait()
		began := time.Now()
		leave, _ := l.enterFor("north")(t.Context(), &pb.Spec{})
		leave()
		if waited := time.Since(began); waited > slow {
			t.Errorf("it waited for %v", waited)
		}
	})
}
