package replica

import (
	"slices"
	"testing"

	"github.com/twinstep/twinstep/internal/testbed/long"
	"github.com/twinstep/twinstep/internal/testbed/memdisk"
)

// hearOnly starts the nodes so that they pass the gate on the word of a node whose own calls do not get through.
func (c *testCluster) hearOnly(source int, numbers ...int) {
	c.Helper()
	for _, number := range numbers {
		c.nodes[number].cutFrom[source].Store(true)
	}
	c.start(append(numbers, source)...)
	for _, number := range numbers {
		c.eventually("a node passes the gate", func() bool { return c.nodes[number].report().Voting })
	}
}

// Node 1 has a bad disk, and has passed the gate but has copied nothing, when node 3 loses its disk too.
func TestTheLossOfASecondDiskIsNoticedBeforeTheFirstIsRefilled(t *testing.T) {
	long.Test(t)
	t.Parallel()
	for _, disk := range []string{"old", "empty"} {
		t.Run(disk, func(t *testing.T) {
			onFakeClock(t, func(t *testing.T) {
				c := startCluster(t, 3)
				c.put(1, "k", "old")
				c.expect("k", "old")
				bad := map[string]*memdisk.Disk{"old": c.copyDisk(1), "empty": memdisk.New()}[disk]
				c.crash(2)
				c.put(3, "k", "confirmed")
				if disk == "old" { // then only this tells the write from one that was never committed
					if err := c.nodes[3].Replica.disk.State.Flush(); err != nil {
						t.Fatal(err)
					}
				}
				c.crash(1, 3)
				c.nodes[1].disk = bad
				c.hearOnly(3, 1, 2)
				c.crash(1, 2, 3)
				c.wipe(3)
				c.isolate(3, false)
				c.start(1, 2, 3)
				lost := map[string][]int{"old": {3}, "empty": {1, 3}}[disk]
				c.eventually("node 3 has a ruling on all the reports", func() bool {
					ruling := c.nodes[3].ruling.Load()
					if ruling != nil && ruling.waitingFor == nil {
						t.Fatal("the cluster goes on without a confirmed write")
					}
					return ruling != nil && slices.Equal(ruling.waitingFor, lost)
				})
				c.expectWaiting(lost, 1, 2, 3)

				c.crash(1, 2, 3)
				c.startWithOverride([]int{1, 3}, 1, 2, 3)
				c.expect("k", "old")
				c.crash(1, 2, 3)
				c.start(1, 2, 3)
				c.expect("k", "old")
			})
		})
	}
}

func TestNodesThatARestartFindsStillEmptyAreNoLossWhileTheirSourceLives(t *testing.T) {
	onFakeClock(t, func(t *testing.T) {
		c := startCluster(t, 3)
		c.put(3, "k", "v")
		c.crash(1, 2, 3)
		c.wipe(1, 2)
		c.nodes[1].cutFrom[3].Store(true)
		c.nodes[2].cutFrom[3].Store(true)
		c.startWithOverride([]int{1, 2}, 1, 2, 3)
		c.eventually("1 and 2 pass the gate", func() bool { return c.nodes[1].report().Voting && c.nodes[2].report().Voting })
		c.crash(1, 2, 3)
		c.isolate(3, false)
		c.start(1, 2, 3)
		c.expect("k", "v")
	})
}

func TestAFloorFromALostDiskDoesNotBlockEveryElection(t *testing.T) {
	onFakeClock(t, func(t *testing.T) {
		c := startCluster(t, 3)
		c.put(1, "k", "confirmed")
		var leader int
		var rest []int
		for longest := false; !longest; { // a leader may step down before it has logged the entry
			c.expect("k", "confirmed")
			leader = c.settle()
			rest = c.others(leader)
			n := c.nodes[leader]
			c.crash(rest...)
			before := n.Replica.disk.Log.Last()
			_, _ = n.Propose(c.within(aWhile), []byte("other=never committed"))
			if longest = n.Replica.disk.Log.Last() != before; !longest {
				c.start(rest...)
			}
		}
		c.crash(leader)
		c.hearOnly(leader, rest...)
		c.crash(leader)
		c.wipe(leader)
		c.isolate(leader, false)
		c.start(leader)
		c.expect("k", "confirmed")
	})
}
