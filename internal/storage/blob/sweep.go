package blob

import (
	"cmp"
	"context"
	"encoding/hex"
	"errors"
	"io/fs"
	"os"
	"slices"
	"strings"
	"sync"
	"time"
)

// Sweep removes abandoned uploads. It deletes this node's copies that were last stored or spread before
// cutoff, and that it need not keep: those that are not wanted, and those in the bucket.
func (c *Cluster) Sweep(ctx context.Context, keep func(Digest) bool, cutoff time.Time) (first error) {
	s, unused := c.store, c.newClearance(ctx)
	wanted := func(d Digest) bool { return ctx.Err() != nil || keep(d) }
	var failure error
	inBucket := func(d Digest) bool {
		if c.bucket == nil || failure != nil || ctx.Err() != nil || c.Irreplaceable(d) {
			return false
		}
		failure = c.handOver(ctx, d)
		return failure == nil
	}
	s.uploads.expire(idleUploadLifetime)
	uploading := s.stillUploading(cutoff)
	for i := range s.names {
		entries, err := os.ReadDir(s.subdirectory(Digest{byte(i)}))
		if !errors.Is(err, fs.ErrNotExist) {
			first = cmp.Or(first, err)
		}
		for _, entry := range entries {
			name, corrupt := strings.CutSuffix(entry.Name(), corruptSuffix)
			d, ok := ParseDigest(name)
			if !ok {
				continue
			}
			path, k := s.path(d)+entry.Name()[len(name):], s.room.stakeOf(d)
			confirmed := func() bool { return false }
			file := standing{
				// A submission names its first file only after its last has come.
				leased: func() bool {
					return datedAfter(path, cutoff) || confirmed() || s.room.isHeld(d) || k != nil && uploading[k.Origin]
				},
				wanted: wanted(d),
				spare:  func() bool { return corrupt && s.Has(d) || !corrupt && inBucket(d) },
			}
			remove := func() error {
				removed, err := s.remove(d, path, file)
				if removed && c.bucket == nil {
					c.log.Info("deleted this node's copy of a blob", "file", entry.Name(), "still_used", file.wanted)
				}
				return err
			}
			if file.wanted || corrupt || c.bucket != nil || s.IsLoose(d) { // so no entry to come counts on it
				first = cmp.Or(first, remove())
			} else if file.mayGo() {
				confirmed = s.watch(d)
				first = cmp.Or(first, unused.add(d, remove))
			}
		}
	}
	first = cmp.Or(first, unused.flush())
	for _, d := range s.lists.Blobs() {
		if !s.Has(d) && !wanted(d) && !s.lists.PutAfter(d, cutoff) { // its blob may be in the bucket, and about to be named
			s.lists.Remove(d)
		}
	}
	return errors.Join(first, failure)
}

// When room is short, a copy that is not named is leased only this long, for its spreading to begin.
const youngAge = time.Minute

type cached struct {
	digest Digest
	stored time.Time
	bytes  int64
}

// dropCached removes the oldest copy that the bucket has or can be given, and reports whether there was one. Evidence goes last.
func (c *Cluster) dropCached() (dropped bool) {
	var failure error
	for listed := false; !dropped && failure == nil && c.running.Err() == nil; c.oldestFirst = c.oldestFirst[1:] {
		if len(c.oldestFirst) == 0 && !listed {
			c.oldestFirst, listed = c.store.oldestFirst(), true
		}
		if len(c.oldestFirst) == 0 {
			return c.dropEvidence()
		}
		if !c.Irreplaceable(c.oldestFirst[0].digest) {
			dropped, failure = c.leaveToBucket(c.oldestFirst[0])
		}
	}
	return dropped
}

// dropEvidence removes the largest copy, which is most often a job's input. The smallest
// stay whatever is uploaded, or a convict could push them out with junk.
func (c *Cluster) dropEvidence() bool {
	copies := slices.DeleteFunc(c.store.oldestFirst(), func(copy cached) bool { return !c.Irreplaceable(copy.digest) })
	slices.SortStableFunc(copies, func(a, b cached) int { return cmp.Compare(b.bytes, a.bytes) })
	_, total := c.store.room.measure()
	excess := -min(total/16, maxReserveBytes)
	for _, copy := range copies {
		excess += copy.bytes
	}
	for _, copy := range copies {
		if excess <= 0 {
			break
		}
		dropped, failure := c.leaveToBucket(copy)
		if dropped {
			c.warnOfOneCopy(copy.digest)
		}
		if dropped || failure != nil {
			return dropped
		}
		excess -= copy.bytes
	}
	return false
}

func (c *Cluster) warnOfOneCopy(d Digest) {
	c.log.Warn("this node leaves a blob of evidence to the bucket; to keep a copy here too, start it with more room", "blob", hex.EncodeToString(d[:]))
}

