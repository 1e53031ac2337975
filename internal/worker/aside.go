package worker

import (
	"context"
	"errors"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/twinstep/twinstep/internal/protocol/messaging/workerside"
	"github.com/twinstep/twinstep/internal/protocol/trace"
	"github.com/twinstep/twinstep/internal/sandbox"
	"github.com/twinstep/twinstep/internal/worker/tracestore"
)

// errAside is why a run's context ends when the run is set aside.
var errAside = errors.New("the run is set aside")

// withLease puts some work under its lease on memory. The caller has the lock.
func (w *worker) withLease(ctx context.Context, id workerside.ID) context.Context {
	return sandbox.WithLease(ctx, &sandbox.Lease{Bytes: w.planner.Lease(id), More: func(bytes uint64) (uint64, error) {
		allowed := make(chan uint64, 1)
		w.tell(func(now time.Time) {
			w.allowed[id] = allowed
			w.planner.Needs(now, id, bytes)
		})
		select {
		case bytes = <-allowed:
			return bytes, nil
		case <-ctx.Done():
			return 0, ctx.Err()
		}
	}})
}

// mustGiveWay reports whether the run is to be saved now, and set aside. If it cannot be saved, it goes back to its last checkpoint.
func (k *keeper) mustGiveWay() bool {
	if k.givesWay { // it has passed over the wish, since its trace file has no more room for the job's files
		k.goAside()
		return true
	}
	if bytes := k.standAside(); k.givesWay {
		// If a snapshot filled the disk, other runs would fail. The planner knows only of --disk, which may be more than there is.
		k.savingBytes, bytes = bytes, k.w.savingBytes.Add(bytes)
		if usage, err := vfs.Default.GetDiskUsage(k.w.cfg.Dir); err == nil && usage.AvailBytes < bytes {
			k.goAside()
		}
	}
	return k.givesWay
}

// standAside waits for as long as another run has this one's slot, unless it is to give way. It returns the run's memory.
func (k *keeper) standAside() (bytes uint64) {
	w, id := k.w, k.run.ID
	for stood := false; ; stood = true {
		w.mu.Lock()
		now := time.Now()
		k.givesWay, bytes = w.planner.GivesWay(now, id), w.planner.Lease(id)
		if k.givesWay || !w.planner.StandsAside(id) || k.ctx.Err() != nil {
			w.mu.Unlock()
			return bytes
		}
		if w.planned == nil {
			w.planned = make(chan struct{})
		}
		planned := w.planned
		w.mu.Unlock()
		if !stood {
			w.cfg.Log.Info("a run stands aside, for a small or urgent batch", "attempt", k.run.Task.Attempt, "step", k.file.step)
		}
		select {
		case <-planned:
		case <-k.ctx.Done():
		}
		k.file.began = k.file.began.Add(time.Since(now))
	}
}

func (k *keeper) goAside() {
	k.w.mu.Lock()
	defer k.w.mu.Unlock()
	k.w.stops[k.run.ID](errAside)
}

// isAside reports whether a run has ended with this error because it is set aside. A snapshot that cannot be written costs only time.
func (k *keeper) isAside(err error) bool {
	return err != nil && k.w.ctx.Err() == nil &&
		(context.Cause(k.ctx) == errAside || k.givesWay && k.ctx.Err() == nil && !errors.Is(err, trace.ErrProgram))
}

// leaveAside keeps the run's trace file, with whatever it has to go on from.
func (k *keeper) leaveAside() ending {
	w, ran, step := k.w, k.file.ran(), k.file.step
	w.cfg.Log.Info("set a run aside, to make room in memory", "attempt", k.run.Task.Attempt, "step", step, "saved", k.savedAside)
	var t *tracestore.Trace
	if err := k.file.save(); err == nil {
		t = k.file.Leave(k.run.Task, k.file.progress())
	} else {
		w.cfg.Log.Warn("cannot keep the trace of a run that is set aside, so it will start again", "attempt", k.run.Task.Attempt, "error", err)
		k.file.Discard()
	}
	return func(time.Time) {
		w.traces[k.run.ID] = t
		w.planner.WentAside(k.run.ID, ran, step, k.savedAside)
	}
}
