package folder

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"runtime"
	"strings"
	"testing"
	"time"

	"github.com/twinstep/twinstep/internal/protocol/chunk"
	"github.com/twinstep/twinstep/internal/testbed/long"
)

// repeated returns an index of 35 KB that names one full bucket 2,048 times. Its
// names are as long and as deep as names can be.
func repeated(store chunk.Map, variant int) chunk.Digest {
	data := []byte{listTag}
	for i := range maxBucketEntries {
		name := fmt.Sprintf("%s%02d%02d", strings.Repeat("a/", (maxNameBytes-4)/2), variant, i)
		data = binary.LittleEndian.AppendUint16(append(data, byte(file)), uint16(len(name)))
		data = chunk.Ref{}.Append(append(data, name...))
	}
	for _, copies := range []int{branches, branches, branches / 2} {
		digest := chunk.Sum(data)
		store[digest] = data
		data = append([]byte{branchTag}, bytes.Repeat(digest[:], copies)...)
		data = append(data, bytes.Repeat(empty[:], branches-copies)...)
	}
	store[chunk.Sum(data)] = data
	return chunk.Sum(data)
}

// Nothing can interrupt one system call, so a listing that hangs would hang the referee.
func TestAHostileStateCannotHangAListing(t *testing.T) {
	store := chunk.Map{}
	f, root := New(store, nil, 0), repeated(store, 0)
	must(0, f.Restore(append(root[:], make([]byte, StateBytes-len(root))...)))
	done := make(chan error)
	go func() {
		_, err := f.List(".")
		done <- err
	}()
	select {
	case err := <-done:
		must(0, err)
	case <-time.After(30 * time.Second):
		t.Fatal("it is still listing")
	}
}

func TestSmallInputsCannotFillMemoryWithNames(t *testing.T) {
	long.Test(t)
	store := chunk.Map{}
	var mounts []Mount
	for variant := range 4 {
		mounts = append(mounts, Mount{".", repeated(store, variant), ".", 0, 0})
	}
	f := New(store, mounts, 0)
	if _, err := f.List("."); !errors.Is(err, chunk.ErrMalformed) {
		t.Errorf("the error is %v", err)
	}
	expectHeapBelow(t, f, 128<<20)

	same := New(store, []Mount{{"x", mounts[0].Root, ".", 0, 0}, {"y", mounts[0].Root, ".", 0, 0}}, 0)
	if names, err := same.List("."); len(names) != 2 {
		t.Errorf("an input that is mounted twice lists %q: %v", names, err)
	}
}

func TestSparseFilesCannotFillMemoryWithTheirTrees(t *testing.T) {
	f := New(chunk.Map{}, nil, chunk.MaxArrayBytes)
	for i := range 10_000 {
		must(0, errors.Join(f.Create(fmt.Sprint(i)), f.WriteAt(fmt.Sprint(i), []byte{1}, 127*chunk.MaxBytes)))
	}
	expectHeapBelow(t, f, 2*maxHeldBytes)
}

func expectHeapBelow(t *testing.T, f *Folder, limit uint64) {
	t.Helper()
	var memory runtime.MemStats
	runtime.GC()
	if runtime.ReadMemStats(&memory); memory.HeapAlloc > limit {
		t.Errorf("the heap has %d MiB", memory.HeapAlloc>>20)
	}
	runtime.KeepAlive(f)
}

// A receipt lists an input with EachInput, and a job finds its files by name. A submitter must not make the two differ.
func TestAnInputThatListsOtherFilesThanAJobFindsIsRefused(t *testing.T) {
	store := chunk.Map{}
	put := func(data []byte) chunk.Digest {
		store[chunk.Sum(data)] = data
		return chunk.Sum(data)
	}
	list := func(k kind, name string) chunk.Digest {
		data := binary.LittleEndian.AppendUint16([]byte{listTag, byte(k)}, uint16(len(name)))
		return put(chunk.Ref{}.Append(append(data, name...)))
	}
	misplaced, decoy := make([]byte, 1+branches*len(empty)), list(file, "table")
	misplaced[0] = branchTag
	copy(misplaced[1+(digit(chunk.Sum([]byte("table")), 0)+1)%branches*len(empty):], decoy[:])
	for what, root := range map[string]chunk.Digest{
		"a file in another name's bucket":         put(misplaced),
		"a few files that are listed 2,048 times": repeated(store, 0),
		"a mark that hides another input's file":  list(removed, "table"),
		"a file without its directory":            list(file, "data/table"),
	} {
		if err := EachInput(store, root, 0, Read); !errors.Is(err, chunk.ErrMalformed) {
			t.Errorf("%s: the error is %v", what, err)
		}
	}
	must(0, EachInput(store, decoy, 0, Read))
}
