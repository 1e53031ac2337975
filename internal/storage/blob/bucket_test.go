package blob

import (
	"context"
	"errors"
	"iter"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/twinstep/twinstep/internal/network/transfer"
)

func TestACopyStaysUntilTheBucketHasGivenItBack(t *testing.T) {
	s, b := newStore(t), newSample(1, 1000)
	s.Named = func(Digest) bool { return true }
	c, bucket := inBucket(s, 0)
	bucket.spoils = true
	must(t, s.Put(b.digest, b.size, b.reader()))
	if c.dropCached() || !s.Has(b.digest) {
		t.Fatal("the only sound copy was dropped to make room")
	}
	if err := c.Sweep(t.Context(), s.Named, time.Now().Add(time.Hour)); err == nil || !s.Has(b.digest) {
		t.Fatalf("the only sound copy was swept, or nobody was told: %v", err)
	}
	bucket.spoils = false
	if err := c.Sweep(t.Context(), s.Named, time.Now().Add(time.Hour)); err != nil || s.Has(b.digest) {
		t.Errorf("the copy has stayed, though the bucket is sound again: %v", err)
	}
}

func TestAnObjectThatRotsUnreadIsMendedOrReported(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		sound, cached, gone, dropped := newSample(1, 1000), newSample(2, 1000), newSample(3, 1000), newSample(4, 1000)
		s := newStore(t)
		s.Named = func(d Digest) bool { return d != dropped.digest }
		c, bucket := inBucket(s, 0)
		for _, b := range []sample{sound, cached, gone, dropped} {
			bucket.spoils = b.digest != sound.digest
			must(t, c.putObject(t.Context(), b.digest, Era{}, b.size, strings.NewReader(string(b.data))))
		}
		bucket.spoils = false
		must(t, s.Put(cached.digest, cached.size, cached.reader()))
		missing := map[Digest]bool{}
		c.OnMissing = func(d Digest) { missing[d] = true }
		ctx, stop := context.WithTimeout(t.Context(), 3*firstScrub)
		defer stop()
		c.scrub(ctx)
		if len(missing) != 1 || !missing[gone.digest] {
			t.Errorf("%d blobs were reported; the lost one: %v", len(missing), missing[gone.digest])
		}
		if mended, err := c.hasSoundObject(t.Context(), cached.digest); !mended {
			t.Errorf("the bucket was not given this node's sound copy: %v", err)
		}
	})
}

func TestALongSubmissionDoesNotCountOnAnObjectThatAnotherNodeMayDelete(t *testing.T) {
	b := newSample(1, 1000)
	first, bucket := inBucket(newStore(t), 0)
	second, _ := inBucket(newStore(t), 0)
	second.UseBucket(bucket)
	second.Staying = func(Digest) bool { return true }
	for _, c := range []*Cluster{first, second} {
		must(t, c.store.Put(b.digest, b.size, b.reader()))
		must(t, c.Spread(t.Context(), b.digest, b.size))
	}
	must(t, first.SweepBucket(t.Context(), first.store.Named, time.Now().Add(time.Hour)))
	if has, err := second.hasSoundObject(t.Context(), b.digest); !has {
		t.Errorf("the node of the first try has deleted the only object: %v", err)
	}
}

// An overtakenBucket calls meanwhile when it has made a listing, and before it returns that.
type overtakenBucket struct {
	Bucket
	meanwhile func()
}

func (b overtakenBucket) List(ctx context.Context, prefix string) iter.Seq2[Object, error] {
	defer b.meanwhile()
	return b.Bucket.List(ctx, prefix)
}

func TestACopyThatWasStoredWhileAnotherWasNamedGoesWithThatOneAfterARestart(t *testing.T) {
	b, era := newSample(1, 1000), Era{}
	c, bucket := inBucket(newStore(t), 0)
	c.UseBucket(overtakenBucket{bucket, func() { era.Namings = 1 }})
	c.EraOf = func(Digest) Era { return era }
	must(t, c.store.Put(b.digest, b.size, b.reader()))
	must(t, c.Spread(t.Context(), b.digest, b.size))

	restarted, _ := inBucket(newStore(t), 0)
	restarted.UseBucket(bucket)
	restarted.EraOf = c.EraOf
	must(t, restarted.SweepBucket(t.Context(), func(Digest) bool { return false }, time.Now().Add(time.Hour)))
	if len(bucket.objects) > 0 {
		t.Error("the object has outlived the drop")
	}
}

