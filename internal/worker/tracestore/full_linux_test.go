package tracestore_test

import (
	"errors"
	"os"
	"path/filepath"
	"syscall"
	"testing"

	"github.com/twinstep/twinstep/internal/worker/tracestore"
	pb "github.com/twinstep/twinstep/proto/twinstep/v1"
)

func TestATraceFileOnAFullDiskCannotBeSealed(t *testing.T) {
	if _, err := os.Stat("/dev/full"); err != nil {
		t.Skip(err)
	}
	for _, n := range []int{10, 200_000} {
		dir := t.TempDir()
		s, _ := tracestore.Open(dir)
		if err := os.Symlink("/dev/full", filepath.Join(dir, "1")); err != nil {
			t.Fatal(err)
		}
		traceFile := must(s.Blank())
		traceFile.Write(noise(n))
		if _, err := traceFile.Seal(&pb.Task{}, &pb.Commitment{}); !errors.Is(err, syscall.ENOSPC) {
			t.Errorf("sealing %d bytes gave %v", n, err)
		}
		record(s, 1, noise(n)) // in another file
		s.Close()
	}
}
