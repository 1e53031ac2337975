package replica

import (
	"bytes"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
)

// aWhile is how long a test watches for something that must not happen.
const aWhile = 1500 * time.Millisecond

func TestEveryNodeTakesWritesAndSurvivesLosingPowerTogether(t *testing.T) {
	t.Parallel()
	for _, size := range []int{1, 3, 5, 7} {
		t.Run(fmt.Sprint(size, " nodes"), func(t *testing.T) {
			onFakeClock(t, func(t *testing.T) {
				c := startCluster(t, size)
				for _, number := range c.all() {
					c.put(number, "last", fmt.Sprint(number))
					if got := read(c.nodes[number].Replica, "last"); got != fmt.Sprint(number) {
						t.Fatalf("node %d confirmed a write before applying it: it reads %q", number, got)
					}
				}
				c.crash(c.all()...)
				c.start(c.all()...)
				c.expect("last", fmt.Sprint(size))
			})
		})
	}
}

func TestEachProposerGetsItsOwnResult(t *testing.T) {
	onFakeClock(t, func(t *testing.T) {
		c := startCluster(t, 3)
		var proposers sync.WaitGroup
		for i := range 200 {
			proposers.Go(func() {
				number, key := 1+i%3, fmt.Sprint(i)
				c.put(number, key, "first of "+key)
				previous, err := c.nodes[number].Propose(c.within(timeout), []byte(key+"=second"))
				if err == nil && string(previous) != "first of "+key {
					t.Errorf("proposer %d got the result %q", i, previous)
				}
			})
		}
		proposers.Wait()
		c.expect("absent", "")
	})
}

func TestProposalsAreTakenUpToTheLimit(t *testing.T) {
	onFakeClock(t, func(t *testing.T) {
		c := startCluster(t, 3)
		follower, value := c.others(c.settle())[0], strings.Repeat("v", MaxProposalBytes-len("k="))
		c.put(follower, "k", value)
		if _, err := c.nodes[follower].Propose(t.Context(), make([]byte, MaxProposalBytes+1)); !errors.Is(err, ErrTooLarge) {
			t.Fatalf("got %v, want ErrTooLarge", err)
		}
		c.expect("k", value)
	})
}

func TestBrowseSeesOneMomentAndHoldsNothingUp(t *testing.T) {
	onFakeClock(t, func(t *testing.T) {
		c := startCluster(t, 1)
		c.put(1, "k", "before")
		err := c.nodes[1].Browse(func(keys Reader) error {
			c.put(1, "k", "after")
			if value, _ := keys.Get([]byte("k/k")); string(value) != "before" {
				return fmt.Errorf("saw %q", value)
			}
			return nil
		})
		if err != nil {
			t.Fatal(err)
		}
	})
}

func TestAnotherNodesDiskIsRefused(t *testing.T) {
	onFakeClock(t, func(t *testing.T) {
		c := startCluster(t, 3)
		c.crash(c.all()...)
		for want, adjust := range map[string]func(*Config){
			"belongs to node 1, not node 2": func(cfg *Config) { cfg.Node = 2 },
			"cannot shrink":                 func(cfg *Config) { cfg.Peers = cfg.Peers[:1] },
			"belongs to another cluster":    func(cfg *Config) { cfg.Cluster = "other" },
		} {
			if err := c.open(1, adjust); err == nil || !strings.Contains(err.Error(), want) {
				t.Errorf("got %v, want %q", err, want)
			}
		}
	})
}

func (c *testCluster) expectStop(number int, reason string) {
	c.Helper()
	n := c.nodes[number]
	c.eventually("the node stops", func() bool { return n.Err() != nil })
	if !strings.Contains(n.Err().Error(), reason) {
		c.Fatalf("node %d stopped with %q, want %q", number, n.Err(), reason)
	}
}

var syncOps = []errorfs.OpKind{errorfs.OpFileSync, errorfs.OpFileSyncData, errorfs.OpFileSyncTo}

func (c *testCluster) breakDisk(number int, under string, kinds []errorfs.OpKind, err error) {
	c.nodes[number].fault.Store(new(func(op errorfs.Op) error {
		if slices.Contains(kinds, op.Kind) && strings.Contains(op.Path, under) {
			return err
		}
		return nil
	}))
}

func TestAFailedFsyncStopsTheNodeAndAcknowledgesNothing(t *testing.T) {
	t.Parallel()
	for _, role := range []string{"leader", "follower"} {
		t.Run(role, func(t *testing.T) {
			t.Parallel()
			c := startCluster(t, 3)
			c.put(1, "k", "durable")
			leader := c.settle()
			broken, spare := leader, c.others(leader)[0]
			if role == "follower" {
				broken = c.others(leader)[1]
			}
			c.crash(spare) // so that a majority needs the broken disk
			c.breakDisk(broken, "log", syncOps, syscall.EIO)
			if _, err := c.nodes[leader].Propose(c.within(aWhile), []byte("other=lost")); err == nil {
				t.Fatal("a write was confirmed that only one disk holds")
			}
			c.expectStop(broken, syscall.EIO.Error())

			c.crash(broken)
			c.nodes[broken].fault.Store(nil)
			c.start(broken, spare)
			c.expect("k", "durable")
		})
	}
}

