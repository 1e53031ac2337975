package nodeside

import (
	"bytes"
	"slices"
	"time"

	"github.com/twinstep/twinstep/internal/protocol/ledger"
	"github.com/twinstep/twinstep/internal/protocol/platform"
	"github.com/twinstep/twinstep/internal/protocol/resources"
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

// stagings returns what the worker is to stage, most urgent first.
func (d *Conversation) stagings(l *ledger.Ledger, w *ledger.Worker, now time.Time) (orders []*pb.Staging) {
	c := d.capacity
	for _, id := range d.Waves.batches() {
		b := l.Batch(id)
		if !b.NeedsStaging() || !l.MayStage(w) || !platform.Runs(c.GetPlatforms(), b.Shared) || !resources.Fits(b.Shared, c) {
			continue
		}
		if !c.GetDraining() || slices.Contains(c.Staged, id) {
			orders = append(orders, &pb.Staging{Id: id, Shared: b.Shared, Wait: !d.Waves.ask(id, w, c, now)})
		}
	}
	return orders
}

// unstaged returns the batches among orders that the worker has yet to stage.
func (d *Conversation) unstaged(orders []*pb.Staging) (batches []uint32) {
	for _, s := range orders {
		if !slices.Contains(d.capacity.GetStaged(), s.Id) {
			batches = append(batches, s.Id)
		}
	}
	return batches
}

// afterStaging leaves out the tests that would have a worker fetch a batch's inputs out of its turn. It keeps
// one if another batch needs the admission, and there is no other test for it.
func afterStaging(l *ledger.Ledger, tests []Test, unstaged []uint32) []Test {
	if len(unstaged) == 0 {
		return tests
	}
	batches := l.Batches()
	return slices.DeleteFunc(slices.Clone(tests), func(t Test) bool {
		same := func(program []byte) bool { return bytes.Equal(program, t.Probe.Spec.Program) }
		another := func(o Test) bool { return same(o.Probe.Spec.Program) && !slices.Contains(unstaged, o.Batch) }
		needs := func(b *ledger.Batch) bool {
			return ledger.Working(b.Batch) && !slices.Contains(unstaged, b.Id) && slices.ContainsFunc(b.Programs, same)
		}
		return slices.Contains(unstaged, t.Batch) && (slices.ContainsFunc(tests, another) || !slices.ContainsFunc(batches, needs))
	})
}

func stagingItem(s *pb.Staging) item {
	if s.Wait {
		return item{uint64(s.Id), 0}
	}
	return item{uint64(s.Id), 1}
}
