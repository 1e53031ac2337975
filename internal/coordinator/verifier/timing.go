package verifier

import (
	"context"
	"errors"
	"time"

	"github.com/twinstep/twinstep/internal/protocol/trace"
	pb "github.com/twinstep/twinstep/proto/twinstep/v1"
)

// timeFor is how much of a run is timed, unless its steps take longer than that.
const timeFor = 15 * time.Millisecond

// Time estimates how long a whole run of a job would take on this node, from its
// first steps. The program's start is left out, unless the run ends that soon.
func (b *Verifier) Time(ctx context.Context, spec *pb.Spec) (time.Duration, error) {
	s, err := b.sit(ctx, spec, b.lines.enterToSetTest)
	if err != nil {
		return 0, err
	}
	defer s.leave()
	running, stop := context.WithCancel(ctx)
	defer stop()
	var first uint64
	var estimate time.Duration
	began := time.Now()
	firstAt := began
	_, err = s.program.Run(running, s.job(&pb.Task{Spec: spec}), trace.ForRootOnly(), func(step uint64) {
		switch {
		case first == 0:
			first, firstAt = step, time.Now()
		case estimate == 0 && step > first && time.Since(firstAt) >= timeFor:
			const longest = float64(365 * 24 * time.Hour)
			estimate = time.Duration(min(longest, float64(time.Since(firstAt))*float64(spec.Steps)/float64(step-first)))
			stop()
		}
	})
	switch {
	case estimate > 0:
		return estimate, nil
	case err == nil, errors.Is(err, trace.ErrProgram):
		return time.Since(began), nil
	}
	return 0, err
}
