package retry

import (
	"context"
	"testing"
	"testing/synctest"
	"time"
)

func TestPausesDoubleUpToTheirBoundAndEndWithTheContext(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ctx, cancel := context.WithCancel(t.Context())
		defer cancel()
		const lastTry = 100 // far past where a shift would overflow
		tries, want, last := 0, time.Duration(0), time.Now()
		for failures := range (Backoff{First: time.Second, Max: 10 * time.Second}).Tries(ctx) {
			if waited := time.Since(last); failures != tries || waited < want/2 || waited > want*3/2 {
				t.Fatalf("try %d came as %d after %v, want about %v", tries, failures, waited, want)
			}
			if tries++; tries == lastTry {
				cancel()
			}
			want, last = min(max(2*want, time.Second), 10*time.Second), time.Now()
		}
		if tries != lastTry {
			t.Errorf("%d tries, want %d", tries, lastTry)
		}
	})
}
