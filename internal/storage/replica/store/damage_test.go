package store

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"math"
	"math/rand/v2"
	"os"
	"sync/atomic"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/hashicorp/raft"

	"github.com/twinstep/twinstep/internal/testbed/memdisk"
)

const usedEntries = 60

func payload(index uint64) []byte { return bytes.Repeat(fmt.Append(nil, index, " "), 200) }

// usedDisk is that of a node on its own which has just been killed. Both of its
// databases have tables, and the log's last entries are only in the write-ahead log.
func usedDisk(t *testing.T) *memdisk.Disk {
	fs := memdisk.New()
	d := openDisk(t, fs)
	d.Log.SetIdentity(Identity{Node: 1, Nodes: 1, History: "h"})
	for index := uint64(1); index <= usedEntries; index++ {
		check(t, d.Log.StoreLog(&raft.Log{Index: index, Term: 1, Data: payload(index)}))
		check(t, d.State.Update(Position{1, index}, func(w *Writer) { w.Set(fmt.Append(nil, "k", index), payload(index)) }))
		if index%15 == 0 && index < usedEntries {
			check(t, errors.Join(d.State.Flush(), d.Log.db.Flush()))
			d.Log.DropBefore(index - 14)
		}
	}
	return kill(fs)
}

// kill returns a copy of all that has been written, synced or not.
func kill(fs *memdisk.Disk) *memdisk.Disk {
	return fs.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: 100, RNG: rand.New(rand.NewPCG(0, 0))})
}

func contents(t *testing.T, fs vfs.FS, path string) []byte {
	file, err := fs.Open(path)
	check(t, err)
	defer file.Close()
	data, err := io.ReadAll(file)
	check(t, err)
	return data
}

// lost returns the first entry that the disk can give neither from its state nor from its log.
func lost(d *Disk) error {
	for index := uint64(1); index <= usedEntries; index++ {
		var entry raft.Log
		if index <= d.State.Applied().Index {
			entry.Data, _ = d.State.Reader().Get(fmt.Append(nil, "k", index))
		} else if err := d.Log.GetLog(index, &entry); err != nil {
			return fmt.Errorf("entry %d: %w", index, err)
		}
		if !bytes.Equal(entry.Data, payload(index)) {
			return fmt.Errorf("entry %d is wrong", index)
		}
	}
	return nil
}

func TestAFlippedBitInAnyFileIsFoundOrHarmless(t *testing.T) {
	flipsPerFile := 12
	if os.Getenv("TWINSTEP_THOROUGH") == "1" {
		flipsPerFile = 150
	}
	used, quiet := usedDisk(t), slog.New(slog.DiscardHandler)
	var paths []string
	for _, dir := range []string{"data", "data/log", "data/state"} {
		names, err := used.List(dir)
		check(t, err)
		for _, name := range names {
			if info, err := used.Stat(dir + "/" + name); err == nil && !info.IsDir() {
				paths = append(paths, dir+"/"+name)
			}
		}
	}
	for _, path := range paths {
		intact, found, flips := contents(t, used, path), 0, 0
		for at := len(intact) - 1; at >= 0; at -= 1 + len(intact)/flipsPerFile {
			fs, data := kill(used), bytes.Clone(intact)
			data[at] ^= 1 << (at % 8)
			file, err := fs.Create(path, vfs.WriteCategoryUnspecified)
			check(t, err)
			_, err = file.Write(data)
			check(t, errors.Join(err, file.Close()))

			// A failed disk is never closed, so its goroutines are frozen instead.
			var over atomic.Bool
			d, err := Open(errorfs.Wrap(fs, errorfs.InjectorFunc(func(errorfs.Op) error {
				if over.Load() {
					select {}
				}
				return nil
			})), "data", quiet, nil)
			if err == nil {
				if err = d.Scrub(t.Context(), math.Inf(1)); err == nil {
					err = d.Guard(func() error { return Catch(func() error { return lost(d) }) })
				}
				_ = d.Close()
			}
			over.Store(true)
			if flips++; errors.Is(err, ErrDamaged) {
				found++
				if _, err := Open(kill(fs), "data", quiet, nil); !errors.Is(err, ErrMarked) {
					t.Errorf("%s, byte %d: the next start gave %v", path, at, err)
				}
			} else if err != nil {
				t.Errorf("%s, byte %d of %d: %v", path, at, len(intact), err)
			}
		}
		t.Logf("%s: %d of %d flips were found, and the rest changed nothing", path, found, flips)
	}
}

func TestAFlippedBitInTheLastEntryBeforeAPowerCutIsFound(t *testing.T) {
	fs := memdisk.New()
	d := openDisk(t, fs)
	d.Log.SetIdentity(Identity{Node: 1, Nodes: 1, History: "h"})
	for index := uint64(1); index <= 3; index++ {
		check(t, d.Log.StoreLog(&raft.Log{Index: index, Term: 1, Data: payload(index)}))
	}
	fs = fs.CrashClone(vfs.CrashCloneCfg{})
	names, err := fs.List("data/log")
	check(t, err)
	for _, name := range names {
		data := contents(t, fs, "data/log/"+name)
		if at := bytes.Index(data, payload(3)); at >= 0 {
			data[at] ^= 1
			file, err := fs.Create("data/log/"+name, vfs.WriteCategoryUnspecified)
			check(t, err)
			_, err = file.Write(data)
			check(t, errors.Join(err, file.Close()))
		}
	}
	if _, err := Open(fs, "data", slog.New(slog.DiscardHandler), nil); !errors.Is(err, ErrDamaged) {
		t.Errorf("got %v", err)
	}
}

func TestADirectoryThatIsInUseIsNotTakenForDamaged(t *testing.T) {
	fs := vfs.NewMem()
	openDisk(t, fs)
	if _, err := Open(fs, "data", slog.New(slog.DiscardHandler), nil); err == nil || errors.Is(err, ErrDamaged) {
		t.Errorf("got %v", err)
	}
}
