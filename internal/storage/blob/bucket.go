package blob

import (
	"bytes"
	"cmp"
	"context"
	"crypto/rand"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"iter"
	"os"
	"strconv"
	"strings"
	"time"

	"github.com/twinstep/twinstep/internal/network/transfer"
)

// A Bucket is object storage that all nodes share. What Put has stored is
// durable, and is in every later List.
type Bucket interface {
	Put(ctx context.Context, key string, size int64, data io.ReaderAt) error
	// Get returns an object's bytes from an offset on. If the store answers that it will not give them, the error is an [ErrRefused].
	Get(ctx context.Context, key string, offset int64) (io.ReadCloser, error)
	// List yields the objects whose keys start with prefix, in the order of their keys.
	List(ctx context.Context, prefix string) iter.Seq2[Object, error]
	Delete(ctx context.Context, key string) error
}

// ErrRefused may be about one object, or about the node's credentials.
var ErrRefused = errors.New("the bucket refuses to give the object")

// An Object is one copy of a blob in a bucket.
//
// Its key is the blob's digest, the [Era] in which it was stored, and a random suffix, with dots
// between them. It is written only once. Buckets cannot delete on a condition, so with one key for
// each blob, a sweep that had found it unused could delete it after it was stored again.
type Object struct {
	Key    string
	Size   int64
	Stored time.Time
}

// An Era is where a ledger stands with one blob.
//
// Other ledgers may reach the same bucket: that of a node on an empty or old disk, or of a restored
// backup. So that a ledger does not name a blob is no reason to delete it. An object is deleted only
// by a ledger that has named the blob since and has given it up, or by the process that stored it in vain.
type Era struct {
	// History is the ledger's. A ledger reads the objects of other histories, but
	// never deletes them, and never counts on them to stay.
	History string
	// Namings counts the records that have ever named the blob. An object has the
	// count from before the record that it was stored for.
	Namings uint64
	// Clearings counts the times that [Cluster.Clear] has made the blob's copies void. An object with a lower
	// count than the ledger's may go at any moment. The key has it after the namings and a hyphen, unless it is zero.
	Clearings uint64
}

func (e Era) String() string {
	return strings.TrimSuffix(fmt.Sprintf("%s.%d-%d", e.History, e.Namings, e.Clearings), "-0")
}

// countsOn reports whether a ledger may rely on an object to stay.
func (e Era) countsOn(o Object) bool {
	_, stored, _, ok := o.parse()
	return ok && stored.History == e.History && stored.Clearings >= e.Clearings
}

// EraToStore returns that of a new object. One of a named blob goes with the latest record, since no other may follow.
func (c *Cluster) EraToStore(d Digest) Era {
	era := c.EraOf(d)
	if c.store.Named(d) {
		era.Namings = max(era.Namings, 1) - 1
	}
	return era
}

// parse takes a key apart. An early build gave its objects no era, so they are of no history.
func (o Object) parse() (d Digest, era Era, suffix string, ok bool) {
	parts := strings.Split(o.Key, ".")
	if d, ok = ParseDigest(parts[0]); !ok || len(parts) != 4 {
		return d, era, "", false
	}
	first, second, _ := strings.Cut(parts[2], "-")
	namings, err := strconv.ParseUint(first, 10, 64)
	clearings, otherErr := strconv.ParseUint(cmp.Or(second, "0"), 10, 64)
	return d, Era{parts[1], namings, clearings}, parts[3], err == nil && otherErr == nil
}

// ReusableAge is how long a copy in the bucket stands in for a new one. It leaves
// most of a sweep's grace for the entry that will name the blob.
const ReusableAge = 30 * time.Minute

// UseBucket makes b the home of the cluster's blobs, and each node's store a
// cache. Call it before anything else.
func (c *Cluster) UseBucket(b Bucket) { c.bucket, c.store.room.dropCached = b, c.dropCached }

