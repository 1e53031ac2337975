package leader

import (
	"context"
	"sync"

	ledgerpb "github.com/twinstep/twinstep/proto/twinstep/ledger"
	pb "github.com/twinstep/twinstep/proto/twinstep/v1"
)

// Expect tells every node the program of a batch that is being submitted. A node that misses it only starts later.
func (l *Leadership) Expect(ctx context.Context, program *pb.Spec) {
	ctx, cancel := context.WithTimeout(ctx, askTimeout)
	defer cancel()
	var calls sync.WaitGroup
	for i := range l.peers {
		calls.Go(func() { _, _ = l.peerAt(i+1).Expect(ctx, &ledgerpb.ExpectRequest{Program: program}) })
	}
	calls.Wait()
}

func (p peer) Expect(ctx context.Context, req *ledgerpb.ExpectRequest) (*ledgerpb.ExpectResponse, error) {
	p.workers.Expect(ctx, req.Program)
	return &ledgerpb.ExpectResponse{}, nil
}
