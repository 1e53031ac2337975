package workerside_test

import (
	"fmt"
	"hash/maphash"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/twinstep/twinstep/internal/protocol/messaging/workerside"
	"github.com/twinstep/twinstep/internal/testbed/long"
	pb "github.com/twinstep/twinstep/proto/twinstep/v1"
)

// A world drives an planner at random, with nodes that lag behind a growing log,
// and holds it to what it promises its driver.
type world struct {
	*workerside.Planner
	t      *testing.T
	random *rand.Rand
	now    time.Time
	record maphash.Hash // of every action

	log  []*pb.Orders // every state that the log has been in
	up   bool
	seq  uint64
	last *pb.Report

	busy   []workerside.Action
	traces map[workerside.ID]uint64 // to attempts
}

const worldSlots = 2

var recordSeed = maphash.MakeSeed()

func TestRandomEventsBreakNoPromiseAndReplayExactly(t *testing.T) {
	long.Test(t)
	for seed := range uint64(100) {
		if first, second := live(t, seed), live(t, seed); first != second || t.Failed() {
			t.Fatalf("seed %d failed, or gave two histories", seed)
		}
	}
}

func live(t *testing.T, seed uint64) uint64 {
	w := &world{
		Planner: workerside.New(workerside.Config{Slots: worldSlots, Seed: seed}), t: t, random: rand.New(rand.NewPCG(seed, 0)),
		now: time.Unix(1e9, 0), log: []*pb.Orders{{Horizon: 1}}, traces: map[workerside.ID]uint64{},
	}
	w.record.SetSeed(recordSeed)
	for range 1000 {
		switch n := w.random.IntN(20); {
		case n < 4:
			w.upset()
		case n < 10:
			w.order(w.log[max(0, len(w.log)-1-w.random.IntN(4)*w.random.IntN(4))])
		case n < 18:
			w.endWork(w.random.IntN(50) > 0)
		case n == 18:
			w.Disconnected(w.now)
			w.up = false
		}
		w.pass(time.Duration(w.random.IntN(100)) * ms)
	}

	// Once the faults stop, everything is done and nothing is left.
	for rounds := 0; len(w.head().Run)+len(w.head().Keep)+len(w.busy)+len(w.traces) > 0; rounds++ {
		if rounds > 5000 {
			t.Fatalf("seed %d is stuck at %v, with work %v and traces %v", seed, w.head(), w.busy, w.traces)
		}
		w.write(func(o *pb.Orders) { o.Keep, o.Asks = nil, nil })
		w.order(w.head())
		w.pass(50 * ms)
		w.endWork(true)
		w.pass(50 * ms)
	}
	return w.record.Sum64()
}

func (w *world) head() *pb.Orders { return w.log[len(w.log)-1] }

func (w *world) write(change func(*pb.Orders)) {
	h := w.head()
	o := &pb.Orders{Horizon: h.Horizon, Run: slices.Clone(h.Run), Keep: slices.Clone(h.Keep), Asks: h.Asks}
	change(o)
	w.log = append(w.log, o)
}

// upset grants, revokes, closes or asks.
func (w *world) upset() {
	w.write(func(o *pb.Orders) {
		switch n := w.random.IntN(8); {
		case n < 4:
			o.Run = slices.Insert(o.Run, w.random.IntN(len(o.Run)+1), o.Horizon)
			o.Horizon++
		case n == 4 && len(o.Run) > 0:
			o.Run = o.Run[1:]
		case n == 5 && len(o.Keep) > 0:
			o.Keep, o.Asks = o.Keep[1:], nil
		default:
			o.Asks = ask(0, uint32(len(w.log)), o.Keep[:min(3, len(o.Keep))]...).Asks
		}
	})
}

