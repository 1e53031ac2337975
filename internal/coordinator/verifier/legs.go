package verifier

import (
	"context"
	"time"

	"github.com/twinstep/twinstep/internal/protocol/labs"
	"github.com/twinstep/twinstep/internal/protocol/trace"
	"github.com/twinstep/twinstep/internal/sandbox"
	pb "github.com/twinstep/twinstep/proto/twinstep/v1"
)

// StepLengths returns how long a job's steps should take. Unless they are automatic, it times the first of them.
// They are zero if the program fails in those.
func (b *Verifier) StepLengths(ctx context.Context, lab labs.Lab, spec *pb.Spec) (lengths sandbox.StepLengths, err error) {
	p, err := b.program(ctx, spec)
	if err != nil {
		return lengths, err
	}
	if lengths, err = sandbox.StepLengthsOf(ctx, p, spec); err != nil || lengths.Full > 0 {
		return lengths, err
	}
	run, err := b.Time(ctx, lab, spec)
	step := run / time.Duration(max(trace.ExpectedSteps(spec), 1))
	return sandbox.StepLengths{First: step, Full: step}, err
}
