package client

import (
	"archive/tar"
	"bytes"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/twinstep/twinstep/internal/network/transfer"
	pb "github.com/twinstep/twinstep/proto/twinstep/v1"
)

// A brokenDownload is of an output with three files, from a source that can be cut off.
type brokenDownload struct {
	t        *testing.T
	dir      string
	contents map[string][]byte
	output   []byte
	files    *pb.Files
	sent     int64
}

func newBrokenDownload(t *testing.T) *brokenDownload {
	d := &brokenDownload{t: t, dir: t.TempDir(), contents: map[string][]byte{"a": bulk(1, 3000), "b/empty": nil, "c": bulk(2, 2048)}}
	var output bytes.Buffer
	out, listing := tar.NewWriter(&output), sha256.New()
	for _, name := range []string{"a", "b/empty", "c"} {
		out.WriteHeader(&tar.Header{Name: name, Size: int64(len(d.contents[name]))})
		out.Write(d.contents[name])
		fmt.Fprintf(listing, "%x  %s\n", sha256.Sum256(d.contents[name]), name)
	}
	out.Close()
	d.output, d.files = append(output.Bytes(), "the index"...), &pb.Files{Sha256: listing.Sum(nil), Size: 5048}
	return d
}

func (d *brokenDownload) path(name string) string { return filepath.Join(d.dir, name) }

// until gets the bytes before an offset.
func (d *brokenDownload) until(end int) error {
	source := func(_ context.Context, offset, n int64, w io.Writer) error {
		sent, _ := w.Write(d.output[offset:min(offset+n, int64(end))])
		d.sent += int64(sent)
		return transfer.ErrRefused
	}
	f := transfer.Fetch{Digest: sha256.Sum256(d.output), Size: int64(len(d.output)), Sources: []transfer.Source{source}, Progress: func(int64) {}}
	return throughPart(d.t.Context(), f, d.path("part"), func(output io.Reader) error {
		return unpack(output, d.files, d.path("out"), d.path("fresh"), overwrite)
	})
}

func (d *brokenDownload) finish(after string) {
	err := d.until(len(d.output))
	for name, want := range d.contents {
		got, failure := os.ReadFile(d.path("out/" + name))
		if err := errors.Join(err, failure); err != nil || !bytes.Equal(got, want) {
			d.t.Fatalf("after %s, %s is wrong: %v", after, name, err)
		}
	}
	if left, _ := os.ReadDir(d.dir); len(left) != 1 {
		d.t.Fatalf("after %s, it leaves %v", after, left)
	}
}

func TestALargeOutputIsFetchedOnceAndWrittenOnceWhereverItBreaks(t *testing.T) {
	for end := 0; end < len(newBrokenDownload(t).output); end += 256 {
		d := newBrokenDownload(t)
		if err := d.until(end); !errors.Is(err, transfer.ErrRefused) {
			t.Fatalf("a break at byte %d gave: %v", end, err)
		}
		first, _ := os.Stat(d.path("part.0"))
		os.SameFile(first, first) // Windows finds out which file it is only now
		d.finish(fmt.Sprint("a break at byte ", end))
		if saved, _ := os.Stat(d.path("out/a")); d.sent != int64(len(d.output)) || first != nil && !os.SameFile(first, saved) {
			t.Fatalf("after a break at byte %d, %d of %d bytes were sent, or a file was copied", end, d.sent, len(d.output))
		}
	}
}

func TestWhateverACrashHasLeftOfAPartGivesTheRightFiles(t *testing.T) {
	for _, name := range []string{"part", "part.0", "part.1", "part.2"} {
		for how, damage := range map[string]func([]byte) []byte{
			"cut short": func(b []byte) []byte { return b[:len(b)/2] },
			"blanked":   func(b []byte) []byte { return make([]byte, len(b)) },
			"longer":    func(b []byte) []byte { return slices.Concat(b, bulk(3, 20000)) },
			"flipped":   func(b []byte) []byte { return append(bytes.Clone(b[:max(len(b), 1)-1]), 1) },
		} {
			d := newBrokenDownload(t)
			d.until(len(d.output) - 100)
			had, err := os.ReadFile(d.path(name))
			if err := errors.Join(err, os.WriteFile(d.path(name), damage(had), 0o666)); err != nil {
				t.Fatal(err)
			}
			d.finish(name + " was " + how)
		}
	}
}
