package pack

import (
	"errors"
	"fmt"
	"strings"
	"testing"

	"github.com/twinstep/twinstep/internal/protocol/chunk"
	"github.com/twinstep/twinstep/internal/protocol/chunk/folder"
	"github.com/twinstep/twinstep/internal/protocol/content"
)

func holding(text string) chunk.Reader {
	a := chunk.Open(chunk.Map{}, chunk.Ref{})
	a.WriteAt([]byte(text), 0)
	return a.Reader()
}

// sampleOutput has names that take each kind of tar header.
func sampleOutput(t testing.TB) []byte {
	disk := MemoryDisk{}
	c, _, err := archive(disk, func(visit folder.Visitor) error {
		for _, name := range []string{"a", strings.Repeat("deep/", 30) + "b", strings.Repeat("long", 60), "température"} {
			if err := visit(name, uint64(len(name)), holding(name)); err != nil {
				return err
			}
		}
		return nil
	}, nil, nil)
	if err != nil {
		t.Fatal(err)
	}
	return c.Inline
}

// A run's last state names the very pack. If this fails, perhaps under a new
// version of Go, workers of the old build would be convicted: raise the commitment in format.Current.
func TestAnOutputNeverChangesItsBytes(t *testing.T) {
	const want = "aa39e2436bb5227f8a0454a8a010a73064875082ca950c5681e4e4e0d62e1dd9"
	if got := fmt.Sprintf("%x", content.Of(sampleOutput(t)).Sha256); got != want {
		t.Errorf("its digest is %s", got)
	}
}

func TestTheOrderOfAnOutputsFilesIsPartOfItsName(t *testing.T) {
	names := map[string]bool{}
	for _, ranks := range []map[string]folder.Label{nil, {"a": {Rank: 1e9}, "b": {Rank: 2e9}}, {"a": {Rank: 2e9}, "b": {Rank: 1e9}}, {"a": {Executable: true}}} {
		c, _, err := archive(Discard, func(visit folder.Visitor) error {
			return errors.Join(visit("a", 0, holding("")), visit("b", 0, holding("")))
		}, ranks, nil)
		if err != nil || names[string(c.Sha256)] {
			t.Errorf("%v has the name %x: %v", ranks, c.GetSha256(), err)
		}
		names[string(c.GetSha256())] = true
	}
}
