package blob

import (
	"cmp"
	"context"
	"encoding/hex"
	"errors"
	"maps"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/twinstep/twinstep/internal/network/retry"
	"github.com/twinstep/twinstep/internal/network/transfer"
)

const (
	repairers = 8 // fetches at once
	// A disk may be full only of an upload that is about to be dropped, so it is
	// tried for a second or so.
	failuresUntilFull = 3
	// These take nearly a minute.
	failuresUntilWarning = 8
	// A fetch waits this long for an upload of the same blob, which may be a stranger's, or have stalled.
	uploadPatience = 5 * time.Second
)

var repairing = retry.Backoff{First: 200 * time.Millisecond, Max: 30 * time.Second}

// A want is a blob to be fetched in the background. Cluster.mu guards it.
type want struct {
	digest   Digest
	named    bool // by the log; otherwise only a corrupt copy suggests that it matters
	lost     bool // at the latest try, every peer said that it has none
	noHope   bool // at the latest try it did not fit, and no more room was to be expected
	failures int
	cancel   context.CancelFunc // of the latest fetch, if any
}

// Want makes [Cluster.Run] fetch d, and keep trying, unless it is here already
// or lives in a bucket. It waits for no network and writes nothing. Call it on
// applying an entry that names d, and at start for every blob that the ledger names.
func (c *Cluster) Want(d Digest) {
	if c.store.claim(d); c.bucket == nil && !c.store.Has(d) {
		c.add(d, true)
	}
}

// WantBesideBucket is [Cluster.Want] for a blob that is [Cluster.Irreplaceable]. A lack of room for it does not stop the node.
func (c *Cluster) WantBesideBucket(d Digest) {
	if c.bucket != nil && !c.store.Has(d) {
		c.add(d, false)
	}
}

// replace is told of every copy that the store finds corrupt.
func (c *Cluster) replace(d Digest) {
	c.log.Warn("a blob was corrupt on disk; fetching another copy", "blob", hex.EncodeToString(d[:]))
	c.add(d, false)
}

func (c *Cluster) add(d Digest, named bool) {
	c.mu.Lock()
	defer c.mu.Unlock()
	w := c.wants[d]
	if w == nil {
		w = &want{digest: d}
		c.wants[d] = w
		c.enqueue(w)
	}
	w.named = w.named || named
}

func (c *Cluster) enqueue(w *want) {
	c.due = append(c.due, w)
	c.wake.Notify()
}

// Forget undoes [Cluster.Want]. It leaves this node's copy to [Cluster.Sweep],
// since the same bytes may have just been spread for an entry that is yet to come.
func (c *Cluster) Forget(d Digest) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if w := c.wants[d]; w != nil && w.cancel != nil {
		w.cancel()
	}
	delete(c.wants, d)
}

// Missing returns how many wanted blobs have yet to be fetched.
func (c *Cluster) Missing() int {
	c.mu.Lock()
	defer c.mu.Unlock()
	return len(c.wants)
}

// Fetching reports whether a wanted blob may yet be had. One that every peer
// lacks is still tried, but is not worth waiting for.
func (c *Cluster) Fetching() bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	for _, w := range c.wants {
		if !w.lost {
			return true
		}
	}
	return false
}

// Wanted returns the wanted blobs that have yet to be fetched.
func (c *Cluster) Wanted() []Digest {
	c.mu.Lock()
	defer c.mu.Unlock()
	return slices.Collect(maps.Keys(c.wants))
}

// Wants reports whether [Cluster.Wanted] would list a blob.
func (c *Cluster) Wants(d Digest) bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.wants[d] != nil
}

// Awaits is [Cluster.Fetching] for one blob.
func (c *Cluster) Awaits(d Digest) bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.wants[d] != nil && !c.wants[d].lost
}

