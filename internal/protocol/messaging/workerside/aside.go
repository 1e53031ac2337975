package workerside

import (
	"slices"
	"time"

	"github.com/twinstep/twinstep/internal/protocol/resources"
	pb "github.com/twinstep/twinstep/proto/twinstep/v1"
)

// A run is set aside when memory is short, or when the orders have another overtake it. It goes on before any new run
// starts, and its root is the same. The leader hears how much time it has lost, and allows for that. There are three degrees:
//
//   - If only its slot is needed, it [Planner.StandsAside] between two steps, with its memory. That costs nothing.
//   - If its memory is, it [Planner.GivesWay]: it is saved, and is then like one that an earlier life of the worker has left.
//   - The last resort is [SetAside], which loses the work since its last checkpoint.

// SetAside cuts a [Run] short at once, as [Stop] does. But its trace file is kept, so it ends with [Planner.WentAside].
type SetAside struct{ ID ID }

func (SetAside) action() {}

// Work waits for a run to be saved for a second for so many bytes of its own limit. That is a quarter of what the
// leader allows an answer for handling them. A run can wait longer, since the leader hears of that.
const (
	waitBytesPerSecond = 32 << 20
	answersWait        = 2 * time.Second
	runsWait           = 10 * time.Minute
)

// aside is what being set aside has done to an attempt.
type aside struct {
	overtakes     uint64 // the attempt that is to make way for it, as in the latest orders
	memoryBytes   uint64 // zero unless it has outgrown what is usual
	snapshotBytes uint64 // the most that it has on the disk beside its trace file
	// isAside lasts until the run is past the furthest step that it had come to.
	isAside      bool
	furthestStep uint64
	lost         time.Duration
	losingSince  time.Time // zero unless it is losing time
}

// StandsAside reports whether a [Run] is to wait at the end of its step. That can change with each [Planner.Next], and so can [Planner.GivesWay].
func (a *Planner) StandsAside(id ID) bool {
	w := a.work(id)
	return w != nil && w.stands
}

// overtaken returns the run that is to make way for an attempt, or nil if that has no slots to give.
func (a *Planner) overtaken(t *attempt) *work {
	if other := a.attempt(t.overtakes); other != nil && other.overtakes == 0 {
		if w := a.work(other.run); w != nil && w.kind == running && !w.stopped && !w.stands {
			return w
		}
	}
	return nil
}

// planOvertaking starts the attempts that go ahead of all others. It works out afresh which runs stand aside, so those are always ones
// that the leader has named. It reports whether other attempts must wait, since one of these does.
func (a *Planner) planOvertaking(now time.Time) (othersWait bool) {
	for i := range a.busy {
		w := &a.busy[i]
		if t := a.standing(w); t != nil { // that is no part of its run time
			t.startedAt = t.startedAt.Add(now.Sub(a.overtakenAt))
		}
		w.stood, w.stands, w.mustGiveWay = w.stands, false, false
	}
	a.overtakenAt = now
	for _, t := range a.wanted {
		// A run that is leaving may need some steps to reach a state that an heir can take.
		if t.overtakes != 0 && t.run != None && a.freeSlots() < 0 && !a.leaving.draining() {
			if w := a.overtaken(t); w != nil {
				w.stands = true
			}
		}
	}
	for _, t := range a.wanted {
		if t.overtakes == 0 || !a.isReady(now, t) {
			continue
		}
		w, lacking := a.overtaken(t), resources.Slots(t.task.Spec, a.cfg.Slots)-a.freeSlots()
		switch {
		case lacking > 0 && (w == nil || w.slots < lacking):
		case a.hasRoom(t):
			if lacking > 0 {
				w.stands = true
			}
			a.start(now, t)
		case w != nil:
			w.mustGiveWay = t.queued()
		}
		othersWait = othersWait || t.queued()
	}
	for _, w := range a.busy {
		othersWait, a.link.changed = othersWait || w.stands, a.link.changed || w.stands != w.stood
	}
	return othersWait
}

// makeWayForTest has one run saved at a time.
func (a *Planner) makeWayForTest() {
	if a.anyWork(func(w *work) bool { return w.givesWay || w.mustGiveWay || w.stopped && w.kind == running }) {
		return
	}
	for _, t := range slices.Backward(a.wanted) {
		w := a.work(t.run)
		if w != nil && w.kind == running && t.overtakes == 0 && a.hasDiskToSave(w) {
			w.mustGiveWay = true
			return
		}
	}
}

// standing returns the attempt of a run that stands aside, or nil.
func (a *Planner) standing(w *work) *attempt {
	if !w.stands {
		return nil
	}
	return a.doing(w.id)
}

// GivesWay is asked whenever a [Run] could be saved. If it says so, the driver saves the run, and ends it with [Planner.WentAside].
func (a *Planner) GivesWay(now time.Time, id ID) bool {
	w := a.work(id)
	if w == nil || w.stopped || w.givesWay || !w.mustGiveWay && !a.isBestToGo(now, w) || !a.hasDiskToSave(w) {
		return false
	}
	w.givesWay = true
	a.doing(id).snapshotBytes += w.heldBytes
	return true
}

