package replica

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"log/slog"
	"math/rand/v2"
	"net"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/twinstep/twinstep/internal/protocol/format"
	"github.com/twinstep/twinstep/internal/storage/replica/store"
	"github.com/twinstep/twinstep/internal/testbed/known"
	"github.com/twinstep/twinstep/internal/testbed/long"
	"github.com/twinstep/twinstep/internal/testbed/memdisk"
)

func (c *testCluster) startStateVersion(stateVersion, number int) error {
	return c.open(number, func(cfg *Config) { cfg.StateVersion = stateVersion })
}

func (c *testCluster) stopCleanly(numbers ...int) {
	for _, number := range numbers {
		n := c.nodes[number]
		n.address.Store(nil)
		if err := n.Close(); err != nil {
			c.Fatal(err)
		}
		n.Replica = nil
	}
}

func TestAfterAnUpgradeNoNodeAppliesAnEntryOfTheStateVersionBefore(t *testing.T) {
	onFakeClock(t, func(t *testing.T) {
		c := startCluster(t, 3)
		c.put(1, "early", "v")
		c.expect("early", "v")
		c.stopCleanly(c.all()...)
		c.wipe(3)
		for _, number := range c.all() {
			if err := c.startStateVersion(1, number); err != nil {
				t.Fatal(err)
			}
		}
		c.settle()
		c.put(3, "late", "v")
		c.expect("early", "v")
		c.expectSnapshotOn(3)

		c.stopCleanly(1)
		if err := c.startStateVersion(0, 1); err == nil || !strings.Contains(err.Error(), "upgrade it") {
			t.Errorf("going back a state version: %v", err)
		}
	})
}

func TestAnUpgradeIsRefusedWhileEntriesWaitToBeApplied(t *testing.T) {
	onFakeClock(t, func(t *testing.T) {
		c := startCluster(t, 1)
		c.put(1, "key", "v")
		c.crash(1)
		if err := c.startStateVersion(1, 1); err == nil || !strings.Contains(err.Error(), "only the version before") {
			t.Fatalf("after a crash: %v", err)
		}
		c.start(1)
		c.settle()
		c.stopCleanly(1)
		if err := c.startStateVersion(1, 1); err != nil {
			t.Fatal(err)
		}
		c.settle()
		c.expect("key", "v")
	})
}

func TestNodesOfTwoStateVersionsDoNotTalk(t *testing.T) {
	onFakeClock(t, func(t *testing.T) {
		c := startCluster(t, 3)
		c.stopCleanly(3)
		if err := c.startStateVersion(1, 3); err != nil {
			t.Fatal(err)
		}
		for _, l := range c.nodes[3].links {
			if _, err := l.report.do(t.Context()); err == nil {
				t.Errorf("node %d answered", l.node)
			}
		}
	})
}

func TestADiskOfAnotherFormatIsRefusedAndLeftAsItIs(t *testing.T) {
	for _, other := range []store.Identity{
		{Cluster: "test", Node: 1, Nodes: 1}, // from before there were versions
		{History: "restored by an early build", Origin: 1},
		{Cluster: "test", Node: 1, Nodes: 1, Format: "999"},
	} {
		cfg := Config{Cluster: "test", Node: 1, Peers: []string{"localhost:0"}, Dir: t.TempDir(), Log: slog.New(slog.DiscardHandler), StateVersion: 1}
		onDisk := func(f func(*store.Log)) {
			disk, err := store.Open(vfs.Default, cfg.Dir, cfg.Log, nil)
			if err != nil {
				t.Fatal(err)
			}
			defer disk.Close()
			f(disk.Log)
		}
		onDisk(func(log *store.Log) { log.SetIdentity(other) })
		if _, err := Open(cfg, nil); !errors.Is(err, format.ErrOtherVersion) {
			t.Errorf("on %+v: %v", other, err)
		}
		onDisk(func(log *store.Log) {
			if log.Identity() != other {
				t.Errorf("%+v has become %+v", other, log.Identity())
			}
		})
	}
}

