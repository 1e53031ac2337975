// Package notify lets a loop sleep until there is work, a timeout or the end.
package notify

import (
	"context"
	"time"
)

// A Notifier wakes one loop. Ringing it never blocks, and many rings are one.
type Notifier chan struct{}

// New returns a notifier that has not been rung.
func New() Notifier { return make(Notifier, 1) }

// Notify ends the current Wait, or else the next.
func (b Notifier) Notify() {
	select {
	case b <- struct{}{}:
	default:
	}
}

// Wait returns at a ring or after d, and reports whether ctx is still live.
func (b Notifier) Wait(ctx context.Context, d time.Duration) bool {
	timer := time.NewTimer(d)
	defer timer.Stop()
	select {
	case <-b:
	case <-timer.C:
	case <-ctx.Done():
	}
	return ctx.Err() == nil
}

// Sleep reports whether ctx is still live.
func Sleep(ctx context.Context, d time.Duration) bool { return Notifier(nil).Wait(ctx, d) }

// Waking an idle process costs far more than most of what it wakes for. Timers
// that fall on the same beats wake it once between them.
var firstBeat = time.Now()

// UntilBeat returns the wait until this process is a whole number of periods old.
func UntilBeat(period time.Duration) time.Duration {
	age := time.Since(firstBeat)
	if age < 0 { // a test's fake clock, whose beats must not depend on when the process began
		age = time.Duration(time.Now().UnixNano())
	}
	return period - age%period
}