// isBestToGo reports whether some work waits for memory, and this run should make room.
//
// Steps are long, so the first run to ask is taken, unless a much larger or older one would do better. An old run is
// a long one, and can afford to wait. If it is the only one that waits already, it does so in the place of a young one.
func (a *Planner) isBestToGo(now time.Time, w *work) bool {
	waiting := countOf(a.busy, func(w work) bool { return w.waits() })
	if waiting == 0 {
		return false
	}
	able := a.whoCouldGiveWay()
	return slices.Contains(able, w) && !slices.ContainsFunc(able, func(other *work) bool {
		return (waiting == 1 || !other.waits()) && a.hasDiskToSave(other) && a.doing(other.id).runUs(now)/2 > a.doing(w.id).runUs(now)
	})
}

// WentAside ends a [Run] whose trace file is kept under its ID, to go on from. saved says that it has left a new snapshot.
func (a *Planner) WentAside(id ID, ran time.Duration, step uint64, saved bool) {
	w, t := a.work(id), a.doing(id)
	if t != nil && saved {
		t.snapshotBytes = w.heldBytes
	} else if t != nil && w.givesWay {
		t.snapshotBytes -= w.heldBytes
	}
	if a.end(id); t == nil {
		a.freeing = append(a.freeing, id)
		return
	}
	t.run, t.unfinished, t.isAside, t.furthestStep = None, id, true, max(t.furthestStep, t.step, step)
	t.before, a.link.changed = &pb.Progress{Step: t.furthestStep, RunUs: uint64(ran.Microseconds())}, true
	for i := range t.pieces {
		a.stop(&t.pieces[i].work)
	}
	t.hinting = hinting{}
}

// whoCouldGiveWay returns the runs of which one should go next. There are none if enough are going already.
func (a *Planner) whoCouldGiveWay() (runs []*work) {
	needed := a.memory(func(w *work) bool { return !w.givesWay && !w.stopped && w.kind != lent }).MemoryBytes()
	if needed <= a.cfg.MemoryBytes {
		return nil
	}
	var largest uint64
	for _, t := range a.wanted {
		if w := a.work(t.run); w != nil && w.kind == running && !w.givesWay && !w.stopped {
			if runs = append(runs, w); !w.waits() {
				largest = max(largest, w.heldBytes)
			}
		}
	}
	return slices.DeleteFunc(runs, func(w *work) bool { return w.wantedBytes < min(needed-a.cfg.MemoryBytes, largest)/2 })
}

func (a *Planner) hasDiskToSave(w *work) bool {
	return a.cfg.DiskBytes == 0 || a.diskOfAttempts().DiskBytes+a.snapshotBytes()+w.heldBytes <= a.cfg.DiskBytes
}

func (a *Planner) snapshotBytes() (bytes uint64) {
	for _, t := range a.attempts {
		if !t.ended() {
			bytes += t.snapshotBytes
		}
	}
	return bytes
}

// forceRoom sets runs aside without saving them, when waiting cannot help or has gone on too long. Each
// goes back to its last checkpoint, so those that began last go first. One run that waits holds up nobody, so it waits on.
func (a *Planner) forceRoom(now time.Time) {
	var answers, runs int
	var overdue bool
	for i := range a.busy {
		if w := &a.busy[i]; w.waits() {
			if overdue = a.due(now, w.waitsSince.Add(w.patience())) || overdue; w.kind == replying {
				answers++
			} else {
				runs++
			}
		}
	}
	if answers == 0 && runs < 2 {
		return
	}
	for i := range a.busy {
		if w := &a.busy[i]; overdue && w.givesWay && !w.stopped {
			a.setAside(w)
		}
	}
	for {
		able := a.whoCouldGiveWay()
		// An answer cannot wait for other work to end by itself.
		helps := func(w *work) bool {
			return w.heldBytes > 0 && !w.waits() && (answers == 0 || w.stopped || w.givesWay || slices.Contains(able, w) && a.hasDiskToSave(w))
		}
		if len(able) == 0 || !overdue && a.anyWork(helps) {
			return
		}
		slices.Reverse(able) // the least urgent first
		a.setAside(slices.MaxFunc(able, func(p, q *work) int { return a.doing(p.id).startedAt.Compare(a.doing(q.id).startedAt) }))
	}
}

func (a *Planner) setAside(w *work) {
	w.stopped = true
	a.do(SetAside{w.id})
}

func (w *work) patience() time.Duration {
	d := time.Duration(resources.StateBytes(w.spec)/waitBytesPerSecond) * time.Second
	if w.kind == replying {
		return d + answersWait
	}
	return d + runsWait
}

// countLostTime counts the time for which each attempt is overtaken, or is held back by more memory than the leader had reckoned with.
func (a *Planner) countLostTime(now time.Time) {
	unforeseen := a.crowded && (a.toAnswer().SpareBytes > 0 ||
		slices.ContainsFunc(a.wanted, func(t *attempt) bool {
			return !t.ended() && (t.memoryBytes+t.snapshotBytes > 0 || t.isAside || t.unfinished != None)
		}))
	for _, t := range a.wanted {
		if !t.losingSince.IsZero() {
			t.lost, t.losingSince = t.lost+now.Sub(t.losingSince), time.Time{}
		}
		var w *work
		if t.run != None {
			w = a.work(t.run)
		}
		t.isAside = t.isAside && !t.ended() && (w == nil || t.step <= t.furthestStep)
		if t.isAside || w != nil && (w.waits() || w.givesWay || w.stands) || t.queued() && (unforeseen || t.lost > 0) {
			t.losingSince = now
		}
	}
}

// waitsAside reports whether an attempt is set aside at present.
func (a *Planner) waitsAside(t *attempt) bool {
	return t.queued() && t.isAside || t.run != None && a.StandsAside(t.run)
}
