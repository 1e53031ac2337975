package blob

import (
	"testing"
	"testing/synctest"
	"time"
)

func TestASweepThatWasPausedAsksTheLedgerAgain(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		b := newSample(1, 1000)
		c, _ := inBucket(newStore(t, b), 0)
		must(t, c.Spread(t.Context(), b.digest, b.size))
		for _, pause := range []time.Duration{3 * time.Hour, 0} {
			must(t, c.SweepBucket(t.Context(), func(Digest) bool { time.Sleep(pause); return false }, time.Now().Add(time.Hour)))
			if has, err := c.HasObject(t.Context(), b.digest); err != nil || has != (pause > 0) {
				t.Errorf("after a pause of %v, the object is there: %v, %v", pause, has, err)
			}
		}
	})
}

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
