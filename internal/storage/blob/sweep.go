package blob

import (
	"context"
	"errors"
	"io/fs"
	"os"
	"strings"
	"time"

	"github.com/twinstep/twinstep/internal/network/transfer"
)

// Sweep removes abandoned uploads, and the blobs that keep does not want and
// that nobody has stored or spread since cutoff. keep must answer from a ledger
// that caught up so long after cutoff that no blob can have waited that long for
// the entry that names it.
func (s *Store) Sweep(keep func(Digest) bool, cutoff time.Time) error {
	s.uploads.expire(idleUploadLifetime)
	var first error
	for i := range s.names {
		entries, err := os.ReadDir(s.subdirectory(Digest{byte(i)}))
		for _, entry := range entries {
			name := strings.TrimSuffix(entry.Name(), corruptSuffix)
			suffix := entry.Name()[len(name):]
			if d, ok := parseDigest(name); ok && (!keep(d) || suffix != "" && s.Has(d)) {
				if failed := s.removeOlder(d, suffix, cutoff); failed != nil {
					err = failed
				}
			}
		}
		if first == nil && !errors.Is(err, fs.ErrNotExist) {
			first = err
		}
	}
	return first
}

func (s *Store) storedBefore(d Digest, cutoff time.Time) bool {
	info, err := os.Stat(s.path(d))
	return err == nil && info.ModTime().Before(cutoff)
}

// removeOlder removes a file of d unless it was acknowledged after cutoff.
func (s *Store) removeOlder(d Digest, suffix string, cutoff time.Time) error {
	s.names[d[0]].Lock()
	defer s.names[d[0]].Unlock()
	info, err := os.Stat(s.path(d) + suffix)
	if err == nil && !info.ModTime().After(cutoff) {
		err = os.Remove(s.path(d) + suffix)
	}
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	return err
}

// Sweep deletes this node's copies that were last stored or spread before cutoff,
// and that it need not keep: those that are not named, and those in the bucket.
// named must answer from a ledger that caught up well after cutoff.
func (c *Cluster) Sweep(ctx context.Context, named func(Digest) bool, cutoff time.Time) error {
	var failure error
	err := c.store.Sweep(func(d Digest) bool {
		switch {
		case ctx.Err() != nil || c.bucket != nil && failure != nil:
			return true
		case !named(d):
			return false
		case c.bucket == nil || !c.store.storedBefore(d, cutoff):
			return true
		}
		failure = c.handOver(ctx, d)
		return failure != nil
	}, cutoff)
	return errors.Join(err, failure)
}

// handOver puts d in the bucket unless it is there. That is how the blobs of a
// cluster that had no bucket, or of a backup, get into one.
func (c *Cluster) handOver(ctx context.Context, d Digest) error {
	f, err := c.store.Open(d)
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
	return c.deposit(ctx, d, info.Size(), f, time.Time{})
}

// SweepBucket deletes the objects that were stored before cutoff and are not
// named, or are followed by another copy as old. named is as for [Cluster.Sweep].
func (c *Cluster) SweepBucket(ctx context.Context, named func(Digest) bool, cutoff time.Time) error {
	var kept Object
	for o, err := range c.bucket.List(ctx, "") {
		if err != nil {
			return err
		}
		name, _, ours := strings.Cut(o.Key, ".")
		d, valid := parseDigest(name)
		if !ours || !valid || !o.Stored.Before(cutoff) {
			continue
		}
		// Of two copies the later key stays, so two sweeps cannot each delete one.
		switch {
		case !named(d):
			err = c.bucket.Delete(ctx, o.Key)
		case strings.HasPrefix(kept.Key, keyPrefix(d)) && kept.Key < o.Key && kept.Size == o.Size:
			err, kept = c.bucket.Delete(ctx, kept.Key), o
		default:
			kept = o
		}
		if err != nil {
			return err
		}
	}
	return nil
}
