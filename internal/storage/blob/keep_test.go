package blob

import (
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
