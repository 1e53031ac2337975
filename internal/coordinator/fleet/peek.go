package fleet

import (
	"context"
	"time"

	"github.com/twinstep/twinstep/internal/protocol/printed"
	pb "github.com/twinstep/twinstep/proto/twinstep/v1"
)

const (
	// A worker is asked for one attempt at a time, and at most this often. So however many
	// people watch, they take no more than 0.5 Mbit/s of its uplink.
	peekGap = 500 * time.Millisecond
	// A peek or its reply may be lost, so it is sent again after each gap, for this long.
	peekTimeout = 2 * time.Second
)

// peeks is one worker's part in [Fleet.Peek].
type peeks struct {
	turn    chan struct{} // holds a value while somebody is asking
	askedAt time.Time     // belongs to whoever has the turn
	asks    chan uint64   // for the attending goroutine to send
	replies chan *pb.Printed
}

func newPeeks() *peeks {
	return &peeks{turn: make(chan struct{}, 1), asks: make(chan uint64), replies: make(chan *pb.Printed, 1)}
}

// Peek asks a worker what one of its attempts has printed. It returns nil if the worker is
// not connected to this node, or gives no proper reply in time.
//
// The question is only the attempt's id. It must never say how much the person has seen
// already: that may have come from the job's other worker, and would tell this one about its run.
func (f *Fleet) Peek(ctx context.Context, worker uint32, attempt uint64) *pb.Printed {
	a := f.attendees.find(worker)
	if a == nil {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, peekTimeout)
	defer cancel()
	p := a.peeks
	select {
	case p.turn <- struct{}{}:
		defer func() { <-p.turn }()
	case <-ctx.Done():
		return nil
	}
	if len(p.replies) > 0 {
		<-p.replies // it came too late for its question
	}
	for {
		var asks chan uint64
		wait := peekGap - time.Since(p.askedAt)
		if wait <= 0 {
			asks, wait = p.asks, peekTimeout
		}
		select {
		case asks <- attempt:
			p.askedAt = time.Now()
		case <-time.After(wait):
		case reply := <-p.replies:
			if reply.Attempt == attempt {
				return reply
			}
		case <-ctx.Done():
			return nil
		}
	}
}

// hear passes a reply on, and never waits. It drops one that nobody waits for, or that is too
// large, so that a worker cannot make this node hold memory that no bound counts.
func (p *peeks) hear(reply *pb.Printed) {
	if len(p.turn) == 0 || !printed.Plausible(reply) {
		return
	}
	select {
	case p.replies <- reply:
	default:
	}
}
