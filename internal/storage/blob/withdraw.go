package blob

import (
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"time"

	"github.com/twinstep/twinstep/internal/network/transfer"
)

// withdraw fetches d from the bucket, trying each copy there. The error matches [transfer.ErrMismatch]
// only if every copy is rotten, and [ErrDisk] if there is no room for one that may be sound.
func (c *Cluster) withdraw(ctx context.Context, d Digest, keep func(*draft) error) error {
	failure := fmt.Errorf("the bucket lacks %x: %w", d, transfer.ErrMissing)
	var noRoom error
	try := func(o Object) error {
		if noRoom == nil {
			var got Digest
			switch err := c.withdrawCopy(ctx, o, func(w *draft) error { got = w.digest(); return keep(w) }); {
			case errors.Is(err, ErrDisk):
				noRoom = err
			case errors.Is(err, transfer.ErrMismatch):
				return c.confirmRot(ctx, d, o, got)
			default:
				return err
			}
		}
		return c.judge(ctx, d, o)
	}
	for o, err := range c.bucket.List(ctx, keyPrefix(d)) {
		if err != nil {
			return err
		}
		err := try(o)
		// If it is refused both before and after a new object was given, the fault is the object's, and it is as bad as a rotten one.
		if errors.Is(err, ErrRefused) && c.givesNewObjects(ctx) {
			if err = try(o); errors.Is(err, ErrRefused) {
				err = fmt.Errorf("%w: the bucket gives other objects, but not %s", transfer.ErrMismatch, o.Key)
			}
		}
		if err == nil && noRoom == nil {
			c.rottenObjects.Delete(o.Key)
			return nil
		}
		// While one copy is sound or could not be read, a rotten one does not show that the blob is lost.
		if errors.Is(failure, transfer.ErrMissing) || !errors.Is(err, transfer.ErrMismatch) {
			failure = err
		}
	}
	if noRoom != nil && !errors.Is(failure, transfer.ErrMismatch) {
		return noRoom
	}
	return failure
}

// Stream reads d from a sound object in the bucket, or with none from a peer, for a caller that has met [ErrFull]. The caller checks the digest, since the link may garble it.
func (c *Cluster) Stream(ctx context.Context, d Digest) (io.ReadCloser, error) {
	if c.bucket == nil {
		return c.streamFromPeer(ctx, d)
	}
	for o, err := range c.bucket.List(ctx, keyPrefix(d)) {
		if err != nil {
			return nil, err
		} else if c.judge(ctx, d, o) == nil {
			from, to := io.Pipe()
			go func() { to.CloseWithError(c.readObject(ctx, o, to)) }()
			return from, nil
		}
	}
	return nil, fmt.Errorf("%w, and the bucket gives no sound copy of %x", errNoRoom, d)
}

// FetchObject gives this node a copy of d from one object.
func (c *Cluster) FetchObject(ctx context.Context, d Digest, o Object) error {
	return c.withdrawCopy(ctx, o, func(w *draft) error { return w.commit(d, o.Size) })
}

func (c *Cluster) withdrawCopy(ctx context.Context, o Object, keep func(*draft) error) error {
	w, err := c.store.newDraft()
	if err != nil {
		return err
	}
	defer w.discard()
	if err := c.readObject(ctx, o, w); err != nil {
		return err
	}
	return keep(w)
}

// judge returns nil if an object is sound. It needs no disk. Any reader can cause it, so an object that has
// passed is left alone for a while: reading it takes at most a tenth of the time.
func (c *Cluster) judge(ctx context.Context, d Digest, o Object) error {
	const leastRest = 10 * time.Second
	if _, resting := c.passedObjects.Load(o.Key); resting {
		return nil
	}
	began := time.Now()
	got, err := c.hashObject(ctx, d, o)
	if err != nil {
		return err
	} else if got != d {
		return c.confirmRot(ctx, d, o, got)
	}
	c.passedObjects.Store(o.Key, true)
	time.AfterFunc(leastRest+10*time.Since(began), func() { c.passedObjects.Delete(o.Key) })
	return nil
}

// confirmRot reads an object again that has come with a wrong digest. Rot gives the same wrong bytes each
// time, and only then does the error match [transfer.ErrMismatch]. A link that garbles gives others.
func (c *Cluster) confirmRot(ctx context.Context, d Digest, o Object, wrong Digest) error {
	again, err := c.hashObject(ctx, d, o)
	if err != nil {
		return err
	} else if again != wrong {
		return fmt.Errorf("%w: the bucket gave different bytes in two readings of %s", transfer.ErrUnavailable, o.Key)
	}
	c.rottenObjects.Store(o.Key, true)
	return fmt.Errorf("%w: the object %s has the digest %x", transfer.ErrMismatch, o.Key, wrong)
}

// IsSound reads an object, and reports whether it has the bytes of d.
func (c *Cluster) IsSound(ctx context.Context, d Digest, o Object) (bool, error) {
	got, err := c.hashObject(ctx, d, o)
	return err == nil && got == d, err
}

// hashObject reads an object of d. If that is sound, it is no longer held to be rotten.
func (c *Cluster) hashObject(ctx context.Context, d Digest, o Object) (Digest, error) {
	hash := sha256.New()
	err := c.readObject(ctx, o, hash)
	got := Digest(hash.Sum(nil))
	if err == nil && got == d {
		c.rottenObjects.Delete(o.Key)
	}
	return got, err
}
