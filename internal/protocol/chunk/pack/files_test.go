package pack

import (
	"archive/tar"
	"bytes"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"testing"

	"github.com/twinstep/twinstep/internal/protocol/chunk"
	"github.com/twinstep/twinstep/internal/protocol/chunk/folder"
	"github.com/twinstep/twinstep/internal/protocol/content"
	pb "github.com/twinstep/twinstep/proto/twinstep/v1"
)

func TestUnpackingRefusesUnsafeNamesEvenUnderTheRightDigest(t *testing.T) {
	for _, name := range []string{"fine", "../up", "/root", "a/../../up", `a\b`, "a//b", ".", "two\nlines"} {
		var output bytes.Buffer
		archive := tar.NewWriter(&output)
		if err := errors.Join(archive.WriteHeader(&tar.Header{Name: name}), archive.Close()); err != nil {
			t.Fatal(err)
		}
		digest, saved := sha256.Sum256(fmt.Appendf(nil, "%x  %s\n", sha256.Sum256(nil), name)), false
		err := Unpack(&output, &pb.Files{Sha256: digest[:]}, func(string, io.Reader) error { saved = true; return nil })
		if saved != (name == "fine") || saved != (err == nil) {
			t.Errorf("%q: saved is %v: %v", name, saved, err)
		}
	}
}

func TestAnOutputIsCheckedAgainstItsListingAndCanBeMounted(t *testing.T) {
	f := folder.New(chunk.Map{}, nil, 1<<20)
	err := errors.Join(f.Mkdir("out"), f.Create("out/a"), f.WriteAt("out/a", []byte("twelve bytes"), 0))
	c, files, packErr := Output(MemoryDisk{}, f)
	mount := &pb.Mount{Pack: c, Root: files.GetRoot(), From: "out/a"}
	if err := errors.Join(err, packErr, CheckWhole(nil, mount), CheckMount(nil, mount)); err != nil {
		t.Fatal(err)
	}
	if CheckMount(nil, &pb.Mount{Name: ".", Pack: c, Root: files.Root, From: "out/a"}) == nil || CheckMount(nil, &pb.Mount{Name: ".", Pack: c, Root: files.Root, From: "out"}) != nil {
		t.Error("a directory can be merged into a job's folder, and a file cannot")
	}
	unpack := func(output []byte) error {
		return Unpack(bytes.NewReader(output), files, func(name string, r io.Reader) error { return folder.Read(name, 0, r) })
	}
	if err := unpack(c.Inline); err != nil {
		t.Fatal(err)
	}
	if err := unpack(bytes.Replace(c.Inline, []byte("twelve"), []byte("eleven"), 1)); err != ErrOtherFiles {
		t.Errorf("other contents give %v", err)
	}
}

func FuzzAPackGivesOnlyTrueChunks(f *testing.F) {
	wanted, w := chunk.Sum([]byte("wanted")), NewWriter(MemoryDisk{})
	w.Put(wanted, []byte("wanted"))
	sound, _ := w.Finish()
	f.Add(sound.Inline)
	f.Add(sound.Inline[1:])
	f.Add([]byte{})
	f.Fuzz(func(t *testing.T, data []byte) {
		c := content.Of(data)
		r, err := Open(MemoryDisk{string(c.Sha256): data}, c)
		if err != nil {
			t.Fatal(err)
		}
		if got, err := r.Get(wanted); err == nil && string(got) != "wanted" || err != nil && !errors.Is(err, chunk.ErrMissing) {
			t.Errorf("got %q: %v", got, err)
		}
	})
}
