package client

import (
	"bytes"
	"encoding/hex"
	"errors"
	"math/rand/v2"
	"net/http"
	"os"
	"path/filepath"
	"sync/atomic"
	"testing"

	"github.com/twinstep/twinstep/internal/protocol/content"
	"github.com/twinstep/twinstep/internal/storage/piece"
)

func bulk(seed byte, size int) []byte {
	data := make([]byte, size)
	rand.NewChaCha8([32]byte{seed}).Read(data)
	return data
}

// countPieces counts the pieces that are asked of a node.
func countPieces(blobs *http.Handler) *atomic.Int32 {
	inner, asked := *blobs, new(atomic.Int32)
	*blobs = http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.Header.Get("Range") != "" {
			asked.Add(1)
		}
		inner.ServeHTTP(w, r)
	})
	return asked
}

func TestADownloadGoesOnWithWhatAKilledOneLeft(t *testing.T) {
	defer func(usual uint64) { resumedBytes = usual }(resumedBytes)
	resumedBytes = 2 * piece.MaxBytes
	c, nodes := fakeCluster(t, 1)
	outputs := map[string][]byte{"whole": bulk(1, 2<<20), "torn": bulk(2, 2<<20), "begun": bulk(3, 3*piece.MaxBytes)}
	for name, output := range outputs {
		nodes[0].accept(t, name, output)
	}
	dir, asked := t.TempDir(), countPieces(&nodes[0].blobs)
	leave := func(path string, data []byte) {
		path = filepath.Join(dir, ".partial-download-0", path)
		if err := errors.Join(os.MkdirAll(filepath.Dir(path), 0o777), os.WriteFile(path, data, 0o666)); err != nil {
			t.Fatal(err)
		}
	}
	leave("outputs/whole", outputs["whole"])
	leave("outputs/torn", make([]byte, 2<<20))
	leave("part-"+hex.EncodeToString(content.Of(outputs["begun"]).Sha256), outputs["begun"][:2*piece.MaxBytes+5])
	var last Transfer
	c.Moved = func(now Transfer) { last = now }

	files, err := download(t, c, dir)
	if err != nil || len(files) != len(outputs) || asked.Load() != 2 {
		t.Errorf("it asked for %d pieces, and left %d files: %v", asked.Load(), len(files), err)
	}
	for name, output := range outputs {
		if !bytes.Equal([]byte(files[name]), output) {
			t.Errorf("%s is wrong", name)
		}
	}
	if want := (Transfer{"downloading", 28 << 20, 28 << 20, true}); last != want {
		t.Errorf("the last report was %v", last)
	}
}

func TestLargeOutputsComeFromEveryNode(t *testing.T) {
	c, nodes := fakeCluster(t, 3)
	var asked []*atomic.Int32
	for _, n := range nodes {
		for i, name := range []string{"a", "b", "c", "d", "e", "f"} {
			n.accept(t, name, bulk(byte(i), piece.WholeBytes+1))
		}
		inner, requests := n.blobs, new(atomic.Int32)
		n.blobs = http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) { requests.Add(1); inner.ServeHTTP(w, r) })
		asked = append(asked, requests)
	}
	if files, err := download(t, c, t.TempDir()); err != nil || len(files) != 6 {
		t.Fatalf("%d files: %v", len(files), err)
	}
	for i := range nodes {
		if asked[i].Load() == 0 {
			t.Errorf("node %d was asked for nothing", i+1)
		}
	}
}

func TestFilesPastTheLimitAreRefusedUnread(t *testing.T) {
	c, _ := fakeCluster(t, 1)
	c.Moved = func(Transfer) { t.Error("it has begun to read") }
	huge := filepath.Join(t.TempDir(), "huge")
	if err := errors.Join(os.WriteFile(huge, nil, 0o666), os.Truncate(huge, content.MaxPackBytes)); err != nil {
		t.Skip("no sparse files:", err)
	}
	for _, job := range []Job{{InputFile: huge}, {Files: []File{{Path: huge}}}, {Files: []File{{Path: filepath.Dir(huge)}}}} {
		if _, err := c.Submit(t.Context(), "b", []Job{job}, nil); !errors.Is(err, ErrInvalid) {
			t.Errorf("%+v: %v", job, err)
		}
	}
}
