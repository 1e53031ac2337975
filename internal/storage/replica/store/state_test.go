package store

import (
	"bytes"
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"slices"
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

func openDisk(t *testing.T, fs vfs.FS) *Disk {
	t.Helper()
	d, err := Open(fs, "data", slog.New(slog.DiscardHandler), nil)
	check(t, err)
	t.Cleanup(func() { _ = d.Close() })
	return d
}

func check(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func keysOf(r *Reader, from, to string) (keys []string) {
	for key := range r.Scan([]byte(from), []byte(to)) {
		keys = append(keys, string(key))
	}
	return keys
}

func TestAWriterReadsItsOwnWritesAndOnlyTheMachinesKeys(t *testing.T) {
	d := openDisk(t, vfs.NewMem())
	check(t, d.State.Update(Position{1, 1}, func(w *Writer) {
		for _, key := range []string{" ", "a", "b", "c", "~"} {
			w.Set([]byte(key), nil)
		}
	}))
	check(t, d.State.Update(Position{1, 2}, func(w *Writer) {
		w.DeleteRange([]byte("a"), []byte("c"))
		w.Set([]byte("b"), nil)
		if got := keysOf(&w.Reader, "", ""); !slices.Equal(got, []string{" ", "b", "c", "~"}) {
			t.Errorf("scanned %q", got)
		}
		if got := keysOf(&w.Reader, "c", "b"); got != nil {
			t.Errorf("scanned %q in an empty range", got)
		}
	}))
}

func TestAReadErrorNeverLooksLikeAnAbsentKey(t *testing.T) {
	var broken atomic.Bool
	d := openDisk(t, errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(op errorfs.Op) error {
		if broken.Load() && strings.HasSuffix(op.Path, ".sst") {
			return syscall.EIO
		}
		return nil
	})))
	check(t, d.State.Update(Position{1, 1}, func(w *Writer) { w.Set([]byte("k"), []byte("v")) }))
	check(t, d.State.Flush())
	broken.Store(true)
	for _, read := range []func(){
		func() { d.State.Reader().Get([]byte("k")) },
		func() { keysOf(d.State.Reader(), "", "") },
	} {
		if err := Catch(func() error { read(); return nil }); !errors.Is(err, syscall.EIO) || d.Err() == nil {
			t.Errorf("got %v, and the disk reports %v", err, d.Err())
		}
	}
}

func TestAnImageOfSeveralTablesReplacesEverythingAndSurvivesLosingPower(t *testing.T) {
	long.Test(t)
	fs := memdisk.New()
	from, to := openDisk(t, vfs.NewMem()), openDisk(t, fs)
	value := make([]byte, tableBytes/16)
	rand.Read(value)
	var want []string
	for i := range uint64(18) {
		key := fmt.Sprintf("k%02d", i)
		want = append(want, key)
		check(t, from.State.Update(Position{2, 100 + i}, func(w *Writer) { w.Set([]byte(key), value) }))
		check(t, to.Log.StoreLog(&raft.Log{Term: 1, Index: 1 + i}))
		check(t, to.State.Update(Position{1, 1 + i}, func(w *Writer) { w.Set([]byte(key+" stale"), nil) }))
	}
	image, err := from.State.Image()
	check(t, err)
	defer image.Close()
	in, out := io.Pipe()
	go func() { out.CloseWithError(image.Stream(t.Context(), out)) }()
	to.Log.SetIdentity(Identity{History: "joined"})
	staged, err := to.State.Stage(in)
	check(t, err)
	if len(staged.paths) < 2 {
		t.Fatalf("it fits in %d table", len(staged.paths))
	}
	check(t, staged.Install())

	after := openDisk(t, fs.CrashClone(vfs.CrashCloneCfg{}))
	if got := keysOf(after.State.Reader(), "", ""); !slices.Equal(got, want) {
		t.Errorf("holds %q", got)
	}
	if got, _ := after.State.Reader().Get([]byte("k17")); !bytes.Equal(got, value) {
		t.Error("a value changed")
	}
	if after.State.Applied() != image.Applied || after.Log.Last() != image.Applied {
		t.Errorf("the state is at %v and the log at %v, want %v", after.State.Applied(), after.Log.Last(), image.Applied)
	}
}

func TestAligningKeepsOnlyALogThatPassesThroughTheState(t *testing.T) {
	for applied, want := range map[Position]Position{
		{1, 2}: {1, 3}, // the tail may have been acknowledged
		{2, 2}: {2, 2},
		{2, 9}: {2, 9},
	} {
		d := openDisk(t, vfs.NewMem())
		check(t, d.Log.StoreLogs([]*raft.Log{{Term: 1, Index: 1}, {Term: 1, Index: 2}, {Term: 1, Index: 3}}))
		check(t, d.Log.Align(applied))
		if got := d.Log.Last(); got != want {
			t.Errorf("aligned to %v, the log ends at %v, want %v", applied, got, want)
		}
	}
}
