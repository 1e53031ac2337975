package nodeside

import (
	"bytes"
	"slices"
	"time"

	"github.com/twinstep/twinstep/internal/protocol/fit"
	"github.com/twinstep/twinstep/internal/protocol/ledger"
	"github.com/twinstep/twinstep/internal/protocol/trace"
	pb "github.com/twinstep/twinstep/proto/twinstep/v1"
)

// maxStaged is the most batches that workers stage at a time. The jobs of others fetch their inputs once they are granted.
const maxStaged = 64

// hearTransfers takes in what a report's capacity says of staging and uploads.
func (d *Conversation) hearTransfers(c *pb.Capacity) {
	d.sending = d.heard > 0 && c.GetSentBytes() != d.capacity.GetSentBytes()
	if c != nil { // they go to the leader with every heartbeat
		c.Staged, c.Staging = c.Staged[:min(len(c.Staged), maxStaged)], c.Staging[:min(len(c.Staging), maxStaged)]
	}
}

// stagings returns what the worker is to stage, most urgent first, and the batches that it has not staged.
func (d *Conversation) stagings(l *ledger.Ledger, w *ledger.Worker, batches []uint32, demand fit.Demand, now time.Time) (orders []*pb.Staging, unstaged []uint32) {
	c := d.capacity
	for _, id := range batches {
		b := l.Batch(id)
		if !b.NeedsStaging() || !l.MayStage(w) || c.GetDraining() && !d.hasStaged(id) {
			continue
		}
		if !d.hasStaged(id) {
			unstaged = append(unstaged, id)
		}
		if _, best := demand.Best(w, c, b); best < fit.Unadmitted {
			continue
		}
		// A worker that waits for a turn is not idle, so it waits only if the batch may have a run for it.
		turn := d.Waves.ask(id, w.Id, peersOf(w, c, b, demand), c, now)
		if turn || mayYetNeed(l, w, demand, c, fit.Unadmitted, slices.Values([]*ledger.Batch{b}), func(batch uint32) bool { return batch == id }) {
			orders = append(orders, &pb.Staging{Id: id, Shared: trace.ForWorker(b.Shared), Wait: !turn})
		}
	}
	return orders, unstaged
}

func (d *Conversation) hasStaged(batch uint32) bool {
	return slices.Contains(d.capacity.GetStaged(), batch)
}

// peersOf says whose turns make a worker's needless.
func peersOf(w *ledger.Worker, c *pb.Capacity, b *ledger.Batch, demand fit.Demand) peers {
	p := peers{party: w.Party()}
	for _, job := range demand.Smallest(b.Id) {
		failed := w.Admission(job.Spec.Program).GetPassesNeeded() > 0
		if f := fit.OnceAdmitted(c, job.Spec, b.Shared); f >= fit.Checks && !failed && !c.GetDraining() {
			p.reach += int(f)
		}
	}
	return p
}

// A worker stages batches in order, as far as its disk goes. One that stands still must not keep that disk from a later one.
// So a worker that has had no run of a staged batch for shelveAfter, and has left out another that is not paused, has the ones that it holds put last.
// They come forward again only when it is given one of their runs, or can sit the first test, without which it gets none.
// Batches that all stand still are therefore not fetched in turn for ever.
type shelf struct {
	batches      []uint32
	crowdedSince time.Time // zero unless it is idle, and has left out a batch that is not shelved
}

const shelveAfter = 20 * time.Second

// shelve moves the shelved batches to the end of orders.
func (d *Conversation) shelve(l *ledger.Ledger, w *ledger.Worker, orders []*pb.Staging, tests []Test, now time.Time) {
	s := &d.shelf
	s.batches = slices.DeleteFunc(s.batches, func(id uint32) bool {
		firstTest := func(t Test) bool {
			return t.Batch == id && w.Admission(t.Probe.Spec.Program) == nil && fit.OfMachine(d.capacity, t.Probe.Spec) == fit.Unadmitted
		}
		return !slices.ContainsFunc(orders, func(o *pb.Staging) bool { return o.Id == id }) || slices.ContainsFunc(tests, firstTest) ||
			slices.ContainsFunc(w.Held, func(h ledger.Held) bool { return h.Job.Batch == id && h.State == ledger.Granted })
	})
	leftOut := func(o *pb.Staging) bool {
		return !o.Wait && !d.hasStaged(o.Id) && !slices.Contains(s.batches, o.Id) && len(l.Batch(o.Id).Paused) == 0
	}
	usesStaged := func(h ledger.Held) bool { return h.State == ledger.Granted && d.hasStaged(h.Job.Batch) }
	switch {
	case !slices.ContainsFunc(orders, leftOut) || len(d.capacity.GetStaging()) > 0 || d.test != nil || slices.ContainsFunc(w.Held, usesStaged):
		s.crowdedSince = time.Time{}
	case s.crowdedSince.IsZero():
		s.crowdedSince = now
	case now.Sub(s.crowdedSince) >= shelveAfter:
		s.crowdedSince = time.Time{}
		for _, o := range orders {
			if d.hasStaged(o.Id) && !slices.Contains(s.batches, o.Id) {
				s.batches = append(s.batches, o.Id)
				d.sendBy(now)
			}
		}
	}
	// The one that was shelved last is the one on the disk, so it stays ahead of the others.
	place := func(o *pb.Staging) int {
		if len(l.Batch(o.Id).Paused) > 0 {
			return len(s.batches) + 1
		}
		if i := slices.Index(s.batches, o.Id); i >= 0 {
			return len(s.batches) - i
		}
		return 0
	}
	slices.SortStableFunc(orders, func(a, b *pb.Staging) int { return place(a) - place(b) })
}

// afterStaging leaves out the tests that would have a worker fetch a batch's inputs out of its turn. It keeps
// one if another batch needs the admission, and there is no other test for it.
func afterStaging(l *ledger.Ledger, tests []Test, unstaged []uint32) []Test {
	if len(unstaged) == 0 {
		return tests
	}
	return slices.DeleteFunc(slices.Clone(tests), func(t Test) bool {
		same := func(program []byte) bool { return bytes.Equal(program, t.Probe.Spec.Program) }
		another := func(o Test) bool { return same(o.Probe.Spec.Program) && !slices.Contains(unstaged, o.Batch) }
		needed := func() bool {
			for b := range l.LiveBatches() {
				if ledger.Working(b.Batch) && !slices.Contains(unstaged, b.Id) && slices.ContainsFunc(b.Programs, same) {
					return true
				}
			}
			return false
		}
		return slices.Contains(unstaged, t.Batch) && (slices.ContainsFunc(tests, another) || !needed())
	})
}

func stagingItem(s *pb.Staging) item {
	if s.Wait {
		return item{uint64(s.Id), 0}
	}
	return item{uint64(s.Id), 1}
}
