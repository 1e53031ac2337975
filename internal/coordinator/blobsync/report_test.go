package blobsync

import (
	"bytes"
	"crypto/rand"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"testing"

	"github.com/twinstep/twinstep/internal/protocol/chunk"
	"github.com/twinstep/twinstep/internal/protocol/chunk/pack"
	"github.com/twinstep/twinstep/internal/protocol/content"
	"github.com/twinstep/twinstep/internal/storage/spool"
)

func TestWhereverAPackIsDamagedItsReaderHasTheCopyReplaced(t *testing.T) {
	file := make([]byte, 100<<10)
	rand.Read(file)
	input, err := spool.InputOfBytes(file)
	if err != nil {
		t.Fatal(err)
	}
	sound, _ := io.ReadAll(io.NewSectionReader(input, 0, int64(input.Content.Size)))
	d, m, digest := newSyncer(t, "only"), input.Mount("in"), content.Digest(input.Content)
	if err := d.Write(m.Pack, bytes.NewReader(sound)); err != nil {
		t.Fatal(err)
	}
	disk := d.Spool(t.Context())
	if err := pack.CheckWhole(disk, m); err != nil || disk.Report(chunk.ErrMissing) || !d.store.Has(digest) {
		t.Fatalf("a sound copy did not survive a false report: %v", err)
	}
	disk.Close()

	copies := [][]byte{nil, sound[:len(sound)-1]}
	for at := len(file) - 1; at < len(sound); at++ {
		copies = append(copies, bytes.Clone(sound))
		copies[len(copies)-1][at] ^= 0x80
	}
	for i, damaged := range copies {
		if err := os.WriteFile(filepath.Join(d.dir, fmt.Sprintf("%x/%x", digest[:1], digest)), damaged, 0o600); err != nil {
			t.Fatal(err)
		}
		disk := d.Spool(t.Context())
		err := pack.CheckWhole(disk, m)
		disk.Close()
		// Not every byte of the index is needed.
		if (err != nil || i < 3) && (!disk.Report(err) || d.store.Has(digest) || !d.cluster.Wants(digest)) {
			t.Fatalf("copy %d has stayed after %v", i, err)
		}
	}
}
