package throughput

import (
	"math"

	"github.com/twinstep/twinstep/internal/protocol/program"
	ledgerpb "github.com/twinstep/twinstep/proto/twinstep/ledger"
	pb "github.com/twinstep/twinstep/proto/twinstep/v1"
)

// legsOf returns how many legs a job has behind it, and how many are likely to follow its present one. It returns false if nothing says.
func legsOf(job *ledgerpb.Job, usual Length) (behind, ahead float64, known bool) {
	leg := job.Spec.GetLeg()
	if leg == nil {
		return 0, 0, true
	}
	behind, steps := float64(leg.Number-1), leg.Whole
	if program.KindOf(job.Spec) == program.Executable {
		if usual.Legs > behind {
			return behind, max(usual.Legs-behind-1, 0), true
		}
		// A trial that fits into one leg was not the whole run, or nobody would have asked for legs.
		if steps = min(steps, job.Spec.Bundle.ExpectedSteps); steps <= max(leg.After, job.Spec.Steps) {
			return behind, 0, false
		}
	}
	return behind, float64(steps-min(steps, leg.After+job.Spec.Steps)) / float64(job.Spec.Steps), true
}

// usualLegs returns the legs of a batch's accepted jobs among some, or else what the lab's declared length comes to. It may be zero.
func usualLegs(b *ledgerpb.Batch, some []*ledgerpb.Job) float64 {
	var legs, jobs float64
	for _, job := range some {
		if job.GetResult().GetOutcome() == pb.Outcome_OUTCOME_ACCEPTED {
			legs, jobs = legs+float64(job.Spec.GetLeg().GetNumber()), jobs+1
		}
	}
	if o := b.Options; jobs == 0 && o.GetLegMs() > 0 {
		return math.Ceil(float64(o.RunMs) / float64(o.LegMs))
	}
	return legs / max(jobs, 1)
}
