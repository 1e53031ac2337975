package replica

import (
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/twinstep/twinstep/internal/storage/replica/store"
	"github.com/twinstep/twinstep/internal/testbed/long"
)

// rot flips a bit in a table of a running node's state. Nothing reads that table, so
// only a scrub can find it. It returns once the node has, and has been shut down.
func (c *testCluster) rot(number int) {
	c.Helper()
	n := c.nodes[number]
	if err := n.Replica.disk.State.Flush(); err != nil {
		c.Fatal(err)
	}
	names, _ := n.disk.List("data/state")
	for _, name := range slices.DeleteFunc(names, func(name string) bool { return !strings.HasSuffix(name, ".sst") }) {
		file, err := n.disk.OpenReadWrite("data/state/"+name, vfs.WriteCategoryUnspecified)
		if err != nil {
			c.Fatal(err)
		}
		data, _ := io.ReadAll(file)
		if _, err := file.WriteAt([]byte{data[10] ^ 1}, 10); errors.Join(err, file.Sync(), file.Close()) != nil {
			c.Fatal("cannot damage", name)
		}
	}
	r := n.Replica
	r.background.Go(func() { r.scrub(0) })
	c.eventually("the node finds the damage", func() bool { return errors.Is(n.Err(), store.ErrDamaged) })
	c.crash(number)
}

func (c *testCluster) keepsDamagedCopy(number int) bool {
	_, err := c.nodes[number].disk.Stat(store.AsideDir("data"))
	return err == nil
}

func TestANodeFindsDamageThatNobodyReadsAndRebuildsFromTheOthers(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 3)
	for round := range 3 { // so that every original copy is gone
		c.put(1, fmt.Sprint("k", round), "kept")
		c.expect("k0", "kept")
		c.rot(round + 1)
		c.start(round + 1)
		c.settle()
		if !c.nodes[round+1].Status().Rebuilt {
			t.Error("the node does not say that it was rebuilt")
		}
		c.eventually("the damaged copy is deleted", func() bool { return !c.keepsDamagedCopy(round + 1) })
	}
	c.expect("k0", "kept")
}

func TestADamagedNodeTakesNoPartUntilTheOthersHaveALeader(t *testing.T) {
	long.Test(t)
	t.Parallel()
	c := startCluster(t, 3)
	c.put(1, "k", "kept")
	c.expect("k", "kept")
	c.rot(1)
	// Both others answer node 1, but cannot hear each other.
	c.nodes[2].cutFrom[3].Store(true)
	c.nodes[3].cutFrom[2].Store(true)
	c.eventually("nobody leads", func() bool { return c.nodes[2].Status().Leader == 0 && c.nodes[3].Status().Leader == 0 })
	c.start(1)
	c.eventually("node 1 says why it waits", func() bool { return strings.Contains(c.nodes[1].Status().Because, "damaged") })
	time.Sleep(3 * c.tuning.silence)
	if c.nodes[1].report().Voting || !c.keepsDamagedCopy(1) {
		t.Fatal("node 1 votes, or has deleted its old disk")
	}
	c.isolate(2, false)
	c.settle()
	c.expect("k", "kept")
}

func TestWhenAMajorityAreDamagedTheyWaitAndKeepTheirFiles(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 3)
	c.put(1, "k", "kept")
	c.expect("k", "kept")
	c.rot(1)
	c.rot(2)
	c.start(1, 2)
	c.eventually("node 1 says why it waits", func() bool { return strings.Contains(c.nodes[1].Status().Because, "a majority have lost") })
	if !c.keepsDamagedCopy(1) || !c.keepsDamagedCopy(2) {
		t.Fatal("a damaged copy is gone")
	}
	c.crash(c.all()...)
	c.startWithOverride([]int{1, 2}, c.all()...)
	c.settle()
	c.expect("k", "kept")
}

func TestADamagedNodeOnItsOwnSaysWhatToDo(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1)
	c.put(1, "k", "kept")
	c.rot(1)
	if err := c.open(1, func(*Config) {}); !errors.Is(err, ErrBeyondRepair) || !strings.Contains(err.Error(), "restore a backup") || c.keepsDamagedCopy(1) {
		t.Errorf("got %v", err)
	}
}
