package referee

import (
	"context"
	"testing"
	"time"
)

func TestARunThatHasExitedIsThoughtToTakeNoLongerThanItDid(t *testing.T) {
	const steps, expectedSteps = 10, 1000
	for pausedIn := range uint64(steps + 1) {
		var now time.Time
		got, err := Time(t.Context(), expectedSteps, func() time.Time { return now }, func(_ context.Context, progress func(uint64)) error {
			for step := uint64(1); step <= steps; step++ {
				if now = now.Add(100 * time.Microsecond); step == pausedIn {
					now = now.Add(3 * time.Second)
				}
				progress(step)
			}
			return nil
		})
		if took := now.Sub(time.Time{}); got <= 0 || got > took || err != nil {
			t.Errorf("with a pause in step %d, a run that took %v is thought to take %v (%v)", pausedIn, took, got, err)
		}
	}
}
