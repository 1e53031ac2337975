package client

import (
	"context"

	pb "github.com/twinstep/twinstep/proto/twinstep/v1"
)

// DropOutputs gives up, for good, the outputs of a batch that has ended, and the
// large inputs that nothing else needs. Results, verdicts and evidence stay.
func (c *Client) DropOutputs(ctx context.Context, batch string) (*pb.Batch, error) {
	r, err := write(ctx, c, (*node).DropOutputs, &pb.DropOutputsRequest{Batch: batch})
	return r.GetBatch(), err
}
