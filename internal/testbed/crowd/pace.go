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

// paced is an honest prover whose steps take as long as a real model's, and
// cost as little as the stand-in's.
type paced struct {
	trace.Prover
	program program.Program
	step    time.Duration
	confess func(cheat.Misdeed)
}

func (p paced) Run(ctx context.Context, job trace.Job, traceFile trace.File, progress func(uint64)) ([]byte, error) {
	if job.Task.Attempt == 0 {
		return p.Prover.Run(ctx, job, traceFile, progress)
	}
	slow := &sleeper{Program: p.program, ctx: ctx, step: p.step}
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
	if err := cheat.Sleep(m.run.ctx, m.run.step); err != nil {
		return err
	}
	m.run.steps++
	return m.Instance.Step()
}
