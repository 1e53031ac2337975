package sim

import (
	"context"
	"slices"
	"time"

	"github.com/twinstep/twinstep/internal/protocol/content"
	"github.com/twinstep/twinstep/internal/protocol/messaging/workerside"
	"github.com/twinstep/twinstep/internal/protocol/trace"
	"github.com/twinstep/twinstep/internal/testbed/ledgertest"
	pb "github.com/twinstep/twinstep/proto/twinstep/v1"
)

// Hints, pieces and their joins are the real ones. Only their times are modelled, as package worker has them.

// hinting is what a run has to do with hints. It is also the run's [trace.Keeper].
type hinting struct {
	hints *pb.Hints

	toGive    []*pb.Hint
	uploading bool

	pieces  []piece
	reached int // how many of those the run has come to
	take    func(number int) *pb.Hint
}

type piece struct {
	id           workerside.ID // None unless it is under way
	since        time.Duration // when it began to take steps, if it has
	same, joined bool
}

func (*hinting) Reached(trace.Prefix) {}
func (*hinting) Saved(trace.Saved)    {}
func (*hinting) Wish() trace.Wish     { return trace.AHint }

func (h *hinting) Hinted(hint *pb.Hint) {
	if hint.Prefix != nil && len(h.toGive) > 0 && hint.Step <= h.toGive[len(h.toGive)-1].Step { // a cheat has begun again
		h.toGive = nil
	}
	h.toGive = append(h.toGive, hint)
}

func (h *hinting) Piece(number int, same bool) *pb.Hint {
	if h.pieces[number-1].same = same; !h.pieces[number-1].joined {
		return nil
	}
	return h.take(number)
}

// foreseeHints finds the hints that a run will make, and which of those that it was given are true.
func (w *Worker) foreseeHints(r *run, hints *pb.Hints) {
	if hints == nil {
		return
	}
	r.hinting = &hinting{hints: hints, pieces: make([]piece, len(hints.Given))}
	r.hinting.take = func(number int) *pb.Hint {
		job, ended := ledgertest.JobOf(r.Task), new(hinting)
		job.Hints, job.Piece, job.Keeper = hints, number, ended
		if _, err := trace.Honest(ledgertest.Toy{}).Run(context.Background(), job, nil, nil); err != nil {
			return nil
		}
		w.tally["pieces joined"]++
		return ended.toGive[0]
	}
	confess := func(uint64, ledgertest.Deed) {}
	if hints.Cuts { // which it signs
		confess = w.auditor.Confess
	}
	r.Player.Prover(confess).Run(context.Background(), r.job(), new(trace.MemoryFile), nil)
	r.hinting.hints = &pb.Hints{Given: hints.Given}
	for _, hint := range r.hinting.toGive {
		if hint.Prefix != nil {
			trace.SignPrefix(w.disk.key, r.Task, hint.Prefix)
			if r.SpoilsCuts {
				hint.Chunks = content.Of([]byte("no snapshot"))
			}
		} else if w.cheats() && w.chance(0.5) {
			hint.State[w.rand.IntN(len(hint.State))] ^= 1
			w.tally["false hints"]++
		}
	}
}

// timeOf returns the age at which a run has taken a step.
func (r *run) timeOf(step uint64) time.Duration {
	return time.Duration(float64(r.Takes) * min(1, float64(step)/float64(ledgertest.Length(r.Task.Spec))))
}

// timeToHandle returns how long a run's state takes to write, or to load.
func (w *Worker) timeToHandle(r *run) time.Duration {
	return time.Duration(float64(time.Duration(w.sizesOf[r.Job()].stateBytes)*workPerByte) / w.Speed)
}

// hintBytes counts a state, and half of the output.
func (w *Worker) hintBytes(r *run) int64 {
	return w.sizesOf[r.Job()].stateBytes + w.sizesOf[r.Job()].outputBytes/2
}

// attendToHints has a run give the hint that it has come to, or take over from the pieces that it has.
func (w *Worker) attendToHints(r *run) {
	h := r.hinting
	for ; h != nil && len(h.toGive) > 0 && h.toGive[0].Step <= r.Step(); h.toGive = h.toGive[1:] {
		if hint := h.toGive[0]; !h.uploading && r.Open() {
			h.uploading = true
			r.Skip(0, w.timeToHandle(r))
			w.upload(&upload{bytes: w.hintBytes(r), done: func() {
				h.uploading = false
				w.planner.Hinted(r.id, hint)
			}})
		}
	}
	leapt := false
	for ; h != nil && h.reached < len(h.pieces) && h.hints.Given[h.reached].Step <= r.Step()+1; h.reached++ {
		p := &h.pieces[h.reached]
		if p.joined = p.same && p.since > 0 && r.Open(); p.joined {
			begins, ends := r.spanOf(h.reached)
			r.Skip(max(0, min(begins+w.now-p.since, ends)-r.Ran()), 0)
			leapt = true
		}
		w.planner.Reached(r.id, h.reached+1, false)
	}
	if leapt {
		w.planner.Inherited(r.id, max(0, r.Ran()-(w.now-r.startedAt)))
		r.Skip(0, 2*w.timeToHandle(r))
	}
}

// spanOf returns the ages of a run between which one of its pieces lies.
func (r *run) spanOf(i int) (begins, ends time.Duration) {
	given := r.hinting.hints.Given
	if i+1 == len(given) {
		return r.timeOf(given[i].Step), r.Takes
	}
	return r.timeOf(given[i].Step), r.timeOf(given[i+1].Step)
}

func (w *Worker) runPiece(a workerside.Piece) {
	i := slices.IndexFunc(w.runs, func(r *run) bool { return r.id == a.Run })
	if i < 0 || w.cheats() {
		w.ending(0, func() { w.planner.PieceEnded(a.ID) })
		return
	}
	r := w.runs[i]
	p := &r.hinting.pieces[a.Number-1]
	begins, ends := r.spanOf(a.Number - 1)
	p.id = a.ID
	w.pieces = append(w.pieces, p)
	w.ending(begins-r.Ran(), func() {})
	w.receive(ledgertest.Ballast(a.Hints.Given[a.Number-1].String(), uint64(w.hintBytes(r)))[0].Pack, w.inThisLife(func() {
		w.later(w.timeToHandle(r), func() {
			if p.id == a.ID {
				p.since = w.now
				w.later(ends-begins, func() { w.endPiece(a.ID) })
			}
		})
	}))
}

// endPiece returns the piece that has an id, or nil if none is under way.
func (w *Worker) endPiece(id workerside.ID) *piece {
	i := slices.IndexFunc(w.pieces, func(p *piece) bool { return p.id == id })
	if i < 0 {
		return nil
	}
	p := w.pieces[i]
	p.id, w.pieces = workerside.None, slices.Delete(w.pieces, i, i+1)
	w.ending(0, func() { w.planner.PieceEnded(id) })
	return p
}