// leaveAsRelease makes a stopped node's disk pass for one of the first release.
func (c *testCluster) leaveAsRelease(number int) {
	disk, err := store.Open(c.nodes[number].disk, "data", slog.New(slog.DiscardHandler), nil)
	if err != nil {
		c.Fatal(err)
	}
	id := disk.Log.Identity()
	id.Format = format.Data.In(format.Releases[0])
	disk.Log.SetIdentity(id)
	if err := disk.Close(); err != nil {
		c.Fatal(err)
	}
}

// startConverting starts a version that wants the values of a and b in capitals.
func (c *testCluster) startConverting(number int) error {
	return c.open(number, func(cfg *Config) {
		cfg.StateVersion = 1
		cfg.Convert = func(_ format.Numbers, update func(func(Writer)) error) (err error) {
			for _, key := range []string{"k/a", "k/b"} {
				err = errors.Join(err, update(func(w Writer) {
					if value, ok := w.Get([]byte(key)); ok {
						w.Set([]byte(key), bytes.ToUpper(value))
					}
				}))
			}
			return err
		}
	})
}

func TestThePowerMayFailAtAnyWriteOfAnUpgrade(t *testing.T) {
	long.Test(t)
	onFakeClock(t, func(t *testing.T) {
		c := startCluster(t, 1)
		c.put(1, "a", "x")
		c.put(1, "b", "y")
		c.stopCleanly(1)
		c.leaveAsRelease(1)
		var mu sync.Mutex
		var disks []*memdisk.Disk // as a cut before each write would leave it
		n, chance := c.nodes[1], rand.New(rand.NewPCG(1, 1))
		n.fault.Store(new(func(op errorfs.Op) error {
			mu.Lock()
			defer mu.Unlock()
			if op.Kind.ReadOrWrite() == errorfs.OpIsWrite && n.fault.Load() != nil { // a compaction may get here after the last cut
				disks = append(disks, c.copyDisk(1), n.disk.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: 100, RNG: chance}))
			}
			return nil
		}))
		if err := c.startConverting(1); err != nil {
			t.Fatal(err)
		}
		mu.Lock()
		n.fault.Store(nil)
		mu.Unlock()
		c.crash(1)
		stages := map[string]int{}
		for _, n.disk = range append(disks, n.disk) {
			id := store.PeekIdentity(n.disk, "data")
			stages[id.Format+" from "+id.ConvertFrom]++
			if id.Format != format.Data.Version { // the release may still run on it, so it must be as it was
				disk, err := store.Open(n.disk.CrashClone(vfs.CrashCloneCfg{}), "data", slog.New(slog.DiscardHandler), nil)
				if err != nil {
					t.Fatal(err)
				}
				if value, _ := disk.State.Reader().Get([]byte("k/a")); string(value) != "x" || disk.Close() != nil {
					t.Fatalf("the release would find %q", value)
				}
			}
			if err := c.startConverting(1); err != nil {
				t.Fatal(err)
			}
			c.settle()
			c.expect("a", "X")
			c.expect("b", "Y")
			c.crash(1)
		}
		if len(stages) != 3 {
			t.Errorf("the cuts came at these stages: %v", stages)
		}
	})
}

func TestANodeThatLagsOrHasEntriesToApplyRejoinsAnUpgradedCluster(t *testing.T) {
	onFakeClock(t, func(t *testing.T) {
		c := startCluster(t, 5)
		c.put(1, "a", "x")
		c.expect("a", "x")
		c.stopCleanly(5)
		c.settle()
		c.put(1, "b", "y")
		c.expect("b", "y")
		c.crash(4)
		c.settle()
		c.expect("b", "y")
		c.stopCleanly(1, 2, 3)
		for _, number := range c.all() {
			c.leaveAsRelease(number)
			if err := c.startConverting(number); (err != nil) != (number == 4) {
				t.Fatalf("node %d: %v", number, err)
			}
		}
		if id := store.PeekIdentity(c.nodes[4].disk, "data"); id.Format == format.Data.Version {
			t.Errorf("the refusal has left %+v", id)
		}
		c.wipe(4)
		if err := c.startConverting(4); err != nil {
			t.Fatal(err)
		}
		c.settle()
		c.expect("a", "X")
		c.expect("b", "Y")
		c.expectSnapshotOn(5)
	})
}

