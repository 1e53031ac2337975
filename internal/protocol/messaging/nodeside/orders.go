package nodeside

import (
	"maps"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/twinstep/twinstep/internal/protocol/game"
	"github.com/twinstep/twinstep/internal/protocol/ledger"
	pb "github.com/twinstep/twinstep/proto/twinstep/v1"
)

const (
	// How long an acknowledgement waits for company.
	ackWithin = 40 * time.Millisecond
	// How long orders wait that only let the worker forget something.
	tidyWithin = 500 * time.Millisecond
	// Orders that the worker must act on are repeated this often at first,
	// and then less and less.
	resendAfter = 120 * time.Millisecond
	maxResends  = 20

	// A bound on one message, as is [ledger.MaxAsks]. What does not fit follows when the rest is dealt with.
	maxTaskBytes = 512 << 10
)

// Orders returns the orders to send now, or nil, and when to call again even if
// neither the ledger nor the worker has stirred (zero for never).
func (d *Conversation) Orders(l *ledger.Ledger, tests []Test, now time.Time) (*pb.Orders, time.Time) {
	if d.heard == 0 {
		return nil, time.Time{}
	}
	w := l.Worker(d.worker)
	orders := d.compose(l, w)
	batches, demand := d.Waves.state()
	var unstaged []uint32
	orders.Stagings, unstaged = d.stagings(l, w, batches, demand, now)
	d.shelve(l, w, orders.Stagings, tests, now)
	testAt := d.examine(l, w, afterStaging(l, tests, unstaged), d.capacity, now)
	if d.test != nil {
		orders.Probes = []*pb.Probe{d.test.Probe}
	}
	if len(orders.Run) == 0 && orders.Notice == "" && w.Owner != game.Referee {
		orders.Notice, orders.Idle = whyNoWork(l, w, demand, tests, d.capacity)
		if slices.ContainsFunc(orders.Stagings, func(s *pb.Staging) bool { return !d.hasStaged(s.Id) }) && orders.Notice == "" {
			orders.Idle = "it is staging: it fetches a batch's shared inputs in its turn, before it is given the jobs"
		}
		orders.Needed = isNeeded(l, w, demand, d.capacity)
		if d.OutOfTime && d.capacity.GetSecondsLeft() > 0 && orders.Notice == "" {
			orders.Idle, orders.Needed = "too little of its --time-limit is left for any run", false
		}
	}

	orders.Stagings = append(orders.Stagings, d.Offers.For(l, w)...)

	pressing := d.pressing(l, orders)
	maps.DeleteFunc(d.inHand, func(it item, _ bool) bool {
		_, ok := d.wanted(l, it)
		return !ok && !w.MaySendLateRoot(it.attempt)
	})
	maps.DeleteFunc(d.drops, func(it item, _ int) bool {
		_, ok := d.wanted(l, it)
		return !ok
	})
	maps.DeleteFunc(d.hinted, func(attempt uint64, _ hinted) bool { return !slices.Contains(orders.Run, attempt) })
	maps.DeleteFunc(d.unjudged, func(it item, _ bool) bool { return d.drops[it] == 0 })
	if !slices.Equal(orders.Run, d.sent.Run) || !slices.Equal(orders.Keep, d.sent.Keep) ||
		len(orders.Asks) != len(d.sent.Asks) || orders.Notice != d.sent.Notice || orders.Needed != d.sent.Needed ||
		orders.Current != d.sent.Current || !maps.Equal(orders.StopAfter, d.sent.StopAfter) {
		d.sendBy(now.Add(tidyWithin))
	}
	if !pressing && (d.sendAt.IsZero() || now.Before(d.sendAt)) {
		return nil, earliest(d.sendAt, testAt)
	}

	orders.Seq, orders.Heard, orders.PaceMs = d.sent.Seq+1, d.heard, uint32(d.Pace.Milliseconds())
	d.sent, d.sendAt = orders, time.Time{}
	if pressing {
		d.unheard = orders.Seq
	} else if d.unheard != 0 {
		d.resends = min(d.resends+1, maxResends)
	}
	if d.unheard != 0 {
		orders.WantsReceipt = true
		d.sendAt = now.Add(max(resendAfter, d.Pace/2) + resendAfter*time.Duration(d.resends*d.resends)/32)
	}
	return orders, earliest(d.sendAt, testAt)
}

