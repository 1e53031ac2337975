package gang

import (
	"context"
	"time"

	"github.com/twinstep/twinstep/internal/protocol/trace"
	"github.com/twinstep/twinstep/internal/testbed/cheat"
	"github.com/twinstep/twinstep/program"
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

func (v victim) Run(ctx context.Context, job trace.Job, file trace.File, progress func(uint64)) ([]byte, error) {
	began := time.Now()
	root, err := v.Prover.Run(ctx, job, file, nil)
	if err != nil || job.Task.Attempt == 0 {
		return root, err
	}
	pace(ctx, began, v.takes, run{job, file, progress})
	return root, ctx.Err()
}

// pace reports even progress, until the run's time is up or ctx ends.
func pace(ctx context.Context, began time.Time, takes time.Duration, r run) {
	const tick = 200 * time.Millisecond
	for ran := time.Since(began); ran < takes; ran = time.Since(began) {
		r.progress(uint64(float64(r.job.Task.Spec.Steps) * float64(ran) / float64(takes)))
		if cheat.Sleep(ctx, min(tick, takes-ran)) != nil {
			return
		}
	}
}
