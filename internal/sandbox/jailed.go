package sandbox

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"time"

	"github.com/twinstep/twinstep/internal/protocol/referee"
	"github.com/twinstep/twinstep/internal/protocol/trace"
	"github.com/twinstep/twinstep/internal/sandbox/bundle"
	"github.com/twinstep/twinstep/program"
	"github.com/twinstep/twinstep/program/native"
	pb "github.com/twinstep/twinstep/proto/twinstep/v1"
)

// An executable is a native build that has been laid out for the jail.
type executable interface {
	// Check returns an error if it could never run.
	Check(context.Context) error
	// Use calls work with the program, whose instances are killed if ctx ends.
	Use(ctx context.Context, work func(program.Program))
}

// A jailed is a native build. Its instances are processes in the jail, and all the
// rest of an operation is done in this process.
type jailed struct {
	prover     func(program.Program) trace.Prover
	executable func() (executable, error)
}

func (h *Sandbox) newJailed(code []byte, limits bundle.Limits) *jailed {
	return &jailed{prover: h.prover, executable: sync.OnceValues(func() (executable, error) {
		return native.Load(code, limits.MemoryBytes, time.Duration(limits.StepMs)*time.Millisecond)
	})}
}

// do does one operation. If ctx ends, that is the error, whatever the killing of
// the processes has made the operation say.
func (j *jailed) do(ctx context.Context, operation func(local) error) error {
	e, err := j.executable()
	if err != nil {
		return fmt.Errorf("%w to load: %w", trace.ErrProgram, err)
	}
	e.Use(ctx, func(p program.Program) { err = operation(local{j.prover(p), p}) })
	switch {
	case err != nil && ctx.Err() != nil:
		return ctx.Err()
	case errors.Is(err, program.ErrUnfit):
		return failureOf(err) // and so it is not also the program's
	}
	return err
}

func (j *jailed) load(ctx context.Context) error {
	e, err := j.executable()
	if err != nil {
		return err
	}
	return e.Check(ctx)
}

func (j *jailed) StateSize(ctx context.Context, input []byte) (size int, err error) {
	err = j.do(ctx, func(l local) (err error) {
		size, err = l.StateSize(ctx, input)
		return err
	})
	return size, err
}

func (j *jailed) Run(ctx context.Context, job trace.Job, traceFile trace.File, progress func(step uint64)) (root []byte, err error) {
	err = j.do(ctx, func(l local) (err error) {
		root, err = l.Run(ctx, job, traceFile, progress)
		return err
	})
	return root, err
}

func (j *jailed) Reply(ctx context.Context, job trace.Job, ask *pb.Ask, traceFile trace.File) (answer *pb.Answer, states [][]byte, err error) {
	err = j.do(ctx, func(l local) (err error) {
		answer, states, err = l.Reply(ctx, job, ask, traceFile)
		return err
	})
	return answer, states, err
}

func (j *jailed) Examine(ctx context.Context, c referee.Case) (f *pb.Finding, output []byte, err error) {
	err = j.do(ctx, func(l local) (err error) {
		f, output, err = l.Examine(ctx, c)
		return err
	})
	return f, output, err
}

func (j *jailed) Walk(ctx context.Context, w Walk) (last Ending, err error) {
	err = j.do(ctx, func(l local) (err error) {
		last, err = l.Walk(ctx, w)
		return err
	})
	return last, err
}
