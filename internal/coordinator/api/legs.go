package api

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"math/rand/v2"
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

// planLegs fixes where the legs of new jobs will end. The referee times one job of each program.
func (s Lab) planLegs(ctx context.Context, batch *ledgerpb.Batch, jobs []*ledgerpb.StagedJob, copies copies) (err error) {
	o, samples := batch.Options, map[string]timedJob{}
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
				if first, err = s.timeSteps(ctx, labs.Of(batch.Name), job.Spec.Program, jobs, copies); err != nil {
					return err
				}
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

type timedJob struct {
	sandbox.StepLengths
	stateBytes uint64
}

// timeSteps tries jobs of a program from all over the batch, until one gets through its first steps.
// If every job fails in those, none has any use for legs, and the lengths are zero.
func (s Lab) timeSteps(ctx context.Context, lab labs.Lab, digest []byte, jobs []*ledgerpb.StagedJob, copies copies) (timedJob, error) {
	const mostTried = 16
	jobs = slices.DeleteFunc(slices.Clone(jobs), func(job *ledgerpb.StagedJob) bool { return !bytes.Equal(job.Spec.Program, digest) })
	// Equal strides could all meet one value of a sweep. The first job stays first.
	rand.New(rand.NewPCG(0, 0)).Shuffle(len(jobs)-1, func(i, j int) { jobs[i+1], jobs[j+1] = jobs[j+1], jobs[i+1] })
	tried := min(len(jobs), mostTried)
	for i := range tried {
		filled, err := copies.fill(s.Ledger, jobs[i:i+1])
		if err != nil {
			return timedJob{}, err
		}
		job := filled[0]
		if lengths, err := s.Referee.StepLengths(ctx, lab, job.Spec); err != nil {
			return timedJob{}, apierror.Unavailable("cannot time the steps of %q, to cut it into legs: %w", job.Name, err)
		} else if lengths.Full > 0 {
			return timedJob{lengths, job.Spec.StateBytes}, nil
		}
	}
	if tried < len(jobs) {
		return timedJob{}, apierror.Invalid("no step can be timed, since %q and the %d other jobs that were tried fail at once: "+
			"mend them, or give a leg's length in steps, such as --leg 1000", jobs[0].Name, tried-1)
	}
	return timedJob{}, nil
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
