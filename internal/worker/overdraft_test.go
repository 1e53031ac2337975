package worker

import (
	"bytes"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"github.com/twinstep/twinstep/internal/protocol/trace"
	"github.com/twinstep/twinstep/internal/worker/cache"
	"github.com/twinstep/twinstep/internal/worker/tracestore"
	pb "github.com/twinstep/twinstep/proto/twinstep/v1"
)

func workerWithDisk(t *testing.T, limitBytes uint64, needed ...*pb.Content) *worker {
	w := &worker{cfg: Config{Dir: t.TempDir(), DiskBytes: limitBytes}}
	w.traceStore, _ = tracestore.Open(filepath.Join(w.cfg.Dir, tracesDir))
	w.inputs = cache.New(cache.Config{Dir: filepath.Join(w.cfg.Dir, inputsDir), Needs: func() cache.Needs { return cache.Needs{Blobs: needed} }})
	return w
}

func TestARunGoesBeyondItsReservedDiskOnlyWhileTheLimitHasRoom(t *testing.T) {
	const limitBytes, pieceBytes = 40 << 20, 1 << 20
	for reserved, want := range map[int64]int64{pieceBytes: limitBytes - overdraftBytes, limitBytes: limitBytes} {
		w := workerWithDisk(t, limitBytes)
		r, err := w.record(&pb.Task{}, nil, reserved)
		for piece := make([]byte, pieceBytes); err == nil && r.Size() <= limitBytes; {
			_, err = r.Write(piece)
		}
		if err == nil || errors.Is(err, trace.ErrProgram) || r.Size() < want || r.Size() > limitBytes {
			t.Errorf("with %d bytes reserved, it wrote %d: %v", reserved, r.Size(), err)
		}
		r.Discard()
		w.traceStore.Close()
	}
}

func TestInputsThatNothingNeedsMakeWayForARunThatOutgrowsItsRoom(t *testing.T) {
	needed := &pb.Content{Sha256: bytes.Repeat([]byte{1}, 32), Size: 1 << 20}
	spare := &pb.Content{Sha256: bytes.Repeat([]byte{2}, 32), Size: 30 << 20}
	w := workerWithDisk(t, 40<<20, needed)
	defer w.traceStore.Close()
	path := func(c *pb.Content) string { return filepath.Join(w.cfg.Dir, inputsDir, fmt.Sprintf("%x", c.Sha256)) }
	for _, c := range []*pb.Content{needed, spare} {
		if err := errors.Join(os.MkdirAll(filepath.Dir(path(c)), 0o700), os.WriteFile(path(c), make([]byte, c.Size), 0o600)); err != nil {
			t.Fatal(err)
		}
	}
	r, err := w.record(&pb.Task{}, nil, 1<<20)
	if err != nil {
		t.Fatal(err)
	}
	defer r.Discard()
	for range 20 {
		if _, err := r.Write(make([]byte, 1<<20)); err != nil {
			t.Fatal(err)
		}
	}
	if _, err := os.Stat(path(needed)); err != nil || HeldBytes(w.cfg.Dir) > w.cfg.DiskBytes {
		t.Errorf("the worker holds %d bytes: %v", HeldBytes(w.cfg.Dir), err)
	}
}
