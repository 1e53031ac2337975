package store

import (
	"errors"
	"log/slog"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/hashicorp/raft"

	"github.com/twinstep/twinstep/internal/testbed/long"
	"github.com/twinstep/twinstep/internal/testbed/memdisk"
)

// The disk fills at each write of a start in turn. Each life leaves one more table, so some starts have a compaction to make.
func TestAStartOnAFullDiskSaysSoAndLosesNothing(t *testing.T) {
	long.Test(t)
	fs, quiet := memdisk.New(), slog.New(slog.DiscardHandler)
	open := func(fs vfs.FS, entries uint64) *Disk {
		d, err := Open(fs, "node", quiet, nil)
		check(t, err)
		if last := d.Log.Last().Index; last != entries {
			t.Fatalf("the log ends at %d, and not at %d", last, entries)
		}
		return d
	}
	for life := range uint64(4) {
		d := open(fs, life)
		d.Log.SetIdentity(Identity{History: "ours"})
		d.Log.RaiseTerm(life + 1) // tables are compacted only if their keys overlap
		check(t, d.Log.StoreLog(&raft.Log{Index: life + 1, Term: 1, Data: payload(life)}))
		check(t, d.Close())
		for room := int64(0); ; room++ {
			var writes atomic.Int64
			filling := kill(fs)
			d, err := Open(errorfs.Wrap(filling, errorfs.InjectorFunc(func(op errorfs.Op) error {
				if (op.Kind == errorfs.OpCreate || op.Kind == errorfs.OpFileWrite) && writes.Add(1) > room {
					return syscall.ENOSPC
				}
				return nil
			})), "node", quiet, nil)
			if err == nil {
				_ = d.Close() // which may find the disk full
				break
			} else if errors.Is(err, ErrDamaged) || !strings.Contains(err.Error(), syscall.ENOSPC.Error()) {
				t.Fatalf("with room for %d writes: %v", room, err)
			}
			check(t, open(kill(filling), life+1).Close())
		}
	}
}
