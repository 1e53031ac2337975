package limit

import (
	"context"
	"errors"
	"runtime"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"github.com/twinstep/twinstep/internal/notify"
)

// ErrCrowded says that a caller's turn would not come soon. It should try again later.
var ErrCrowded = errors.New("too many are connecting just now")

const (
	// This is well under any caller's timeout, so no handshake is computed for one that has given up.
	longestInLine = 400 * time.Millisecond
	// A fleet of this size never waits.
	handshakeBurst = 256
	// Of so many turns, one is kept for those that are not urgent, since anybody can claim to be.
	turnsPerRound = 4
	// These many handshakes keep a core busy for about 10 and 100 ms. Jobs wait for urgent callers, so those may delay others more.
	turnsPerYield, urgentTurnsPerYield = 16, 128
)

// A Pacer spaces out handshakes, so that a crowd of new connections leaves time for the old ones.
type Pacer struct {
	turns         *rate.Limiter
	urgent, other waitingRoom
}

type waitingRoom struct {
	waiting atomic.Int32
	next    chan struct{}
}

// NewPacer returns one that gives so many turns a second, while [Pacer.Run] runs.
func NewPacer(perSecond int) *Pacer {
	p := &Pacer{turns: rate.NewLimiter(rate.Limit(perSecond), handshakeBurst)}
	p.urgent.next, p.other.next = make(chan struct{}), make(chan struct{})
	return p
}

// Await returns nil when it is the caller's turn, or else [ErrCrowded].
func (p *Pacer) Await(urgent bool) error {
	l := &p.other
	if urgent {
		l = &p.urgent
	}
	defer l.waiting.Add(-1)
	if float64(l.waiting.Add(1)) > float64(p.turns.Limit())*longestInLine.Seconds() {
		return ErrCrowded
	}
	select {
	case <-l.next:
		return nil
	case <-time.After(longestInLine):
		return ErrCrowded
	}
}

// Run gives turns to those that wait, until ctx ends.
func (p *Pacer) Run(ctx context.Context) {
	for turn := 1; p.turns.Wait(ctx) == nil; turn++ {
		if p.urgent.waiting.Load() == 0 && turn%turnsPerYield == 0 {
			notify.Sleep(ctx, min(yield(), longestInLine))
		} else if turn%urgentTurnsPerYield == 0 {
			yield()
		}
		first := p.urgent.next
		if turn%turnsPerRound == 0 {
			first = p.other.next
		}
		select {
		case first <- struct{}{}:
			continue
		default:
		}
		select {
		case p.urgent.next <- struct{}{}:
		case p.other.next <- struct{}{}:
		case <-ctx.Done():
		}
	}
}

// yield waits until every goroutine that is ready has had a core, and returns how long that took. No fixed
// rate suits every load and machine, and a long queue for the cores would hold up Raft's heartbeats too.
func yield() time.Duration {
	began := time.Now()
	runtime.Gosched()
	return time.Since(began)
}
