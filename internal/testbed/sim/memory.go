package sim

import (
	"fmt"
	"slices"
	"time"

	"github.com/twinstep/twinstep/internal/protocol/messaging/workerside"
	"github.com/twinstep/twinstep/internal/protocol/program"
	"github.com/twinstep/twinstep/internal/protocol/trace"
	"github.com/twinstep/twinstep/internal/testbed/ledgertest"
	pb "github.com/twinstep/twinstep/proto/twinstep/v1"
)

// On a worker with a limit, an executable's run takes the memory of its state, and so does an answer that takes steps.
// Each asks the planner first, as a real one does. The night fails if they ever hold more than the limit.

// Memory says how much of it a night has.
type Memory struct {
	// PerSlot is the --memory of each untrusted worker that [Night.Add] starts. If it is set, executables get the limits that a trial would give them.
	PerSlot uint64
	// This share of the jobs begin at the size of their trial, and later grow by up to two fifths.
	Outgrow float64
}

// To save a state, and to load it again, takes this long at speed 1. An earlier study stopped a run of 4 GiB for 8.6 s.
const savingPerByte = time.Duration(meanSpeed * float64(2*time.Nanosecond))

// A growth is what a job comes to, after a share of its run.
type growth struct {
	bytes uint64
	after float64
}

// setMemory gives a job the limit and the peak of a trial with this state.
func (n *Night) setMemory(spec *pb.Spec, stateBytes uint64) {
	spec.Bundle.MemoryBytes, spec.Bundle.PeakBytes = stateBytes*10/7+256<<20, stateBytes
	if n.chance(n.Memory.Outgrow) {
		n.growths[string(spec.Input.Sha256)] = growth{stateBytes + uint64(0.4*n.rand.Float64()*float64(stateBytes)), n.rand.Float64()}
	}
}

// memoryUse is a worker's, in this life.
type memoryUse struct {
	held  map[workerside.ID]uint64
	waits map[workerside.ID]func() // what follows when it has more
}

func (w *Worker) countsMemory(spec *pb.Spec) bool {
	return w.limits.MemoryBytes > 0 && w.Behaviour == nil && program.KindOf(spec) == program.Executable
}

// stateOf returns the memory of a job after a share of its run.
func (n *Night) stateOf(spec *pb.Spec, share float64) uint64 {
	if g, grows := n.growths[string(spec.Input.Sha256)]; grows && share >= g.after {
		return g.bytes
	}
	return min(uint64(n.sizesOf[string(spec.Input.Sha256)].stateBytes), spec.Bundle.MemoryBytes)
}

// hold calls then once some work holds so many bytes.
func (w *Worker) hold(id workerside.ID, bytes uint64, then func()) {
	take := func() {
		w.memory.held[id] = bytes
		var all uint64
		for _, held := range w.memory.held {
			all += held
		}
		if all > w.limits.MemoryBytes {
			w.fail(fmt.Errorf("%s holds %d bytes of memory, and its limit is %d", w.name, all, w.limits.MemoryBytes))
		}
		then()
	}
	if bytes <= w.planner.Lease(id) {
		take()
		return
	}
	w.memory.waits[id] = take
	w.ending(0, func() { w.planner.Needs(w.clock(), id, bytes) })
}

func (w *Worker) allow(a workerside.Allow) {
	if take := w.memory.waits[a.ID]; take != nil {
		delete(w.memory.waits, a.ID)
		take()
	}
}

// release reports whether the work was waiting for memory.
func (w *Worker) release(id workerside.ID) bool {
	_, waits := w.memory.waits[id]
	delete(w.memory.held, id)
	delete(w.memory.waits, id)
	return waits
}

