package store

import "sync"

// tailBytes is some seconds of the busiest log.
const tailBytes = 16 << 20

// A tail is the latest entries of a log, as they are stored. A leader reads each several times
// just after writing it, and Pebble would copy it out of a table for that.
type tail struct {
	mu     sync.RWMutex
	first  uint64
	values [][]byte // nobody may change them
	bytes  int
}

func (t *tail) get(index uint64) []byte {
	t.mu.RLock()
	defer t.mu.RUnlock()
	if index < t.first || index-t.first >= uint64(len(t.values)) {
		return nil
	}
	return t.values[index-t.first]
}

// add starts afresh unless the values follow those that it has. So index 0, which no entry has, empties it.
func (t *tail) add(index uint64, values ...[]byte) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if index != t.first+uint64(len(t.values)) {
		t.first, t.values, t.bytes = index, nil, 0
	}
	for _, value := range values {
		t.values, t.bytes = append(t.values, value), t.bytes+len(value)
	}
	for t.bytes > tailBytes {
		t.bytes, t.values[0] = t.bytes-len(t.values[0]), nil
		t.first, t.values = t.first+1, t.values[1:]
	}
}
