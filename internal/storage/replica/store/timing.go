package store

import (
	"sync"
	"time"

	"github.com/cockroachdb/pebble/v2"
)

// timing follows the log's writes, of which there is one at a time.
type timing struct {
	mu     sync.Mutex
	busy   bool
	since  time.Time     // when busy last changed
	latest time.Duration // of the last write that finished
}

func (t *timing) begin() {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.busy, t.since = true, time.Now()
}

func (t *timing) end() {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.busy, t.since, t.latest = false, time.Now(), time.Since(t.since)
}

func (t *timing) idleFor(d time.Duration) bool {
	t.mu.Lock()
	defer t.mu.Unlock()
	return !t.busy && time.Since(t.since) >= d
}

// WriteTime is how long the last write took, or the current one so far if that is longer.
func (l *Log) WriteTime() time.Duration {
	t := &l.timing
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.busy {
		return max(t.latest, time.Since(t.since))
	}
	return t.latest
}

// ProbeIfIdle brings WriteTime up to date with a write that changes nothing, if
// there has been no other for that long.
func (l *Log) ProbeIfIdle(idle time.Duration) {
	if l.timing.idleFor(idle) && l.writing.TryLock() {
		defer l.writing.Unlock()
		l.write(func(batch *pebble.Batch) error { return batch.LogData(nil, nil) })
	}
}