func TestAFullDiskStopsTheNodeAndLosesNothing(t *testing.T) {
	t.Parallel()
	for _, under := range []string{"log", "state"} {
		t.Run(under, func(t *testing.T) {
			t.Parallel()
			c := newCluster(t, 1)
			c.tuning.windowEntries = 8
			c.start(1)
			c.put(1, "0", "v")
			c.breakDisk(1, under, []errorfs.OpKind{errorfs.OpCreate, errorfs.OpFileWrite}, syscall.ENOSPC)
			confirmed := 0
			for ctx := c.within(timeout); ; confirmed++ {
				if _, err := c.nodes[1].Propose(ctx, fmt.Appendf(nil, "%d=v", confirmed+1)); err != nil {
					break
				}
			}
			c.expectStop(1, "is the disk full")

			c.crash(1)
			c.nodes[1].fault.Store(nil)
			c.start(1)
			c.expect("0", "v")
			c.expect(fmt.Sprint(confirmed), "v")
		})
	}
}

func TestABackupFoundsANewClusterThatOldDisksCannotJoin(t *testing.T) {
	onFakeClock(t, func(t *testing.T) {
		c := startCluster(t, 3)
		c.put(1, "k", "backed up")
		var backup bytes.Buffer
		if err := c.nodes[2].Backup(c.within(timeout), &backup, func(Reader) error { return nil }); err != nil {
			t.Fatal(err)
		}
		c.put(1, "k", "too late")
		c.crash(c.all()...)
		oldDisk := c.copyDisk(1)

		c.wipe(c.all()...)
		if err := restore(c.nodes[3].disk, "data", 0, &backup); err != nil {
			t.Fatal(err)
		}
		c.start(c.all()...)
		c.expect("k", "backed up")
		c.put(2, "k", "new")

		c.crash(1)
		c.nodes[1].disk = oldDisk
		c.start(1)
		c.expectStop(1, "belongs to another cluster")
		c.crash(1)
		c.wipe(1)
		c.start(1)
		c.expect("k", "new")
	})
}

func TestARestoredDiskAmongOldOnesWaitsForThemToBeEmptied(t *testing.T) {
	onFakeClock(t, func(t *testing.T) {
		c := startCluster(t, 3)
		c.put(1, "k", "backed up")
		var backup bytes.Buffer
		if err := c.nodes[2].Backup(c.within(timeout), &backup, func(Reader) error { return nil }); err != nil {
			t.Fatal(err)
		}
		c.put(1, "k", "too late")
		for _, node := range c.all() {
			if err := c.nodes[node].Sync(c.within(timeout)); err != nil {
				t.Fatal(err)
			}
		}
		c.crash(c.all()...)
		c.wipe(1)
		if err := restore(c.nodes[1].disk, "data", 0, &backup); err != nil {
			t.Fatal(err)
		}
		c.start(2, 3)
		c.start(1)
		for _, node := range c.all() {
			c.eventually("every node names the restored one", func() bool {
				return strings.HasPrefix(c.nodes[node].Status().Because, "node 1 holds a restored backup")
			})
		}

		c.crash(2, 3)
		c.wipe(2, 3)
		c.start(2, 3)
		c.expect("k", "backed up")
	})
}

func TestRestoreRefusesDamageAndNeverOverwrites(t *testing.T) {
	onFakeClock(t, func(t *testing.T) {
		c := startCluster(t, 1)
		c.put(1, "k", "v")
		var backup bytes.Buffer
		if err := c.nodes[1].Backup(c.within(timeout), &backup, func(Reader) error { return nil }); err != nil {
			t.Fatal(err)
		}
		c.crash(1)
		disk, whole := c.nodes[1].disk, backup.Bytes()
		if restore(disk, "data", 0, bytes.NewReader(whole)) == nil {
			t.Error("restored over a node's data")
		}
		flipped := bytes.Replace(whole, []byte("k/k"), []byte("k/j"), 1)
		for _, damaged := range [][]byte{nil, whole[:len(whole)/2], whole[:len(whole)-1], flipped} {
			if restore(disk, "new", 0, bytes.NewReader(damaged)) == nil {
				t.Errorf("restored %q", damaged)
			}
		}
		if err := restore(disk, "new", 0, bytes.NewReader(whole)); err != nil {
			t.Errorf("the failed attempts left something behind: %v", err)
		}
	})
}

func TestAViewOfAFailedDiskSaysSoBeforeItPanics(t *testing.T) {
	c := newCluster(t, 1)
	var told []error
	if err := c.open(1, func(cfg *Config) { cfg.OnFailedView = func(err error) { told = append(told, err) } }); err != nil {
		t.Fatal(err)
	}
	c.put(1, "k", "v")
	r := c.nodes[1].Replica
	for _, unreadable := range []error{syscall.EIO, ErrClosed} {
		r.applying.Lock()
		r.unreadable = unreadable // as an entry leaves it, if a read fails halfway
		r.applying.Unlock()
		for _, view := range []func(){func() { r.View(func(Reader) {}) }, func() { r.ViewInParts(func(Reader, func()) {}) }} {
			func() {
				defer func() { _ = recover() }()
				view()
				t.Error("a torn state was shown")
			}()
		}
	}
	if !slices.Equal(told, []error{syscall.EIO, syscall.EIO}) {
		t.Errorf("it has said %v", told)
	}
}
