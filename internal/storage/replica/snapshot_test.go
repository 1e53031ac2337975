package replica

import (
	"fmt"
	"strings"
	"testing"

	"github.com/hashicorp/raft"
)

func startWithShortLog(t *testing.T, size int) *testCluster {
	c := newCluster(t, size)
	c.tuning.windowEntries = 4
	c.start(c.all()...)
	c.settle()
	return c
}

// outrun writes until no running node but behind still has the entry at index.
func (c *testCluster) outrun(behind int, index uint64) {
	c.Helper()
	for _, number := range c.others(behind) {
		c.eventually("the log is cut", func() bool {
			c.put(number, "filler", "v")
			first, _ := c.nodes[number].Replica.disk.Log.FirstIndex()
			return first > index+1
		})
	}
}

// loads counts a node's start, and the snapshots that it has installed since.
func (c *testCluster) loads(number int) (loads int) {
	n := c.nodes[number]
	n.View(func(Reader) { loads = n.machine.loads })
	return loads
}

func (c *testCluster) expectSnapshotOn(number int) {
	c.Helper()
	if c.loads(number) < 2 {
		c.Errorf("node %d caught up without a snapshot", number)
	}
}

func TestANodeThatFellBehindTheLogGetsTheWholeState(t *testing.T) {
	onFakeClock(t, func(t *testing.T) {
		c := startWithShortLog(t, 3)
		behind := c.others(c.settle())[0]
		c.put(behind, "deleted", "old")
		c.isolate(behind, true)
		c.put(c.others(behind)[0], "deleted", "")
		c.put(c.others(behind)[0], "added", "new")
		c.outrun(behind, c.nodes[c.others(behind)[0]].Status().Applied)

		err := c.nodes[behind].Browse(func(keys Reader) error {
			c.isolate(behind, false)
			c.expect("deleted", "")
			if value, _ := keys.Get([]byte("k/deleted")); string(value) != "old" {
				return fmt.Errorf("the snapshot changed what Browse sees to %q", value)
			}
			return nil
		})
		if err != nil {
			t.Fatal(err)
		}
		c.expectSnapshotOn(behind)

		c.crash(c.all()...)
		c.start(c.all()...)
		c.expect("added", "new")
	})
}

// hashicorp/raft#697: the tail reaches beyond the snapshot that overrules it.
func TestALongUncommittedTailDoesNotLoopOnSnapshots(t *testing.T) {
	onFakeClock(t, func(t *testing.T) {
		c := startWithShortLog(t, 3)
		var old int
		c.eventually("a cut-off leader has a long tail", func() bool {
			old = c.settle()
			n := c.nodes[old]
			c.isolate(old, true)
			var last raft.ApplyFuture
			for range 3000 {
				last = n.engine.Load().ApplyLog(raft.Log{}, 0)
			}
			_ = last.Error() // it has stood down
			if n.report().Last.Index < n.Status().Applied+1000 {
				c.isolate(old, false)
				return false
			}
			return true
		})
		forked := c.nodes[old].Status().Applied
		c.crash(old)
		c.outrun(old, forked+10)
		// The first successor still retries an append that would overrule the tail.
		first := c.nodes[c.settle()].Status().Term
		c.eventually("there is a second successor", func() bool {
			c.standForElection(c.settle())
			return c.nodes[c.settle()].Status().Term > first
		})
		c.isolate(old, false)
		c.start(old)
		c.put(old, "k", "v")
		c.expect("k", "v")
		c.expectSnapshotOn(old)
		// A snapshot is the state as it is now, so a node can keep up by them alone.
		const writes = 20
		before := c.loads(old)
		for range writes {
			c.put(old, "k", "v")
		}
		if n := c.loads(old) - before; n > writes/4 {
			t.Errorf("%d more writes took %d more snapshots", writes, n)
		}
	})
}

func TestTheLogIsBoundedByBytesAndNeverCutPastTheState(t *testing.T) {
	onFakeClock(t, func(t *testing.T) {
		c := newCluster(t, 1)
		c.tuning.windowBytes = 4 << 10
		c.start(1)
		value, written := strings.Repeat("v", 1<<10), 0
		for range 5 {
			last := c.nodes[1].report().Last.Index
			c.eventually("the log is cut", func() bool {
				written++
				c.put(1, fmt.Sprint(written), value)
				first, _ := c.nodes[1].Replica.disk.Log.FirstIndex()
				return first > last+1
			})
			c.crash(1)
			c.start(1)
		}
		if written >= standard.windowEntries {
			t.Fatalf("it took %d entries", written)
		}
		for i := range written {
			c.expect(fmt.Sprint(i+1), value)
		}
	})
}
