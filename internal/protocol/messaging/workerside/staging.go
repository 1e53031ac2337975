package workerside

import (
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/twinstep/twinstep/internal/protocol/content"
	"github.com/twinstep/twinstep/internal/protocol/resources"
	pb "github.com/twinstep/twinstep/proto/twinstep/v1"
)

// Stage brings blobs to the worker's disk or, if OnlyLook is set, finds out whether they
// are there. It ends with [Planner.Staged].
type Stage struct {
	ID       ID
	Blobs    []*pb.Content
	OnlyLook bool
}

func (Stage) action() {}

// A stage is what one batch's jobs share, which the worker fetches before it is given any of them, or the inputs of one job that it is offered.
type stage struct {
	order  *pb.Staging
	work   ID
	looked bool
	done   bool
}

// traffic is the bytes of blobs that the worker has moved in this life.
type traffic struct {
	received, sent uint64
	movedAt        time.Time
}

// Moved gives the bytes of blobs that the worker has received and sent so far. The leader
// takes them for progress. It calls for no action.
func (a *Planner) Moved(now time.Time, received, sent uint64) {
	if received != a.traffic.received || sent != a.traffic.sent {
		a.traffic = traffic{received, sent, now}
	}
}

// Staged ends a [Stage], and says whether there is nothing left for one to do.
func (a *Planner) Staged(id ID, done bool) {
	a.end(id)
	if s := find(a.stages, func(s *stage) bool { return s.work == id }); s != nil {
		s.work, s.looked, s.done = None, true, done
		a.link.changed = a.link.changed || done && !s.order.Offer
	}
}

// Blobs returns those that the worker's attempts may read and those that it keeps for
// jobs to come, and the disk that they and the traces may take.
func (a *Planner) Blobs() (blobs []*pb.Content, diskBytes uint64) {
	used := a.diskOfAttempts()
	for _, t := range a.attempts {
		if t.task != nil {
			blobs = append(append(blobs, content.Blobs(t.task.Spec)...), content.TaskBlobs(t.task)...)
			blobs = append(blobs, t.hinting.blobs()...)
		}
	}
	for _, p := range a.probes {
		blobs = append(blobs, content.Blobs(p.order.Spec)...)
	}
	for _, s := range a.stages {
		if s.done || s.work != None {
			blobs = append(blobs, content.Blobs(s.order.Shared)...)
			used.Add(resources.ToStage(s.order.Shared))
		}
	}
	return blobs, used.DiskBytes
}

// diskOfAttempts is empty unless the disk has a limit.
func (a *Planner) diskOfAttempts() (used resources.Tally) {
	limits := a.limits()
	for _, t := range a.attempts {
		if limits.DiskBytes > 0 && t.task != nil {
			used.Add(t.toKeep(limits))
		}
	}
	return used
}

func (a *Planner) matchStages(orders []*pb.Staging) {
	before := a.stages
	a.stages = nil
	for _, order := range orders {
		s := new(stage)
		// A restored cluster gives out the ids of batches again.
		if i := slices.IndexFunc(before, func(s *stage) bool { return s.order.Id == order.Id && proto.Equal(s.order.Shared, order.Shared) }); i >= 0 {
			s = before[i]
			before = slices.Delete(before, i, i+1)
		}
		s.order, a.stages = order, append(a.stages, s)
	}
	for _, s := range before {
		a.stop(&s.work)
	}
}

// planStages stages the most urgent batches that there is disk for. The attempts in hand come first.
func (a *Planner) planStages() {
	if !slices.ContainsFunc(a.stages, func(s *stage) bool { return !s.done || a.cfg.DiskBytes > 0 }) {
		return // nothing is to be fetched, and nothing can have to make room
	}
	used := a.diskOfAttempts()
	for _, s := range a.stages {
		need := resources.ToStage(s.order.Shared)
		if !used.Plus(need).Within(&pb.Capacity{DiskBytes: a.cfg.DiskBytes}) || !s.done && a.wantsNoWork() {
			a.stop(&s.work)
			s.looked, s.done = false, false
			continue
		}
		if used.Add(need); !s.done && s.work == None && !(s.order.Wait && s.looked) {
			s.work = a.begin(staging, None)
			a.do(Stage{s.work, content.Blobs(s.order.Shared), s.order.Wait})
		}
	}
}

func (a *Planner) reportStages(c *pb.Capacity) {
	c.ReceivedBytes, c.SentBytes = a.traffic.received, a.traffic.sent
	for _, s := range a.stages {
		if s.order.Offer {
			continue
		} else if s.done {
			c.Staged = append(c.Staged, s.order.Id)
		} else if s.work != None && !s.order.Wait {
			c.Staging = append(c.Staging, s.order.Id)
		}
	}
}

// awaitsStaging reports whether the worker is staging, or has room to and waits for its turn.
func (a *Planner) awaitsStaging() bool {
	return a.link.up && slices.ContainsFunc(a.stages, func(s *stage) bool { return !s.order.Offer && (s.work != None || s.looked && !s.done) })
}
