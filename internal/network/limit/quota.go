package limit

import "sync"

// A Quota counts what each caller has in hand. The zero Quota is ready for use.
type Quota[K comparable] struct {
	mu    sync.Mutex
	taken map[K]int
}

// Take counts one more for key, unless that would be more than most.
func (q *Quota[K]) Take(key K, most int) bool {
	q.mu.Lock()
	defer q.mu.Unlock()
	if q.taken[key] >= most {
		return false
	}
	if q.taken == nil {
		q.taken = map[K]int{}
	}
	q.taken[key]++
	return true
}

// Return undoes a Take that succeeded.
func (q *Quota[K]) Return(key K) {
	q.mu.Lock()
	defer q.mu.Unlock()
	if q.taken[key]--; q.taken[key] == 0 {
		delete(q.taken, key)
	}
}
