package crowd

import (
	"context"
	"strconv"
	"time"

	"github.com/twinstep/twinstep/internal/protocol/program"
	"github.com/twinstep/twinstep/internal/protocol/trace"
	"github.com/twinstep/twinstep/internal/testbed/cheat"
)

// What a paced worker confesses of each run, with a number of steps.
const (
	Began     = "began"
	Finished  = "finished"  // having computed so many itself
	Abandoned = "abandoned" // after so many
)

// Paced returns an honest prover whose steps take as long as a real model's, and cost as little
// as the stand-in's. Once hurry is closed, they take no time.
func Paced(step time.Duration, hurry <-chan struct{}, confess func(cheat.Misdeed)) func(program.Program) trace.Prover {
	return func(p program.Program) trace.Prover { return paced{trace.Honest(p), p, step, hurry, confess} }
}

type paced struct {
	trace.Prover
	program program.Program
	step    time.Duration
	hurry   <-chan struct{}
	confess func(cheat.Misdeed)
}

func (p paced) Run(ctx context.Context, job trace.Job, traceFile trace.File, progress func(uint64)) ([]byte, error) {
	if job.Task.Attempt == 0 {
		return p.Prover.Run(ctx, job, traceFile, progress)
	}
	slow := &sleeper{Program: p.program, ctx: ctx, step: p.step, hurry: p.hurry}
	say := func(what string) {
		p.confess(cheat.Misdeed{Misdeed: what, Attempt: strconv.FormatUint(job.Task.Attempt, 10), Step: slow.steps})
	}
	say(Began)
	root, err := trace.Honest(slow).Run(ctx, job, traceFile, progress)
	if err != nil {
		say(Abandoned)
		return nil, err
	}
	say(Finished)
	return root, nil
}

// A sleeper is the program of one run, and counts its steps.
type sleeper struct {
	program.Program
	ctx   context.Context
	step  time.Duration
	hurry <-chan struct{}
	steps uint64
}

func (s *sleeper) Start(job program.Job) (program.Instance, error) {
	m, err := s.Program.Start(job)
	return sleepingInstance{m, s}, err
}

type sleepingInstance struct {
	program.Instance
	run *sleeper
}

func (m sleepingInstance) Step() error {
	select {
	case <-m.run.ctx.Done():
		return m.run.ctx.Err()
	case <-m.run.hurry:
	case <-time.After(m.run.step):
	}
	m.run.steps++
	return m.Instance.Step()
}
