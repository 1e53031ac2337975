package client

import (
	"context"
	"iter"
	"math/rand/v2"
	"time"

	"google.golang.org/protobuf/proto"

	pb "github.com/twinstep/twinstep/proto/twinstep/v1"
)

// Audit recalls accepted jobs for a trusted replay each. It yields how they stand again and
// again, the last time when none is open. The audit carries on if the caller stops.
// Unless the request has a seed, each call draws another share.
func (c *Client) Audit(ctx context.Context, request *pb.AuditRequest) iter.Seq2[*pb.AuditResponse, error] {
	return func(yield func(*pb.AuditResponse, error) bool) {
		request := proto.CloneOf(request)
		if request.Seed == 0 {
			request.Seed = rand.Uint64()
		}
		for began := time.Now(); ; {
			asked := time.Now()
			// The node may have a million jobs to read, as for the largest submission.
			r, err := call(ctx, c, shape{write: true, bytes: 16 * pageBytes}, func(ctx context.Context, n *node) (*pb.AuditResponse, error) {
				return n.Audit(ctx, request)
			})
			if !yield(r, err) || err != nil || r.Open == 0 {
				return
			}
			request.AsOf = r.AsOf
			// Asking may cost the node much, so it takes a tenth of the time at most.
			select {
			case <-time.After(max(watchInterval(began), 10*time.Since(asked))):
			case <-ctx.Done():
			}
		}
	}
}

// Alarms yields the alarms on a batch, or on every batch if the name is empty.
func (c *Client) Alarms(ctx context.Context, batch string) iter.Seq2[*pb.Alarm, error] {
	return each(pages(ctx, func(ctx context.Context, page []byte) ([]*pb.Alarm, []byte, error) {
		r, err := read(ctx, c, (*node).ListAlarms, &pb.ListAlarmsRequest{Batch: batch, Page: page})
		return r.GetAlarms(), r.GetNextPage(), err
	}))
}
