package direct

import (
	"context"
	"errors"
	"fmt"
	"net/url"
	"sync"
	"time"

	"github.com/twinstep/twinstep/internal/network/transfer"
	"github.com/twinstep/twinstep/internal/storage/blob"
	"github.com/twinstep/twinstep/internal/storage/blob/s3"
)

// Arrived returns the incoming object of a blob, if this node has checked one.
func (g *Gate) Arrived(d blob.Digest) (blob.Object, bool) {
	in, found := g.arrived(d)
	return in.object(), found
}

func (g *Gate) arrived(d blob.Digest) (latest intake, found bool) {
	g.mu.Lock()
	defer g.mu.Unlock()
	for _, in := range g.intakes[d] {
		if in.checked && in.touched.After(latest.touched) {
			latest, found = *in, true
		}
	}
	return latest, found
}

// Spread is [blob.Cluster.Spread] by a copy inside the store. It returns false and no error if that will not do.
func (g *Gate) Spread(ctx context.Context, d blob.Digest, size int64) (done bool, _ error) {
	if in, found := g.arrived(d); found {
		if in.size != size {
			return false, fmt.Errorf("%w: %x has %d bytes, not %d", transfer.ErrMismatch, d, in.size, size)
		}
		if err := g.deposit(ctx, in); err == nil {
			return true, nil
		} else if !errors.Is(err, s3.ErrGone) {
			return false, g.takeOver(ctx, in)
		}
		g.discard(ctx, in)
	}
	return !g.store.Has(d) && g.renew(ctx, d, size), nil
}

// takeOver gives this node an upload that the store has failed to copy, so that the node can put it.
func (g *Gate) takeOver(ctx context.Context, in intake) error {
	if !g.store.Has(in.digest) {
		if err := g.FetchArrived(ctx, in.digest); err != nil {
			return err
		}
	}
	g.update(in, func(kept *intake) { kept.deposited = time.Now() })
	return nil
}

// deposit makes one copy, however often a caller who fails later asks for it.
func (g *Gate) deposit(ctx context.Context, in intake) error {
	// While the ledger has not named it since, only this process may delete that copy, and not so soon.
	era := g.cluster.EraOf(in.digest)
	if time.Since(in.copied) > blob.ReusableAge || era != in.era {
		if err := g.copy(ctx, in.digest, in.object()); err != nil {
			return err
		}
		in.copied = time.Now()
	}
	g.update(in, func(kept *intake) { kept.deposited, kept.copied, kept.era = time.Now(), in.copied, era })
	return nil
}

// renew makes sure of a young and sound object of a blob that the ledger names already, and reports whether it could.
func (g *Gate) renew(ctx context.Context, d blob.Digest, size int64) bool {
	if !g.hashes(size) || !g.Kept(d) {
		return false
	}
	brief, cancel := context.WithTimeout(ctx, bucketTimeout)
	defer cancel()
	o, reusable, err := g.cluster.NewestObject(brief, d)
	if err != nil || o.Size != size {
		return false
	} else if !reusable {
		return g.copy(ctx, d, o) == nil
	}
	sound, _ := g.isSound(ctx, d, o)
	return sound
}

// copy gives a blob a new object.
func (g *Gate) copy(ctx context.Context, d blob.Digest, from blob.Object) error {
	ctx, cancel := whileCopying(ctx, from.Size)
	defer cancel()
	var newKey string
	err := g.cluster.NewObject(ctx, d, g.cluster.EraToStore(d), from.Size, func(key string) error {
		if newKey = key; !g.hashes(from.Size) {
			return g.bucket.Copy(ctx, from, key)
		}
		got, err := g.bucket.CopyAndHash(ctx, from, key)
		if err == nil && got == (blob.Digest{}) {
			err = errors.Join(errors.New("the store has not hashed a copy"), g.bucket.Delete(ctx, key))
		} else if err == nil && got != d {
			err = errors.Join(fmt.Errorf("%w: %s has other bytes now", s3.ErrGone, from.Key), g.bucket.Delete(ctx, key))
		}
		return err
	})
	if err == nil {
		g.blocks.follow(from.Key, newKey)
	}
	return err
}

// signRead returns a URL for the blob's object, and charges it to the reader.
func (g *Gate) signRead(ctx context.Context, reader string, d blob.Digest) (*url.URL, error) {
	if !g.Abilities().Reads || !g.Kept(d) || g.Down() {
		return nil, transfer.ErrMissing
	}
	o, err := g.locate(ctx, d)
	if err == nil {
		err = g.budget.charge(account{caller: reader, digest: d}, spareURLs+o.Size/bytesPerRead, transfer.SignedLifetime/2, time.Now())
	}
	if err != nil {
		return nil, err
	}
	return g.bucket.SignRead(ctx, o.Key)
}

// locate makes one listing for all who ask at about the same time.
func (g *Gate) locate(ctx context.Context, d blob.Digest) (blob.Object, error) {
	locate, _ := g.located.LoadOrStore(d, sync.OnceValues(func() (blob.Object, error) {
		ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), bucketTimeout/2)
		defer cancel()
		o, _, err := g.cluster.NewestObject(ctx, d)
		return o, err
	}))
	return locate.(func() (blob.Object, error))()
}

// IsIncoming reports whether some of a blob has been sent to the bucket through this node, and is still there.
func (g *Gate) IsIncoming(d blob.Digest) bool {
	g.mu.Lock()
	defer g.mu.Unlock()
	return g.intakes[d] != nil
}

// FetchArrived gives this node a copy of a blob that has been sent to the bucket.
func (g *Gate) FetchArrived(ctx context.Context, d blob.Digest) error {
	in, found := g.arrived(d)
	if !found {
		return transfer.ErrMissing
	}
	err := g.cluster.FetchObject(ctx, d, in.object())
	if errors.Is(err, transfer.ErrMismatch) || errors.Is(err, s3.ErrGone) {
		g.discard(ctx, in)
		return fmt.Errorf("%w: the bucket does not give back the upload of %x", transfer.ErrUnavailable, d)
	}
	return err
}
