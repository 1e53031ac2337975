package client

import (
	"context"

	pb "github.com/twinstep/twinstep/proto/twinstep/v1"
)

// Retry submits the jobs of an ended batch that were not accepted or have an alarm,
// as a new batch of the given name. It returns nil if there are none.
func (c *Client) Retry(ctx context.Context, batch, name string) (*pb.Batch, error) {
	// The node may have a million jobs to log, as for the largest submission.
	r, err := call(ctx, c, shape{write: true, bytes: 16 * pageBytes}, func(ctx context.Context, n *node) (*pb.RetryResponse, error) {
		return n.Retry(ctx, &pb.RetryRequest{Batch: batch, Name: name})
	})
	return r.GetBatch(), err
}
