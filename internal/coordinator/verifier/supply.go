package verifier

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"sync"

	"google.golang.org/protobuf/proto"

	"github.com/twinstep/twinstep/internal/network/transfer"
	"github.com/twinstep/twinstep/internal/protocol/messaging/nodeside"
	"github.com/twinstep/twinstep/internal/protocol/program"
	"github.com/twinstep/twinstep/internal/protocol/referee"
	"github.com/twinstep/twinstep/internal/protocol/trace"
	"github.com/twinstep/twinstep/internal/storage/blob"
	pb "github.com/twinstep/twinstep/proto/twinstep/v1"
)

// takeSupply is Judge for the answers that bring the state of a dispute (game/supply.go).
func (b *Verifier) takeSupply(ctx context.Context, answer nodeside.Answer, party string) (*pb.Finding, error) {
	switch part := answer.Ask.Question.Part; {
	case part == nil && len(answer.ToHear) > 0:
		return b.hear(ctx, answer, party)
	case part == nil || !proto.Equal(answer.Chunks, part):
		return &pb.Finding{Unavailable: true}, nil
	default:
		return &pb.Finding{Part: part}, b.blobs.Spread(ctx, part)
	}
}

// hear judges both signed answers, side by side, on the blob of the side that has given this one.
func (b *Verifier) hear(ctx context.Context, answer nodeside.Answer, party string) (*pb.Finding, error) {
	own := answer.ToHear[0].Answer
	switch lost, err := b.join(ctx, trace.Deferred(own.Ask.Question, own.Answer), own.Parts); {
	case len(lost) > 0:
		return &pb.Finding{Lost: lost}, nil
	case errors.Is(err, transfer.ErrMismatch):
		return &pb.Finding{Unavailable: true}, nil
	case err != nil:
		return nil, err
	}
	var both sync.WaitGroup
	heard, errs := make([]*pb.Finding, 2), make([]error, 2)
	for i, side := range answer.ToHear {
		both.Go(func() {
			c := referee.Case{Ask: side.Ask, Answer: side.Answer.Answer, Certificate: side.Certificate, Load: b.blobs.ReadUpload}
			heard[i], errs[i] = b.judgeByRunning(ctx, side.Answer, c, own.Chunks, b.lines.toJudge(party, memoryBytes(side.Task.Spec)))
		})
	}
	both.Wait()
	// If only the other's answer keeps breaking the referee's process, it must not have this side taken for silent.
	if errs[0] == nil && answer.Again && errors.Is(errs[1], program.ErrUnfit) {
		heard[1], errs[1] = referee.Failed(errs[1]), nil
	}
	return &pb.Finding{Heard: heard}, cmp.Or(errs...)
}

// join stores a blob on this node, from parts that the ledger names, or returns those that no node has.
func (b *Verifier) join(ctx context.Context, whole *pb.Content, parts []*pb.Content) (lost []*pb.Content, err error) {
	var all []io.Reader
	for _, part := range parts {
		switch f, err := b.blobs.OpenBlob(ctx, part); {
		case errors.Is(err, transfer.ErrMissing), errors.Is(err, blob.ErrLost):
			lost = append(lost, part)
		case err != nil:
			return nil, fmt.Errorf("a part of the state: %v", err) // whatever went wrong, it is not the worker's doing
		default:
			defer f.Close()
			all = append(all, f)
		}
	}
	if len(lost) > 0 {
		return lost, nil
	}
	return nil, b.blobs.Write(whole, io.MultiReader(all...))
}
