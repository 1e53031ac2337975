package api

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/twinstep/twinstep/internal/coordinator/apierror"
	"github.com/twinstep/twinstep/internal/protocol/labs"
	"github.com/twinstep/twinstep/internal/protocol/ledger"
	"github.com/twinstep/twinstep/internal/protocol/program"
	"github.com/twinstep/twinstep/internal/protocol/trace"
	"github.com/twinstep/twinstep/internal/sandbox"
	ledgerpb "github.com/twinstep/twinstep/proto/twinstep/ledger"
	pb "github.com/twinstep/twinstep/proto/twinstep/v1"
)

func checkLegs(o *pb.BatchOptions) error {
	switch {
	case o.GetLegMs() != 0 && o.GetLegSteps() != 0:
		return errors.New("a leg's length is given either as a time or in steps")
	case o.GetLegMs() < 0 || o.GetLegMs() > maxRunTime.Milliseconds() || o.GetLegSteps() > maxSteps:
		return errors.New("a leg takes at most 30 days, and no more steps than a job may")
	}
	return nil
}

// planLegs fixes where the legs of new jobs will end. The referee looks at the first job of each program.
func (s Lab) planLegs(ctx context.Context, batch *ledgerpb.Batch, jobs []*ledgerpb.StagedJob) error {
	type sample struct {
		sandbox.StepLengths
		stateBytes uint64
	}
	o, samples := batch.Options, map[string]sample{}
	for _, job := range jobs {
		declared := time.Duration(cmp.Or(job.RunMs, o.GetRunMs())) * time.Millisecond
		switch {
		case !ledger.HasLegs(o) || job.LegPlan != nil:
		case o.LegSteps != 0:
			job.LegPlan = &ledgerpb.LegPlan{Steps: o.LegSteps}
		case declared > 0 && program.KindOf(job.Spec) == program.StepFunction:
			job.LegPlan = planByTime(o.LegMs, float64(declared)/float64(job.Spec.Steps))
		default:
			first, known := samples[string(job.Spec.Program)]
			if !known {
				lengths, err := s.Referee.StepLengths(ctx, labs.Of(batch.Name), job.Spec)
				if err != nil {
					return apierror.Unavailable("cannot time the steps of %q, to cut it into legs: %w", job.Name, err)
				}
				first = sample{lengths, job.Spec.StateBytes}
				samples[string(job.Spec.Program)] = first
			}
			job.LegPlan = planByTime(o.LegMs, float64(first.Full)*float64(job.Spec.StateBytes)/float64(max(first.stateBytes, 1)))
			if first.Steps > 0 {
				job.LegPlan.FirstLength = max(uint64(time.Duration(first.Steps)*first.First/(first.Full-first.First)), 1)
				job.LegPlan.FullLength = job.LegPlan.FirstLength + first.Steps
			}
		}
	}
	return nil
}

func planByTime(legMs int64, stepNs float64) *ledgerpb.LegPlan {
	steps := float64(legMs) * float64(time.Millisecond) / max(stepNs, 1)
	return &ledgerpb.LegPlan{Steps: uint64(min(max(steps+0.5, 1), maxSteps)), RunMs: legMs}
}

// inWholeRun shows a leg as the job that the lab submitted, with every step counted from the start of the run.
func inWholeRun(job *pb.Job) *pb.Job {
	if job.Spec.GetLeg() == nil {
		return job
	}
	job = proto.CloneOf(job)
	own := job.Spec
	job.Spec, job.Leg, job.LegSteps = trace.WholeRun(own), &pb.Leg{Number: own.Leg.Number, After: own.Leg.After, Whole: own.Leg.Whole}, own.Steps
	shift := func(steps ...*uint64) {
		for _, step := range steps {
			*step = trace.InWholeRun(own, *step)
		}
	}
	for _, a := range job.Attempts {
		shift(slices.DeleteFunc([]*uint64{&a.Steps, &a.SignedSteps}, func(step *uint64) bool { return *step == 0 })...)
		if a.Refuted != nil {
			shift(&a.Refuted.First, &a.Refuted.Last)
		}
	}
	for _, d := range job.Disputes {
		for _, round := range d.Rounds {
			shift(&round.FirstState, &round.LastState)
		}
	}
	return job
}