// awaitUpgrade runs a stopped node up to the point at which it would upgrade its disk.
func (c *testCluster) awaitUpgrade(ctx context.Context, number int) <-chan error {
	n, tuning, listener, done := c.nodes[number], c.tuning, c.listen(), make(chan error, 1)
	tuning.fs, tuning.listen = n.disk, func(string) (net.Listener, error) {
		n.address.Store(new(listener.Addr().String()))
		return listener, nil
	}
	cfg := Config{Node: number, Peers: n.peers, Dir: "data", ServerTLS: testTLS(), ClientTLS: testTLS(), Log: slog.New(slog.DiscardHandler), StateVersion: 1}
	go func() { done <- awaitUpgrade(ctx, cfg, tuning, func([]int) {}) }()
	return done
}

func TestNoNodeUpgradesItsDiskUntilEveryNodeCan(t *testing.T) {
	long.Test(t)
	onFakeClock(t, func(t *testing.T) {
		c := startCluster(t, 3)
		c.put(1, "a", "x")
		c.expect("a", "x")
		c.crash(3)
		c.settle()
		c.expect("a", "x")
		c.stopCleanly(1, 2)
		if err := <-c.awaitUpgrade(t.Context(), 3); err == nil || !strings.Contains(err.Error(), "only the version before") {
			t.Fatalf("the node that was killed: %v", err)
		}
		c.start(3) // with the earlier version, which is no sign that it can
		ctx, cancel := context.WithTimeout(t.Context(), time.Second)
		defer cancel()
		for _, done := range []<-chan error{c.awaitUpgrade(ctx, 1), c.awaitUpgrade(ctx, 2)} {
			if err := <-done; !errors.Is(err, context.DeadlineExceeded) {
				t.Fatalf("a node has not waited: %v", err)
			}
		}
		c.start(1, 2)
		c.settle()
		c.expect("a", "x")
		c.stopCleanly(c.all()...)

		// Each starts as soon as it may, as a real node does.
		waiting := map[int]<-chan error{1: c.awaitUpgrade(t.Context(), 1), 2: c.awaitUpgrade(t.Context(), 2), 3: c.awaitUpgrade(t.Context(), 3)}
		c.eventually("all are upgraded", func() bool {
			for number, done := range waiting {
				select {
				case err := <-done:
					if err = cmp.Or(err, c.startStateVersion(1, number)); err != nil {
						t.Fatal(err)
					}
					delete(waiting, number)
				default:
				}
			}
			return len(waiting) == 0
		})
		c.settle()
		c.expect("a", "x")
	})
}

// A node that went on would open its disk again, meet the locks of its first attempt, and take that for damage.
func TestAnUpgradeOnAFullDiskStopsTheNodeAndLosesNothing(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 3)
	c.put(1, "a", "x")
	c.expect("a", "x")
	c.stopCleanly(c.all()...)
	for _, number := range c.all() {
		n, tuning := c.nodes[number], c.tuning
		tuning.fs = errorfs.Wrap(n.disk, errorfs.InjectorFunc(func(op errorfs.Op) error {
			if op.Kind == errorfs.OpFileWrite {
				return syscall.ENOSPC
			}
			return nil
		}))
		cfg := Config{Node: number, Peers: n.peers, Dir: "data", Log: slog.New(slog.DiscardHandler), StateVersion: 1}
		if err := awaitUpgrade(t.Context(), cfg, tuning, nil); err == nil || !strings.Contains(err.Error(), syscall.ENOSPC.Error()) {
			t.Fatalf("node %d has gone on: %v", number, err)
		}
		if _, err := store.Open(n.disk, "data", cfg.Log, nil); errors.Is(err, store.ErrDamaged) {
			t.Errorf("node %d, opened again: %v", number, err)
		}
	}
}

func TestKnownBugAnUpgradeTakesADiskThatIsStillInUseForAnEmptyOne(t *testing.T) {
	known.Failing(t, "b2-moves-8", "it would upgrade alone")
	c := startCluster(t, 3)
	c.put(1, "a", "x")
	tuning := c.tuning
	tuning.fs = c.nodes[1].disk
	if awaitUpgrade(t.Context(), Config{Node: 1, Peers: c.nodes[1].peers, Dir: "data", StateVersion: 1}, tuning, nil) == nil {
		t.Error("it would upgrade alone, once the earlier version has ended")
	}
}
