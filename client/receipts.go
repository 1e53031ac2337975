package client

import (
	"context"
	"errors"
	"fmt"

	"github.com/twinstep/twinstep/internal/network/identity"
	"github.com/twinstep/twinstep/internal/storage/receipt"
	pb "github.com/twinstep/twinstep/proto/twinstep/v1"
)

// A Checkpoint is the size and root hash of the cluster's receipt log at one moment,
// signed by the cluster. To keep one, store its Signed text.
type Checkpoint = receipt.Checkpoint

// ParseCheckpoint reads the Signed text of a checkpoint that was kept.
func ParseCheckpoint(signed string) (*Checkpoint, error) { return receipt.ParseCheckpoint(signed) }

// A Receipt is the cluster's signed word on how a job or a batch ended, with the proof that it is
// in the receipt log. Its Objection method says if a job has no accepted output.
type Receipt struct {
	*receipt.Receipt
	// Text is the file that `twinstep verify` checks with no cluster.
	Text []byte
}

// Receipt returns the receipt of a job that has ended or, if job is "", of a whole batch,
// having verified it. If a job has an alarm, the receipt says that.
func (c *Client) Receipt(ctx context.Context, batch, job string) (*Receipt, error) {
	var text []byte
	request := &pb.GetReceiptRequest{Batch: batch, Job: job}
	for more := true; more; more = len(request.Page) > 0 {
		r, err := read(ctx, c, (*node).GetReceipt, request)
		if err != nil {
			return nil, err
		}
		text, request.Page = append(text, r.Receipt...), r.NextPage
	}
	verified, err := receipt.Verify(text)
	if err == nil && verified.Checkpoint.CA != c.Pin() {
		err = identity.ErrWrongCluster
	}
	if err != nil {
		return nil, fmt.Errorf("the cluster sent a bad receipt: %w", err)
	}
	return &Receipt{verified, text}, nil
}

// A RewrittenError means that the cluster's log does not hold all that it held before.
// Restoring an older backup does that, and so would a coordinator that cheats.
type RewrittenError struct{ Earlier, Now *Checkpoint }

func (e *RewrittenError) Error() string {
	return fmt.Sprintf("the cluster's history was rewritten: its log had %d statements, and the %d that it has now do not include them all", e.Earlier.N, e.Now.N)
}

// Checkpoint returns the receipt log as it is now. If that does not extend each of the
// earlier checkpoints, of which there may be up to 8, the error is a [*RewrittenError].
func (c *Client) Checkpoint(ctx context.Context, earlier ...*Checkpoint) (*Checkpoint, error) {
	request := new(pb.GetCheckpointRequest)
	for _, e := range earlier {
		request.EarlierSizes = append(request.EarlierSizes, e.N)
	}
	r, err := read(ctx, c, (*node).GetCheckpoint, request)
	if err != nil {
		return nil, err
	}
	now, err := receipt.OpenCheckpoint(r.Checkpoint, r.CaCertificate, r.LogCertificate)
	if err == nil && (now.CA != c.Pin() || len(r.ConsistencyProofs) != len(earlier)) {
		err = errors.New("it is not the one that was asked for")
	}
	if err != nil {
		return nil, fmt.Errorf("the cluster sent a bad checkpoint: %w", err)
	}
	now.Proofs = r.ConsistencyProofs
	for i, e := range earlier {
		if !now.Extends(e, now.Proofs[i]) {
			return nil, &RewrittenError{e, now}
		}
	}
	return now, nil
}

// Pin returns the pin of the cluster's CA, which identifies the cluster.
func (c *Client) Pin() identity.Pin { return c.token.Pin }
