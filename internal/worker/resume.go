package worker

import (
	"fmt"
	"os"
	"time"

	"github.com/twinstep/twinstep/internal/worker/tracestore"
	pb "github.com/twinstep/twinstep/proto/twinstep/v1"
)

// A run is saved this often, and less often as it grows old. A short run is
// never saved: it is cheaper to repeat than to sync.
const (
	minSaveGap  = 10 * time.Second
	savesPerAge = 64
)

// A recording is a trace file in use, and the time spent on it over all the worker's lives.
type recording struct {
	*tracestore.File
	task  *pb.Task
	began time.Time
	step  uint64
	// inherited is the time that other machines had spent on the run.
	inherited time.Duration

	lend func(bytes int64) error
	// allowedBytes is the room that was reserved for it, and what it has been lent since.
	allowedBytes int64

	savedAt    time.Duration
	savedBytes int64
	replaced   bool // an old checkpoint has been written over since then
}

// record returns a blank trace file for a task, or the unfinished one if from is not nil.
func (w *worker) record(task *pb.Task, from *tracestore.Trace, reservedBytes int64) (*recording, error) {
	if from != nil {
		traceFile, err := w.traceStore.Resume(from)
		if err == nil {
			ran := time.Duration(from.Progress.RunUs) * time.Microsecond
			w.cfg.Log.Info("resuming a run from its last checkpoint", "attempt", task.Attempt, "ran", ran.Round(time.Second))
			return &recording{File: traceFile, task: task, began: time.Now().Add(-ran), step: from.Progress.Step, savedAt: ran, lend: w.lendDisk, allowedBytes: reservedBytes}, nil
		}
		w.cfg.Log.Warn("cannot resume a run, so it starts again", "attempt", task.Attempt, "error", err)
	}
	traceFile, err := w.traceStore.Blank()
	return &recording{File: traceFile, task: task, began: time.Now(), lend: w.lendDisk, allowedBytes: reservedBytes}, err
}

func (r *recording) ran() time.Duration { return time.Since(r.began) + r.inherited }

func (r *recording) progress() *pb.Progress {
	return &pb.Progress{Step: r.step, RunUs: uint64(r.ran().Microseconds())}
}

func (r *recording) save() error { return r.Save(r.task, r.progress()) }

// saveWith is save, with the snapshot of a state that the run has just reached.
func (r *recording) saveWith(snapshot *os.File, state uint64) error {
	r.step = max(r.step, state)
	if err := r.save(); err != nil {
		return err
	}
	return r.SetSnapshot(snapshot)
}

// overdraftBytes is how much disk a run is lent at a time.
const overdraftBytes = 8 << 20

// lendDisk fails unless the worker's limit has room for so many more bytes. Inputs that nothing needs make way.
func (w *worker) lendDisk(bytes int64) error {
	fits := func() bool { return w.cfg.DiskBytes == 0 || HeldBytes(w.cfg.Dir)+uint64(bytes) <= w.cfg.DiskBytes }
	if fits() {
		return nil
	}
	if w.inputs.DropSpare(); fits() {
		return nil
	}
	return fmt.Errorf("the old contents of the job's files would take the worker past its --disk of %s; with a higher --disk-mib, room is reserved for them", describeLimit(w.cfg.DiskBytes))
}

// Write keeps the worker within its limit on disk. A job that rewrites its files may fill the room of checkpoints that this
// worker has not reserved. Whether a job fails must not depend on its worker, so the run is given back if there is no such room.
func (r *recording) Write(p []byte) (int, error) {
	if r.Size()+int64(len(p)) > r.allowedBytes {
		lent := max(int64(len(p)), overdraftBytes)
		if err := r.lend(lent); err != nil {
			return 0, err
		}
		r.allowedBytes = r.Size() + lent
	}
	return r.File.Write(p)
}

func (r *recording) WriteAt(p []byte, offset int64) (int, error) {
	r.replaced = true
	return r.File.WriteAt(p, offset)
}

// progressed saves the run if that is due. It leaves any error on the trace file, for
// the run's next write to find.
func (r *recording) progressed(step uint64) {
	r.step = max(r.step, step)
	gap := max(minSaveGap, r.ran()/savesPerAge)
	if r.replaced { // or more checkpoints could be written over than the disk has new ones
		gap = minSaveGap
	}
	if r.ran()-r.savedAt >= gap && r.Size() != r.savedBytes {
		r.save()
		r.savedAt, r.savedBytes, r.replaced = r.ran(), r.Size(), false
	}
}

// interrupt leaves the trace file for the worker's next life.
func (r *recording) interrupt() {
	if r.Size() == 0 || r.save() != nil {
		r.Discard()
		return
	}
	r.Close()
}
