package sandbox

import (
	"context"
	"encoding/binary"
	"encoding/json"
	"errors"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/twinstep/twinstep/internal/protocol/chunk"
	"github.com/twinstep/twinstep/internal/protocol/referee"
	"github.com/twinstep/twinstep/internal/protocol/trace"
	"github.com/twinstep/twinstep/internal/sandbox/bundle"
	"github.com/twinstep/twinstep/internal/sandbox/jail/whole"
	pb "github.com/twinstep/twinstep/proto/twinstep/v1"
)

// A remote is a build as its parent has it: as bytes, which only a child looks into.
type remote struct {
	sandbox *Sandbox
	limits  bundle.Limits
	code    []byte
}

// A child that has held more than this is not kept, so that its memory is freed.
const maxKeptBytes = 16 << 20

// call has a child do one operation on a job. Every operation gives at least one result.
// Each instance of a program starts afresh, so one child can serve job after job.
func (b *remote) call(ctx context.Context, op kind, job trace.Job, s services, more ...[]byte) (results [][]byte, err error) {
	c := b.sandbox.idle.take(b)
	if c == nil {
		if c, err = b.spawn(ctx); err != nil {
			return nil, err
		}
	}
	s.disk, s.stateBytes, s.lease = job.Disk, job.Task.GetSpec().GetStateBytes(), leaseOf(ctx)
	results, err = c.call(ctx, op, append([][]byte{encode(job.Task), job.Input, s.describeTrace(), number(uint64(job.Cores)), number(s.lease.Bytes)}, more...), &s)
	if err == nil && s.stateBytes+uint64(len(job.Input)) <= maxKeptBytes {
		b.sandbox.idle.put(b, c)
	} else {
		c.end()
	}
	if err == nil && len(results) == 0 {
		return nil, errGarbled
	}
	return results, err
}

// load returns an error unless the code is a whole program.
func (b *remote) load(ctx context.Context) error {
	c, err := b.spawn(ctx)
	if err == nil {
		b.sandbox.idle.put(b, c)
	}
	return err
}

// spawn returns a new child that has loaded the build.
func (b *remote) spawn(ctx context.Context) (*child, error) {
	header, err := json.Marshal(b.limits)
	if err != nil {
		return nil, err
	}
	c, err := startChild(b.sandbox.cfg)
	if err != nil {
		return nil, err
	}
	if _, err := c.call(ctx, loadOp, [][]byte{header, b.code, []byte(b.sandbox.cfg.Experiment)}, new(services)); err != nil {
		c.end()
		return nil, err
	}
	return c, nil
}

func (b *remote) StateSizes(ctx context.Context, inputs ...[]byte) ([]uint64, error) {
	if bundle.IsExecutable(b.code) { // it takes any input, and to load it can take seconds
		return slices.Repeat([]uint64{uint64(chunk.RefBytes)}, len(inputs)), nil
	}
	results, err := b.call(ctx, sizeOp, trace.Job{Input: inputs[0]}, services{}, inputs[1:]...)
	if err != nil {
		return nil, err
	}
	sizes := make([]uint64, len(inputs))
	if _, err := binary.Decode(results[0], binary.LittleEndian, sizes); err != nil {
		return nil, errGarbled
	}
	return sizes, nil
}

func (b *remote) Run(ctx context.Context, job trace.Job, traceFile trace.File, progress func(step uint64)) ([]byte, error) {
	s := services{files: files{trace: traceFile}, progress: progress, print: job.Print, keeper: job.Keeper}
	results, err := b.call(ctx, runOp, job, s, number(uint64(job.Checkpoints)), truth(job.Keeper != nil), encode(job.Own), encode(job.Inherited),
		encode(job.Hints), number(uint64(job.Piece)))
	if err != nil {
		return nil, err
	}
	return results[0], nil
}

func (b *remote) Reply(ctx context.Context, job trace.Job, ask *pb.Ask, traceFile trace.File) (*pb.Answer, [][]byte, error) {
	results, err := b.call(ctx, replyOp, job, services{files: files{trace: traceFile}}, encode(ask))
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
func (b *remote) Examine(ctx context.Context, c referee.Case) (*pb.Finding, []byte, error) {
	if c.Answer.GetUnavailable() || !referee.RunsProgram(c.Ask.GetQuestion()) || c.NoRoom {
		return referee.Examine(ctx, nil, c)
	}
	results, err := b.call(ctx, examineOp, c.Job, services{load: c.Load}, encode(c.Ask), encode(c.Answer), c.Certificate, encode(c.Accused), truth(c.Rebuilds))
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

func (b *remote) Walk(ctx context.Context, w Walk) (Ending, error) {
	options, err := json.Marshal(w)
	if err != nil {
		return Ending{}, err
	}
	results, err := b.call(ctx, walkOp, w.Job, services{files: files{trace: w.Hashes}}, options, w.From)
	if err != nil {
		return Ending{}, err
	}
	packed := new(pb.Finding)
	if len(results) != 3 || proto.Unmarshal(results[1], packed) != nil {
		return Ending{}, errGarbled
	}
	return Ending{results[0], numberIn(results[2]), packed.Output, packed.Files, packed.Failure}, nil
}

// repeat is [trace.Repeat]. The leaves that it returns are only to be compared.
func (b *remote) repeat(ctx context.Context, job trace.Job, traceFile trace.File, step uint64) (again, recorded string, err error) {
	results, err := b.call(ctx, repeatOp, job, services{files: files{trace: traceFile}}, number(step), truth(job.Checking))
	if err != nil {
		return "", "", err
	} else if len(results) != 2 {
		return "", "", errGarbled
	}
	return string(results[0]), string(results[1]), nil
}

// Try measures an unmodified executable, which [Sandbox.Builds] has returned, on a job.
func Try(ctx context.Context, r Runner, job trace.Job, patience time.Duration) (*whole.Trial, error) {
	// The real number of steps is not known yet. This one allows as much disk as any long job gets.
	const manySteps = 1 << 16
	job, err := NewJob(ctx, r, job, manySteps)
	if err != nil {
		return nil, err
	}
	results, err := r.(*build).call(ctx, tryOp, job, services{}, number(uint64(patience)))
	if err != nil {
		return nil, err
	}
	t := new(whole.Trial)
	return t, json.Unmarshal(results[0], t)
}
