package folder

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/twinstep/twinstep/internal/protocol/chunk"
)

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

func inputs(store chunk.Store, files map[string]string, dirs ...string) chunk.Digest {
	refs := map[string]chunk.Ref{}
	for name, text := range files {
		refs[name] = must(chunk.SaveBytes(store, []byte(text), true))
	}
	return must(Build(store, refs, dirs))
}

func read(f *Folder, name string) string {
	data := make([]byte, 100)
	n, err := f.ReadAt(name, data, 0)
	if err != nil {
		return err.Error()
	}
	return string(data[:n])
}

func outputs(f *Folder) (found map[string]string, err error) {
	found = map[string]string{}
	return found, f.EachOutput(func(name string, _ uint64, contents io.Reader) error {
		data, err := io.ReadAll(contents)
		found[name] = string(data)
		return err
	})
}

func TestLaterMountsHideEarlierOnesAndOnlyChangesAreOutput(t *testing.T) {
	store := chunk.Map{}
	common := inputs(store, map[string]string{"data": "common", "grid/x": "x", "grid/y": "y", "old": "old", "log": "one"}, "empty")
	night := inputs(store, map[string]string{"end/restart": "restart", "series": "series"})
	f := New(store, []Mount{{".", common, ".", 0, 0}, {"data", night, "series", 0, 0}, {"in/last", night, "end", 0, 0}}, 1<<20)
	for name, want := range map[string]string{
		"data": "series", "grid/x": "x", "in/last/restart": "restart", "series": string(ErrNotExist), "in": string(ErrIsDir), "../data": string(ErrBadName),
	} {
		if got := read(f, name); got != want {
			t.Errorf("%s is %q, not %q", name, got, want)
		}
	}
	err := errors.Join(f.WriteAt("log", []byte(" two"), 3), f.Rename("old", "empty/new"), f.Remove("grid/y"), f.Create("/tmp/scratch"))
	if got := must(outputs(f)); err != nil || !maps.Equal(got, map[string]string{"log": "one two", "empty/new": "old"}) {
		t.Errorf("the outputs are %v: %v", got, err)
	}
	for dir, want := range map[string]string{".": "data empty grid in log", "grid": "x", "in": "last", "in/last": "restart"} {
		if got := strings.Join(must(f.List(dir)), " "); got != want {
			t.Errorf("%s lists %q, not %q", dir, got, want)
		}
	}
	for want, err := range map[Error]error{
		ErrNotEmpty: f.Remove("grid"), ErrExist: f.Mkdir("log"), ErrIsDir: f.Create("grid"), ErrNotDir: f.Create("log/x"),
		ErrNotExist: f.Create("nowhere/x"), ErrBadName: f.Create("two\nlines"),
	} {
		if err != want {
			t.Errorf("got %v in place of: %v", err, want)
		}
	}
}

// One folder moves to a fresh instance at random, and its twin never does.
func TestAFolderActsTheSameWhereverItIsSavedAndRestored(t *testing.T) {
	r, store, model := rand.New(rand.NewPCG(3, 4)), chunk.Map{}, map[string]string{}
	moving, twin := New(store, nil, 1<<20), New(chunk.Map{}, nil, 1<<20)
	for i := range 5000 {
		name, other, kind := fmt.Sprint("f", r.IntN(900)), fmt.Sprint("f", r.IntN(900)), r.IntN(6)
		text, exists := model[name]
		for _, f := range []*Folder{moving, twin} {
			var err error
			switch {
			case !exists:
				err = f.Create(name)
			case kind == 0:
				err = f.Remove(name)
			case kind == 1:
				err = f.Rename(name, other)
			case kind == 2:
				err = f.Truncate(name, uint64(len(text)/2))
			default:
				err = f.WriteAt(name, fmt.Append(nil, i), uint64(len(text)))
			}
			must(0, err)
		}
		switch delete(model, name); {
		case !exists:
			model[name] = ""
		case kind == 1:
			model[other] = text
		case kind == 2:
			model[name] = text[:len(text)/2]
		case kind > 2:
			model[name] = fmt.Sprint(text, i)
		}
		if r.IntN(10) == 0 {
			state := must(moving.Save(true))
			moving = New(store, nil, 1<<20)
			if must(0, moving.Restore(state)); !bytes.Equal(state, must(twin.Save(false))) || moving.Fingerprint() != twin.Fingerprint() {
				t.Fatalf("the two differ after %d changes", i)
			}
		}
	}
	if !maps.Equal(must(outputs(moving)), model) || !slices.Equal(must(moving.List(".")), slices.Sorted(maps.Keys(model))) {
		t.Error("it does not hold what was written")
	}
}

func TestFilesStayWithinTheirLimitAndOutOfMemory(t *testing.T) {
	const limit = 2 * maxHeldBytes
	store := chunk.Map{}
	f := New(store, nil, limit)
	data := make([]byte, limit)
	rand.NewChaCha8([32]byte{}).Read(data)
	if err := errors.Join(f.Create("a"), f.WriteAt("a", data, 0)); err != nil || len(store) < maxHeldBytes/chunk.MaxBytes {
		t.Fatalf("%d chunks have left memory: %v", len(store), err)
	}
	if err := errors.Join(f.Remove("a"), f.Create("/b"), f.Truncate("/b", limit)); err != nil {
		t.Fatalf("a file that was removed still counts: %v", err)
	}
	for _, offset := range []uint64{limit, 1<<64 - 1} {
		f := New(store, nil, limit)
		err := errors.Join(f.Create("a"), f.WriteAt("a", []byte{1}, offset))
		if _, shown := errors.AsType[Error](err); err == nil || shown {
			t.Errorf("a write at %d gives %v", offset, err)
		}
	}
}

