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

// WriteTime returns how long the last write took, or the current one so far if
// that is longer, and for how long there has been none.
func (l *Log) WriteTime() (took, idle time.Duration) {
	t := &l.timing
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.busy {
		return max(t.latest, time.Since(t.since)), 0
	}
	return t.latest, time.Since(t.since)
}

// Probe brings WriteTime up to date with a write that changes nothing, unless
// a real one is doing that.
func (l *Log) Probe() {
	if l.writing.TryLock() {
		defer l.writing.Unlock()
		l.write(func(batch *pebble.Batch) error { return batch.LogData(nil, nil) })
	}
}
