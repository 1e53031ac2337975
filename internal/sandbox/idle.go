package sandbox

import (
	"runtime"
	"slices"
	"sync"
	"time"
)

const maxIdleTime = 30 * time.Second

// idleChildren spares starting a process, and loading a build, for each operation.
type idleChildren struct {
	mu      sync.Mutex
	waiting []*idleChild // the oldest first
	closed  bool
}

type idleChild struct {
	*child
	build  *remote
	expiry *time.Timer
}

// take returns a child that is still alive, or nil.
func (p *idleChildren) take(b *remote) *child {
	for {
		c := p.remove(func(c *idleChild) bool { return c.build == b })
		if c == nil || c.send(heartbeat) == nil {
			return c
		}
		c.end()
	}
}

// remove takes out the latest child that matches, or returns nil.
func (p *idleChildren) remove(matches func(*idleChild) bool) *child {
	p.mu.Lock()
	defer p.mu.Unlock()
	for i, c := range slices.Backward(p.waiting) {
		if matches(c) {
			c.expiry.Stop()
			p.waiting = slices.Delete(p.waiting, i, i+1)
			return c.child
		}
	}
	return nil
}

func (p *idleChildren) put(b *remote, c *child) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.closed {
		c.end()
		return
	}
	idle := &idleChild{child: c, build: b}
	idle.expiry = time.AfterFunc(maxIdleTime, func() {
		if c := p.remove(func(c *idleChild) bool { return c == idle }); c != nil {
			c.end()
		}
	})
	if p.waiting = append(p.waiting, idle); len(p.waiting) > runtime.GOMAXPROCS(0)+2 {
		p.waiting[0].expiry.Reset(0)
	}
}

func (p *idleChildren) close() {
	p.mu.Lock()
	defer p.mu.Unlock()
	for _, c := range p.waiting {
		c.expiry.Stop()
		c.end()
	}
	p.waiting, p.closed = nil, true
}