// ProbeBucket returns nil if the bucket answers a listing.
func (c *Cluster) ProbeBucket(ctx context.Context) error {
	for _, err := range c.bucket.List(ctx, keyPrefix(Digest{})) {
		return err
	}
	return nil
}

func keyPrefix(d Digest) string { return fmt.Sprintf("%x.", d) }

// bucketHas reports whether the ledger can count on an object of d that passes a test.
func (c *Cluster) bucketHas(ctx context.Context, d Digest, test func(Object) bool) (bool, error) {
	now := c.EraOf(d)
	for o, err := range c.bucket.List(ctx, keyPrefix(d)) {
		if err != nil {
			return false, err
		}
		if now.countsOn(o) && test(o) {
			return true, nil
		}
	}
	return false, nil
}

// hasSoundObject reports whether this history has an object with the bytes of d. One that cannot be
// read is no better than a rotten one: a store that has noticed rot refuses the object for ever.
func (c *Cluster) hasSoundObject(ctx context.Context, d Digest) (bool, error) {
	return c.bucketHas(ctx, d, func(o Object) bool {
		sound, _ := c.IsSound(ctx, d, o)
		return sound
	})
}

// Recover is [Cluster.Spread] for a blob that the ledger calls lost. A sound object will do, if this node has no room for it.
func (c *Cluster) Recover(ctx context.Context, d Digest, size int64) error {
	err := c.Spread(ctx, d, size)
	if c.bucket != nil && errors.Is(err, ErrDisk) {
		return c.readBack(ctx, d)
	}
	return err
}

// deposit makes sure that the bucket has a sound copy of d, which no sweep is likely to clear before the log can name it.
func (c *Cluster) deposit(ctx context.Context, d Digest, size int64, data io.ReaderAt) error {
	// Another node may clear what it has stored in vain, or what the ledger has once given up.
	named := c.store.Named(d)
	onlyOwn := c.Staying != nil && c.Staying(d) && !named
	// This is read before the listing. If another call stores and names d meanwhile, this copy then goes with that one.
	before := c.EraToStore(d)
	has, err := c.bucketHas(ctx, d, func(o Object) bool {
		_, era, suffix, _ := o.parse()
		if time.Since(o.Stored) > ReusableAge || onlyOwn && !strings.HasPrefix(suffix, c.process) || !named && era.Namings < before.Namings {
			return false
		}
		c.store.dates.note(o.Stored)
		sound, _ := c.IsSound(ctx, d, o)
		return sound
	})
	if has || err != nil {
		return err
	}
	return c.putObject(ctx, d, before, size, data)
}

func (c *Cluster) putObject(ctx context.Context, d Digest, era Era, size int64, data io.ReaderAt) error {
	return c.NewObject(ctx, d, era, size, func(key string) error { return c.bucket.Put(ctx, key, size, data) })
}

// NewestObject returns the object of d that is likeliest to stay, unchecked, of those not known to be rotten.
// It also reports whether that is young enough to stand in for a new one, provided that the ledger names d.
func (c *Cluster) NewestObject(ctx context.Context, d Digest) (newest Object, reusable bool, _ error) {
	now, newestIsOwn := c.EraOf(d), false
	for o, err := range c.bucket.List(ctx, keyPrefix(d)) {
		if err != nil {
			return Object{}, false, err
		}
		if _, rotten := c.rottenObjects.Load(o.Key); rotten {
			continue
		}
		if own := now.countsOn(o); own && !newestIsOwn || own == newestIsOwn && !o.Stored.Before(newest.Stored) {
			newest, newestIsOwn = o, own
		}
	}
	if newest.Key == "" {
		return newest, false, fmt.Errorf("the bucket lacks %x: %w", d, transfer.ErrMissing)
	}
	if reusable = newestIsOwn && time.Since(newest.Stored) <= ReusableAge; reusable {
		c.store.dates.note(newest.Stored)
	}
	return newest, reusable, nil
}

