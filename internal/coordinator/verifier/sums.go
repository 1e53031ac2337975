package verifier

import (
	"context"

	"github.com/twinstep/twinstep/internal/protocol/trace"
	pb "github.com/twinstep/twinstep/proto/twinstep/v1"
)

// SumsBytes starts a step function's job, and returns how many bytes of sums each of its steps declares.
func (b *Verifier) SumsBytes(ctx context.Context, spec *pb.Spec) (int, error) {
	s, err := b.sit(ctx, spec, b.lines.toUse(memoryBytes(spec)))
	if err != nil {
		return 0, err
	}
	defer s.leave()
	return trace.SumsBytes(ctx, s.program, s.job(&pb.Task{Spec: spec}))
}
