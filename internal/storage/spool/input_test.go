package spool

import (
	"bytes"
	"errors"
	"io"
	"math/rand/v2"
	"os"
	"path/filepath"
	"testing"

	"github.com/twinstep/twinstep/internal/protocol/chunk"
	"github.com/twinstep/twinstep/internal/protocol/chunk/folder"
	"github.com/twinstep/twinstep/internal/protocol/chunk/pack"
	"github.com/twinstep/twinstep/internal/protocol/content"
	pb "github.com/twinstep/twinstep/proto/twinstep/v1"
)

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

// mounted returns the folder that a job would see, from the bytes that would be uploaded.
func mounted(t *testing.T, p *Input, name string) *folder.Folder {
	data, m := must(io.ReadAll(io.NewSectionReader(p, 0, 1<<40))), p.Mount(name)
	disk := pack.MemoryDisk{string(m.Pack.Sha256): data}
	if err := pack.CheckWhole(disk, m); err != nil || !content.Names(m.Pack, data) || !content.Valid(m.Pack) {
		t.Fatalf("the pack is not sound: %v", err)
	}
	store := pack.NewStack(chunk.Map{}, must(pack.Inputs(disk, &pb.Spec{Files: []*pb.Mount{m}})))
	return folder.New(store, []folder.Mount{{Name: m.Name, Root: chunk.Digest(m.Root), From: m.From}}, 0)
}

func holds(f *folder.Folder, name string, want []byte) bool {
	got := make([]byte, len(want)+1)
	n, err := f.ReadAt(name, got, 0)
	return err == nil && bytes.Equal(got[:n], want)
}

func TestAJobSeesADirectoryAsItIs(t *testing.T) {
	dir, noise := t.TempDir(), make([]byte, 129*chunk.MaxBytes+5)
	rand.NewChaCha8([32]byte{}).Read(noise)
	files := map[string][]byte{"deep/er/large": noise, "exact": noise[:chunk.MaxBytes], "nothing": nil, "small": []byte("x")}
	must(0, errors.Join(os.MkdirAll(filepath.Join(dir, "deep/er"), 0o700), os.Mkdir(filepath.Join(dir, "empty"), 0o700)))
	for name, data := range files {
		must(0, os.WriteFile(filepath.Join(dir, name), data, 0o600))
	}
	if os.Symlink("small", filepath.Join(dir, "link")) == nil {
		files["link"] = files["small"]
	}
	f := mounted(t, must(InputOfPath(dir)), "run")
	for name, data := range files {
		if !holds(f, "run/"+name, data) {
			t.Errorf("%s has other contents", name)
		}
	}
	if info, err := f.Stat("run/empty"); !info.Dir {
		t.Errorf("an empty directory is lost: %v", err)
	}
	if !holds(mounted(t, must(InputOfPath(filepath.Join(dir, "small"))), ""), "small", files["small"]) {
		t.Error("a file does not keep its name")
	}
}

func TestASmallPackCanBeMadeABlob(t *testing.T) {
	p := must(InputOfBytes([]byte("dt = 60")))
	given := p.Mount("data")
	if p.MakeBlob(); !content.IsBlob(given.Pack) || !holds(mounted(t, p, "data"), "data", []byte("dt = 60")) {
		t.Error("it is still inline, or has other contents")
	}
}

func TestAPackThatLacksAChunkIsFoundOut(t *testing.T) {
	m := must(InputOfBytes([]byte("dt = 60"))).Mount("data")
	m.Pack.Inline[0] ^= 1
	if err := pack.CheckWhole(nil, m); !errors.Is(err, chunk.ErrMissing) {
		t.Errorf("got %v", err)
	}
}