// NewObject has write store a new copy of d. It does not take the bucket's word for that,
// since a wrong address may say yes to anything.
func (c *Cluster) NewObject(ctx context.Context, d Digest, era Era, size int64, write func(key string) error) error {
	key := fmt.Sprintf("%s%s.%s%s", keyPrefix(d), era, c.process, rand.Text())
	c.store.dates.beginObject(key)
	if err := write(key); err != nil {
		return err
	}
	listed, err := c.bucketHas(ctx, d, func(o Object) bool {
		if o.Key == key {
			c.store.dates.note(o.Stored)
		}
		return o.Key == key && o.Size == size
	})
	if err == nil && !listed {
		err = fmt.Errorf("%w: the bucket does not list the object that it has just taken; is its address that of an S3 store?", transfer.ErrUnavailable)
	}
	return err
}

// putCopy stores this node's copy of d in the bucket.
func (c *Cluster) putCopy(ctx context.Context, d Digest) error {
	f, err := c.store.Open(d)
	if errors.Is(err, ErrUnreadable) {
		f, err = c.Open(ctx, d)
	}
	if errors.Is(err, transfer.ErrMissing) {
		return nil // it was corrupt, and has been set aside
	} else if err != nil {
		return err
	}
	defer f.Close()
	info, err := f.Stat()
	if err != nil {
		return err
	}
	return c.putNamed(ctx, d, info.Size(), f)
}

// putNamed is putObject for a record that is there already.
func (c *Cluster) putNamed(ctx context.Context, d Digest, size int64, data io.ReaderAt) error {
	era := c.EraOf(d)
	era.Namings = max(era.Namings, 1) - 1
	return c.putObject(ctx, d, era, size, data)
}

// HandOver moves this node's copy of d to the bucket, and deletes it once that has been read back.
func (c *Cluster) HandOver(ctx context.Context, d Digest) error {
	if err := c.putCopy(ctx, d); err != nil {
		return err
	}
	if err := c.readBack(ctx, d); err != nil {
		return err
	}
	return os.Remove(c.store.path(d))
}

func (c *Cluster) readBack(ctx context.Context, d Digest) error {
	if sound, err := c.hasSoundObject(ctx, d); !sound {
		return errors.Join(err, fmt.Errorf("the bucket does not give back the blob %x", d))
	}
	return nil
}

func (c *Cluster) givesNewObjects(ctx context.Context) bool {
	sound, _ := c.echo(ctx, 32)
	return sound
}

// BucketGarbles reports whether even a new object comes back with wrong bytes. Those of an old one then do not show that it is rotten.
func (c *Cluster) BucketGarbles(ctx context.Context) bool {
	if c.bucket == nil {
		return false
	}
	sound, err := c.echo(ctx, 1<<20) // a small one may slip through
	return err == nil && !sound
}

// echo stores an object that is no blob, and reads it back.
func (c *Cluster) echo(ctx context.Context, size int64) (sound bool, _ error) {
	probe, data := Object{Key: "probe." + rand.Text(), Size: size}, make([]byte, size)
	rand.Read(data)
	if err := c.bucket.Put(ctx, probe.Key, size, bytes.NewReader(data)); err != nil {
		return false, err
	}
	defer c.bucket.Delete(ctx, probe.Key)
	return c.IsSound(ctx, sha256.Sum256(data), probe)
}

// readObject goes on after a break, for as long as bytes arrive.
func (c *Cluster) readObject(ctx context.Context, o Object, to io.Writer) error {
	for have := int64(0); have < o.Size; {
		var n int64
		body, err := c.bucket.Get(ctx, o.Key, have)
		if err == nil {
			n, err = transfer.Copy(to, io.LimitReader(body, o.Size-have))
			body.Close()
		}
		if have += n; n == 0 || errors.Is(err, ErrDisk) {
			return fmt.Errorf("fetching %s from the bucket: %w", o.Key, errors.Join(transfer.ErrUnavailable, err))
		}
	}
	return nil
}
