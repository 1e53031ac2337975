package workerside

import (
	"slices"
	"strings"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/twinstep/twinstep/internal/protocol/content"
	"github.com/twinstep/twinstep/internal/protocol/resources"
	pb "github.com/twinstep/twinstep/proto/twinstep/v1"
)

const (
	maxFetches    = 2
	maxProbes     = 64
	maxErrorBytes = 1 << 10

	// A disk that has hung must stop the runs.
	maxSyncsPerSlot = 4

	// An admission test waits this long for runs to end by themselves.
	waitForSlot, waitForMemory = time.Second, 5 * time.Second
	// Any lab can bring new programs, so runs are saved for a test only this often.
	gapBetweenWays = 5 * time.Minute
)

// A probe is an admission test. It takes a slot, ahead of any attempt.
type probe struct {
	order  *pb.Probe
	since  time.Time // it could have started
	hasWay bool      // runs are saved for it
	run    ID
	result *pb.ProbeResult
	news   news
}

// Fetched ends a [Fetch] that succeeded.
func (a *Planner) Fetched(id ID) {
	a.end(id)
	if t := a.doing(id); t != nil {
		t.fetch, t.hasInput = None, true
	}
}

// Progressed notes how many steps a [Run] has taken. It calls for no action,
// so the driver need not call Next after it.
func (a *Planner) Progressed(id ID, step uint64) {
	if t := a.doing(id); t != nil {
		t.step = step
	}
}

// Endless reports whether a [Run] has gone past the step after which it is to stop, by failing.
func (a *Planner) Endless(id ID) bool {
	t := a.doing(id)
	return t != nil && t.stopAfter != 0 && t.step > t.stopAfter
}

// Computed says that a [Run] has only to get its trace onto the disk. Its slot and its memory go to the next run meanwhile.
func (a *Planner) Computed(id ID) {
	if i := slices.IndexFunc(a.busy, func(w work) bool { return w.id == id }); i >= 0 && a.count(syncing) < maxSyncsPerSlot*a.cfg.Slots {
		a.busy[i] = work{id: id, kind: syncing}
	}
}

// Finished ends a [Run] with its signed commitment.
func (a *Planner) Finished(id ID, c *pb.Commitment) {
	a.end(id)
	t := a.doing(id)
	if t == nil {
		a.freeing = append(a.freeing, id)
		return
	}
	t.run, t.trace, t.commitment = None, id, c
	a.rest.last = 0
}

// Failed ends a [Fetch] or a [Run] with an error, which is either the
// program's or the worker's.
func (a *Planner) Failed(now time.Time, id ID, reason string, inProgram bool) {
	a.end(id)
	t := a.doing(id)
	if t == nil {
		return
	}
	t.fetch, t.run = None, None
	// A message with a broken string in it cannot be sent at all.
	reason = strings.ToValidUTF8(reason[:min(len(reason), maxErrorBytes)], "?")
	t.failure = &pb.Failure{Attempt: t.id, Error: reason, InProgram: inProgram, Prefix: t.prefix}
	// A finish starts from a stranger's state. If that could make a trusted worker rest, it could hold up every replay.
	if !inProgram && t.task.Finish == nil {
		a.beginRest(now, reason)
	}
}

// Probed ends a [Probe] with its root, or with none if it failed.
func (a *Planner) Probed(id ID, root []byte) {
	a.end(id)
	if p := find(a.probes, func(p *probe) bool { return p.run == id }); p != nil {
		p.run, p.result = None, &pb.ProbeResult{Id: p.order.Id, Root: root}
	}
}

// doing returns the attempt that some work is for, or nil if it was stopped.
func (a *Planner) doing(id ID) *attempt {
	return find(a.wanted, func(t *attempt) bool { return t.run == id || t.fetch == id })
}

