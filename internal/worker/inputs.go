package worker

import (
	"context"
	"errors"
	"os"
	"path/filepath"
	"time"

	"github.com/twinstep/twinstep/internal/protocol/content"
	"github.com/twinstep/twinstep/internal/protocol/messaging/workerside"
	"github.com/twinstep/twinstep/internal/storage/spool"
	"github.com/twinstep/twinstep/internal/worker/cache"
	pb "github.com/twinstep/twinstep/proto/twinstep/v1"
)

// With no limit on disk, inputs that nothing needs may keep this much.
const spareBytes = 4 << 30

const inputsDir, tracesDir = "inputs", "traces"

// HeldBytes returns the disk that the inputs and the traces in a worker's directory take. They count against
// its own limit, so to that worker their room is as good as free.
func HeldBytes(dir string) (bytes uint64) {
	for _, part := range []string{inputsDir, tracesDir} {
		entries, _ := os.ReadDir(filepath.Join(dir, part))
		for _, entry := range entries {
			if info, err := entry.Info(); err == nil {
				bytes += uint64(info.Size())
			}
		}
	}
	return bytes
}

// spool returns the disk for one run or one answer.
func (w *worker) spool(ctx context.Context) *spool.Spool {
	disk := spool.New(w.cfg.Dir, func(c *pb.Content) (*os.File, error) { return w.inputs.Open(ctx, c) })
	disk.Room = w.cfg.Room
	return disk
}

func (w *worker) stage(ctx context.Context, a workerside.Stage) ending {
	var err error
	for _, c := range a.Blobs {
		if !a.OnlyLook {
			err = errors.Join(err, w.inputs.Fetch(ctx, c))
		} else if !w.inputs.Has(ctx, c) {
			return func(time.Time) { w.planner.Staged(a.ID, false) }
		}
	}
	if ctx.Err() != nil {
		return w.stopped(a.ID)
	}
	if err != nil { // an attempt will try again, and the worker rests if that fails too
		w.cfg.Log.Warn("cannot stage a batch's inputs", "error", err)
	}
	return func(time.Time) { w.planner.Staged(a.ID, true) }
}

// cacheNeeds returns what the worker's attempts may read, what it has staged, and the room for the rest.
func (w *worker) cacheNeeds() cache.Needs {
	w.mu.Lock()
	defer w.mu.Unlock()
	blobs, usedBytes := w.planner.Blobs()
	return cache.Needs{Blobs: blobs, FreeBytes: int64(w.cfg.DiskBytes) - int64(usedBytes)}
}

// suspectPacks has a task's packs checked again before their next use.
func (w *worker) suspectPacks(task *pb.Task) {
	for _, c := range content.TaskBlobs(task) {
		w.inputs.Suspect(c)
	}
}

// OpenCached opens a program or an input that the worker with this directory has kept, unchecked. The worker may be running.
func OpenCached(dir string, c *pb.Content) (*os.File, error) {
	return os.Open(cache.Path(filepath.Join(dir, inputsDir), c.Sha256))
}
