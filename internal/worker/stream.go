package worker

import (
	"context"
	"errors"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/twinstep/twinstep/internal/notify"
	pb "github.com/twinstep/twinstep/proto/twinstep/v1"
)

var errSilent = errors.New("the node stopped acknowledging reports")

// complaintPeriod spaces the log's lines about one outage.
const complaintPeriod = time.Minute

// A stream is the worker's side of its current link. Its fields are guarded by
// the worker's lock.
type stream struct {
	link Link
	end  context.CancelCauseFunc

	sending bool
	unsent  *pb.Report
}

// A diary logs how the worker stands with the cluster, when that changes.
type diary struct {
	*worker
	connected  bool
	complained time.Time
	notice     string
}

// stayConnected attends one node after another until the worker quits or is refused.
func (w *worker) stayConnected() error {
	d := &diary{worker: w}
	for {
		err := w.attend(d.heard)
		if w.ctx.Err() != nil {
			return nil
		}
		if errors.Is(err, ErrRefused) {
			return err
		}
		var pause time.Duration
		disconnected := w.planner.Disconnected
		if errors.Is(err, errTurnedAway) {
			disconnected = w.planner.TurnedAway
		}
		w.tell(func(now time.Time) { w.stream, w.heard, w.outage, pause = nil, nil, err, disconnected(now) })
		d.lost(err)
		notify.Sleep(w.ctx, pause)
	}
}

// attend dials a node and takes its orders, until the error that it returns.
func (w *worker) attend(heard func(*pb.Orders)) error {
	ctx, end := context.WithCancelCause(w.ctx)
	defer end(nil)
	var urgent bool
	w.tell(func(time.Time) { urgent = w.planner.HoldsWork() })
	link, err := w.up.Dial(ctx, urgent)
	if err != nil {
		return err
	}
	if w.cfg.Wrap != nil {
		link = w.cfg.Wrap(link)
	}
	context.AfterFunc(ctx, func() { link.Close() })

	w.tell(func(now time.Time) {
		w.stream = &stream{link: link, end: end}
		w.planner.Connected(now)
	})
	for {
		orders, err := link.Receive()
		if ctx.Err() != nil {
			return context.Cause(ctx)
		}
		if err != nil {
			return err
		}
		if orders.Peek != 0 {
			w.answerPeek(orders.Peek)
			continue
		}
		var fresh bool
		w.tell(func(now time.Time) {
			if fresh = w.planner.Ordered(now, orders); fresh {
				w.heard = orders
			}
		})
		if fresh {
			heard(orders)
		}
	}
}

// send never waits. A report that is overtaken while the link is blocked counts
// as lost, which costs nothing: the next one says all that it did.
func (w *worker) send(report *pb.Report) {
	s := w.stream
	if s.sending {
		s.unsent = report
		return
	}
	s.sending = true
	w.goroutines.Go(func() {
		for report != nil {
			// Receive learns why a link broke, and silence ends it in any case.
			s.link.Send(report)
			w.sentBytes.Add(uint64(proto.Size(report)))
			w.mu.Lock()
			report, s.unsent = s.unsent, nil
			s.sending = report != nil
			w.mu.Unlock()
		}
	})
}

func (d *diary) heard(orders *pb.Orders) {
	if !d.connected {
		d.connected = true
		d.cfg.Log.Info("connected to the cluster")
		if d.cfg.SharedDir != "" && !orders.Interchangeable {
			d.cfg.Log.Warn("no machine will use the checkpoints in --shared until the operator runs `twinstep owner add --interchangeable` for this owner")
		}
	}
	switch {
	case orders.Notice == d.notice:
	case orders.Notice == "":
		d.cfg.Log.Info("this worker may take work again")
	default:
		d.cfg.Log.Warn("this worker gets no work", "reason", orders.Notice)
	}
	d.notice = orders.Notice
}

func (d *diary) lost(err error) {
	if d.connected || time.Since(d.complained) >= complaintPeriod {
		d.connected, d.complained = false, time.Now()
		d.cfg.Log.Warn("no coordinator for now; working on, and trying the others", "error", err)
	}
}
