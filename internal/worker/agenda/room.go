package agenda

import (
	"slices"
	"time"

	"github.com/twinstep/twinstep/internal/room"
	pb "github.com/twinstep/twinstep/proto/twinstep/v1"
)

// Interrupted takes in an unfinished trace from an earlier life, before any
// orders, and returns the ID to keep it under. If the orders still want the
// attempt, its [Run] resumes from there.
func (a *Agenda) Interrupted(task *pb.Task, before *pb.Progress) ID {
	a.lastID++
	t := a.attemptOrNew(task.Attempt)
	if t.trace != None || t.unfinished != None {
		a.freeing = append(a.freeing, a.lastID)
	} else {
		t.task, t.unfinished, t.before = task, a.lastID, before
	}
	return a.lastID
}

// runUs returns the time that a running attempt's steps so far have taken. A run
// that resumes passes its old checkpoints first, and would look very slow if it
// claimed all of its earlier life for the first of them.
func (t *attempt) runUs(now time.Time) uint64 {
	us := uint64(now.Sub(t.startedAt).Microseconds())
	if t.step < t.before.GetStep() {
		return max(us, uint64(float64(t.before.RunUs)*float64(t.step)/float64(t.before.Step)))
	}
	return us + t.before.GetRunUs()
}

func (t *attempt) onDisk() bool { return t.trace != None || t.unfinished != None }

// hasRoom reports whether an attempt can start within the worker's limits. The
// leader grants only what can, unless it has yet to hear of a lower limit. One
// that must wait for a run to end does; one that would wait for longer is failed.
func (a *Agenda) hasRoom(t *attempt) bool {
	limits := a.limits()
	if !room.Limited(limits) {
		return true
	}
	need := room.ToRun(t.task.Spec)
	for _, other := range a.attempts {
		if other != t && (other.run != None || other.onDisk()) {
			need = need.Plus(room.ToKeep(other.task.Spec))
		}
	}
	if !need.Within(limits) {
		a.stop(&t.fetch)
		t.failure = &pb.Failure{Attempt: t.id, Error: "the job does not fit the worker's limits"}
		return false
	}
	return a.hasMemory(need)
}

// hasMemory reports whether a run can start beside those in the slots. If not,
// it keeps later ones from starting, or small ones could hold it off for ever.
func (a *Agenda) hasMemory(need room.Room) bool {
	var running uint64
	for _, w := range a.busy {
		running += w.memoryBytes
	}
	a.crowded = a.crowded || running > 0 && !need.Plus(room.Room{RunBytes: running}).Within(a.limits())
	return !a.crowded
}

// beginRun takes a slot, and the memory for a job.
func (a *Agenda) beginRun(spec *pb.Spec) ID {
	id := a.begin(running, None)
	a.busy[len(a.busy)-1].memoryBytes = room.ToRun(spec).RunBytes
	return id
}

// preparing reports whether attempts may be waiting for more than a slot.
func (a *Agenda) preparing() bool {
	return a.crowded || a.count(fetching) > 0 ||
		slices.ContainsFunc(a.probes, func(p *probe) bool { return p.run != None }) ||
		slices.ContainsFunc(a.attempts, func(t *attempt) bool { return t.unfinished != None })
}

func (a *Agenda) limits() *pb.Capacity {
	return &pb.Capacity{Platforms: a.cfg.Platforms, Slots: uint32(a.cfg.Slots), MemoryBytes: a.cfg.MemoryBytes, DiskBytes: a.cfg.DiskBytes}
}

func (a *Agenda) capacity() *pb.Capacity {
	c := a.limits()
	c.Draining, c.Preparing = a.drain.begun || a.rest.on, a.preparing()
	return c
}

// Specs returns the jobs of all the attempts that the worker holds.
func (a *Agenda) Specs() (specs []*pb.Spec) {
	for _, t := range a.attempts {
		if t.task != nil {
			specs = append(specs, t.task.Spec)
		}
	}
	return specs
}
