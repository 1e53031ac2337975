package verifier

import (
	"context"
	"errors"
	"time"

	"github.com/twinstep/twinstep/internal/protocol/labs"
	"github.com/twinstep/twinstep/internal/protocol/program"
	"github.com/twinstep/twinstep/internal/protocol/referee"
	"github.com/twinstep/twinstep/internal/protocol/trace"
	pb "github.com/twinstep/twinstep/proto/twinstep/v1"
)

// Time estimates how long a whole run of a job would take on this node.
func (b *Verifier) Time(ctx context.Context, lab labs.Lab, spec *pb.Spec) (run time.Duration, err error) {
	if spec.Leg.GetStart() != nil { // which may be gigabytes, or gone
		spec = trace.FirstLeg(trace.WholeRun(spec), spec.Steps)
	}
	if b.hasFarInput(spec) {
		known, end, err := b.far.awaitTiming(ctx, spec, b.hasFewJobs(spec.Program))
		if end == nil {
			return known, err
		}
		defer func() { end(run) }()
	}
	err = b.lines.inTurns(ctx, lab, spec, func(ctx context.Context, enter entrance) (err error) {
		run, err = b.timeOnce(ctx, spec, enter)
		return err
	})
	return run, err
}

func (b *Verifier) timeOnce(ctx context.Context, spec *pb.Spec, enter entrance) (time.Duration, error) {
	s, err := b.sit(ctx, spec, enter)
	if err != nil {
		return 0, err
	}
	defer s.leave()
	job, now := s.job(&pb.Task{Spec: spec}), time.Now
	if b.hasFarInput(spec) {
		m := &meter{Disk: job.Disk}
		job.Disk, now = m, m.now
		defer b.far.charge(spec, m, 0)
	}
	return referee.Time(ctx, trace.ExpectedSteps(spec), now, func(ctx context.Context, progress func(uint64)) error {
		_, err := s.program.Run(ctx, job, trace.ForRootOnly(), progress)
		if errors.Is(err, program.ErrUnfit) { // an input may have rotted
			err = errors.Join(err, b.mendInputs(ctx, spec))
		}
		return err
	})
}
