package blob

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"

	"golang.org/x/sync/errgroup"

	"github.com/twinstep/twinstep/internal/network/transfer"
)

// FillBucket gives the bucket each named blob that this node has and the bucket lacks. That is
// how the blobs of a backup, or of a cluster that had no bucket, get into one.
func (c *Cluster) FillBucket(ctx context.Context, named func(Digest) bool) error {
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(repairers)
	for d := range c.store.all(0) {
		group.Go(func() error {
			if err := ctx.Err(); err != nil || !named(d) {
				return err
			}
			if has, err := c.HasObject(ctx, d); has || err != nil {
				return err
			}
			return c.putCopy(ctx, d)
		})
	}
	return group.Wait()
}

// HasObject reports whether the bucket lists an object of d in this history.
func (c *Cluster) HasObject(ctx context.Context, d Digest) (bool, error) {
	return c.bucketHas(ctx, d, func(Object) bool { return true })
}

// CompleteBucket gives the bucket those of the blobs that it lacks and that are still needed, from wherever they
// are. A node on a new disk has none of its own to give, but it has taken the place of one that had.
// It counts the blobs that are nowhere.
func (c *Cluster) CompleteBucket(ctx context.Context, blobs []Digest, needed func(Digest) bool) (nowhere int64, err error) {
	lacking, err := c.lackingInBucket(ctx, blobs)
	if err != nil {
		return 0, err
	}
	var (
		group  errgroup.Group // one blob that cannot be had must not hold up the others
		absent atomic.Int64
	)
	group.SetLimit(repairers)
	for d := range lacking { // in any order, so that nodes that start together share the work
		group.Go(func() error {
			if err := ctx.Err(); err != nil || !needed(d) {
				return err
			}
			err := c.relay(ctx, d)
			if errors.Is(err, errNowhere) {
				absent.Add(1)
				return nil
			}
			return err
		})
	}
	err = group.Wait()
	return absent.Load(), err
}

// lackingInBucket returns the blobs of which this history has no object. It lists all that share a first byte at once.
func (c *Cluster) lackingInBucket(ctx context.Context, blobs []Digest) (map[Digest]bool, error) {
	lacking, firstBytes := map[Digest]bool{}, map[byte]bool{}
	for _, d := range blobs {
		lacking[d], firstBytes[d[0]] = true, true
	}
	history := c.EraOf(Digest{}).History
	var mu sync.Mutex
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(repairers)
	for first := range firstBytes {
		group.Go(func() error {
			for o, err := range c.bucket.List(ctx, fmt.Sprintf("%02x", first)) {
				if err != nil {
					return err
				}
				if d, era, _, ok := o.parse(); ok && era.History == history {
					mu.Lock()
					delete(lacking, d)
					mu.Unlock()
				}
			}
			return nil
		})
	}
	return lacking, group.Wait()
}

var errNowhere = errors.New("neither the bucket nor any node has the blob")

// relay stores d in the bucket, from a peer or from another history's object. It keeps no
// copy, since this node's disk may be much smaller than all that is to be moved.
func (c *Cluster) relay(ctx context.Context, d Digest) error {
	if has, err := c.HasObject(ctx, d); has || err != nil {
		return err
	}
	if c.store.Has(d) { // it has come since FillBucket looked
		// If the copy turns out to be corrupt, it is set aside and nothing is stored.
		if err := c.putCopy(ctx, d); err != nil || c.store.Has(d) {
			return err
		}
	}
	var stored error // kept apart, since it is no fault of the source
	put := func(w *draft) error {
		if w.digest() != d {
			return fmt.Errorf("%w: a copy of %x has other bytes", transfer.ErrMismatch, d)
		}
		stored = c.putNamed(ctx, d, w.size, w.file)
		return nil
	}
	fromPeers := c.downloadFromPeers(ctx, d, put)
	if fromPeers == nil {
		return stored
	}
	switch fromBucket := c.withdraw(ctx, d, put); {
	case !errors.Is(fromBucket, transfer.ErrMissing) && !errors.Is(fromBucket, transfer.ErrMismatch):
		return cmp.Or(fromBucket, stored)
	case errors.Is(fromPeers, transfer.ErrMissing):
		return errNowhere
	}
	return fromPeers
}
