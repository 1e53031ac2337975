// Package rotten gives tests a pack whose copy is damaged until its reader reports it.
package rotten

import (
	"bytes"
	"io"
	"os"
	"path/filepath"
	"testing"

	"github.com/twinstep/twinstep/internal/storage/spool"
	pb "github.com/twinstep/twinstep/proto/twinstep/v1"
)

// File is the name of the pack's only file.
const File = "out.bin"

// Pack returns the mount of that file, and a function that makes spools which have the pack.
func Pack(t testing.TB) (*pb.Mount, func() *spool.Spool) {
	dir, path := t.TempDir(), filepath.Join(t.TempDir(), "copy")
	check := func(err error) {
		if err != nil {
			t.Fatal(err)
		}
	}
	check(os.WriteFile(filepath.Join(dir, File), bytes.Repeat([]byte("x"), 100<<10), 0o600))
	input, err := spool.InputOfPath(dir)
	check(err)
	sound, err := io.ReadAll(io.NewSectionReader(input, 0, int64(input.Content.Size)))
	check(err)
	check(os.WriteFile(path, sound[:len(sound)-1], 0o600))
	m := input.Mount(File)
	m.From = File
	return m, func() *spool.Spool {
		disk := spool.New(filepath.Dir(path), func(*pb.Content) (*os.File, error) { return os.Open(path) })
		disk.Suspect = func(*pb.Content) bool { return os.WriteFile(path, sound, 0o600) == nil }
		return disk
	}
}
