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
	"github.com/twinstep/twinstep/internal/sandbox/jail/whole"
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
	prover func(program.Program) trace.Prover
	code   []byte
	limits bundle.Limits
	strict bool // it fails on an instruction that cannot be pinned
	// The same build, but strict. It is kept so that its processes are used again.
	strictTwin *jailed

	loading sync.Mutex
	loaded  executable
}

func (h *Sandbox) newJailed(code []byte, limits bundle.Limits) *jailed {
	twin := &jailed{prover: h.prover, code: code, limits: limits, strict: true}
	return &jailed{prover: h.prover, code: code, limits: limits, strictTwin: twin}
}

// executable lays the build out when it is first needed, and again if that failed.
func (j *jailed) executable() (executable, error) {
	j.loading.Lock()
	defer j.loading.Unlock()
	if j.loaded == nil {
		e, err := j.layOut()
		if err != nil {
			return nil, err
		}
		j.loaded = e
	}
	return j.loaded, nil
}

func (j *jailed) layOut() (executable, error) {
	stepLimit := time.Duration(j.limits.StepMs) * time.Millisecond
	if !bundle.IsExecutable(j.code) {
		e, err := native.Load(j.code, j.limits.MemoryBytes, stepLimit)
		if err == nil && j.strict {
			e = e.Strict()
		}
		return e, err
	}
	b, err := whole.Unpack(j.code)
	if err != nil {
		return nil, err
	}
	p, err := whole.Load(b, j.limits.MemoryBytes, stepLimit)
	if err == nil && j.strict {
		return p.Strict()
	}
	return p, err
}

// do does one operation. If ctx ends, that is the error, whatever the killing of
// the processes has made the operation say.
func (j *jailed) do(ctx context.Context, operation func(local) error) error {
	e, err := j.executable()
	if errors.Is(err, program.ErrUnfit) {
		return err
	} else if err != nil {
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

// Examine finds fault only with a step that is the same on all machines. So it takes a
// wrong step again, with a fault on every instruction that the jail cannot pin. If the
// step runs one, the worker's processor may differ from ours, and that is drift.
func (j *jailed) Examine(ctx context.Context, c referee.Case) (*pb.Finding, []byte, error) {
	f, output, err := j.examine(ctx, c)
	if err != nil || !wrongStep(f) {
		return f, output, err
	}
	again, _, err := j.strictTwin.examine(ctx, c)
	if err == nil && !wrongStep(again) {
		excuse(f)
	}
	return f, nil, err
}

func (j *jailed) examine(ctx context.Context, c referee.Case) (f *pb.Finding, output []byte, err error) {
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

// Try measures an unmodified executable, which [Sandbox.Builds] has returned, on a job.
func Try(ctx context.Context, r Runner, job trace.Job, patience time.Duration) (*whole.Trial, error) {
	e, err := r.(*build).loadable.(*jailed).executable()
	if err == nil {
		job, err = NewJob(ctx, r, job, 1)
	}
	if err == nil {
		job, err = job.WithChunks(job.Scratch())
	}
	if err != nil {
		return nil, err
	}
	return e.(*whole.Program).Try(ctx, func(p program.Program) (program.Instance, error) { return trace.Start(p, job) }, patience)
}
