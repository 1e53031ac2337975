package trace

import (
	"context"
	"time"
)

// A ticker checks for cancellation and reports progress every few milliseconds, or at every step if steps take
// longer. The clock decides only when that happens, and no result depends on it.
type ticker struct {
	ctx      context.Context
	progress func(step uint64) // may be nil

	next, stride uint64
	resumed      time.Time
}

const (
	tickInterval = 4 * time.Millisecond
	maxStride    = 1 << 20
)

// before is called before state s is made. It returns an error once ctx has ended.
func (p *ticker) before(s uint64) error {
	if s < p.next {
		return nil
	}
	return p.lookUp(s)
}

func (p *ticker) lookUp(s uint64) error {
	if elapsed := time.Since(p.resumed); elapsed < tickInterval/2 {
		p.stride = min(2*p.stride, maxStride)
	} else {
		p.stride = max(p.stride*uint64(tickInterval)/uint64(elapsed), 1)
		if p.progress != nil && s > 0 {
			p.progress(s - 1)
		}
	}
	p.next, p.resumed = s+p.stride, time.Now()
	return p.ctx.Err()
}
