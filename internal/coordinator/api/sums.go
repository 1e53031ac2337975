package api

import (
	"cmp"
	"context"
	"slices"
	"time"

	"github.com/twinstep/twinstep/internal/parallel"
	"github.com/twinstep/twinstep/internal/protocol/resources"
	"github.com/twinstep/twinstep/internal/protocol/trace"
	ledgerpb "github.com/twinstep/twinstep/proto/twinstep/ledger"
)

// measureSums notes in the specs of long jobs how much of the room for sums they leave unused, so that workers need not reserve it.
// Only a program that has started knows that, and the fleet waits meanwhile. So the longest jobs go first, and the
// time is limited. A job that is not measured has the full reserve, and one that cannot start fails on the workers as usual.
func (s Lab) measureSums(ctx context.Context, jobs []*ledgerpb.StagedJob) {
	const worthMeasuringBytes, limit = 32 << 20, 5 * time.Second
	ctx, cancel := context.WithTimeout(ctx, limit)
	defer cancel()
	jobs = slices.Clone(jobs)
	parallel.Ranges(len(jobs), 1024, func(from, to int) error {
		for i := from; i < to; i++ {
			if resources.MostlyForSums(jobs[i].Spec) < worthMeasuringBytes {
				jobs[i] = nil
			}
		}
		return nil
	})
	jobs = slices.DeleteFunc(jobs, func(job *ledgerpb.StagedJob) bool { return job == nil })
	slices.SortStableFunc(jobs, func(a, b *ledgerpb.StagedJob) int { return cmp.Compare(b.Spec.Steps, a.Spec.Steps) })
	spare := map[[2]string]uint32{} // by the program and the input
	for _, job := range jobs {
		start := [2]string{string(job.Spec.Program), string(job.Spec.Input.Sha256)}
		if _, known := spare[start]; !known && ctx.Err() == nil {
			spare[start] = 0
			if size, err := s.Referee.SumsBytes(ctx, job.Spec); err == nil {
				spare[start] = uint32(trace.MaxSumsBytes - size)
			}
		}
		job.Spec.SpareSumsBytes = spare[start]
	}
}
