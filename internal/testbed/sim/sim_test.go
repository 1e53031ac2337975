package sim

import (
	"flag"
	"io"
	"maps"
	"os"
	"runtime"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/twinstep/twinstep/internal/testbed/long"
)

var (
	seed       = flag.Uint64("seed", 1, "the first seed")
	seeds      = flag.Uint64("seeds", 300, "how many seeds to run; with 1, its story is told")
	sieges     = flag.Uint64("sieges", 30, "how many seeds to run as sieges")
	unattended = flag.Uint64("unattended", 20, "how many seeds to run with no operator")
)

func TestThePromisesHoldThroughANightOfFaults(t *testing.T) {
	long.Test(t)
	runSeeds(t, "NightOfFaults", Run, *seeds)
}

func TestThePromisesHoldThroughANightOfFaultsInDisputes(t *testing.T) {
	long.Test(t)
	runSeeds(t, "FaultsInDisputes", RunWithFrozenDisputes, min(*seeds, 1000))
}

func TestThePromisesHoldThroughANightOfFaultsAndLeavers(t *testing.T) {
	long.Test(t)
	runSeeds(t, "FaultsAndLeavers", RunWithLeavers, min(*seeds/3, 2200))
}

func TestThePromisesHoldForJobsThatRunToTheirExit(t *testing.T) {
	long.Test(t)
	runSeeds(t, "RunToTheirExit", RunExecutables, *seeds/4)
}

func TestThePromisesHoldForTheStepFunctionsOfLabs(t *testing.T) {
	long.Test(t)
	runSeeds(t, "OfLabs", RunInLabs, *seeds/2)
}

func TestThePromisesHoldThroughASiege(t *testing.T) {
	long.Test(t)
	runSeeds(t, "Siege", Siege, *sieges)
}

func TestEveryJobEndsInANightWithNoOperator(t *testing.T) {
	long.Test(t)
	runSeeds(t, "NoOperator", Unattended, *unattended)
}

func runSeeds(t *testing.T, name string, run func(uint64, io.Writer) (Tally, error), count uint64) {
	if *seeds == 1 {
		if _, err := run(*seed, os.Stdout); err != nil {
			t.Fatal(err)
		}
		return
	}
	var (
		mu       sync.Mutex
		total    = Tally{}
		failures = map[uint64]error{}
		taken    atomic.Uint64
		group    sync.WaitGroup
	)
	for range runtime.GOMAXPROCS(0) {
		group.Go(func() {
			for n := taken.Add(1); n <= count; n = taken.Add(1) {
				tally, err := run(*seed+n-1, nil)
				mu.Lock()
				for name, count := range tally {
					total[name] += count
				}
				if err != nil {
					failures[*seed+n-1] = err
					if flag.Lookup("test.failfast").Value.String() == "true" {
						taken.Store(count)
					}
				}
				mu.Unlock()
			}
		})
	}
	group.Wait()
	for _, name := range slices.Sorted(maps.Keys(total)) {
		t.Logf("%10d %s", total[name], name)
	}
	if len(failures) == 0 {
		return
	}
	t.Errorf("%d of %d seeds failed. Replay one with: go test ./internal/testbed/sim -run %s -seeds 1 -seed N", len(failures), count, name)
	for _, seed := range slices.Sorted(maps.Keys(failures))[:min(len(failures), 30)] {
		t.Errorf("seed %d: %.300v", seed, failures[seed])
	}
}

func TestASeedReplaysExactly(t *testing.T) {
	long.Test(t)
	for seed := range uint64(15) {
		var first, second strings.Builder
		Run(seed, &first)
		Run(seed, &second)
		if first.Len() == 0 || first.String() != second.String() {
			t.Errorf("seed %d told two different stories", seed)
		}
	}
}
