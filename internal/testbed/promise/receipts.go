package promise

import (
	"context"
	"encoding/hex"
	"errors"
	"fmt"
	"slices"

	"github.com/twinstep/twinstep/client"
)

const receiptsPerBatch = 32

// takeCheckpoint links a new checkpoint to the last one and to these others, whether or
// not it extends them: that is for Check to say. The caller holds w.looking.
func (w *Witness) takeCheckpoint(ctx context.Context, c *client.Client, earlier ...*client.Checkpoint) error {
	if w.latest != nil {
		earlier = append(earlier, w.latest)
	}
	now, err := c.Checkpoint(ctx, earlier...)
	if rewritten, ok := errors.AsType[*client.RewrittenError](err); ok {
		now = rewritten.Now
	} else if err != nil {
		return err
	}
	for i, e := range earlier {
		w.record.Checkpoints = append(w.record.Checkpoints, Link{e.Signed, now.Signed, now.Proofs[i]})
	}
	w.latest = now
	return nil
}

// takeReceipts fetches receipts from all over a batch. The client verifies each.
func (w *Witness) takeReceipts(ctx context.Context, c *client.Client, b *Batch) error {
	w.looking.Lock()
	defer w.looking.Unlock()
	b.Receipts = map[string]string{}
	results := b.Last().Results
	for i := 0; i < len(results); i += len(results)/receiptsPerBatch + 1 {
		job := results[i].Job
		r, err := c.Receipt(ctx, b.Name, job)
		if err == nil {
			err = w.takeCheckpoint(ctx, c, r.Checkpoint)
		}
		if err != nil {
			return fmt.Errorf("the receipt for %s: %w", job, err)
		}
		if r.Objection() == nil {
			output := r.Entries[0].Subject[0].Digest
			b.Receipts[job] = hex.EncodeToString(slices.Concat(output.SHA256, output.DirHash)) // it has one of them
		}
	}
	return nil
}

// checkpoints requires that all the checkpoints are of one log, which has room for every outcome.
func (c *checker) checkpoints(r *Record) {
	broken := func(format string, args ...any) {
		c.violations = append(c.violations, Violation{NeverChanges, fmt.Sprintf(format, args...)})
	}
	var logged, outcomes int64
	for _, link := range r.Checkpoints {
		earlier, earlierErr := client.ParseCheckpoint(link.Earlier)
		later, laterErr := client.ParseCheckpoint(link.Later)
		if earlierErr != nil || laterErr != nil || !later.Extends(earlier, link.Proof) {
			broken("the checkpoint %q was contradicted by %q", link.Earlier, link.Later)
			return
		}
		logged = later.N
	}
	for _, b := range r.Batches {
		outcomes += int64(len(b.Last().Results))
	}
	if logged < outcomes {
		broken("the last checkpoint has %d statements, although %d outcomes were seen", logged, outcomes)
	}
}

func (c *checker) receipts() {
	for _, r := range c.batch.Last().Results {
		if vouched, sampled := c.batch.Receipts[r.Job]; sampled && vouched != r.SHA256 {
			c.broken(NeverChanges, "%s was accepted as %q, but its receipt is for %s", r.Job, r.SHA256, vouched)
		}
	}
}
