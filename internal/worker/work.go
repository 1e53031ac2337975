package worker

import (
	"context"
	"errors"
	"strings"
	"time"

	"github.com/twinstep/twinstep/internal/protocol/chunk"
	"github.com/twinstep/twinstep/internal/protocol/chunk/pack"
	"github.com/twinstep/twinstep/internal/protocol/content"
	"github.com/twinstep/twinstep/internal/protocol/messaging/workerside"
	"github.com/twinstep/twinstep/internal/protocol/resources"
	"github.com/twinstep/twinstep/internal/protocol/trace"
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
func (w *worker) reply(ctx context.Context, a workerside.Reply, from *tracestore.Trace, earlier answerBlobs) ending {
	if earlier.isAtHand(a.Ask.Question) {
		return w.offer(a)
	}
	disk := answerBlobs{Spool: w.spool(ctx)}
	answer, states, err := w.compose(ctx, a, from, &disk)
	if ctx.Err() != nil {
		disk.Close()
		return w.stopped(a.ID)
	}
	if err != nil {
		answer, states = w.unavailable(a.Ask, err), nil
	}
	w.finishAnswer(a.Task, a.Ask, answer)
	return func(time.Time) {
		w.tally.answers++
		if w.planner.Replied(a.ID, answer, states) && (content.IsBlob(answer.Chunks) || len(answer.Parts) > 0) {
			w.freeSpool(a.Trace)
			w.spools[a.Trace] = disk
		} else {
			disk.Close()
		}
	}
}

// compose returns an answer, and the states that go with it. Its other blobs are left on the disk.
func (w *worker) compose(ctx context.Context, a workerside.Reply, from *tracestore.Trace, disk *answerBlobs) (*pb.Answer, [][]byte, error) {
	part := a.Ask.Question.GetPart()
	if part != nil { // a restart has lost it
		a.Ask = &pb.Ask{Attempt: a.Ask.Attempt, Serial: a.Ask.Serial, Root: a.Ask.Root, Question: trace.StepOf(a.Ask.Question)}
	}
	answer, states, err := w.prove(ctx, a, from, disk.Spool)
	if err == nil {
		err = cut(a.Ask.Question, answer, states, disk.Spool)
	}
	switch disk.parts = answer.GetParts(); {
	case err != nil || part == nil || answer.Unavailable:
		return answer, states, err
	case !disk.has(part):
		return nil, nil, errors.New("the state has come out otherwise than before")
	}
	return &pb.Answer{Chunks: part}, nil, nil
}

func (w *worker) unavailable(ask *pb.Ask, why error) *pb.Answer {
	w.cfg.Log.Warn("cannot answer the referee", "attempt", ask.Attempt, "error", why)
	answer := &pb.Answer{Unavailable: true}
	if errors.Is(why, trace.ErrProgram) {
		answer.Excuse = strings.ToValidUTF8(why.Error(), "?")
	}
	return answer
}

func (w *worker) finishAnswer(task *pb.Task, ask *pb.Ask, answer *pb.Answer) {
	answer.Attempt, answer.Serial = ask.Attempt, ask.Serial
	trace.SignAnswer(w.key, task, ask, answer)
	if answer.Unavailable {
		w.suspectPacks(task)
	}
}

func (w *worker) prove(ctx context.Context, a workerside.Reply, from *tracestore.Trace, disk pack.Disk) (*pb.Answer, [][]byte, error) {
	if from == nil {
		return nil, nil, errTraceGone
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
