package blob

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	"iter"
	"time"

	"github.com/twinstep/twinstep/internal/network/transfer"
)

// A Bucket is object storage that all nodes share. What Put has stored is
// durable, and is in every later List.
type Bucket interface {
	Put(ctx context.Context, key string, size int64, data io.ReaderAt) error
	// Get returns an object's bytes from an offset on.
	Get(ctx context.Context, key string, offset int64) (io.ReadCloser, error)
	// List yields the objects whose keys start with prefix, in the order of their keys.
	List(ctx context.Context, prefix string) iter.Seq2[Object, error]
	Delete(ctx context.Context, key string) error
}

// An Object is one copy of a blob in a bucket.
//
// Its key is the blob's digest, a dot, and a random suffix, and is written only
// once. Buckets cannot delete on a condition, so with one key for each blob, a
// sweep that had found it unused could delete it after it was stored again.
type Object struct {
	Key    string
	Size   int64
	Stored time.Time
}

// reusableAge is how long a copy in the bucket stands in for a new one. It leaves
// most of a sweep's grace for the entry that will name the blob.
const reusableAge = 30 * time.Minute

// UseBucket makes b the home of the cluster's blobs, and each node's store a
// cache. Call it before anything else.
func (c *Cluster) UseBucket(b Bucket) { c.bucket = b }

// ProbeBucket returns nil if the bucket answers a listing.
func (c *Cluster) ProbeBucket(ctx context.Context) error {
	for _, err := range c.bucket.List(ctx, keyPrefix(Digest{})) {
		return err
	}
	return nil
}

func keyPrefix(d Digest) string { return fmt.Sprintf("%x.", d) }

// deposit makes sure that the bucket has a copy of d that was stored after since.
func (c *Cluster) deposit(ctx context.Context, d Digest, size int64, data io.ReaderAt, since time.Time) error {
	for o, err := range c.bucket.List(ctx, keyPrefix(d)) {
		if err != nil {
			return err
		}
		if o.Size == size && o.Stored.After(since) {
			return nil
		}
	}
	return c.bucket.Put(ctx, keyPrefix(d)+rand.Text(), size, data)
}

// withdraw fetches d from the bucket, trying each copy there.
func (c *Cluster) withdraw(ctx context.Context, d Digest) error {
	failure := fmt.Errorf("the bucket lacks %x: %w", d, transfer.ErrMissing)
	for o, err := range c.bucket.List(ctx, keyPrefix(d)) {
		if err != nil {
			return err
		}
		if failure = c.withdrawCopy(ctx, d, o); failure == nil || errors.Is(failure, ErrDisk) {
			break
		}
	}
	return failure
}

func (c *Cluster) withdrawCopy(ctx context.Context, d Digest, o Object) error {
	w, err := c.store.newDraft()
	if err != nil {
		return err
	}
	defer w.discard()
	for w.size < o.Size {
		before := w.size
		body, err := c.bucket.Get(ctx, o.Key, w.size)
		if err == nil {
			err = w.fill(body, o.Size)
			body.Close()
		}
		if w.size == before || errors.Is(err, ErrDisk) || errors.Is(err, transfer.ErrMismatch) {
			return fmt.Errorf("fetching %s from the bucket: %w", o.Key, errors.Join(transfer.ErrUnavailable, err))
		}
	}
	return w.commit(d, o.Size)
}
