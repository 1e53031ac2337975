package coordinator

import (
	"context"
	"net/http"
	"sync"
	"time"
)

// A bell wakes one loop. Ringing it never blocks, and many rings are one.
type bell chan struct{}

func newBell() bell { return make(bell, 1) }

func (b bell) ring() {
	select {
	case b <- struct{}{}:
	default:
	}
}

// wait returns at a ring or after d, and reports whether ctx is still live.
func (b bell) wait(ctx context.Context, d time.Duration) bool {
	timer := time.NewTimer(d)
	defer timer.Stop()
	select {
	case <-b:
	case <-timer.C:
	case <-ctx.Done():
	}
	return ctx.Err() == nil
}

// sleep reports whether ctx is still live.
func sleep(ctx context.Context, d time.Duration) bool { return bell(nil).wait(ctx, d) }

// inFlight lets a server wait for its handlers, which closing it does not.
type inFlight struct{ mu sync.RWMutex }

func (f *inFlight) track(next http.Handler) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if f.mu.TryRLock() {
			defer f.mu.RUnlock()
			next.ServeHTTP(w, r)
		}
	})
}

// wait returns when the handlers have, and lets no more start.
func (f *inFlight) wait() { f.mu.Lock() }
