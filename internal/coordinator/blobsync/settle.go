package blobsync

import (
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/twinstep/twinstep/internal/notify"
	"github.com/twinstep/twinstep/internal/protocol/content"
	"github.com/twinstep/twinstep/internal/protocol/ledger"
	"github.com/twinstep/twinstep/internal/storage/blob"
	"github.com/twinstep/twinstep/internal/storage/replica"
)

const (
	settleCheckGap  = 50 * time.Millisecond
	settledCheckGap = 500 * time.Millisecond
	fillRetryGap    = 2 * time.Second
)

// Unsettled says why a machine of the cluster cannot yet be spared, or nothing once it can. The node
// may answer calls long before. But an operator who replaces machines in turn has to wait for this.
func (d *Syncer) Unsettled() string {
	switch {
	case d.holdsLost.Load():
		return "it may have the only copy of a blob that was taken for lost, and is handing that on"
	case d.settled.Load():
		return ""
	case d.nowhere.Load() > 0:
		return fmt.Sprintf("neither the bucket nor any node has %d of the blobs; if this is the right bucket, `twinstep backup` has them marked as lost", d.nowhere.Load())
	case d.inBucket:
		return "putting its blobs in the bucket"
	}
	return "copying blobs from the other nodes"
}

// Settle runs until ctx ends. The node is settled once it has caught up with the ledger, and has done its part for the blobs
// that were named by then. Later ones are made durable before they are named.
func (d *Syncer) Settle(ctx context.Context) {
	for d.ledger.Status().State == replica.Recovering {
		if !notify.Sleep(ctx, settleCheckGap) {
			return
		}
	}
	if !d.inBucket {
		d.watchCopies(ctx, d.cluster.Wanted())
	} else if d.fillBucket(ctx); ctx.Err() == nil {
		d.watchCopies(ctx, d.cluster.Wanted())
	}
}

func (d *Syncer) fillBucket(ctx context.Context) {
	for warned := false; ; warned = true {
		began := time.Now()
		err := d.cluster.FillBucket(ctx, d.Names)
		if err == nil {
			err = d.completeBucket(ctx)
		}
		gap := fillRetryGap
		if d.nowhere.Load() > 0 { // which may last for days
			gap = max(gap, min(10*time.Since(began), time.Minute))
		}
		if err == nil || !notify.Sleep(ctx, gap) {
			return
		}
		if !warned {
			d.log.Warn("cannot put every blob in the bucket; still trying", "error", err)
		}
	}
}

// completeBucket returns nil once the bucket has every named blob that can be had.
func (d *Syncer) completeBucket(ctx context.Context) error {
	var named []blob.Digest
	err := d.ledger.Browse(func(snapshot ledger.Reader) error {
		for c := range ledger.ReadBlobs(snapshot) {
			named = append(named, content.Digest(c))
		}
		return nil
	})
	if err != nil {
		return err
	}
	nowhere, err := d.cluster.CompleteBucket(ctx, named, func(digest blob.Digest) bool { return d.Names(digest) && !d.isLost(digest) })
	if d.nowhere.Store(nowhere); err == nil && nowhere > 0 {
		// They are not reported as lost, or one wrong address would have every old output computed again.
		return fmt.Errorf("neither the bucket nor any node has %d of the %d blobs; is this the right bucket?", nowhere, len(named))
	}
	return err
}

// watchCopies keeps the node unsettled while it awaits a blob that it owes, or holds one that the ledger calls lost. A blob is
// called lost even if its only holder is just away. So it stays owed, and the node is unsettled again once the holder is back.
func (d *Syncer) watchCopies(ctx context.Context, owed []blob.Digest) {
	for {
		began := time.Now()
		owed = slices.DeleteFunc(owed, func(digest blob.Digest) bool { return !d.cluster.Wants(digest) })
		var lost [][]byte
		d.ledger.View(func(_ *ledger.Ledger, r ledger.Reader) { lost = ledger.ReadLost(r) })
		d.holdsLost.Store(slices.ContainsFunc(lost, func(digest []byte) bool { return d.store.HasReadable(blob.Digest(digest)) }))
		d.settled.Store(!slices.ContainsFunc(owed, func(digest blob.Digest) bool { return d.cluster.Awaits(digest) && !d.isLost(digest) }))
		gap := settleCheckGap
		if d.Unsettled() == "" {
			gap = settledCheckGap
		}
		if !notify.Sleep(ctx, max(gap, 10*time.Since(began))) {
			return
		}
	}
}
