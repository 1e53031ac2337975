package worker

import (
	"context"
	"sync/atomic"
	"time"

	"github.com/twinstep/twinstep/internal/protocol/messaging/workerside"
	"github.com/twinstep/twinstep/internal/protocol/trace"
	pb "github.com/twinstep/twinstep/proto/twinstep/v1"
)

// A run that is younger than this signs nothing: it is cheaper to repeat than to finish.
const signAfter = 500 * time.Millisecond

// A keeper is the [trace.Keeper] of one run.
type keeper struct {
	w    *worker
	ctx  context.Context // ends with the run
	run  workerside.Run
	file *recording
	disk *runDisk
	// estate is nil unless the run leaves checkpoints for an heir.
	estate *estate

	prefix   trace.Prefix
	unsigned bool
	// savedToLeave says that the run has its checkpoint for the worker's next life.
	savedToLeave bool
	// givesWay says that the run is to be set aside, savingBytes is what that may write, and savedAside that it has (aside.go).
	givesWay, savedAside bool
	savingBytes          uint64
	// shareAt is the age of the run at which its next shared checkpoint is due, as a [time.Duration].
	shareAt atomic.Int64
	sharing atomic.Bool
	// The age of the run at its last hint, and the time that it took to write.
	hintedAt, hintTook time.Duration
	hinting            atomic.Bool
}

func (k *keeper) Reached(p trace.Prefix) {
	k.prefix, k.unsigned = p, k.run.Task.Finish == nil || k.run.Task.Until > 0
	k.sign()
}

func (k *keeper) sign() {
	if k.unsigned && k.file.ran() >= signAfter {
		k.unsigned = false
		p := &pb.Prefix{Outline: k.prefix}
		trace.SignPrefix(k.w.key, k.run.Task, p)
		k.w.tell(func(time.Time) { k.w.planner.Signed(k.run.ID, p) })
	}
}

func (k *keeper) Wish() trace.Wish {
	k.sign()
	switch leaving, age := k.w.leaving.Load(), k.file.ran(); {
	case age < signAfter:
	case k.w.endless(k.run.ID):
		return trace.AnEnd
	case k.mustGiveWay():
		return trace.AnyState
	case k.estate == nil && leaving && !k.savedToLeave:
		return trace.AnyState
	case k.estate != nil && !k.sharing.Load() && (leaving || age >= time.Duration(k.shareAt.Load()) && !k.hinting.Load()):
		return trace.EndOfSection
	case !leaving && k.wantsHint(age):
		return trace.AHint
	}
	return trace.NoState
}

func (k *keeper) Saved(s trace.Saved) {
	switch d := k.disk.keepOnlyLatest(); {
	case k.givesWay:
		k.savedAside = d != nil && k.file.saveWith(d.File.File, s.State) == nil
		k.goAside()
	case d == nil:
	case k.estate != nil:
		k.share(d)
	default:
		k.savedToLeave = true
		if err := k.file.saveWith(d.File.File, s.State); err != nil {
			k.w.cfg.Log.Warn("cannot save a run before leaving", "attempt", k.run.Task.Attempt, "error", err)
			return
		}
		k.w.cfg.Log.Info("saved a run, in case it does not end in time", "attempt", k.run.Task.Attempt, "step", s.State)
	}
}

// share copies a snapshot to the shared folder, while the run goes on. Nothing waits for that, since the folder may hang.
func (k *keeper) share(d *draft) {
	if k.sharing.Swap(true) {
		return
	}
	k.sign()
	prefix, age := k.prefix, k.file.ran()
	go func() {
		defer k.sharing.Store(false)
		if err := k.estate.add(prefix, age, d.File.File); err != nil && !k.disk.closed.Load() {
			k.w.cfg.Log.Warn("cannot write a checkpoint to the shared folder", "attempt", k.run.Task.Attempt, "error", err)
		}
		k.shareAt.Store(int64(age + trace.ShareGap(age, time.Since(d.began))))
		k.w.tell(func(time.Time) { k.w.planner.Shared(k.run.ID) })
	}()
}
