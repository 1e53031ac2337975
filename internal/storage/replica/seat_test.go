package replica

import (
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/twinstep/twinstep/internal/storage/replica/store"
	"github.com/twinstep/twinstep/internal/testbed/long"
	"github.com/twinstep/twinstep/internal/testbed/memdisk"
)

// Node 1 has the address of a new node 3, and node 2 still has that of the old one, which comes back.
func TestAMachineThatWasReplacedIsInNoMajority(t *testing.T) {
	long.Test(t)
	onFakeClock(t, func(t *testing.T) {
		c := startCluster(t, 3)
		c.put(1, "k", "before")
		c.expect("k", "before")
		c.isolate(3, true)
		c.put(1, "k", "without 3")

		const successor = 4
		next := &testNode{number: successor, disk: memdisk.New()}
		c.nodes = append(c.nodes, next)
		next.peers = []string{c.wire(next, c.nodes[1]), c.wire(next, c.nodes[2]), "itself"}
		c.crash(1)
		c.nodes[1].peers = append(slices.Clone(c.nodes[1].peers[:2]), c.wire(c.nodes[1], next))
		for number, node := range map[int]int{1: 1, successor: 3} {
			if err := c.open(number, func(cfg *Config) { cfg.Node, cfg.Moves[2] = node, 1 }); err != nil {
				t.Fatal(err)
			}
		}
		c.eventually("both pass the gate", func() bool { return c.nodes[1].report().Voting && next.report().Voting })
		c.put(1, "k", "with all") // until node 1 has reached its floor, it and an empty disk are no majority

		c.isolate(2, true)
		c.put(1, "k", "left")
		c.nodes[2].cutFrom[3].Store(false)
		c.nodes[3].cutFrom[2].Store(false)
		c.eventually("the old machine stops", func() bool {
			if _, err := c.nodes[2].Propose(c.within(aWhile), []byte("k=right")); err == nil {
				t.Fatal("both halves have confirmed a write")
			}
			return c.nodes[3].Err() != nil
		})
		c.expectStop(3, "has moved to another address")
		c.crash(3)
		if err := c.open(3, func(*Config) {}); err == nil {
			t.Error("the old machine starts again")
		}
	})
}

// Node 1's host name leads to a new machine while the old one leads, and can still call the others.
func TestAMachineIsInNoMajorityOnceItsNodeHasStartedOnAnother(t *testing.T) {
	onFakeClock(t, func(t *testing.T) {
		c := startCluster(t, 3)
		seat := c.settle()
		old, others := c.nodes[seat], c.others(seat)
		c.put(seat, "k", "before")
		c.expect("k", "before")

		const successor = 4
		next := &testNode{number: successor, disk: memdisk.New()}
		for _, to := range c.nodes[1:] {
			next.peers = append(next.peers, c.wire(next, to))
		}
		c.nodes = append(c.nodes, next)
		if err := c.open(successor, func(cfg *Config) { cfg.Node = seat }); err != nil {
			t.Fatal(err)
		}
		c.eventually("it passes the gate", func() bool { return next.report().Voting })
		c.eventually("the old machine stops", func() bool {
			if _, err := old.Propose(c.within(aWhile), []byte("k=lost")); err == nil {
				t.Fatal("the old machine has confirmed a write that is above the new one's floor")
			}
			return errors.Is(old.Err(), ErrUnseated)
		})
		c.crash(seat)
		old.address.Store(next.address.Load())
		c.put(others[0], "k", "after")
		c.expect("k", "after")
	})
}

func TestANodeTakesItsSeatBackFromAStartWhoseClockWasAhead(t *testing.T) {
	onFakeClock(t, func(t *testing.T) {
		c := startCluster(t, 3)
		c.put(1, "k", "before")
		c.crash(3)
		c.wipe(3)
		c.nodes[2].Replica.disk.Log.RaiseSeats(store.Seats{2: {Start: time.Now().AddDate(10, 0, 0).UnixNano()}})
		c.start(3)
		c.put(3, "k", "after")
		c.expect("k", "after")
	})
}

// Node 2 was moved and moved back, and still has the files from before that. The others have the new ones.
func TestAMoveThatWasTakenBackUnseatsNobody(t *testing.T) {
	onFakeClock(t, func(t *testing.T) {
		c := newCluster(t, 3)
		for _, n := range c.nodes[1:] {
			n.peers[1] = c.nodes[2].peers[1]
		}
		c.start(c.all()...)
		c.put(2, "k", "before")
		for _, number := range []int{3, 1} {
			c.crash(number)
			if err := c.open(number, func(cfg *Config) { cfg.Moves[1] = 2 }); err != nil {
				t.Fatal(err)
			}
			c.put(2, "k", "after")
			c.expect("k", "after")
		}
		c.crash(3)
		c.put(2, "k", "without 3")
		if !c.nodes[2].Outdated() {
			t.Error("node 2 takes its list for the latest")
		}
	})
}

func TestANodeWithTheNewFilesStopsTheOldMachineBeforeTheNewOneStarts(t *testing.T) {
	onFakeClock(t, func(t *testing.T) {
		c := startCluster(t, 3)
		c.put(1, "k", "before")
		c.crash(1, 2)
		c.nodes[1].peers[2] = "127.0.0.1:1"
		if err := c.open(1, func(cfg *Config) { cfg.Moves[2] = 1 }); err != nil {
			t.Fatal(err)
		}
		c.expectStop(3, "has moved to another address")
	})
}