func (d *Conversation) compose(l *ledger.Ledger, w *ledger.Worker) *pb.Orders {
	orders := &pb.Orders{Horizon: l.Horizon(), Current: d.Current, Notice: notices[w.Standing().Reason], Interchangeable: l.Owner(w.Owner).GetInterchangeable()}
	room := maxTaskBytes
	addTask := func(h ledger.Held) {
		orders.Tasks = append(orders.Tasks, h.Task())
		room -= proto.Size(h.Job.Spec) + 32
	}
	for _, h := range w.Held {
		if h.State != ledger.Committed {
			continue
		}
		orders.Keep = append(orders.Keep, h.Id)
		if game.Awaited(h.Attempt) && len(orders.Asks) < ledger.MaxAsks && room > 0 {
			orders.Asks = append(orders.Asks, h.Ask())
			addTask(h) // a worker that has lost the trace needs it to sign that it has
		}
	}
	for _, h := range w.Queue() {
		orders.Run = append(orders.Run, h.Id)
		if game.Stopping(h.Attempt) {
			if orders.StopAfter == nil {
				orders.StopAfter = map[uint64]uint64{}
			}
			orders.StopAfter[h.Id] = h.StopAfter
		}
		if h.Overtakes != 0 {
			if orders.Overtakes == nil {
				orders.Overtakes = map[uint64]uint64{}
			}
			orders.Overtakes[h.Id] = h.Overtakes
		}
		if !d.held[h.Id] && room > 0 {
			addTask(h)
			if hints := h.Hints(); hints != nil {
				orders.Hints, room = append(orders.Hints, hints), room-proto.Size(hints)
			}
		}
	}
	return orders
}

// pressing reports whether orders ask for something that the last did not, or
// call off a run.
func (d *Conversation) pressing(l *ledger.Ledger, orders *pb.Orders) bool {
	return !d.canWait(l, orders.Tasks) && hasNew(orders.Tasks, d.sent.Tasks, func(t *pb.Task) item { return item{attempt: t.Attempt} }) ||
		hasNew(orders.Asks, d.sent.Asks, func(a *pb.Ask) item { return item{a.Attempt, a.Serial} }) ||
		slices.ContainsFunc(orders.Run[:len(orders.Overtakes)], func(id uint64) bool { return orders.Overtakes[id] != d.sent.Overtakes[id] }) ||
		hasNew(orders.Stagings, d.sent.Stagings, stagingItem) ||
		hasNew(orders.Stagings, d.sent.Stagings, offerItem) ||
		hasNew(orders.Probes, d.sent.Probes, func(p *pb.Probe) item { return item{attempt: p.Id} }) ||
		slices.ContainsFunc(d.sent.Run, func(id uint64) bool {
			_, live := l.Attempt(id)
			return !live && !d.inHand[item{attempt: id}]
		})
}

// canWait reports whether tasks may ride with the next acknowledgement, which
// spares a message and its receipt. They may if they go to the back of a queue
// so long that the worker will report twice before it gets to them.
func (d *Conversation) canWait(l *ledger.Ledger, tasks []*pb.Task) bool {
	queued := len(d.held) - len(d.progress)
	return queued >= 2*int(max(d.capacity.GetSlots(), 1)) && !slices.ContainsFunc(tasks, func(t *pb.Task) bool {
		h, _ := l.Attempt(t.Attempt)
		return h.Urgent
	})
}

func hasNew[T any](now, before []T, key func(T) item) bool {
	if len(now) == 0 {
		return false
	}
	known := make(map[item]bool, len(before))
	for _, x := range before {
		known[key(x)] = true
	}
	return slices.ContainsFunc(now, func(x T) bool { return !known[key(x)] })
}

func (d *Conversation) sendBy(t time.Time) { d.sendAt = earliest(d.sendAt, t) }

// earliest returns the earlier of two times, of which zero means never.
func earliest(a, b time.Time) time.Time {
	if a.IsZero() || !b.IsZero() && b.Before(a) {
		return b
	}
	return a
}
