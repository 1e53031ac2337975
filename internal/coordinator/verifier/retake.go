package verifier

import (
	"context"
	"errors"
	"time"

	"github.com/twinstep/twinstep/internal/protocol/messaging/nodeside"
	"github.com/twinstep/twinstep/internal/protocol/referee"
	pb "github.com/twinstep/twinstep/proto/twinstep/v1"
)

// A retake convicts by itself. It needs a place only for the quick search for hidden state, which its worker has made too, and
// which shows nothing if it takes longer than this. So it waits no longer for that place, which other disputes may keep for many minutes.
const retakePatience = 3 * time.Second

var errNoRoom = errors.New("the line is full")

// judgeRetake is Judge for an answer that [trace.IsRetake].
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
