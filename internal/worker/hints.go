package worker

import (
	"context"
	"io"
	"sync/atomic"
	"time"

	"github.com/twinstep/twinstep/internal/protocol/content"
	"github.com/twinstep/twinstep/internal/protocol/messaging/workerside"
	"github.com/twinstep/twinstep/internal/protocol/resources"
	"github.com/twinstep/twinstep/internal/protocol/trace"
	"github.com/twinstep/twinstep/internal/storage/spool"
	pb "github.com/twinstep/twinstep/proto/twinstep/v1"
)

// A hint has to be written, sent twice and loaded. So before each, a run goes on for a second for so many bytes of the
// job's memory limit, and for ten times as long as the last one took to write.
const (
	hintBytesPerSecond = 128 << 20
	runPerHint         = 10
)

// wantsHint reports whether a run of this age may stop to make one.
func (k *keeper) wantsHint(age time.Duration) bool {
	pause := time.Duration(resources.StateBytes(k.run.Task.Spec)/hintBytesPerSecond) * time.Second
	return k.run.Hints.GetEvery() > 0 && !k.sharing.Load() && !k.hinting.Load() && age-k.hintedAt >= max(pause, runPerHint*k.hintTook)
}

// Hinted uploads a hint while the run goes on. One that does not arrive before the run's end is given up.
func (k *keeper) Hinted(h *pb.Hint) {
	d := k.disk.keepOnlyLatest()
	if d == nil || k.hinting.Swap(true) {
		return
	}
	if h.Prefix != nil {
		trace.SignPrefix(k.w.key, k.run.Task, h.Prefix)
	}
	k.hintedAt, k.hintTook = k.file.ran(), time.Since(d.began)
	k.w.goroutines.Go(func() {
		defer k.hinting.Store(false)
		if content.IsBlob(h.Chunks) {
			if err := k.w.up.Upload(k.ctx, h.Chunks, metered{d, k.w}); err != nil {
				k.w.cfg.Log.Debug("a hint was not uploaded", "attempt", k.run.Task.Attempt, "error", err)
				return
			}
		}
		k.w.tell(func(time.Time) { k.w.planner.Hinted(k.run.ID, h) })
	})
}

// A piece is one that has been started, and is its own [trace.Keeper].
type piece struct {
	disk *spool.Spool
	// stepping is set once it has loaded its hint, and wanted once its run waits for it.
	stepping, wanted atomic.Bool

	// These may be read once done is closed.
	done chan struct{}
	end  *pb.Hint // nil if it came to nothing
	took time.Duration
}

type pieceID struct {
	run    workerside.ID
	number int
}

func (p *piece) Reached(trace.Prefix)     {}
func (p *piece) Saved(trace.Saved)        {}
func (p *piece) Piece(int, bool) *pb.Hint { return nil }
func (p *piece) Hinted(h *pb.Hint)        { p.end = h }

func (p *piece) Wish() trace.Wish {
	if p.wanted.Load() {
		return trace.AnyState
	}
	return trace.NoState
}

func (w *worker) beginPiece(a workerside.Piece) {
	id, p := pieceID{a.Run, a.Number}, &piece{done: make(chan struct{})}
	w.freePiece(id)
	w.pieces[id] = p
	w.begin(a.ID, func(ctx context.Context) ending {
		defer close(p.done)
		p.disk = w.spool(ctx)
		// A hint may be hostile, so this says nothing of the job or of this machine.
		if err := w.runPiece(ctx, a, p); err != nil {
			w.cfg.Log.Debug("a piece came to nothing", "attempt", a.Task.Attempt, "piece", a.Number, "error", err)
			p.end = nil
			p.disk.Close()
		}
		return func(time.Time) { w.planner.PieceEnded(a.ID) }
	})
}

func (w *worker) runPiece(ctx context.Context, a workerside.Piece, p *piece) error {
	if chunks := a.Hints.Given[a.Number-1].Chunks; content.IsBlob(chunks) {
		if err := w.inputs.Fetch(ctx, chunks); err != nil {
			return err
		}
	}
	prover, job, err := w.prepare(ctx, a.Task, p.disk)
	if err != nil {
		return err
	}
	began := time.Now()
	job.Hints, job.Piece, job.Keeper = a.Hints, a.Number, p
	_, err = prover.Run(ctx, job, trace.ForRootOnly(), func(step uint64) {
		if p.stepping.Store(true); p.wanted.Load() {
			w.progressed(a.Run, step)
		}
	})
	p.took = time.Since(began)
	return err
}

// freePiece deletes a piece's files once it has ended.
func (w *worker) freePiece(id pieceID) {
	if p := w.pieces[id]; p != nil {
		delete(w.pieces, id)
		w.goroutines.Go(func() {
			<-p.done
			p.disk.Close()
		})
	}
}

func (k *keeper) freePieces() {
	k.w.mu.Lock()
	defer k.w.mu.Unlock()
	for i := range k.run.Hints.GetGiven() {
		k.w.planner.Reached(k.run.ID, i+1, false)
		k.w.freePiece(pieceID{k.run.ID, i + 1})
	}
}

// Piece has the run take over from one, at the end of the stretch that it is in. The run waits only if the piece is
// taking the very steps that the run would take next. So it never waits for a download, or for a false hint.
func (k *keeper) Piece(number int, same bool) *pb.Hint {
	var p *piece
	k.w.tell(func(time.Time) {
		if started := k.w.pieces[pieceID{k.run.ID, number}]; same && started != nil && started.stepping.Load() {
			p = started
		}
		k.w.planner.Reached(k.run.ID, number, p != nil)
	})
	if p == nil {
		return nil
	}
	asked := time.Now()
	p.wanted.Store(true)
	select {
	case <-p.done:
	case <-k.ctx.Done():
		return nil
	}
	if p.end == nil {
		return nil
	}
	if content.IsBlob(p.end.Chunks) {
		blob, err := p.disk.Open(p.end.Chunks)
		if err != nil {
			return nil
		}
		k.disk.borrowed = map[string]io.ReaderAt{string(p.end.Chunks.Sha256): blob}
	}
	spared := max(0, p.took-time.Since(asked))
	k.file.began = k.file.began.Add(-spared)
	k.w.cfg.Log.Info("joined a piece that an idle slot has run", "attempt", k.run.Task.Attempt, "piece", number, "step", p.end.Step)
	k.w.tell(func(time.Time) {
		k.w.planner.Joined(k.run.ID, spared)
		k.w.planner.Progressed(k.run.ID, p.end.Step)
	})
	return p.end
}
