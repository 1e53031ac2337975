package worker

import (
	"context"
	"errors"
	"time"

	"github.com/twinstep/twinstep/internal/protocol/messaging/workerside"
	"github.com/twinstep/twinstep/internal/protocol/resources"
	"github.com/twinstep/twinstep/internal/protocol/trace"
	"github.com/twinstep/twinstep/internal/worker/tracestore"
	pb "github.com/twinstep/twinstep/proto/twinstep/v1"
)

func (w *worker) run(ctx context.Context, a workerside.Run, from *tracestore.Trace) ending {
	w.inputs.MakeRoom()
	traceFile, err := w.record(a.Task, from, trace.MaxFileBytesWith(a.Task.Spec, a.Checkpoints))
	if err != nil {
		return w.failed(ctx, a.ID, a.Task, err)
	}
	k := &keeper{w: w, ctx: ctx, run: a, file: traceFile, disk: &runDisk{inputs: w.spool(ctx), store: w.traceStore}, estate: w.estateOf(a.Task)}
	defer k.disk.Close()
	defer k.freePieces()
	root, err := k.makeRun(ctx)
	if w.savingBytes.Add(-k.savingBytes); k.isAside(err) {
		return k.leaveAside()
	}
	t, own, err := k.seal(root, err)
	if err != nil {
		return w.failed(ctx, a.ID, a.Task, err)
	}
	w.keepForNextLeg(t)
	return func(time.Time) {
		w.traces[a.ID] = t
		w.tally.runs++
		w.tally.computed += own
		w.planner.Finished(a.ID, t.Commitment)
	}
}

// seal takes what has come of a run. It also returns the time that this machine has spent on it.
func (k *keeper) seal(root []byte, err error) (*tracestore.Trace, time.Duration, error) {
	w, a, traceFile := k.w, k.run, k.file
	var c *pb.Commitment
	if err == nil {
		c, err = trace.ReadCommitment(a.Task, traceFile, root)
	}
	k.settleEstate(err == nil)
	if err != nil {
		if w.ctx.Err() != nil {
			traceFile.interrupt()
		} else {
			traceFile.Discard()
		}
		return nil, 0, err
	}
	ran := traceFile.ran()
	c.RunUs, c.TraceMib = uint64(ran.Microseconds()), resources.TraceMiB(a.Task.Spec, traceFile.Size())
	trace.SignCommitment(w.key, a.Task, c)
	w.tell(func(time.Time) { w.planner.Computed(a.ID) })
	traceFile.DropSnapshot()
	t, err := traceFile.Seal(a.Task, c)
	return t, ran - traceFile.inherited, err
}

// makeRun goes on from the latest snapshot that is of any use, or else from what the trace file or the task has.
func (k *keeper) makeRun(ctx context.Context) (root []byte, err error) {
	w, task := k.w, k.run.Task
	prover, job, err := w.prepare(ctx, task, k.disk)
	if err != nil {
		return nil, err
	}
	tails, forget := w.keepPrinted(task.Attempt)
	defer forget()
	job.Checkpoints, job.Print, job.Keeper, job.Hints = k.run.Checkpoints, tails.Print, k, k.run.Hints
	if f, err := k.file.Snapshot(); err == nil {
		job.Own = k.disk.adopt(f)
	}
	for sections := trace.Origin(task).Sections(); ; sections-- {
		if k.estate != nil && k.file.Size() == 0 && sections > 0 {
			job.Inherited, sections = k.inherit(ctx, sections)
		}
		root, err = prover.Run(ctx, job, k.file, func(step uint64) {
			k.file.progressed(step)
			w.progressed(k.run.ID, step)
		})
		if !errors.Is(err, trace.ErrSnapshot) || job.Own == nil && job.Inherited == nil {
			return root, err
		}
		w.cfg.Log.Warn("cannot go on from a checkpoint, so the run goes further back", "attempt", task.Attempt, "error", err)
		if job.Inherited != nil {
			k.setInherited(0)
			k.file.Truncate(0) // the next write meets any error again
		}
		job.Own, job.Inherited = nil, nil
	}
}

func (w *worker) progressed(run workerside.ID, step uint64) {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.planner.Progressed(run, step)
}

func (w *worker) endless(run workerside.ID) bool {
	w.mu.Lock()
	defer w.mu.Unlock()
	return w.planner.Endless(run)
}

// inherit returns the latest shared snapshot with at most so many sections, and how many it has. There may be none.
func (k *keeper) inherit(ctx context.Context, sections int) (*pb.Content, int) {
	task := k.run.Task
	f, err := k.w.traceStore.Temporary()
	if err != nil {
		return nil, 0 // the run will meet the same trouble
	}
	b, err := k.estate.take(ctx, sections, f)
	if err != nil {
		k.w.traceStore.CloseTemporary(f)
		k.w.cfg.Log.Info("no checkpoint of the run that it takes over, so it starts at step 0", "attempt", task.Attempt, "reason", err)
		return nil, 0
	}
	prefix := trace.Origin(task).Cut(b.sections)
	k.w.cfg.Log.Info("going on from another machine's checkpoint", "attempt", task.Attempt, "step", prefix.LastState(task.Spec))
	k.setInherited(b.ran)
	return k.disk.adopt(f), b.sections
}

func (k *keeper) setInherited(ran time.Duration) {
	k.file.inherited = ran
	k.w.tell(func(time.Time) { k.w.planner.Inherited(k.run.ID, ran) })
}

// settleEstate sees that a run which has ended leaves nothing in the shared folder, once no heir can want it.
func (k *keeper) settleEstate(hasRoot bool) {
	switch e := k.estate; {
	case e == nil || k.file.ran() < signAfter && k.run.Task.Inherits == nil:
	case hasRoot:
		go e.remove()
	default:
		time.AfterFunc(heirsTime, e.removeUnlessClaimed)
	}
}
