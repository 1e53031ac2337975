package verifier

import (
	"context"
	"errors"
	"time"

	"github.com/twinstep/twinstep/internal/protocol/messaging/nodeside"
	"github.com/twinstep/twinstep/internal/protocol/referee"
	"github.com/twinstep/twinstep/internal/protocol/trace"
	pb "github.com/twinstep/twinstep/proto/twinstep/v1"
)

// A retake convicts by itself. It needs a place only for the search for hidden state, which is given up after a few
// seconds. A large state can hardly be filled in that time, let alone be saved and restored. So its retake
// waits only briefly for that place, which the hearing of another dispute may keep for many minutes.
const (
	retakePatience       = 3 * time.Second
	leastUnsearchedBytes = 1 << 30
)

var errNoRoom = errors.New("the line is full")

func isLargeRetake(answer nodeside.Answer) bool {
	return answer.Task.Spec.GetBundle().GetPeakBytes() >= leastUnsearchedBytes && trace.IsRetake(answer.Task.Spec, answer.Ask, answer.Answer)
}

// judgeRetake is Judge for such an answer.
func (b *Verifier) judgeRetake(ctx context.Context, answer nodeside.Answer, c referee.Case, enter entrance) (*pb.Finding, error) {
	finding, err := b.judgeByRunning(ctx, answer, c, answer.Chunks, func(ctx context.Context) (func(), error) {
		ctx, cancel := context.WithTimeoutCause(ctx, retakePatience, errNoRoom)
		defer cancel()
		leave, err := enter(ctx)
		if err != nil {
			return nil, context.Cause(ctx)
		}
		return leave, nil
	})
	if !errors.Is(err, errNoRoom) {
		return finding, err
	}
	program, err := b.program(ctx, answer.Task.Spec)
	if err != nil {
		return nil, err
	}
	c.NoRoom = true
	finding, _, err = referee.Examiner(program.Examine).OnChunks(answer.Chunks)(ctx, c)
	return finding, err
}
