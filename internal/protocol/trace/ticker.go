package trace

import (
	"context"
	"sync/atomic"
	"time"
)

// A ticker checks for cancellation and reports progress every few milliseconds, or at every step if steps take
// longer. The clock decides only when that happens, and no result depends on it.
type ticker struct {
	ctx      context.Context
	progress func(step uint64) // may be nil

	next, stride uint64
	resumed      time.Time

	// The stride fits the steps so far, and later ones may be far slower. So a timer cuts it short.
	timer   *time.Timer
	overdue *atomic.Bool
}

const (
	tickInterval = 4 * time.Millisecond
	maxStride    = 1 << 20
	longestTick  = 100 * time.Millisecond
)

// before is called before state s is made. It returns an error once ctx has ended.
func (p *ticker) before(s uint64) error {
	if s < p.next && (p.overdue == nil || !p.overdue.Load()) {
		return nil
	}
	return p.lookUp(s)
}

func (p *ticker) lookUp(s uint64) error {
	if elapsed := time.Since(p.resumed); elapsed < tickInterval/2 {
		p.stride = min(2*p.stride, maxStride)
	} else {
		taken := p.stride - (p.next - min(s, p.next))
		p.stride = max(min(taken, p.stride)*uint64(tickInterval)/uint64(elapsed), 1)
		if p.progress != nil && s > 0 {
			p.progress(s - 1)
		}
	}
	p.next, p.resumed = s+p.stride, time.Now()
	if p.progress != nil {
		p.setTimer()
	}
	return p.ctx.Err()
}

// report says at once that state s has been reached.
func (p *ticker) report(s uint64) {
	if p.progress != nil {
		p.progress(s)
	}
}

func (p *ticker) setTimer() {
	if p.timer == nil {
		overdue := new(atomic.Bool)
		p.timer, p.overdue = time.AfterFunc(longestTick, func() { overdue.Store(true) }), overdue
		return
	}
	p.overdue.Store(false)
	p.timer.Reset(longestTick)
}
