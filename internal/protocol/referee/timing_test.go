package referee

import (
	"context"
	"testing"
	"time"
)

func TestAPauseOfTheNodeDoesNotLengthenItsEstimateOfARun(t *testing.T) {
	const steps = 100_000
	for _, stepTime := range []time.Duration{100 * time.Microsecond, time.Second} {
		for pausedIn := range uint64(120) {
			var now time.Time
			got, err := Time(t.Context(), steps, func() time.Time { return now }, func(ctx context.Context, progress func(uint64)) error {
				for step := uint64(1); ctx.Err() == nil; step++ {
					if now = now.Add(stepTime); step == pausedIn {
						now = now.Add(3 * time.Second)
					}
					progress(step)
				}
				return ctx.Err()
			})
			if want := steps * stepTime; got != want || err != nil {
				t.Fatalf("with a pause in step %d, a run of %v is thought to take %v (%v)", pausedIn, want, got, err)
			}
		}
	}
}