// leaveToBucket returns a failure only of the bucket.
func (c *Cluster) leaveToBucket(copy cached) (dropped bool, failure error) {
	s, d := c.store, copy.digest
	young := time.Since(copy.stored) < youngAge && !s.Named(d)
	dropped, _ = s.remove(d, s.path(d), standing{
		leased: func() bool { return young || datedAfter(s.path(d), copy.stored) || s.room.isHeld(d) || s.IsLoose(d) },
		wanted: true,
		spare:  func() bool { failure = c.handOver(c.running, d); return failure == nil },
	})
	return dropped, failure
}

// stopDropping is for the end of a run. A fetch may outlast that, and must not ask a ledger that is closed.
func (c *Cluster) stopDropping() {
	c.stop()
	c.store.room.clearing.Lock()
	defer c.store.room.clearing.Unlock()
	c.oldestFirst = nil
}

func (s *Store) oldestFirst() (copies []cached) {
	for d := range s.all(0) {
		if info, err := os.Stat(s.path(d)); err == nil {
			copies = append(copies, cached{d, info.ModTime(), info.Size()})
		}
	}
	slices.SortFunc(copies, func(a, b cached) int { return a.stored.Compare(b.stored) })
	return copies
}

// HasSpare reports whether this node has a copy that is not named, and so will go in time.
func (c *Cluster) HasSpare() bool {
	for d := range c.store.all(0) {
		if !c.store.Named(d) {
			return true
		}
	}
	return false
}

// handOver makes sure that the bucket has a sound copy of d, so that this node's may go.
func (c *Cluster) handOver(ctx context.Context, d Digest) error {
	if has, err := c.hasSoundObject(ctx, d); has || err != nil {
		return err
	}
	if err := c.putCopy(ctx, d); err != nil || !c.store.Has(d) { // if it was corrupt, there is nothing to keep
		return err
	}
	return c.readBack(ctx, d)
}

// An oldObject is one that was stored before a sweep's cutoff.
type oldObject struct {
	Object
	era      Era
	ownDoing bool // this process stored it
}

// SweepBucket deletes this history's objects that were stored before cutoff, and that
// its ledger has given up or has another sound copy of.
func (c *Cluster) SweepBucket(ctx context.Context, named func(Digest) bool, cutoff time.Time) error {
	history, unused := c.EraOf(Digest{}).History, c.newClearance(ctx)
	var blob Digest
	var copies []oldObject // of that blob
	for o, err := range c.bucket.List(ctx, "") {
		if err != nil {
			return err
		}
		d, era, suffix, ok := o.parse()
		if ok && era.History != history {
			if _, told := c.otherHistories.LoadOrStore(era.History, true); !told {
				c.log.Warn("the bucket has objects of another ledger, which this one will never delete", "their_history", era.History, "own_history", history)
			}
			continue
		}
		if !ok || !o.Stored.Before(cutoff) || c.store.dates.isYoung(o.Key) {
			continue
		}
		if d != blob {
			if err := c.sweepCopies(ctx, blob, copies, named, unused); err != nil {
				return err
			}
			blob, copies = d, nil
		}
		copies = append(copies, oldObject{o, era, strings.HasPrefix(suffix, c.process)})
	}
	return errors.Join(c.sweepCopies(ctx, blob, copies, named, unused), unused.flush())
}

func (c *Cluster) sweepCopies(ctx context.Context, d Digest, copies []oldObject, named func(Digest) bool, unused *clearance) error {
	if len(copies) == 0 {
		return nil
	}
	now, wanted := c.EraOf(d), named(d)
	// A copy is spare only for a sound one that is later in this order, so two sweeps cannot each delete one.
	slices.SortStableFunc(copies, func(a, b oldObject) int {
		return cmp.Or(cmp.Compare(a.era.Clearings, b.era.Clearings), cmp.Compare(a.era.Namings, b.era.Namings))
	})
	lastSound := sync.OnceValue(func() int { return c.lastSound(ctx, d, copies) })
	for i, o := range copies {
		object := standing{
			leased:  func() bool { return false }, // it is from before the cutoff
			wanted:  wanted,
			unknown: o.era.Namings >= now.Namings && !o.ownDoing,
			spare:   func() bool { return wanted && i < lastSound() },
		}
		remove := func() error {
			err := c.bucket.Delete(ctx, o.Key)
			if err == nil {
				c.log.Info("deleted an object from the bucket", "key", o.Key, "still_used", wanted)
			}
			return err
		}
		var err error
		switch {
		case !object.mayGo():
		case wanted || o.era.Clearings < now.Clearings:
			err = remove()
		default:
			err = unused.add(d, remove)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// lastSound returns the index of the last copy that has the bytes of d. It does not read the first, since none is before that.
func (c *Cluster) lastSound(ctx context.Context, d Digest, copies []oldObject) int {
	for i := len(copies) - 1; i > 0; i-- {
		if _, rotten := c.rottenObjects.Load(copies[i].Key); rotten {
			continue
		}
		// A copy that cannot be read must not keep the sweep from the other blobs.
		if sound, err := c.IsSound(ctx, d, copies[i].Object); sound {
			return i
		} else if err == nil {
			c.rottenObjects.Store(copies[i].Key, true)
		}
	}
	return 0
}
