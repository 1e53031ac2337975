package fleet

import (
	"context"
	"net"
	"sync"
	"time"

	pb "github.com/twinstep/twinstep/proto/twinstep/v1"
)

// A worker leaves a node that is silent for 2 s, and some of these may be lost.
const busyEvery = 400 * time.Millisecond

// handOver gives a report to the attending goroutine. That may be waiting for the ledger, in which
// case the worker repeats its report, and is told from here that the node is only busy.
func handOver(ctx context.Context, report *pb.Report, reports chan<- *pb.Report, stream link) {
	select {
	case reports <- report:
		return
	default:
	}
	for {
		select {
		case reports <- report:
			return
		case <-ctx.Done():
			return
		case <-time.After(busyEvery):
			_ = stream.Send(&pb.Orders{Busy: true}) // the attending goroutine meets any error too
		}
	}
}

// A sharedLink lets two goroutines send, and none once it is closed: a response must not outlive its handler.
type sharedLink struct {
	link
	mu     sync.Mutex
	closed bool
}

func (l *sharedLink) Send(orders *pb.Orders) error {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.closed {
		return net.ErrClosed
	}
	return l.link.Send(orders)
}

func (l *sharedLink) close() {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.closed = true
}
