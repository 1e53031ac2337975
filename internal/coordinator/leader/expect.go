package leader

import (
	"context"
	"sync"

	ledgerpb "github.com/twinstep/twinstep/proto/twinstep/ledger"
	pb "github.com/twinstep/twinstep/proto/twinstep/v1"
)

// Expect tells every node the program of a batch that is being submitted. A node that misses it only starts later.
// This node's cores are busy with the jobs until checked is closed, and all workers wait for that. So its own workers are told only then.
func (l *Leadership) Expect(ctx context.Context, program *pb.Spec, checked <-chan struct{}) {
	var calls sync.WaitGroup
	defer calls.Wait()
	for i, other := range l.peers {
		if i+1 != l.cfg.Node {
			calls.Go(func() {
				ctx, cancel := context.WithTimeout(ctx, askTimeout)
				defer cancel()
				_, _ = other.Expect(ctx, &ledgerpb.ExpectRequest{Program: program})
			})
		}
	}
	select {
	case <-checked:
		l.workers.Expect(ctx, program)
	case <-ctx.Done():
	}
}

func (p peer) Expect(ctx context.Context, req *ledgerpb.ExpectRequest) (*ledgerpb.ExpectResponse, error) {
	p.workers.Expect(ctx, req.Program)
	return &ledgerpb.ExpectResponse{}, nil
}
