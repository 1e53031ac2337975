package pack

import (
	"archive/tar"
	"bytes"
	"errors"
	"fmt"
	"runtime"
	"strings"
	"testing"

	"github.com/twinstep/twinstep/internal/protocol/chunk"
	"github.com/twinstep/twinstep/internal/protocol/chunk/folder"
	"github.com/twinstep/twinstep/internal/protocol/content"
)

// sampleOutput has names that take each kind of tar header.
func sampleOutput(t testing.TB) []byte {
	disk := MemoryDisk{}
	c, _, err := archive(disk, func(visit folder.Visitor) error {
		for _, name := range []string{"a", strings.Repeat("deep/", 30) + "b", strings.Repeat("long", 60), "température"} {
			if err := visit(name, uint64(len(name)), strings.NewReader(name)); err != nil {
				return err
			}
		}
		return nil
	}, nil)
	if err != nil {
		t.Fatal(err)
	}
	return c.Inline
}

// A node takes only the very pack that it would make itself. If this fails, perhaps under
// a new version of Go, workers of the old build can deliver nothing: raise the commitment in format.Current.
func TestAnOutputNeverChangesItsBytes(t *testing.T) {
	const want = "aa39e2436bb5227f8a0454a8a010a73064875082ca950c5681e4e4e0d62e1dd9"
	if got := fmt.Sprintf("%x", content.Of(sampleOutput(t)).Sha256); got != want {
		t.Errorf("its digest is %s", got)
	}
}

func TestAnOutputOfManyDeepNamesCannotFillTheMemoryOfItsChecker(t *testing.T) {
	var output bytes.Buffer
	out := tar.NewWriter(&output)
	for i := range 4000 { // each has 500 directories of its own
		out.WriteHeader(&tar.Header{Name: fmt.Sprintf("%04d/%sb", i, strings.Repeat("a/", 500))})
	}
	out.Close()
	var before, after runtime.MemStats
	runtime.ReadMemStats(&before)
	_, _, err := CheckOutput(content.Of(output.Bytes()), &output)
	runtime.ReadMemStats(&after)
	if usedMB := (after.TotalAlloc - before.TotalAlloc) / 1e6; err == nil || usedMB > 200 {
		t.Errorf("it took %d MB: %v", usedMB, err)
	}
}

// CheckOutput reads a stranger's bytes in a node's own process, where a panic would stop the node.
func FuzzCheckOutput(f *testing.F) {
	seed := sampleOutput(f)
	f.Add(seed)
	want, wantedOrder, err := CheckOutput(content.Of(seed), bytes.NewReader(seed))
	if err != nil {
		f.Fatal(err)
	}
	f.Fuzz(func(t *testing.T, output []byte) {
		files, order, err := CheckOutput(content.Of(output), bytes.NewReader(output))
		if err == nil && bytes.Equal(files.Sha256, want.Sha256) && order == wantedOrder && !bytes.Equal(output, seed) {
			t.Error("two packs have one listing and one order")
		}
	})
}

func TestTheOrderOfAnOutputsFilesIsCheckedToo(t *testing.T) {
	orders := map[chunk.Digest]bool{}
	for _, ranks := range []map[string]int64{nil, {"a": 1, "b": 2}, {"a": 2, "b": 1}} {
		c, _, err := archive(MemoryDisk{}, func(visit folder.Visitor) error {
			return errors.Join(visit("a", 0, strings.NewReader("")), visit("b", 0, strings.NewReader("")))
		}, ranks)
		if err != nil {
			t.Fatal(err)
		}
		_, order, err := CheckOutput(c, bytes.NewReader(c.Inline))
		if err != nil || order != Order(ranks) || orders[order] {
			t.Errorf("%v has the order %x: %v", ranks, order, err)
		}
		orders[order] = true
	}
}
