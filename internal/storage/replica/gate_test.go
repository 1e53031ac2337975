package replica

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/twinstep/twinstep/internal/storage/replica/store"
	"github.com/twinstep/twinstep/internal/testbed/long"
	"github.com/twinstep/twinstep/internal/testbed/memdisk"
)

// expectWaiting checks that the nodes name whom they wait for, and serve nothing.
func (c *testCluster) expectWaiting(waitingFor []int, numbers ...int) {
	c.Helper()
	for _, number := range numbers {
		c.eventually(fmt.Sprint("node ", number, " waits for ", waitingFor), func() bool {
			return slices.Equal(c.nodes[number].Status().WaitingFor, waitingFor)
		})
	}
	if err := c.nodes[numbers[0]].Sync(c.within(aWhile)); err == nil {
		c.Fatal("a read was served")
	}
	for _, number := range numbers {
		if s := c.nodes[number].Status(); s.State != Recovering || s.InTouch {
			c.Fatalf("node %d: %+v", number, s)
		}
	}
}

// loseAllButOneCopy plays the case in which plain Raft loses a confirmed write:
// node 2 is down, 1 and 3 commit, both die, and 1 is left with a bad disk.
func loseAllButOneCopy(t *testing.T, disk string) *testCluster {
	c := startCluster(t, 3)
	c.put(1, "k", "old")
	c.expect("k", "old")
	bad := map[string]*memdisk.Disk{"old": c.copyDisk(1), "empty": memdisk.New()}[disk]
	c.crash(2)
	c.put(1, "k", "confirmed")
	c.crash(1, 3)
	c.nodes[1].disk = bad
	return c
}

func TestANodeWithABadDiskWaitsAndNothingIsLost(t *testing.T) {
	long.Test(t)
	t.Parallel()
	for _, disk := range []string{"old", "empty"} {
		t.Run(disk, func(t *testing.T) {
			onFakeClock(t, func(t *testing.T) {
				c := loseAllButOneCopy(t, disk)
				c.start(1, 2)
				c.expectWaiting([]int{3}, 1, 2)
				c.start(3)
				c.expect("k", "confirmed")
			})
		})
	}
}

// An override is the gate switched off, so this also shows that the case above is real.
func TestAnOverrideGoesOnAndLosesWhatOnlyTheLostNodeHeld(t *testing.T) {
	t.Parallel()
	for _, disk := range []string{"old", "empty"} {
		t.Run(disk, func(t *testing.T) {
			onFakeClock(t, func(t *testing.T) {
				c := loseAllButOneCopy(t, disk)
				c.startWithOverride([]int{3}, 1, 2)
				c.expect("k", "old")
				c.put(1, "k", "new")
				c.wipe(3)
				c.start(3)
				c.expect("k", "new")
			})
		})
	}
}

func TestTheFloorOutlivesTheNodeThatReportedIt(t *testing.T) {
	long.Test(t)
	onFakeClock(t, func(t *testing.T) {
		c := loseAllButOneCopy(t, "old")
		// Node 3 answers the others, but none of its own calls get through.
		c.nodes[1].cutFrom[3].Store(true)
		c.nodes[2].cutFrom[3].Store(true)
		c.start(1, 2, 3)
		c.eventually("1 and 2 pass the gate", func() bool { return c.nodes[1].report().Voting && c.nodes[2].report().Voting })
		c.crash(3)
		if c.nodes[1].Sync(c.within(2*aWhile)) == nil {
			t.Fatalf("a leader was elected that reads %q", read(c.nodes[1].Replica, "k"))
		}
		c.isolate(3, false)
		c.start(3)
		c.expect("k", "confirmed")
	})
}

func TestANodeThatNeverStoppedCannotWinWithTheVoteOfABadDisk(t *testing.T) {
	long.Test(t)
	onFakeClock(t, func(t *testing.T) {
		c := startCluster(t, 3)
		c.put(1, "k", "old")
		c.expect("k", "old")
		oldDisk := c.copyDisk(1)
		c.isolate(2, true)
		c.put(1, "k", "confirmed")
		c.crash(1, 3)
		c.nodes[1].disk = oldDisk
		c.nodes[1].cutFrom[3].Store(true)
		c.start(1, 3)
		c.eventually("2 gives up on its leader", func() bool { return c.nodes[2].Status().Leader == 0 })
		c.nodes[1].cutFrom[2].Store(false)
		c.nodes[2].cutFrom[1].Store(false)
		c.eventually("1 passes the gate", func() bool { return c.nodes[1].report().Voting })
		if c.nodes[2].Sync(c.within(2*aWhile)) == nil && read(c.nodes[2].Replica, "k") != "confirmed" {
			t.Fatal("a leader was elected that lacks a confirmed write")
		}
		c.isolate(3, false)
		c.expect("k", "confirmed")
	})
}

func TestALostMajorityWaitsForTheOperator(t *testing.T) {
	long.Test(t)
	onFakeClock(t, func(t *testing.T) {
		c := startCluster(t, 3)
		c.put(3, "k", "survives")
		c.crash(1, 2)
		c.wipe(1, 2)
		c.start(1, 2)
		c.expectWaiting([]int{1, 2}, 1, 2)
		c.crash(1)
		c.startWithOverride([]int{1, 2}, 1)
		c.expect("k", "survives")
	})
}