func (w *world) order(state *pb.Orders) {
	if !w.up {
		w.Connected(w.now)
		w.up, w.seq = true, 0
		w.pass(0)
	}
	w.seq++
	o := &pb.Orders{Seq: w.seq, Heard: w.last.Seq, WantsReceipt: true, Horizon: state.Horizon, Run: state.Run, Keep: state.Keep, Asks: state.Asks}
	for _, attempt := range o.Run {
		if !slices.ContainsFunc(w.last.Held, func(p *pb.Progress) bool { return p.Attempt == attempt }) {
			o.Tasks = append(o.Tasks, task(attempt))
		}
	}
	for _, ask := range o.Asks {
		o.Tasks = append(o.Tasks, task(ask.Attempt))
	}
	w.Ordered(w.now, o)
}

func (w *world) endWork(well bool) {
	if len(w.busy) == 0 {
		return
	}
	i := w.random.IntN(len(w.busy))
	switch a := w.busy[i].(type) {
	case workerside.Reply:
		w.Replied(a.ID, &pb.Answer{Attempt: a.Ask.Attempt, Serial: a.Ask.Serial}, nil)
	case workerside.Run:
		if well {
			w.traces[a.ID] = a.Task.Attempt
			w.Finished(a.ID, commitment(a.Task.Attempt))
		} else {
			w.Failed(w.now, a.ID, "full", false)
		}
	}
	w.busy = slices.Delete(w.busy, i, i+1)
}

func (w *world) pass(d time.Duration) {
	w.now = w.now.Add(d)
	actions, wake := w.Next(w.now)
	if !wake.IsZero() && !wake.After(w.now) || wake.IsZero() && w.up && !slices.Contains(actions, workerside.Action(workerside.Move{})) {
		w.t.Errorf("at %v, the agenda wants waking at %v", w.now, wake)
	}
	for _, action := range actions {
		fmt.Fprintf(&w.record, "%T", action)
		w.check(action)
	}
}

func (w *world) check(action workerside.Action) {
	switch a := action.(type) {
	case workerside.Run:
		maphash.WriteComparable(&w.record, a.Task.Attempt)
		w.busy = append(w.busy, a)
		if others := slices.DeleteFunc(slices.Clone(w.busy), is[workerside.Reply]); len(others) > worldSlots {
			w.t.Errorf("%d runs at once", len(others))
		}
	case workerside.Reply:
		maphash.WriteComparable(&w.record, a.Trace)
		w.busy = append(w.busy, a)
		if slices.Contains(w.head().Keep, a.Ask.Attempt) && w.traces[a.Trace] != a.Ask.Attempt {
			w.t.Errorf("attempt %d is open, and is answered without its trace", a.Ask.Attempt)
		}
	case workerside.Free:
		attempt, ok := w.traces[a.Trace]
		reads := func(b workerside.Action) bool {
			return is[workerside.Reply](b) && b.(workerside.Reply).Trace == a.Trace
		}
		if !ok || slices.Contains(w.head().Run, attempt) || slices.ContainsFunc(w.busy, reads) {
			w.t.Errorf("the trace of attempt %d was freed twice, or too soon", attempt)
		}
		delete(w.traces, a.Trace)
	case workerside.Move:
		w.Disconnected(w.now)
		w.up = false
	case workerside.Send:
		maphash.WriteComparable(&w.record, describe(a.Report))
		w.last = a.Report
		w.logNews(a.Report)
	}
}

func (w *world) logNews(r *pb.Report) {
	end := func(attempt uint64, keep ...uint64) {
		if i := slices.Index(w.head().Run, attempt); i >= 0 && w.random.IntN(5) > 0 {
			w.write(func(o *pb.Orders) { o.Run, o.Keep = slices.Delete(o.Run, i, i+1), append(o.Keep, keep...) })
		}
	}
	for _, c := range r.Commitments {
		end(c.Attempt, c.Attempt)
	}
	for _, f := range r.Failures {
		end(f.Attempt)
	}
}

func is[T workerside.Action](a workerside.Action) bool {
	_, ok := a.(T)
	return ok
}
