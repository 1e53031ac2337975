package gang

import (
	"context"
	"time"

	"github.com/twinstep/twinstep/internal/protocol/program"
	"github.com/twinstep/twinstep/internal/protocol/trace"
	"github.com/twinstep/twinstep/internal/testbed/cheat"
)

// Victim returns the honest prover that a gang is up against. Each of its runs
// takes the given time, of which it sleeps all that it does not need.
func Victim(takes time.Duration) func(program.Program) trace.Prover {
	return func(p program.Program) trace.Prover { return victim{trace.Honest(p), takes} }
}

type victim struct {
	trace.Prover
	takes time.Duration
}

// Run reports even progress until the run's time is up.
func (v victim) Run(ctx context.Context, job trace.Job, file trace.File, progress func(uint64)) ([]byte, error) {
	const tick = 200 * time.Millisecond
	began := time.Now()
	root, err := v.Prover.Run(ctx, job, file, nil)
	for ran := time.Since(began); err == nil && job.Task.Attempt != 0 && ran < v.takes; ran = time.Since(began) {
		progress(uint64(float64(job.Task.Spec.Steps) * float64(ran) / float64(v.takes)))
		err = cheat.Sleep(ctx, min(tick, v.takes-ran))
	}
	return root, err
}
