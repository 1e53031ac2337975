package blobsync

import (
	"context"
	"errors"
	"sync"
	"time"

	"github.com/twinstep/twinstep/internal/coordinator/config"
	"github.com/twinstep/twinstep/internal/notify"
	"github.com/twinstep/twinstep/internal/protocol/content"
	"github.com/twinstep/twinstep/internal/protocol/game"
	"github.com/twinstep/twinstep/internal/protocol/ledger"
	"github.com/twinstep/twinstep/internal/storage/blob"
	ledgerpb "github.com/twinstep/twinstep/proto/twinstep/ledger"
)

const (
	// OrphanAge is how long a blob that no record names is kept, for the entry that will.
	OrphanAge = 2 * time.Hour

	// Blobs are counted this often, and sooner after a drop, but never so that
	// it takes more than a tenth of the time.
	inventoryGap    = 15 * time.Minute
	minInventoryGap = time.Second
)

// TakeInventory deletes the blobs that the ledger does not name, and has those that
// it names fetched if they have gone missing.
func (d *Syncer) TakeInventory(ctx context.Context) {
	for d.freed.Wait(ctx, inventoryGap) {
		began := time.Now()
		if d.ledger.CatchUp(ctx) != nil {
			d.freed.Notify()
		} else if err := d.countBlobs(ctx, began); err != nil && ctx.Err() == nil {
			d.log.Warn("cannot sweep unused blobs", "error", err)
		}
		notify.Sleep(ctx, max(minInventoryGap, 10*time.Since(began)))
	}
}

// tidying is the latest answer of [Syncer.tidy], which stands for a while.
type tidying struct {
	sync.Mutex
	hope  bool
	until time.Time
}

// tidy sweeps for a blob that does not fit, and reports whether more room is to be expected. It does
// not wait until the node is ready, since that waits for the blob.
func (d *Syncer) tidy(ctx context.Context) bool {
	t := &d.tidying
	t.Lock()
	defer t.Unlock()
	if began := time.Now(); !began.Before(t.until) {
		if d.ledger.Sync(ctx) != nil {
			t.hope, t.until = true, time.Now().Add(minInventoryGap)
			return true // a drop may be among the entries that are yet to come
		}
		synced := time.Now()
		if t.hope = d.cluster.HasSpare(); t.hope {
			_ = d.cluster.Sweep(ctx, d.keeps, d.cluster.Cutoff(began, OrphanAge)) // the next inventory warns
		}
		t.hope = t.hope || d.keepsForOpenJobs()
		t.until = time.Now().Add(10 * time.Since(synced))
	}
	return t.hope
}

// keepsForOpenJobs reports whether there are hints, or traces of this node's replays. Those go when their jobs close,
// and a blob that does not fit may be one, or may fit then.
func (d *Syncer) keepsForOpenJobs() (keeps bool) {
	d.ledger.View(func(l *ledger.Ledger, _ ledger.Reader) {
		own := l.WorkerNamed(game.Referee, config.PoolName(int(d.node)))
		keeps = own != nil && len(own.Held) > 0
	})
	_ = d.ledger.Browse(func(r ledger.Reader) error {
		keeps = keeps || len(ledger.ReadHintBlobs(r)) > 0
		return nil
	})
	return keeps
}

// keeps reports whether the ledger names a blob, or is about to, or a backup that is being written may need it.
func (d *Syncer) keeps(digest blob.Digest) (keep bool) {
	if d.staying(digest) { // first, since a stay ends only after the ledger has named its blobs
		return true
	}
	d.ledger.View(func(_ *ledger.Ledger, r ledger.Reader) {
		if keep = ledger.ReadBlob(r, digest[:]) != nil; !keep && d.pinned(r) {
			keep = true
			d.freed.Notify() // so that the blob is deleted soon after the backup ends
		}
	})
	return keep
}

// clear is [blob.Cluster.Clear].
func (d *Syncer) clear(ctx context.Context, digests []blob.Digest) (_ map[blob.Digest]bool, err error) {
	defer func() {
		if err != nil {
			d.freed.Notify() // an election must not put the sweep off for long
		}
	}()
	// Whichever Clear raises these counts then comes after the caller has looked at its copies.
	if err := d.ledger.Sync(ctx); err != nil {
		return nil, err
	}
	var commands []*ledgerpb.Command
	before, cleared := map[blob.Digest]uint64{}, map[blob.Digest]bool{}
	for _, digest := range digests {
		before[digest] = d.clearing(digest[:]).GetCount()
		commands = append(commands, &ledgerpb.Command{Kind: &ledgerpb.Command_Clear{Clear: &ledgerpb.Clear{Digest: digest[:], Clearings: before[digest]}}})
	}
	if err := d.ledger.ProposeNow(ctx, commands...); err != nil {
		return nil, err
	}
	for digest, count := range before {
		cleared[digest] = d.clearing(digest[:]).GetCount() > count && !d.keeps(digest)
	}
	return cleared, nil
}

// countBlobs needs a ledger that has every entry from before caughtUp.
func (d *Syncer) countBlobs(ctx context.Context, caughtUp time.Time) error {
	cutoff := d.cluster.Cutoff(caughtUp, OrphanAge)
	if err := d.cluster.Sweep(ctx, d.keeps, cutoff); d.inBucket {
		// Every node does, since only the one that stored an object knows that it was never named.
		// It does so even if it could not empty its cache, for the bucket may be full.
		return errors.Join(err, d.cluster.SweepBucket(ctx, d.keeps, cutoff))
	} else if err != nil {
		return err
	}
	return d.ledger.Browse(func(snapshot ledger.Reader) error {
		for c := range ledger.ReadBlobs(snapshot) {
			if ctx.Err() != nil {
				break
			}
			if !d.store.Has(content.Digest(c)) {
				// Inside a view, so that no drop comes between the question and the want.
				d.ledger.View(func(_ *ledger.Ledger, r ledger.Reader) {
					if ledger.ReadBlob(r, c.Sha256) != nil {
						d.Want(c)
					}
				})
			}
		}
		return nil
	})
}
