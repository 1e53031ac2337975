package store

import (
	"errors"
	"log/slog"
	"slices"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/hashicorp/raft"

	"github.com/twinstep/twinstep/internal/testbed/memdisk"
)

func TestALogThatHasLostWritesFromItsMiddleIsDamaged(t *testing.T) {
	quiet := slog.New(slog.DiscardHandler)
	for _, c := range []struct{ overruled, upgraded bool }{{false, false}, {true, false}, {true, true}} {
		fs := memdisk.New()
		d := openDisk(t, fs)
		restart := func() { fs = kill(fs); d = openDisk(t, fs) } // which moves the write-ahead log into a table
		add := func(term, from, to uint64) {
			for index := from; index <= to; index++ {
				check(t, d.Log.StoreLog(&raft.Log{Index: index, Term: term, Data: payload(index)}))
			}
		}
		d.Log.SetIdentity(Identity{Node: 1, Nodes: 3, History: "h"})
		if add(1, 1, 3); c.overruled {
			add(1, 4, 9)
		}
		if c.upgraded {
			check(t, d.Log.db.DeleteRange([]byte("d"), []byte("e"), pebble.Sync))
		}
		if restart(); c.overruled {
			check(t, d.Log.DeleteRange(4, 9))
		}
		add(2, 4, 6)
		damaged := kill(fs)
		restart()
		add(2, 7, 7)

		// This is what Pebble sees once it has dropped the record of the last table: the tables from before, and the later write-ahead log.
		for _, path := range writeAheadLogs(t, damaged) {
			check(t, damaged.Remove(path))
		}
		fs = kill(fs)
		newest := slices.Max(writeAheadLogs(t, fs))
		check(t, vfs.CopyAcrossFS(fs, newest, damaged, newest))
		if _, err := Open(damaged, "data", quiet, nil); !errors.Is(err, ErrDamaged) {
			t.Errorf("%+v: got %v", c, err)
		}
	}
}

func writeAheadLogs(t *testing.T, fs vfs.FS) (paths []string) {
	names, err := fs.List("data/log")
	check(t, err)
	for _, name := range names {
		if strings.HasSuffix(name, ".log") {
			paths = append(paths, "data/log/"+name)
		}
	}
	return paths
}
