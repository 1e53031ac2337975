package fleet

import (
	"sync"

	"github.com/twinstep/twinstep/internal/protocol/game"
)

// An attendance is the workers connected to this node, each by its latest stream.
type attendance struct {
	mu   sync.RWMutex
	byID map[uint32]*attendee
	pool uint32 // the id of the node's own pool for trusted replays; ids start at 1
}

// join reports false if a would be one more than the most. There is always room for the node's own pool.
func (r *attendance) join(a *attendee, most int) bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.byID == nil {
		r.byID = map[uint32]*attendee{}
	}
	if earlier := r.byID[a.worker]; earlier != nil {
		earlier.end(errTwin)
	} else if a.peer.Owner != game.Referee && r.count() >= most {
		return false
	}
	r.byID[a.worker] = a
	if a.peer.Owner == game.Referee {
		r.pool = a.worker
	}
	return true
}

// leave reports whether a was still the worker's stream.
func (r *attendance) leave(a *attendee) bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.byID[a.worker] != a {
		return false
	}
	delete(r.byID, a.worker)
	return true
}

func (r *attendance) find(worker uint32) *attendee {
	r.mu.RLock()
	defer r.mu.RUnlock()
	return r.byID[worker]
}

func (r *attendance) size() int {
	r.mu.RLock()
	defer r.mu.RUnlock()
	return r.count()
}

func (r *attendance) count() int {
	if r.byID[r.pool] != nil {
		return len(r.byID) - 1
	}
	return len(r.byID)
}

func (r *attendance) wake(workers []uint32) {
	r.mu.RLock()
	defer r.mu.RUnlock()
	for _, id := range workers {
		if a := r.byID[id]; a != nil {
			a.wake()
		}
	}
}

func (r *attendance) each(f func(*attendee)) {
	r.mu.RLock()
	defer r.mu.RUnlock()
	for _, a := range r.byID {
		f(a)
	}
}

// some is each for at most so many, and leaves out the node's own pool.
func (r *attendance) some(count int, f func(*attendee)) {
	r.mu.RLock()
	defer r.mu.RUnlock()
	for id, a := range r.byID {
		if count == 0 {
			return
		}
		if id != r.pool {
			f(a)
			count--
		}
	}
}
