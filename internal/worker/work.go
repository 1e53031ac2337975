package worker

import (
	"bytes"
	"context"
	"errors"
	"io"
	"strings"
	"time"

	"github.com/twinstep/twinstep/internal/network/transfer"
	"github.com/twinstep/twinstep/internal/protocol/chunk"
	"github.com/twinstep/twinstep/internal/protocol/chunk/pack"
	"github.com/twinstep/twinstep/internal/protocol/content"
	"github.com/twinstep/twinstep/internal/protocol/messaging/workerside"
	"github.com/twinstep/twinstep/internal/protocol/resources"
	"github.com/twinstep/twinstep/internal/protocol/trace"
	blobpiece "github.com/twinstep/twinstep/internal/storage/piece"
	"github.com/twinstep/twinstep/internal/storage/spool"
	"github.com/twinstep/twinstep/internal/worker/tracestore"
	pb "github.com/twinstep/twinstep/proto/twinstep/v1"
)

func (w *worker) fetch(ctx context.Context, a workerside.Fetch) ending {
	disk := w.spool(ctx)
	defer disk.Close()
	var err error
	for _, c := range append(content.TaskBlobs(a.Task), content.OfProgram(a.Task.Spec)) {
		if err == nil {
			err = w.inputs.Fetch(ctx, c)
		}
	}
	if err == nil {
		_, err = pack.Inputs(disk, a.Task.Spec)
	}
	if err != nil {
		return w.failed(ctx, a.ID, a.Task, err)
	}
	return func(time.Time) { w.planner.Fetched(a.ID) }
}

func (w *worker) failed(ctx context.Context, id workerside.ID, task *pb.Task, err error) ending {
	if ctx.Err() != nil {
		return w.stopped(id)
	}
	if errors.Is(err, chunk.ErrMissing) {
		w.suspectPacks(task)
	}
	w.cfg.Log.Warn("giving an attempt back", "attempt", task.Attempt, "error", err)
	return func(now time.Time) { w.planner.Failed(now, id, err.Error(), errors.Is(err, trace.ErrProgram)) }
}

func (w *worker) stopped(id workerside.ID) ending {
	return func(time.Time) { w.planner.Stopped(id) }
}

func (w *worker) probe(ctx context.Context, a workerside.Probe) ending {
	var root []byte
	disk := w.spool(ctx)
	defer disk.Close()
	prover, job, err := w.prepare(ctx, a.Task, disk)
	if err == nil {
		root, err = prover.Run(ctx, job, trace.ForRootOnly(), func(uint64) {})
	}
	if err != nil {
		if ctx.Err() != nil {
			return w.stopped(a.ID)
		}
		w.cfg.Log.Warn("cannot run an admission test", "error", err)
		w.suspectPacks(a.Task)
		root = nil
	}
	return func(time.Time) { w.planner.Probed(a.ID, root) }
}

// reply answers from a trace, which may be nil. Whatever goes wrong, the worst
// that it says is "unavailable".
func (w *worker) reply(ctx context.Context, a workerside.Reply, from *tracestore.Trace) ending {
	disk := w.spool(ctx)
	answer, states, err := w.prove(ctx, a, from, disk)
	if ctx.Err() != nil {
		disk.Close()
		return w.stopped(a.ID)
	}
	if err != nil {
		w.cfg.Log.Warn("cannot answer the referee", "attempt", a.Ask.Attempt, "error", err)
		answer, states = &pb.Answer{Unavailable: true}, nil
		if errors.Is(err, trace.ErrProgram) {
			answer.Excuse = strings.ToValidUTF8(err.Error(), "?")
		}
	}
	answer.Attempt, answer.Serial = a.Ask.Attempt, a.Ask.Serial
	trace.SignAnswer(w.key, a.Task, a.Ask, answer)
	if answer.Unavailable {
		w.suspectPacks(a.Task)
	}
	return func(time.Time) {
		w.tally.answers++
		if w.planner.Replied(a.ID, answer, states) && len(content.PackBlobs(answer)) > 0 {
			w.freeSpool(a.Trace)
			w.spools[a.Trace] = disk
		} else {
			disk.Close()
		}
	}
}

func (w *worker) prove(ctx context.Context, a workerside.Reply, from *tracestore.Trace, disk pack.Disk) (*pb.Answer, [][]byte, error) {
	if from == nil {
		return nil, nil, errors.New("its trace is gone")
	}
	prover, job, err := w.prepare(ctx, a.Task, disk)
	if err != nil {
		return nil, nil, err
	}
	traceFile, err := w.traceStore.Read(from)
	if err != nil {
		return nil, nil, err
	}
	defer traceFile.Close()
	return prover.Reply(ctx, job, a.Ask, traceFile)
}

func (w *worker) upload(ctx context.Context, a workerside.Upload, disk *spool.Spool) ending {
	var err error
	for i, c := range a.States {
		if err == nil && content.IsBlob(c) {
			err = w.up.Upload(ctx, c, metered{bytes.NewReader(a.Bytes[i]), w})
		}
	}
	for _, c := range a.Packs {
		if err == nil {
			err = w.uploadPack(ctx, c, disk, a)
		}
	}
	if err != nil && ctx.Err() == nil {
		w.cfg.Log.Warn("cannot upload a state; will try again", "error", err)
	}
	return func(now time.Time) {
		if !errors.Is(err, transfer.ErrRemoteDisk) {
			w.planner.Uploaded(now, a.ID, err == nil)
		} else if w.planner.NoRoomFor(now, a.ID) {
			w.freeSpool(a.Trace)
		}
	}
}

func (w *worker) uploadPack(ctx context.Context, c *pb.Content, disk *spool.Spool, a workerside.Upload) error {
	if disk == nil {
		return errors.New("its trace is gone")
	}
	data, err := disk.Open(c)
	if err != nil {
		return err
	}
	if c != a.Output {
		return w.up.Upload(ctx, c, metered{data, w})
	}
	cutter := blobpiece.ByContent()
	if a.EndsLeg {
		if _, err := io.Copy(cutter, io.NewSectionReader(data, 0, int64(c.Size))); err != nil {
			return err
		}
	}
	return w.up.Deliver(ctx, c, cutter.List(), metered{data, w})
}

// prepare finds a task's program and its input.
func (w *worker) prepare(ctx context.Context, task *pb.Task, disk pack.Disk) (trace.Prover, trace.Job, error) {
	runner, err := w.host.Open(task.GetSpec(), func(c *pb.Content) ([]byte, error) { return w.inputs.Load(ctx, c) })
	if err != nil {
		return nil, trace.Job{}, err
	}
	makeRoom(task.Spec)
	input, err := w.inputs.Load(ctx, task.Spec.Input)
	if err != nil {
		return nil, trace.Job{}, err
	}
	return runner, trace.Job{Task: task, Input: input, Disk: disk, Cores: resources.Slots(task.Spec, w.cfg.Slots)}, nil
}