// Run fetches wanted blobs and scrubs the store until ctx ends, and then returns
// nil. If an fsync fails anywhere in the store, it returns that [ErrDisk]: the
// node should stop, since it will acknowledge nothing more. So it should after an
// [ErrFull], which means that there is no room for a blob that the log names, and none to be made, and that the other nodes can carry on.
func (c *Cluster) Run(ctx context.Context) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	defer c.stopDropping()
	defer context.AfterFunc(c.store.healthy, cancel)()
	running, ctx := errgroup.WithContext(ctx)
	running.Go(func() error { c.scrub(ctx); return nil })
	defer context.AfterFunc(ctx, c.stop)() // making room may be waiting for the bucket
	running.Go(func() error { c.store.keepRoom(ctx); return nil })
	for range repairers {
		running.Go(func() error {
			for ctx.Err() == nil {
				if tried, err := c.repairNext(ctx); err != nil {
					return err
				} else if !tried {
					select {
					case <-c.wake:
					case <-ctx.Done():
					}
				}
			}
			return nil
		})
	}
	return cmp.Or(running.Wait(), context.Cause(c.store.healthy))
}

// repairNext tries the first want that is due, and reports whether there was one.
func (c *Cluster) repairNext(ctx context.Context) (tried bool, fatal error) {
	fetching, cancel := context.WithCancel(ctx)
	defer cancel()
	w := c.take(cancel)
	if w == nil {
		return false, nil
	}
	// The log names a blob once a majority has it, so the push to this node may still be under way.
	if released := c.store.uploads.underWay(w.digest); released != nil {
		select {
		case <-released:
		case <-time.After(uploadPatience):
		case <-fetching.Done():
		}
	}
	err := c.Fetch(fetching, w.digest)
	if errors.Is(err, transfer.ErrMissing) && c.OnMissing != nil {
		c.OnMissing(w.digest)
	}
	noHope := errors.Is(err, ErrFull) && (c.Tidy == nil || !c.Tidy(ctx))
	canBeSpared := noHope && c.othersHaveRoom(fetching)
	optional := noHope && c.bucket != nil && c.Irreplaceable(w.digest)

	c.mu.Lock()
	defer c.mu.Unlock()
	neverFits := noHope && w.noHope && w.failures >= failuresUntilFull
	switch {
	case c.wants[w.digest] != w || ctx.Err() != nil:
	case err == nil || !w.named && errors.Is(err, transfer.ErrMissing):
		delete(c.wants, w.digest)
	case neverFits && w.named && canBeSpared:
		return true, err
	case neverFits && optional: // each try empties the cache
		delete(c.wants, w.digest)
		c.warnOfOneCopy(w.digest)
	default:
		w.lost, w.noHope = errors.Is(err, transfer.ErrMissing), noHope
		w.failures++
		time.AfterFunc(repairing.Pause(w.failures), func() {
			c.mu.Lock()
			defer c.mu.Unlock()
			c.enqueue(w)
		})
		if w.failures == failuresUntilWarning {
			c.log.Warn("cannot fetch a blob; still trying", "error", err)
		}
	}
	return true, nil
}

func (c *Cluster) take(cancel context.CancelFunc) *want {
	c.mu.Lock()
	defer c.mu.Unlock()
	for len(c.due) > 0 {
		w := c.due[0]
		c.due[0], c.due = nil, c.due[1:]
		if c.wants[w.digest] == w {
			w.cancel = cancel
			c.wake.Notify() // there may be more, for another repairer
			return w
		}
	}
	return nil
}

// askForRoom is the digest of no blob. A node that is short of room says so to another that asks for it.
var askForRoom Digest

// isShortOfRoom is true from a try before this node would stop. So of two that ask each other, at most one hears that the other has room.
func (c *Cluster) isShortOfRoom() bool {
	if c == nil {
		return false
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	for _, w := range c.wants {
		if w.named && w.noHope {
			return true
		}
	}
	return false
}

// othersHaveRoom reports whether every peer is up, and none is short of room. Equal disks fill up together,
// and a cluster in which most nodes have stopped cannot even drop a batch.
func (c *Cluster) othersHaveRoom(ctx context.Context) bool {
	return !slices.ContainsFunc(c.peers, func(peer string) bool {
		r := transfer.NewRemote(c.client, peer, askForRoom)
		r.Local = true
		_, err := r.Head(ctx)
		return !errors.Is(err, transfer.ErrMissing)
	})
}