func TestAnObjectThatReplacesALostOneGoesWithItsRecord(t *testing.T) {
	b := newSample(1, 1000)
	c, bucket := inBucket(newStore(t, b), 0)
	c.EraOf, c.store.Named = func(Digest) Era { return Era{Namings: 1} }, func(Digest) bool { return true }
	must(t, c.Spread(t.Context(), b.digest, b.size))
	c.process = "restarted"
	must(t, c.SweepBucket(t.Context(), func(Digest) bool { return false }, time.Now().Add(time.Hour)))
	if len(bucket.objects) > 0 {
		t.Error("the object has outlived the drop")
	}
}

func TestANodeKeepsEvidenceBesideTheBucketAndMendsItsObject(t *testing.T) {
	b := newSample(1, 1000)
	c, bucket := inBucket(newStore(t), 0)
	all := func(Digest) bool { return true }
	c.store.Named, c.Irreplaceable = all, all
	must(t, c.putObject(t.Context(), b.digest, Era{}, b.size, strings.NewReader(string(b.data))))
	c.WantBesideBucket(b.digest)
	c.repairNext(t.Context())
	c.dropCached()
	must(t, c.Sweep(t.Context(), all, time.Now().Add(time.Hour)))
	o, _, err := c.NewestObject(t.Context(), b.digest)
	must(t, err)
	clear(bucket.objects[o.Key].data)
	c.checkObject(t.Context(), b.digest, o)
	if mended, err := c.hasSoundObject(t.Context(), b.digest); !mended {
		t.Error("the only copy has rotted", err)
	}
}

func TestLargeEvidenceGivesWayLastOnAFullDisk(t *testing.T) {
	small, middle, large, other := newSample(1, unit/2), newSample(2, 3*unit), newSample(3, 5*unit), newSample(4, 3*unit)
	s := newStore(t, small, middle, large, other)
	c, bucket := inBucket(s, 0)
	shrink(s)
	s.Named, c.Irreplaceable = func(Digest) bool { return true }, func(d Digest) bool { return d != other.digest }
	if !c.dropCached() || s.Has(other.digest) || !s.Has(large.digest) {
		t.Fatal("what is no evidence must go first")
	}
	if bucket.spoils = true; c.dropCached() {
		t.Fatal("the only sound copy of evidence has gone")
	}
	bucket.spoils = false
	must(t, send(s, "lab", newSample(5, 4*unit)))
	if kept, _ := c.hasSoundObject(t.Context(), large.digest); !kept || !s.Has(middle.digest) {
		t.Error("only the largest was to go, and to the bucket")
	}
	if send(s, "eve", newSample(6, 20*unit)) == nil || !s.Has(small.digest) {
		t.Error("junk has pushed out the last of the evidence")
	}
}

func TestANodeStopsFetchingEvidenceThatCannotFit(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		b := newSample(1, 20*unit)
		c, _ := inBucket(newStore(t), 0)
		shrink(c.store)
		c.Irreplaceable = func(Digest) bool { return true }
		must(t, c.putObject(t.Context(), b.digest, Era{}, b.size, strings.NewReader(string(b.data))))
		c.WantBesideBucket(b.digest)
		for range 2 * failuresUntilFull {
			_, err := c.repairNext(t.Context())
			must(t, err)
			time.Sleep(2 * repairing.Max)
		}
		if c.Wants(b.digest) {
			t.Error("it goes on, and each try empties the cache")
		}
	})
}

func TestANodeWithoutABucketGetsWhatOnlyThatHasFromOneThatHasIt(t *testing.T) {
	inCluster(t, 3, func(t *testing.T, m []*member) {
		s, b := newStore(t), newSample(1, 1000)
		uploader, bucket := inBucket(s, 0)
		must(t, s.Put(b.digest, b.size, b.reader()))
		must(t, uploader.Spread(t.Context(), b.digest, b.size))
		m[0].UseBucket(bucket)
		for _, node := range m {
			*node.handler = *node.ForPeers(allowAll)
		}
		if err := m[1].Fetch(t.Context(), b.digest); err != nil {
			t.Errorf("a blob in the bucket gives: %v", err)
		}
		if err := m[1].Fetch(t.Context(), newSample(2, 1000).digest); !errors.Is(err, transfer.ErrMissing) {
			t.Errorf("a blob that is nowhere gives: %v", err)
		}
	})
}
