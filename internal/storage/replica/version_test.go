package replica

import (
	"errors"
	"log/slog"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/twinstep/twinstep/internal/protocol/format"
	"github.com/twinstep/twinstep/internal/storage/replica/store"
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
	t.Parallel()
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
}

func TestAnUpgradeIsRefusedWhileEntriesWaitToBeApplied(t *testing.T) {
	t.Parallel()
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
}

func TestNodesOfTwoStateVersionsDoNotTalk(t *testing.T) {
	t.Parallel()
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