// answerWithMemory is reply for a worker that may have to make room first. Unlike a real one, it keeps that room until the upload has ended.
func (w *Worker) answerWithMemory(a workerside.Reply) {
	spec := a.Task.Spec
	if !w.countsMemory(spec) || a.Trace == workerside.None || w.hasAtHand(a) || trace.ReplayTime(spec, a.Ask.Question, time.Hour) == 0 {
		w.reply(a)
		return
	}
	w.hold(a.ID, w.stateOf(spec, 1), func() { w.reply(a) })
}

// fillMemory has a run that has just begun take its memory, and more when it grows.
func (w *Worker) fillMemory(r *run, resumes bool) {
	spec := r.Task.Spec
	if !w.countsMemory(spec) {
		return
	}
	take := func(share float64) {
		r.Parked = true
		r.Skip(0, 0)
		w.hold(r.id, w.stateOf(spec, share), func() {
			r.Parked = r.stands
			r.Skip(0, 0)
		})
	}
	share := float64(r.Ran()) / float64(max(r.Takes, 1))
	if take(share); resumes {
		r.Skip(0, w.timeToSave(r))
	}
	if g, grows := w.growths[string(spec.Input.Sha256)]; grows && share < g.after {
		w.later(time.Duration((g.after-share)*float64(r.Takes)), func() {
			if slices.Contains(w.runs, r) && !w.isHeldUp(r) {
				take(1)
			}
		})
	}
}

func (w *Worker) timeToSave(r *run) time.Duration {
	return time.Duration(float64(time.Duration(w.memory.held[r.id])*savingPerByte) / w.Speed)
}

// isHeldUp reports whether a run waits for memory, or is being saved.
func (w *Worker) isHeldUp(r *run) bool { return r.saving || w.memory.waits[r.id] != nil }

// standAside stops and starts the runs that are overtaken. A real one first ends its step, beside the run that overtakes it.
func (w *Worker) standAside() {
	for _, r := range w.runs {
		if stands := w.planner.StandsAside(r.id); stands != r.stands {
			if r.stands = stands; stands {
				w.tally["runs that stood aside"]++
				w.tell("%s has attempt %d stand aside", w.name, r.Task.Attempt)
			}
			if w.Behaviour == nil { // or it keeps the time that it is given
				r.Parked = stands || w.isHeldUp(r)
				r.Skip(0, 0)
			}
		}
	}
}

// offerToGiveWay has each run ask at the end of its step, for as long as any work waits for memory.
func (w *Worker) offerToGiveWay() {
	for i := 0; w.planner.IsCrowded() && i < len(w.runs); i++ {
		r := w.runs[i]
		if r.offers {
			continue
		}
		r.offers = true
		step := max(r.Takes/time.Duration(max(ledgertest.Length(r.Task.Spec), 1)), 250*time.Millisecond)
		w.ending(step-r.Ran()%step, func() {
			if r.offers = false; w.isHeldUp(r) || !r.Open() || !w.planner.GivesWay(w.clock(), r.id) {
				return
			}
			r.Parked, r.saving = true, true
			r.Skip(0, 0)
			w.ending(w.timeToSave(r), func() { w.setAside(r.id, true) })
		})
	}
}

// setAside ends a run, unless that has just happened. One that is not saved goes back to a checkpoint.
func (w *Worker) setAside(id workerside.ID, saved bool) {
	const checkpointGap = 45 * time.Minute
	i := slices.IndexFunc(w.runs, func(r *run) bool { return r.id == id && !r.stopped && r.Open() })
	if i < 0 {
		return
	}
	r := w.runs[i]
	w.endRun(r)
	ran, step := r.Ran(), r.Step()
	if w.tally["runs set aside"]++; !saved {
		w.tally["runs set aside without saving"]++
		r.Skip(-(ran % checkpointGap), 0)
	}
	w.tell("%s sets attempt %d aside", w.name, r.Task.Attempt)
	if w.save(r); w.disk.traces[id] == nil { // its player would not finish it
		r.stopped, w.disk.traces[id] = true, r
	}
	w.planner.WentAside(id, ran, step, saved)
}
