package client

import (
	"context"
	"iter"

	pb "github.com/twinstep/twinstep/proto/twinstep/v1"
)

// Labs yields the labs, with their shares of the fleet. A lab's own token sees only that lab.
func (c *Client) Labs(ctx context.Context) iter.Seq2[*pb.Lab, error] {
	return each(pages(ctx, func(ctx context.Context, page []byte) ([]*pb.Lab, []byte, error) {
		r, err := read(ctx, c, (*node).ListLabs, &pb.ListLabsRequest{Page: page})
		return r.GetLabs(), r.GetNextPage(), err
	}))
}

// SetLab changes a lab's weight, or the highest priority that it has against other labs. Either may be nil, to leave it as it is.
func (c *Client) SetLab(ctx context.Context, lab string, weight *uint32, maxPriority *int32) error {
	_, err := write(ctx, c, (*node).SetLab, &pb.SetLabRequest{Name: lab, Weight: weight, MaxPriority: maxPriority})
	return err
}
