package verifier

import (
	"context"
	"fmt"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/twinstep/twinstep/internal/notify"
	"github.com/twinstep/twinstep/internal/protocol/referee"
	pb "github.com/twinstep/twinstep/proto/twinstep/v1"
)

// onCores runs a test on the lines of a node with so many cores and 2 GiB for them, under a fake clock.
func onCores(t *testing.T, cores int64, test func(*testing.T, lines)) {
	synctest.Test(t, func(t *testing.T) { test(t, newLines(cores, 2<<30)) })
}

// fill takes places until there is none left, and returns the ways to leave them.
func fill(t *testing.T, enter entrance) (exits []func()) {
	ctx, cancel := context.WithTimeout(t.Context(), time.Hour)
	defer cancel()
	for {
		leave, err := enter(ctx)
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
			if got := len(fill(t, l.toUse(memoryBytes(spec)))); got != want.answers {
				t.Errorf("with %d MiB, %d answers are examined at once", memoryMiB, got)
			}
		})
		onCores(t, 16, func(t *testing.T, l lines) {
			if got := len(fill(t, l.toSetTest(spec))); got != want.tests {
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
		"medium": {&pb.Spec{StateBytes: 1 << 20}, 16},
		"large":  {&pb.Spec{StateBytes: 64, Bundle: &pb.Bundle{MemoryBytes: 400 << 20}}, 5},
	} {
		onCores(t, 16, func(t *testing.T, l lines) {
			for range 2 { // the second time shows that every place and pass came back
				held := append(fill(t, l.toJudge("bonnie", memoryBytes(c.spec))), fill(t, l.toJudge("clyde", memoryBytes(c.spec)))...)
				honest := fill(t, l.toJudge("north", memoryBytes(c.spec)))
				if len(held) != c.places-1 || len(honest) != 1 {
					t.Errorf("in the %s line, two owners took %d places and left %d", name, len(held), len(honest))
				}
				if late := fill(t, l.toJudge("south", memoryBytes(c.spec))); len(late) > 0 {
					t.Errorf("the %s line has grown", name)
				}
				for _, leave := range append(held, honest...) {
					leave()
				}
			}
			if len(fill(t, l.toJudge("south", memoryBytes(c.spec)))) != c.places-2 {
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
				leave, _ := l.toJudge("bonnie", 0)(t.Context())
				time.Sleep(slow)
				leave()
			})
		}
		synctest.Wait()
		began := time.Now()
		leave, _ := l.toJudge("north", 0)(t.Context())
		leave()
		if waited := time.Since(began); waited > slow {
			t.Errorf("it waited for %v", waited)
		}
	})
}

// executable is a job with a limit of 176 MiB.
var executable = &pb.Spec{Steps: 99, StateBytes: 40, Bundle: &pb.Bundle{MemoryBytes: 176 << 20, DiskBytes: 1 << 20}}

func TestLargeJobsUseAllTheCoresThatThereIsMemoryFor(t *testing.T) {
	for _, c := range []struct{ cores, memoryMiB, want int64 }{{8, 8192, 8}, {64, 65536, 64}, {64, 2048, 11}, {8, 100, 1}} {
		synctest.Test(t, func(t *testing.T) {
			if got := len(fill(t, newLines(c.cores, c.memoryMiB<<20).toUse(memoryBytes(executable)))); int64(got) != c.want {
				t.Errorf("%+v: %d are examined at once", c, got)
			}
		})
	}
}

func TestAnswersThatRunNoProgramDoNotWaitForThoseThatDo(t *testing.T) {
	onCores(t, 8, func(t *testing.T, l lines) {
		fill(t, l.toUse(memoryToExamine(executable, referee.Delivery(executable, executable.Steps, true, 0))))
		for _, q := range []*pb.Question{referee.Delivery(executable, executable.Steps, false, 0), referee.Opening(executable, nil, nil)} {
			if got := len(fill(t, l.toUse(memoryToExamine(executable, q)))); got != 8 {
				t.Errorf("%d answers to {%v} are examined at once", got, q)
			}
		}
	})
}

// Each of the colluders always has another answer ready, which takes ten minutes.
func TestColludersWhoFillALineGetOnlyTheirShareOfItsTime(t *testing.T) {
	for name, memory := range map[string]int64{"small": 0, "large": 1 << 30} {
		onCores(t, 2, func(t *testing.T, l lines) {
			ctx, cancel := context.WithCancel(t.Context())
			var slow, quick sync.WaitGroup
			defer slow.Wait()
			defer cancel()
			answer := func(party string, takes time.Duration) {
				if leave, err := l.toJudge(party, memory)(ctx); err == nil {
					notify.Sleep(ctx, takes)
					leave()
				}
			}
			for i := range 3000 {
				slow.Go(func() { answer(fmt.Sprint("colluder", i%3), 10*time.Minute) })
			}
			time.Sleep(time.Hour)
			began := time.Now()
			for range 200 {
				quick.Go(func() { answer("north", time.Second) })
			}
			if quick.Wait(); time.Since(began) > 15*time.Minute {
				t.Errorf("in the %s line, 200 answers of a second took %v", name, time.Since(began))
			}
		})
	}
}

// North has the line to itself, or shares it with south. Three others then keep it full with answers of 5 s.
func TestAPartyThatHasUsedALineMuchIsNotStarvedByNewcomers(t *testing.T) {
	for name, past := range map[string]struct {
		parties []string
		answers int
		takes   time.Duration
	}{
		"many answers":   {[]string{"north"}, 3600, time.Second},
		"one long":       {[]string{"north"}, 1, time.Hour},
		"against others": {[]string{"north", "south", "east"}, 2400, time.Second},
	} {
		for _, memory := range []int64{0, 1 << 30} {
			onCores(t, 2, func(t *testing.T, l lines) {
				ctx, cancel := context.WithCancel(t.Context())
				var honest, others sync.WaitGroup
				defer others.Wait()
				defer cancel()
				answer := func(party string, times int, takes time.Duration) {
					for range times {
						if leave, err := l.toJudge(party, memory)(ctx); err == nil {
							notify.Sleep(ctx, takes)
							leave()
						}
					}
				}
				for _, party := range past.parties {
					honest.Go(func() { answer(party, past.answers, past.takes) })
				}
				time.Sleep(time.Hour - time.Second)
				for i := range 6 {
					others.Go(func() { answer(fmt.Sprint("colluder", i%3), 2000, 5*time.Second) })
				}
				time.Sleep(2 * time.Second)
				began := time.Now()
				if answer("north", 1, time.Second); time.Since(began) > 30*time.Second {
					t.Errorf("%s, %d bytes: an answer of a second took %v", name, memory, time.Since(began))
				}
				cancel()
				honest.Wait()
			})
		}
	}
}
