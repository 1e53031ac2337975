package client

import (
	"context"
	"crypto/rand"
	"iter"
	"strings"
	"time"

	"google.golang.org/protobuf/proto"

	pb "github.com/twinstep/twinstep/proto/twinstep/v1"
)

// Audit has accepted jobs replayed on trusted workers, and returns the batch of
// replays, which it names unless the request does. Wait for that batch: its
// Alarms counts the replays whose output differs, and its WrongTraces those that
// differ only on the way there.
func (c *Client) Audit(ctx context.Context, request *pb.AuditRequest) (*pb.Batch, error) {
	if request.Name == "" {
		request = proto.CloneOf(request)
		request.Name = "audit-" + time.Now().UTC().Format("20060102-") + strings.ToLower(rand.Text()[:8])
	}
	// The node may have a million jobs to log, as for the largest submission.
	r, err := call(ctx, c, shape{write: true, bytes: 16 * pageBytes}, func(ctx context.Context, n *node) (*pb.AuditResponse, error) {
		return n.Audit(ctx, request)
	})
	return r.GetAudit(), err
}

// Alarms yields the alarms on a batch, or on every batch if the name is empty.
func (c *Client) Alarms(ctx context.Context, batch string) iter.Seq2[*pb.Alarm, error] {
	return each(pages(ctx, func(ctx context.Context, page []byte) ([]*pb.Alarm, []byte, error) {
		r, err := read(ctx, c, (*node).ListAlarms, &pb.ListAlarmsRequest{Batch: batch, Page: page})
		return r.GetAlarms(), r.GetNextPage(), err
	}))
}
