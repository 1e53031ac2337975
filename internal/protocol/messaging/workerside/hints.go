package workerside

import (
	"slices"
	"time"

	"github.com/twinstep/twinstep/internal/protocol/resources"
	"github.com/twinstep/twinstep/internal/protocol/trace"
	pb "github.com/twinstep/twinstep/proto/twinstep/v1"
)

// Piece fetches one of a [Run]'s hints, and takes the steps from there (trace/piece.go). The driver keeps what comes of
// it until that run has ended. It ends with [Planner.PieceEnded], whether or not it came to anything.
type Piece struct {
	ID, Run ID
	Task    *pb.Task
	Hints   *pb.Hints
	// Number counts the hints from 1.
	Number int
}

func (Piece) action() {}

// hinting is what an attempt has to do with hints.
type hinting struct {
	hints  *pb.Hints // as ordered
	pieces []piece   // one for each that it was given

	hint     *pb.Hints // the latest that it has made, until the node has heard it
	hintNews news
}

type piece struct {
	work ID
	// It is not started again once it has ended, or the run has come to it.
	ended, reached bool
}

func (a *Planner) matchHints(orders []*pb.Hints) {
	for _, hints := range orders {
		if t := a.attempt(hints.Attempt); t != nil && t.queued() && !t.isAside {
			t.hints, t.pieces = hints, make([]piece, len(hints.Given))
		}
	}
}

// Hinted notes a hint that a [Run] has made, whose chunks the node has.
func (a *Planner) Hinted(id ID, h *pb.Hint) {
	if t := a.doing(id); t != nil {
		t.hint, t.hintNews = &pb.Hints{Attempt: t.id, Given: []*pb.Hint{h}}, news{}
	}
}

// PieceEnded ends a [Piece].
func (a *Planner) PieceEnded(id ID) {
	a.end(id)
	for _, t := range a.wanted {
		if i := slices.IndexFunc(t.pieces, func(p piece) bool { return p.work == id }); i >= 0 {
			t.pieces[i].work, t.pieces[i].ended = None, true
		}
	}
}

// Reached says that a [Run] has come to the start of a piece. If it waits for that, the piece has the run's own slot meanwhile.
func (a *Planner) Reached(id ID, number int, waits bool) {
	if t := a.doing(id); t != nil && 0 < number && number <= len(t.pieces) {
		p := &t.pieces[number-1]
		if p.reached = true; !waits {
			a.stop(&p.work)
		}
	}
}

// Joined adds to a [Run] the time that it was spared by a piece. So the leader learns this machine's true speed.
func (a *Planner) Joined(id ID, spared time.Duration) {
	if t := a.doing(id); t != nil {
		t.startedAt = t.startedAt.Add(-spared)
	}
}

// planPieces lends to pieces the slots, the memory and the disk that no attempt needs, and takes them back once one
// does. The leader knows nothing of that. The last pieces go first, since the run itself comes to the first ones soonest.
func (a *Planner) planPieces() {
	if !slices.ContainsFunc(a.attempts, func(t *attempt) bool { return len(t.pieces) > 0 }) {
		return
	}
	limits, free, used := a.limits(), a.freeSlots(), a.diskOfAttempts().Usage
	used = used.Plus(a.memory(func(w *work) bool { return w.kind != lent || w.stopped }))
	lend := func(t *attempt) bool {
		slots, with := resources.Slots(t.task.Spec, a.cfg.Slots), used.Plus(toRunPiece(t.task.Spec, limits))
		if free < slots || a.crowded || !with.Within(limits) {
			return false
		}
		free, used = free-slots, with
		return true
	}
	for _, t := range a.attempts {
		for i, p := range slices.Backward(t.pieces) {
			switch {
			case t.run == None || p.work != None && !p.reached && (a.pause.kind != NotPaused || !lend(t)):
				a.stop(&t.pieces[i].work)
			case p.ended || p.reached:
				if p.work != None {
					used.RunBytes += resources.MostRunBytes(t.task.Spec)
				}
				used.DiskBytes += toRunPiece(t.task.Spec, limits).DiskBytes
			}
		}
		if t.ended() {
			t.hinting = hinting{}
		}
	}
	for _, t := range a.wanted {
		for i, p := range slices.Backward(t.pieces) {
			if t.run != None && p == (piece{}) && t.step < t.hints.Given[i].Step && a.pause.kind == NotPaused && lend(t) {
				t.pieces[i].work = a.begin(lent, None)
				a.leaseTo(t.task.Spec, resources.MostRunBytes(t.task.Spec))
				a.do(Piece{t.pieces[i].work, t.run, t.task, t.hints, i + 1})
			}
		}
	}
}

// toRunPiece returns what a piece takes. On the disk it has its hint, the files that it writes, and its last state.
func toRunPiece(spec *pb.Spec, limits *pb.Capacity) resources.Usage {
	need := resources.ToRun(spec, limits)
	need.RunBytes, need.SpareBytes, need.DiskBytes = resources.MostRunBytes(spec), 0, 3*trace.MaxHintBytes(spec)
	return need
}

// hintsFor returns those of a run that is about to start. It gives none unless there is disk for two with each run.
func (a *Planner) hintsFor(t *attempt) *pb.Hints {
	if t.hints.GetEvery() > 0 && a.cfg.DiskBytes > 0 && a.diskOfAttempts().DiskBytes+2*uint64(a.count(running))*trace.MaxHintBytes(t.task.Spec) > a.cfg.DiskBytes {
		return nil
	}
	return t.hints
}

// blobs returns the chunks of the hints that its pieces are reading.
func (h *hinting) blobs() (blobs []*pb.Content) {
	for i, p := range h.pieces {
		if p.work != None {
			blobs = append(blobs, h.hints.Given[i].Chunks)
		}
	}
	return blobs
}
