package workerside

import (
	"slices"
	"time"

	"github.com/twinstep/twinstep/internal/protocol/resources"
	"github.com/twinstep/twinstep/internal/protocol/trace"
	pb "github.com/twinstep/twinstep/proto/twinstep/v1"
)

// hasRoom reports whether an attempt can start within the worker's limits. The
// leader grants only what can, unless it has yet to hear of a lower limit. One
// that must wait for a run to end does; one that would wait for longer is failed.
func (a *Planner) hasRoom(t *attempt) bool {
	limits := a.limits()
	if !resources.Limited(limits) {
		return true
	}
	var used resources.Tally
	for _, other := range a.attempts {
		// One that has failed is freed as soon as a node hears of that.
		if other != t && other.failure == nil && (other.run != None || other.onDisk()) {
			used.Add(other.toKeep(limits))
		}
	}
	need := used.Plus(resources.ToRun(t.task.Spec, limits))
	if !need.Within(limits) {
		a.stop(&t.fetch)
		t.failure = &pb.Failure{Attempt: t.id, Error: "the job does not fit the worker's limits"}
		return false
	}
	// A snapshot's disk is not the leader's to know of, and comes free when its run ends.
	if t.unfinished == None && limits.DiskBytes > 0 && need.DiskBytes+a.snapshotBytes() > limits.DiskBytes && a.snapshotBytes() > 0 {
		a.crowded = true
	}
	return a.hasMemory(resources.Holding(t.task.Spec, t.memoryBytes).Plus(resources.Usage{AnswerBytes: need.AnswerBytes}))
}

func (t *attempt) toKeep(limits *pb.Capacity) resources.Usage {
	if c := t.commitment; c != nil {
		return resources.AfterRun(t.task.Spec, limits, time.Duration(c.RunUs)*time.Microsecond, c.TraceMib)
	}
	return resources.ToKeep(t.task.Spec, limits, trace.Forever)
}

// beginRun takes so many slots, and the memory for a job that has grown to so many bytes, if it has.
func (a *Planner) beginRun(spec *pb.Spec, slots int, grownBytes uint64) ID {
	id := a.begin(running, None)
	a.work(id).slots = slots
	a.leaseTo(spec, resources.Holding(spec, grownBytes).RunBytes)
	a.keptForAnswers = max(a.keptForAnswers, resources.AnswerBytes(spec))
	return id
}

func (a *Planner) freeSlots() int {
	free := a.cfg.Slots
	for _, w := range a.busy {
		if !w.stands {
			free -= w.slots
		}
	}
	return free
}

// preparing reports whether attempts may be waiting for more than a slot.
func (a *Planner) preparing() bool {
	return a.crowded || a.count(fetching)+a.count(staging) > 0 ||
		slices.ContainsFunc(a.probes, func(p *probe) bool { return p.run != None }) ||
		slices.ContainsFunc(a.attempts, func(t *attempt) bool { return t.unfinished != None })
}

// SetPlatforms changes the kinds of build that the worker runs.
func (a *Planner) SetPlatforms(platforms []string) { a.cfg.Platforms, a.link.changed = platforms, true }

func (a *Planner) limits() *pb.Capacity {
	return &pb.Capacity{Platforms: a.cfg.Platforms, Slots: uint32(a.cfg.Slots), MemoryBytes: a.cfg.MemoryBytes, DiskBytes: a.cfg.DiskBytes}
}

func (a *Planner) wantsNoWork() bool {
	return a.leaving.draining() || a.rest.on || a.pause.kind != NotPaused
}

func (a *Planner) capacity(now time.Time) *pb.Capacity {
	c := a.limits()
	c.Draining, c.Preparing = a.wantsNoWork(), a.preparing()
	a.reportStages(c)
	c.SecondsLeft, c.Life = a.secondsLeft(now), a.cfg.Seed
	return c
}
