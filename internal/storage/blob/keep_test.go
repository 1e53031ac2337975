package blob

import (
	"context"
	"os"
	"testing"
	"testing/synctest"
	"time"
)

func TestAnObjectThatIsStoredDuringASweepOutlivesItWhateverItsDate(t *testing.T) {
	const age, leap = 2 * time.Hour, 5 * time.Hour
	synctest.Test(t, func(t *testing.T) {
		b := newSample(1, 1000)
		c, bucket := inBucket(newStore(t, b), leap)
		cutoff := c.Cutoff(time.Now(), age)
		must(t, c.Spread(t.Context(), b.digest, b.size))
		must(t, c.SweepBucket(t.Context(), func(Digest) bool { return false }, cutoff))
		if len(bucket.objects) != 1 {
			t.Error("it was swept before it could be named")
		}
	})
}

func TestACopyOutlivesItsClearanceOnlyIfItIsConfirmedMeanwhile(t *testing.T) {
	for _, confirmed := range []bool{false, true} {
		b := newSample(1, 1000)
		c := alone(newStore(t, b))
		c.Clear = func(ctx context.Context, digests []Digest) (map[Digest]bool, error) {
			if confirmed {
				must(t, c.store.confirm(b.digest, b.size))
			}
			must(t, os.Chtimes(c.store.path(b.digest), time.Time{}, time.Unix(1e9, 0))) // no date decides
			return clearAll(ctx, digests)
		}
		must(t, c.Sweep(t.Context(), func(Digest) bool { return false }, time.Now().Add(time.Hour)))
		if c.store.Has(b.digest) != confirmed {
			t.Errorf("it was confirmed: %v, and is kept: %v", confirmed, !confirmed)
		}
	}
}
