package replica

import (
	"context"
	"sync"
)

// await receives from ready, unless ctx ends or the node stops first.
func await[T any](ctx context.Context, r *Replica, ready <-chan T) error {
	select {
	case <-ready:
		return nil
	case <-ctx.Done():
		return context.Cause(ctx)
	case <-r.Done():
		return r.Err()
	}
}

// signal tells any number of goroutines to look again. Each takes next before it looks.
type signal struct {
	mu      sync.Mutex
	waiting chan struct{}
}

func (s *signal) next() <-chan struct{} {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.waiting == nil {
		s.waiting = make(chan struct{})
	}
	return s.waiting
}

func (s *signal) raise() {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.waiting != nil {
		close(s.waiting)
		s.waiting = nil
	}
}

// shared lets concurrent callers share the runs of a function, one run at a
// time. Unlike with singleflight, a caller never gets the result of a run that
// began before its call, so the answer is always fresh.
type shared[T any] struct {
	run func() (T, error)

	mu      sync.Mutex
	running bool
	next    *sharedRun[T]
}

type sharedRun[T any] struct {
	done   chan struct{}
	result T
	err    error
}

func (s *shared[T]) do(ctx context.Context) (result T, err error) {
	s.mu.Lock()
	if s.next == nil {
		s.next = &sharedRun[T]{done: make(chan struct{})}
	}
	run := s.next
	if !s.running {
		s.running = true
		go s.drain()
	}
	s.mu.Unlock()
	select {
	case <-run.done:
		return run.result, run.err
	case <-ctx.Done():
		return result, context.Cause(ctx)
	}
}

func (s *shared[T]) drain() {
	for {
		s.mu.Lock()
		run := s.next
		s.next, s.running = nil, run != nil
		s.mu.Unlock()
		if run == nil {
			return
		}
		run.result, run.err = s.run()
		close(run.done)
	}
}
