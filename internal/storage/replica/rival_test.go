package replica

import (
	"bytes"
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/hashicorp/raft"

	"github.com/twinstep/twinstep/internal/storage/replica/peer"
	"github.com/twinstep/twinstep/internal/storage/replica/store"
)

func (c *testCluster) backup() []byte {
	c.Helper()
	var backup bytes.Buffer
	node := c.settle()
	c.put(node, "k", "backed up")
	if err := c.nodes[node].Backup(c.within(timeout), &backup, func(Reader) error { return nil }); err != nil {
		c.Fatal(err)
	}
	return backup.Bytes()
}

// restored starts a cluster on new machines, without the first nodes if those are lost.
func restored(t *testing.T, size int, backup []byte, lost ...int) *testCluster {
	return restoredWith(t, func(*tuning) {}, size, backup, lost...)
}

func restoredWith(t *testing.T, tune func(*tuning), size int, backup []byte, lost ...int) *testCluster {
	c := newCluster(t, size)
	c.tuning.rivalPatience, c.tuning.linger = time.Hour, func() {} // so that no test depends on how soon a node answers
	tune(&c.tuning)
	if err := restore(c.nodes[size].disk, "data", 0, bytes.NewReader(backup)); err != nil {
		t.Fatal(err)
	}
	c.startWithOverride(lost, c.all()[len(lost):]...)
	c.settle()
	return c
}

// hasten makes a cluster's claims later than any other's, as a fast clock or a restart does.
func (c *testCluster) hasten() {
	for _, number := range c.running() {
		n := c.nodes[number]
		n.seat.Lock()
		n.seat.claim.Start = time.Now().AddDate(10, 0, 0).UnixNano()
		n.seat.Unlock()
	}
	c.put(c.settle(), "k", "hastened")
	c.expect("k", "hastened")
}

// resolve makes the address that a cluster has for a node lead to that node of another.
func (c *testCluster) resolve(number int, other *testCluster) {
	if c.nodes[number].Replica != nil {
		c.crash(number)
	}
	c.nodes[number].address.Store(other.nodes[number].address.Load())
}

func (c *testCluster) expectNoMajority() {
	c.Helper()
	c.eventually("no majority is left", func() bool {
		left := 0
		for _, number := range c.running() {
			if err := c.nodes[number].Err(); err == nil {
				left++
			} else if !errors.Is(err, ErrRival) {
				c.Fatal(err)
			}
		}
		return left <= len(c.all())/2
	})
}

// expectToGoOn waits until each running node has been refused by a rival, and then has them all serve.
func (c *testCluster) expectToGoOn(rival int) {
	c.Helper()
	for _, number := range c.running() {
		n := c.nodes[number]
		c.eventually("the rival answers", func() bool {
			_, err := n.link(rival).callWithin(c.Context(), timeout, &request{Append: new(raft.AppendEntriesRequest)})
			return n.Err() != nil || errors.Is(err, errRefused) && !errors.Is(err, peer.ErrNotSent)
		})
	}
	c.put(c.running()[0], "k", "goes on")
	c.expect("k", "goes on")
}

func TestAnOldMajorityStopsAtTheRestoredNodeWhateverItsClaims(t *testing.T) {
	for _, size := range []int{3, 5} {
		for _, kin := range []string{"founded", "parent", "sibling", "founded again"} {
			t.Run(fmt.Sprint(size, " ", kin), func(t *testing.T) {
				t.Parallel()
				old := newCluster(t, size)
				old.tuning.linger = func() {}
				old.start(old.all()...)
				backup := old.backup()
				if kin == "parent" || kin == "sibling" {
					old.crash(old.all()...)
					old = restored(t, size, backup)
				}
				if kin == "parent" {
					backup = old.backup()
				}
				old.hasten()
				var next *testCluster
				if kin == "founded again" {
					next = startCluster(t, size)
				} else {
					next = restored(t, size, backup)
				}
				old.resolve(size, next)
				old.expectNoMajority()
				next.put(size, "k", "after")
				next.expect("k", "after")
			})
		}
	}
}

func TestAnOldMajorityThatWasRestoredWithoutANodeStopsAtALaterRestoreThere(t *testing.T) {
	t.Parallel()
	backup := startCluster(t, 1).backup()
	old, next := restored(t, 3, backup, 1), restoredWith(t, func(t *tuning) { t.rivalPatience = aWhile }, 3, backup)
	old.hasten()
	next.crash(2) // so node 1 has to give up waiting for it
	old.resolve(1, next)
	old.expectNoMajority()
	next.put(3, "k", "after")
}

func TestARestoreWithoutANodeIsNotStoppedByThatNode(t *testing.T) {
	for _, kin := range []string{"founded", "parent", "grandparent", "sibling"} {
		t.Run(kin, func(t *testing.T) {
			t.Parallel()
			old := startCluster(t, 3)
			backup := old.backup()
			if kin != "founded" {
				old.crash(old.all()...)
				old = restored(t, 3, backup)
			}
			if kin == "parent" || kin == "grandparent" {
				backup = old.backup()
			}
			if kin == "grandparent" {
				backup = restored(t, 1, backup).backup()
			}
			old.hasten()
			next := restored(t, 3, backup, 1)
			if kin == "sibling" {
				// Its node 1 finds its successor, but must not stop before that has called.
				old.nodes[1].floor.Store(&floor{Last: store.Position{Term: 1 << 62}})
				old.crash(2, 3)
				old.eventually("node 1 does not lead", func() bool { return !old.nodes[1].report().Leading })
				old.resolve(2, next)
				old.resolve(3, next)
			}
			next.resolve(1, old)
			next.expectToGoOn(1)
		})
	}
}

func TestARestoreWithoutANodeStopsTheOldMajority(t *testing.T) {
	t.Parallel()
	backup := startCluster(t, 1).backup()
	old, next := restored(t, 3, backup), restored(t, 3, backup, 1)
	old.hasten()
	old.resolve(3, next)
	old.expectNoMajority()
	next.put(3, "k", "after")
}

func TestARestoreWithoutANodeIsLaterIfItHasMovedAnother(t *testing.T) {
	earlier, later := store.Seats{{Move: 5, Start: 9}, {Start: 9}, {Start: 9}}, store.Seats{{}, {Move: 6, Start: 1}, {Start: 1}}
	if !movedSince(later, earlier) || movedSince(earlier, later) || movedSince(earlier, earlier) {
		t.Error("the moves are not heeded")
	}
}

// Node 1 of one cluster is stopped first, and is the only one that the other side can reach.
func TestTwoHistoriesThatFindEachOtherAtTheirOwnAddressesBothStop(t *testing.T) {
	t.Parallel()
	backup := startCluster(t, 1).backup()
	one, other := restoredWith(t, func(u *tuning) { u.linger = func() { <-t.Context().Done() } }, 3, backup), restored(t, 3, backup)
	one.crash(2, 3)
	one.resolve(3, other)
	one.expectStop(1, "another ledger")
	other.resolve(1, one)
	other.expectNoMajority()
}
