// Package retry spaces out the tries of something that fails.
package retry

import (
	"context"
	"iter"
	"math/rand/v2"
	"time"

	"github.com/twinstep/twinstep/internal/notify"
)

// A Backoff is a pause that starts at First and doubles with each failure, up to Max.
type Backoff struct{ First, Max time.Duration }

// Tries yields 0 at once, and then 1, 2, ... each after its pause, until the caller
// leaves the loop or ctx ends.
func (b Backoff) Tries(ctx context.Context) iter.Seq[int] {
	return func(yield func(failures int) bool) {
		for failures := 0; yield(failures); {
			if failures++; !notify.Sleep(ctx, b.Pause(failures)) {
				return
			}
		}
	}
}

// Pause returns the wait after so many failures, for a caller that has its own timer.
func (b Backoff) Pause(failures int) time.Duration {
	if failures == 0 {
		return 0
	}
	pause := b.First
	for ; failures > 1 && pause < b.Max; failures-- {
		pause *= 2
	}
	return Jitter(min(pause, b.Max))
}

// Jitter returns a random time from half of d to one and a half times d, so that
// callers that failed together do not try again together.
func Jitter(d time.Duration) time.Duration { return d/2 + rand.N(d) }