func TestADiskThatWasGivenUpCannotBringItsWritesBack(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 3)
	c.put(1, "k", "old")
	c.expect("k", "old")
	c.crash(2)
	c.put(3, "k", "given up")
	if err := c.nodes[3].Replica.disk.State.Flush(); err != nil {
		t.Fatal(err)
	}
	c.crash(1, 3)
	c.wipe(1)
	c.startWithOverride([]int{3}, 1, 2)
	c.put(1, "other", "new")
	c.start(3)
	c.expectStop(3, "gave up in an override")
	c.crash(3)
	c.expect("k", "old")
}

func TestOfFiveNodesOneRejoinsWhileAnotherIsDown(t *testing.T) {
	onFakeClock(t, func(t *testing.T) {
		c := startCluster(t, 5)
		c.put(1, "k", "v")
		c.crash(1, 2)
		c.wipe(1)
		c.start(1)
		c.settle()
		c.expect("k", "v")
	})
}

func TestANewClusterNeedsEveryNode(t *testing.T) {
	long.Test(t)
	onFakeClock(t, func(t *testing.T) {
		c := newCluster(t, 3)
		c.start(1)
		c.startWithOverride([]int{3}, 2)
		c.expectWaiting([]int{3}, 1, 2)
		c.start(3)
		c.settle()
	})
}

func TestTheFloorCoversEveryReportAndBarsEveryEarlierTerm(t *testing.T) {
	at := func(term, index uint64) store.Position { return store.Position{Term: term, Index: index} }
	f := judge(1, 3, map[int]report{
		1: {},
		2: {History: "h", Used: true, Term: 9, Last: at(4, 90)},
		3: {History: "h", Used: true, Term: 5, Last: at(5, 70)},
	}, nil).floor
	for _, test := range []struct {
		term          uint64
		last          store.Position
		preVote, vote bool
	}{
		{10, at(5, 70), true, true},
		{10, at(6, 1), true, true},
		{9, at(5, 70), true, false},
		{10, at(5, 69), false, false},
		{10, at(4, 90), false, false},
	} {
		if f.admitsPreVote(test.last) != test.preVote || f.admitsVote(test.term, test.last) != test.vote {
			t.Errorf("floor %+v misjudges %+v", f, test)
		}
	}
}

func TestNoOrderOfStartsGivesUpTheNewestDiskWhileANodeHasNoMachine(t *testing.T) {
	old, newest := report{History: "h", Used: true, Last: store.Position{Term: 1, Index: 5}}, report{History: "h", Used: true, Last: store.Position{Term: 2, Index: 9}}
	for _, lost := range [][]int{{1, 2, 3, 4, 5}, {2, 3, 4, 5}, {3, 4, 5}, {1, 2, 3}, {2, 3}} {
		nodes, early := lost[len(lost)-1], map[int]report{1: old, 2: old, 3: old}
		late, absent := nodes-1, nodes
		if nodes == 3 {
			delete(early, late)
			absent = 0
		}
		if r := judge(1, nodes, early, lost); !slices.Contains(r.waitingFor, late) || !strings.Contains(r.why, "--no-machine") {
			t.Errorf("--lost %v: %+v", lost, r)
		}
		if r := judge(1, nodes, early, lost, absent); !slices.Equal(r.waitingFor, []int{late}) {
			t.Errorf("--lost %v waits for %v", lost, r.waitingFor)
		}
		early[late] = newest
		if r := judge(1, nodes, early, lost, absent); r.waitingFor != nil || r.floor.Last != newest.Last {
			t.Errorf("--lost %v, with the last node: %+v", lost, r)
		}
	}
	if r := judge(2, 5, map[int]report{2: old, 3: old, 4: newest}, []int{2, 3, 4, 5}); !slices.Equal(r.waitingFor, []int{1}) {
		t.Errorf("with node 1 silent, a majority waits for %v", r.waitingFor)
	}
	if r := judge(1, 5, map[int]report{1: old, 2: old, 3: {}}, []int{3, 4, 5}); r.waitingFor != nil {
		t.Errorf("a list of disks that are gone is not enough: %+v", r)
	}
}

type recollection struct{ texts []string }

func (r *recollection) Recall(kept []byte) { r.texts = append(r.texts, string(kept)) }
func (*recollection) Forget(uint64) error  { return nil }
func (*recollection) Forgotten() uint64    { return 0 }

func TestAnOverrideRecallsWhatEveryMachineHasKept(t *testing.T) {
	c := startCluster(t, 3)
	c.put(1, "k", "v")
	c.expect("k", "v")
	c.crash(1, 2, 3)
	c.wipe(2, 3)
	heard := map[int]*recollection{1: {}, 2: {}, 3: {}}
	start := func(number int, kept string) {
		if err := c.open(number, func(cfg *Config) { cfg.Override, cfg.Kept, cfg.Forgetting = []int{2, 3}, []byte(kept), heard[number] }); err != nil {
			t.Fatal(err)
		}
	}
	start(1, "")
	start(2, "a revocation")
	c.expect("k", "v")
	c.crash(2)
	start(3, "")
	c.expect("k", "v")
	for _, number := range []int{1, 3} {
		if !slices.Contains(heard[number].texts, "a revocation") {
			t.Errorf("node %d has heard %q", number, heard[number].texts)
		}
	}
}