func (a *Planner) matchProbes(orders []*pb.Probe) {
	before := a.probes
	a.probes = nil
	for _, order := range orders[:min(len(orders), maxProbes)] {
		p := &probe{order: order}
		if i := slices.IndexFunc(before, func(p *probe) bool { return proto.Equal(p.order, order) }); i >= 0 {
			p = before[i]
			before = slices.Delete(before, i, i+1)
		}
		a.probes = append(a.probes, p)
	}
	for _, p := range before {
		a.stop(&p.run)
	}
}

func (a *Planner) planRuns(now time.Time) {
	if a.leaving.draining() {
		a.giveBack(leavingError)
	} else if a.rest.on {
		a.giveBack(a.rest.reason)
	}
	testLacksMemory := a.planProbes(now)
	othersWait := a.planOvertaking(now)
	if testLacksMemory {
		a.makeWayForTest()
	}
	if othersWait {
		return
	}
	// An interrupted run gets its slot back before any other starts.
	free := a.freeSlots()
	for _, resuming := range []bool{true, false} {
		for _, t := range a.wanted {
			if free <= 0 {
				return
			}
			if resuming == (t.unfinished != None) && a.isReady(now, t) && a.hasRoom(t) {
				if free -= resources.Slots(t.task.Spec, a.cfg.Slots); free < 0 {
					return // if narrower runs went past it, it might never have its slots
				}
				a.start(now, t)
			}
		}
	}
}

// planProbes starts admission tests. One that finds no slot soon runs beside the others, or a small batch of a new program would wait for them.
// It reports whether one has waited so long for memory.
func (a *Planner) planProbes(now time.Time) (lacksMemory bool) {
	for _, p := range a.probes {
		if a.pause.kind != NotPaused || a.leaving.draining() || p.run != None || p.result != nil {
			continue
		}
		if p.since.IsZero() {
			p.since = now
		}
		switch free := a.freeSlots(); {
		case free < 0 || free == 0 && !a.due(now, p.since.Add(waitForSlot)):
		case a.hasMemory(resources.ToRun(p.order.Spec, a.limits())):
			p.run = a.beginRun(p.order.Spec, 1, 0)
			a.do(Probe{p.run, &pb.Task{Spec: p.order.Spec}})
		case p.hasWay:
			lacksMemory = true
		case a.due(now, p.since.Add(waitForMemory)) && a.due(now, a.wayForTestAt.Add(gapBetweenWays)):
			p.hasWay, a.wayForTestAt, lacksMemory = true, now, true
		}
	}
	return lacksMemory
}

// isReady reports whether an attempt lacks only a slot and room. A slot does not wait for an input while other work is ready.
func (a *Planner) isReady(now time.Time, t *attempt) bool {
	return t.queued() && a.believed(now, t) && !t.lacksInput()
}

func (a *Planner) start(now time.Time, t *attempt) {
	t.run, t.startedAt = a.beginRun(t.task.Spec, resources.Slots(t.task.Spec, a.cfg.Slots), t.memoryBytes), now
	a.do(Run{t.run, t.task, t.unfinished, resources.Checkpoints(t.task.Spec, a.limits()), a.hintsFor(t)})
	t.unfinished = None
}

// believed reports whether an attempt is worth running. Once one that was over
// has outlasted the doubt, the old horizon is evidently void.
func (a *Planner) believed(now time.Time, t *attempt) bool {
	if t.doubtUntil.IsZero() {
		return true
	}
	if !a.due(now, t.doubtUntil) {
		return false
	}
	t.doubtUntil, a.horizon = time.Time{}, 0
	return true
}

func (t *attempt) lacksInput() bool {
	return !t.hasInput && t.unfinished == None && len(content.TaskBlobs(t.task)) > 0
}

// planFetches gets the inputs of the attempts that the slots will take next.
func (a *Planner) planFetches() {
	ahead := a.cfg.Slots + 1
	for _, t := range a.wanted {
		if ahead == 0 {
			return
		}
		if !t.queued() {
			continue
		}
		ahead--
		if t.lacksInput() && t.fetch == None && a.count(fetching) < maxFetches {
			t.fetch = a.begin(fetching, None)
			a.do(Fetch{t.fetch, t.task})
		}
	}
}