// forged returns bytes of the fuzzer's choice for any digest. A cheat can make any
// tree that has no cycle, so this is worse.
type forged struct {
	chunk.Map
	chunks [][]byte
}

func (s forged) Get(d chunk.Digest) ([]byte, error) { return s.chunks[int(d[0])%len(s.chunks)], nil }

func FuzzHostileStatesEndInErrors(f *testing.F) {
	ref := chunk.Ref{Size: 9 << 20, Root: chunk.Digest{2}}
	f.Add(append([]byte{branchTag}, bytes.Repeat([]byte{3}, branches*len(empty))...), []byte{}, []byte{})
	f.Add(ref.Append([]byte{listTag, byte(file), 1, 0, 'a'}), []byte{listTag}, bytes.Repeat([]byte{2}, 64))
	f.Fuzz(func(t *testing.T, a, b, c []byte) {
		folder := New(forged{chunk.Map{}, [][]byte{a, b, c}}, nil, 16<<20)
		must(0, folder.Restore(append([]byte{3}, make([]byte, StateBytes-1)...)))
		folder.EachOutput(func(name string, _ uint64, contents io.Reader) error {
			if !ValidName(name) {
				t.Errorf("an output is named %q", name)
			}
			return Read(name, 0, contents)
		})
		read(folder, "a")
		if folder.WriteAt("a", c, 70000) == nil && folder.Truncate("a", 100) == nil && folder.Rename("a", "b") == nil {
			folder.Save(true)
		}
	})
}

func TestTheStateSaysWhichInputsTheJobHasUsed(t *testing.T) {
	store := chunk.Map{}
	root := inputs(store, map[string]string{"restart": "yesterday"})
	var mounts []Mount
	for _, name := range []string{"read", "moved", "added-to", "looked-up", "replaced", "emptied", "removed"} {
		mounts = append(mounts, Mount{Name: name, Root: root, From: "restart"})
	}
	f := New(store, mounts, 1<<20)
	must(f.Stat("looked-up"))
	must(0, errors.Join(f.Rename("moved", "new"), f.WriteAt("added-to", []byte("!"), 9), f.Create("replaced"), f.Truncate("emptied", 0), f.Remove("removed")))
	for _, name := range []string{"read", "new", "replaced", "emptied"} {
		read(f, name)
	}
	restored := New(store, mounts, 1<<20)
	if must(0, restored.Restore(must(f.Save(true)))); restored.MountsRead() != 0b111 {
		t.Errorf("got %b", restored.MountsRead())
	}
}

func TestAnInputCountsAsUsedOnlyIfWhatItHeldIsRead(t *testing.T) {
	store := chunk.Map{}
	mounts := []Mount{{Name: ".", Root: inputs(store, map[string]string{"restart": "yesterday"}), From: "."}}
	write := func(text string, offset uint64) func(*Folder) error {
		return func(f *Folder) error { return f.WriteAt("restart", []byte(text), offset) }
	}
	for name, c := range map[string]struct {
		change     func(*Folder) error
		thenRead   string
		holdsOlder bool
	}{
		"written over":       {write("a long new day", 0), "restart", false},
		"written and cut":    {func(f *Folder) error { return errors.Join(write("new", 0)(f), f.Truncate("restart", 3)) }, "restart", false},
		"written backwards":  {func(f *Folder) error { return errors.Join(write("later", 4)(f), write("much", 0)(f)) }, "restart", false},
		"given a new tail":   {write("Y", 8), "restart", true},
		"given a new middle": {write("Y", 4), "restart", true},
		"given a new head":   {write("Y", 0), "restart", true},
		"added to":           {write("!", 9), "restart", true},
		"touched":            {func(f *Folder) error { return f.SetTime("restart", 5) }, "restart", true},
		"moved":              {func(f *Folder) error { return f.Rename("restart", "old") }, "old", true},
	} {
		f, restored := New(store, mounts, 1<<20), New(store, mounts, 1<<20)
		if must(0, c.change(f)); f.MountsRead() != 0 {
			t.Errorf("a file that was only %s counts as read", name)
		}
		must(0, restored.Restore(must(f.Save(true))))
		if read(restored, c.thenRead); (restored.MountsRead() == 1) != c.holdsOlder {
			t.Errorf("a file that was %s and then read gives %b", name, restored.MountsRead())
		}
	}
}

func TestAnEmptyFileThatWasTakenAloneIsUsedByAnyChange(t *testing.T) {
	store := chunk.Map{}
	root := inputs(store, map[string]string{"empty": "", "restart": "yesterday"})
	f := New(store, []Mount{
		{Name: "log", Root: root, From: "empty"}, {Name: "flag", Root: root, From: "empty"},
		{Name: "all", Root: root, From: "."}, {Name: "restart", Root: root, From: "restart"},
	}, 1<<20)
	write := func(name string, offset uint64) error { return f.WriteAt(name, []byte("today"), offset) }
	must(0, errors.Join(write("log", 0), f.Rename("flag", "old"), write("all/empty", 0), write("restart", 4), write("restart", 4)))
	if f.MountsRead() != 0b11 {
		t.Errorf("got %b", f.MountsRead())
	}
}
