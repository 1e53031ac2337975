package sandbox

import (
	"context"
	"encoding/json"

	"github.com/twinstep/twinstep/internal/protocol/program"
	"github.com/twinstep/twinstep/internal/protocol/trace"
	"github.com/twinstep/twinstep/internal/sandbox/jail/whole"
	pb "github.com/twinstep/twinstep/proto/twinstep/v1"
)

// StepLengths are those of an executable's automatic steps.
type StepLengths = whole.StepLengths

// StepLengthsOf is for a program that [Sandbox.Open] has returned. It gives zeros unless that has automatic steps.
func StepLengthsOf(ctx context.Context, r Runner, spec *pb.Spec) (lengths StepLengths, err error) {
	g, isGuest := r.(*guest)
	if !isGuest || program.KindOf(spec) != program.Executable {
		return lengths, nil
	}
	results, err := g.call(ctx, stepLengthsOp, trace.Job{}, services{})
	if err != nil {
		return lengths, err
	}
	err = json.Unmarshal(results[0], &lengths)
	return lengths, err
}
