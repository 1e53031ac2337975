package replica

import (
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"
	"time"

	"github.com/twinstep/twinstep/internal/testbed/long"
)

// openAmong starts a node whose configuration lists only the first so many.
func (c *testCluster) openAmong(size, number int) error {
	return c.open(number, func(cfg *Config) { cfg.Peers = cfg.Peers[:size] })
}

// startSmall runs the first nodes of a cluster that is to grow.
func startSmall(t *testing.T, from, to int) *testCluster {
	c := newCluster(t, to)
	for _, number := range c.all()[:from] {
		if err := c.openAmong(from, number); err != nil {
			t.Fatal(err)
		}
	}
	c.settle()
	return c
}

// Each node gets the longer list at some moment, and any node loses power at any
// moment, while writes go to whichever nodes run.
func TestGrowingLosesNoWriteWhateverTheOrderOfStartsAndCrashes(t *testing.T) {
	long.Test(t)
	t.Parallel()
	for seed := range uint64(12) {
		size := [][2]int{{1, 3}, {1, 5}, {3, 5}}[seed%3]
		if seed >= 9 {
			size = [][2]int{{1, 7}, {3, 7}, {5, 7}}[seed%3]
		}
		t.Run(fmt.Sprint(size, "seed ", seed), func(t *testing.T) {
			onFakeClock(t, func(t *testing.T) {
				random := rand.New(rand.NewPCG(seed, 0))
				c := startSmall(t, size[0], size[1])
				c.put(1, "first", "v")
				confirmed := []string{"first"}
				for step := range 20 {
					number := 1 + random.IntN(size[1])
					if c.nodes[number].Replica != nil {
						c.crash(number)
					}
					if random.IntN(6) > 0 {
						c.start(number)
					}
					for _, number := range c.running() {
						key := fmt.Sprint(step, "-", number)
						if _, err := c.nodes[number].Propose(c.within(20*time.Millisecond), []byte(key+"=v")); err == nil {
							confirmed = append(confirmed, key)
						}
					}
				}
				c.crash(c.running()...)
				c.start(c.all()...)
				c.settle()
				c.put(size[1], "last", "v")
				c.crash(1)
				for _, key := range append(confirmed, "last") {
					c.expect(key, "v")
				}
			})
		})
	}
}

func TestTheLargerClusterWaitsUntilTheSmallerHasStopped(t *testing.T) {
	long.Test(t)
	onFakeClock(t, func(t *testing.T) {
		c := startSmall(t, 3, 5)
		c.crash(3)
		// The override would rightly pass over nodes that a busy machine keeps from answering. So until
		// each of the three has heard from those, it lacks another node too.
		c.startWithOverride([]int{1, 2}, 3, 4)
		c.expectWaiting([]int{1, 2, 5}, 3, 4)
		c.nodes[4].cutFrom[5].Store(true)
		c.startWithOverride([]int{1, 2}, 5) // a majority of five, beside a majority of three
		c.expectWaiting([]int{1, 2, 4}, 5)
		c.nodes[4].cutFrom[5].Store(false)
		c.expectWaiting([]int{1, 2}, 3, 4, 5)
		c.put(1, "late", "v")
		c.crash(1, 2)
		c.start(1, 2)
		c.expect("late", "v")

		c.crash(1)
		if err := c.openAmong(3, 1); err == nil || !strings.Contains(err.Error(), "cannot shrink") {
			t.Errorf("starting with the old configuration: %v", err)
		}
	})
}

func TestGrowingDoesNotHideALostMajority(t *testing.T) {
	long.Test(t)
	t.Parallel()
	t.Run("before", func(t *testing.T) {
		onFakeClock(t, func(t *testing.T) {
			c := startSmall(t, 3, 5)
			c.put(1, "k", "v")
			c.expect("k", "v")
			c.crash(1, 2, 3)
			c.wipe(1, 2)
			c.start(c.all()...)
			c.expectWaiting([]int{1, 2}, c.all()...)
		})
	})
	t.Run("after", func(t *testing.T) {
		onFakeClock(t, func(t *testing.T) {
			c := startSmall(t, 1, 3)
			c.crash(1)
			c.start(c.all()...)
			c.put(1, "k", "v")
			c.crash(c.all()...)
			c.wipe(2, 3)
			c.start(c.all()...)
			c.expectWaiting([]int{2, 3}, c.all()...)
		})
	})
}

func TestACopyOfTheMachineFromBeforeItGrewStopsAndCannotPassOffItsWrites(t *testing.T) {
	onFakeClock(t, func(t *testing.T) {
		c := startSmall(t, 1, 3)
		c.put(1, "k", "old")
		c.crash(1)
		old := c.copyDisk(1)
		c.start(c.all()...)
		c.put(1, "k", "new")
		c.settle()
		c.crash(1)
		term := c.nodes[c.settle()].Status().Term

		c.nodes[1].disk = old
		c.isolate(1, true)
		if err := c.openAmong(1, 1); err != nil {
			t.Fatal(err)
		}
		c.put(1, "k", "stray")
		// Two leaders in one term would make their entries look alike.
		if stray := c.nodes[1].Status().Term; term < stray+growthTerms/2 {
			t.Errorf("the copy leads in term %d, and could reach the cluster's term %d", stray, term)
		}
		c.isolate(1, false)
		c.eventually("the copy stops", func() bool { return c.nodes[1].Err() != nil })
		if err := c.nodes[1].Err(); !strings.Contains(err.Error(), "has grown to 3") {
			t.Error(err)
		}
		c.crash(1)
		c.expect("k", "new")
	})
}

// Marks from before an override prove nothing, so old disks that grow once more must not pass for one.
func TestGrowthCountsAsNoOverride(t *testing.T) {
	onFakeClock(t, func(t *testing.T) {
		c := startSmall(t, 1, 3)
		c.put(1, "k", "v")
		c.crash(1)
		c.start(c.all()...)
		c.put(1, "k", "grown")
		if overrides := c.nodes[1].Status().Overrides; overrides != 0 {
			t.Errorf("the log counts %d overrides", overrides)
		}
	})
}
