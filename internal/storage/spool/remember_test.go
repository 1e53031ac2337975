package spool

import (
	"bytes"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/twinstep/twinstep/internal/testbed/known"
	pb "github.com/twinstep/twinstep/proto/twinstep/v1"
)

func TestALargeFileIsPackedAgainOnlyIfItHasChanged(t *testing.T) {
	path := filepath.Join(t.TempDir(), "winds.nc")
	write := func(fill byte) {
		if err := os.WriteFile(path, bytes.Repeat([]byte{fill}, rememberedBytes), 0o600); err != nil {
			t.Fatal(err)
		} else if err := os.Chtimes(path, time.Time{}, time.Unix(1e9+int64(fill), 0)); err != nil {
			t.Fatal(err)
		}
	}
	mount := func() *pb.Content {
		m, err := New("", nil).Mount("", path)
		if err != nil {
			t.Fatal(err)
		}
		return m.Pack
	}
	write(0)
	first := mount()
	if mount() != first {
		t.Error("it was packed again")
	}
	if write(1); bytes.Equal(mount().Sha256, first.Sha256) {
		t.Error("its change was missed")
	}
}

func TestKnownBugALargeDirectoryIsPackedForEachTrial(t *testing.T) {
	known.Failing(t, "b2-known-49", "it was packed again")
	dir := t.TempDir()
	must(0, os.WriteFile(filepath.Join(dir, "winds.nc"), make([]byte, rememberedBytes), 0o600))
	if first := must(New("", nil).Mount("", dir)); must(New("", nil).Mount("", dir)).Pack != first.Pack {
		t.Error("it was packed again")
	}
}
