package sandbox

import (
	"context"
	"encoding/json"
	"errors"

	"google.golang.org/protobuf/proto"

	"github.com/twinstep/twinstep/internal/protocol/referee"
	"github.com/twinstep/twinstep/internal/protocol/trace"
	"github.com/twinstep/twinstep/internal/sandbox/bundle"
	pb "github.com/twinstep/twinstep/proto/twinstep/v1"
)

// A module is a WebAssembly build, whose every operation is done by a child.
type module struct {
	sandbox *Sandbox
	limits  bundle.Limits
	code    []byte
}

// A child that has held more than this is not kept, so that its memory is freed.
const maxKeptBytes = 16 << 20

// call has a child do one operation on a job. Every operation gives at least one result.
// Each instance of a module starts afresh, so one child can serve job after job.
func (b *module) call(ctx context.Context, op kind, job trace.Job, s services, more ...[]byte) (results [][]byte, err error) {
	c := b.sandbox.idle.take(b)
	if c == nil {
		if c, err = b.spawn(ctx); err != nil {
			return nil, err
		}
	}
	var traceFileBytes int64
	if s.traceFile != nil {
		traceFileBytes = s.traceFile.Size()
	}
	results, err = c.call(ctx, op, append([][]byte{encode(job.Task), job.Input, number(uint64(traceFileBytes))}, more...), s)
	small := job.Task.GetSpec().GetStateBytes()+uint64(len(job.Input)) <= maxKeptBytes
	if err == nil && small {
		b.sandbox.idle.put(b, c)
	} else {
		c.end()
	}
	if err == nil && len(results) == 0 {
		return nil, errGarbled
	}
	return results, err
}

func (b *module) load(ctx context.Context) error {
	c, err := b.spawn(ctx)
	if err == nil {
		b.sandbox.idle.put(b, c)
	}
	return err
}

// spawn returns a new child that has compiled the module.
func (b *module) spawn(ctx context.Context) (*child, error) {
	header, err := json.Marshal(b.limits)
	if err != nil {
		return nil, err
	}
	c, err := startChild(b.sandbox.cfg)
	if err != nil {
		return nil, err
	}
	if _, err := c.call(ctx, loadOp, [][]byte{header, b.code}, services{}); err != nil {
		c.end()
		return nil, err
	}
	return c, nil
}

func (b *module) StateSize(ctx context.Context, input []byte) (int, error) {
	results, err := b.call(ctx, sizeOp, trace.Job{Input: input}, services{})
	if err != nil {
		return 0, err
	}
	return int(numberIn(results[0])), nil
}

func (b *module) Run(ctx context.Context, job trace.Job, traceFile trace.File, progress func(step uint64)) ([]byte, error) {
	results, err := b.call(ctx, runOp, job, services{traceFile: traceFile, progress: progress})
	if err != nil {
		return nil, err
	}
	return results[0], nil
}

func (b *module) Reply(ctx context.Context, job trace.Job, ask *pb.Ask, traceFile trace.File) (*pb.Answer, [][]byte, error) {
	results, err := b.call(ctx, replyOp, job, services{traceFile: traceFile}, encode(ask))
	if err != nil {
		return nil, nil, err
	}
	answer := new(pb.Answer)
	if err := proto.Unmarshal(results[0], answer); err != nil || len(answer.States) != len(results)-1 {
		return nil, nil, errGarbled
	}
	return answer, results[1:], nil
}

// Examine finds nothing if the program fails. The state that it failed on came
// from a stranger, so the failure says nothing of the job either.
func (b *module) Examine(ctx context.Context, c referee.Case) (*pb.Finding, []byte, error) {
	if c.Answer.GetUnavailable() || !referee.RunsProgram(c.Ask.GetQuestion()) {
		return referee.Examine(ctx, nil, c)
	}
	results, err := b.call(ctx, examineOp, c.Job, services{load: c.Load}, encode(c.Ask), encode(c.Answer), c.Certificate)
	f := new(pb.Finding)
	switch {
	case errors.Is(err, trace.ErrProgram):
		return referee.Failed(err), nil, nil
	case err != nil:
		return nil, nil, err
	case len(results) != 2 || proto.Unmarshal(results[0], f) != nil:
		return nil, nil, errGarbled
	}
	return f, results[1], nil
}

func (b *module) Walk(ctx context.Context, w Walk) (Ending, error) {
	options, err := json.Marshal(walkOptions{w.FromStep, w.MoveAt, w.Hashes != nil, w.WithSums})
	if err != nil {
		return Ending{}, err
	}
	results, err := b.call(ctx, walkOp, w.Job, services{traceFile: w.Hashes}, options, w.From)
	if err != nil {
		return Ending{}, err
	}
	return Ending{State: results[0]}, nil
}

type walkOptions struct {
	FromStep, MoveAt uint64
	Hashes, WithSums bool
}
