package trace

import (
	"bufio"
	"bytes"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"slices"

	"github.com/twinstep/twinstep/internal/protocol/chunk/pack"
	"github.com/twinstep/twinstep/internal/protocol/program"
	pb "github.com/twinstep/twinstep/proto/twinstep/v1"
)

// A piece is the steps from one hint to the next, which a checker takes beside its run. The run itself starts at step
// 0. It joins a piece only once it is in the very state that the piece began in, and that state is the SHA-256 of all
// memory and files. So this machine has taken every step under its root, each from a state that it has computed itself,
// and the root is the one that it would have with no hints. If the states differ, the run goes on alone.
//
// A piece ends by making a hint of its own, whose pack begins with the marks and the last state of each stretch:
//
//	the marks, the size of the state (1 byte), the state, the SHA-256 of those three

var errNoPiece = errors.New("no piece comes of that hint")

// runPiece goes from a hint, which may be hostile, to the next one, or until its keeper wishes for [AnyState].
// It leaves a failure and the job's bound to the run, so whatever goes wrong in a piece, nothing follows from it.
func (h honest) runPiece(tick *ticker, job Job) error {
	spec, given := job.Task.Spec, job.Hints.GetGiven()
	if job.Piece > len(given) || !HintFits(spec, given[job.Piece-1]) {
		return errNoPiece
	}
	g, _ := LayoutOf(spec)
	from, until := given[job.Piece-1], g.Stretch(g.bound).First-1
	if job.Piece < len(given) {
		until = min(until, given[job.Piece].Step)
	}
	if until <= from.Step {
		return errNoPiece
	}
	job, err := job.WithChunks(job.Scratch())
	if err != nil {
		return err
	}
	m, err := h.startAt(job, from)
	if err != nil {
		return err
	}
	defer m.Close()
	tick.report(m.at)
	for w := pack.NewWriter(job.Disk); ; {
		stretch := g.stretchOf(m.at + 1)
		m.Expect(g.planFrom(stretch))
		record, err := g.appendMarks(nil, m, g.states(stretch), len(m.noSums), tick)
		if err = errors.Join(err, m.Err()); err != nil {
			return err
		}
		state, err := m.Save(false)
		if err != nil {
			return err
		}
		record = append(append(record, byte(len(state))), state...)
		check := sha256.Sum256(record)
		if _, err := w.Write(append(record, check[:]...)); err != nil {
			return err
		}
		if m.end != nil || m.at >= until || job.Keeper.Wish() == AnyState {
			return m.hint(w, state)
		}
	}
}

// startAt returns a machine in the state of a hint.
func (h honest) startAt(job Job, from *pb.Hint) (*Machine, error) {
	m, err := Start(h.program, job)
	if err != nil {
		return nil, err
	}
	if err := m.adopt(from.Step, from.State, from.Chunks); err != nil {
		m.Close()
		return nil, err
	}
	return m, nil
}

// join adds to the trace all the pieces that follow on from a state of the run. It returns where the last of them
// ended, or nil if there was none. If that is the run's [End], the trace file still lacks its note.
func (r *recording) join(job Job, step uint64, state []byte) (reached *pb.Hint, err error) {
	for {
		i := slices.IndexFunc(job.Hints.GetGiven(), func(h *pb.Hint) bool { return h.Step == step })
		if i < 0 || job.Keeper == nil || r.chunks == nil {
			return reached, nil
		}
		same := bytes.Equal(state, job.Hints.Given[i].State)
		piece := job.Keeper.Piece(i+1, same)
		if piece == nil || !same {
			return reached, nil
		}
		if err := r.copyPiece(job.Disk, piece); err != nil {
			return nil, fmt.Errorf("%w: joining a piece: %w", program.ErrUnfit, err)
		}
		reached, step, state = piece, piece.Step, piece.State
	}
}

func (r *recording) copyPiece(disk pack.Disk, piece *pb.Hint) error {
	blob, err := pack.Bytes(disk, piece.Chunks)
	if err != nil {
		return err
	}
	in := bufio.NewReaderSize(blob, scanBufferBytes)
	next := func(size int) []byte {
		data := make([]byte, size)
		io.ReadFull(in, data) // if this fails, the check will not fit
		return data
	}
	for r.statesBefore(r.tree.size) <= piece.Step {
		marks, size := next(int(r.marksBytes(r.tree.size))), next(1)
		state := next(int(size[0]))
		if sha256.Sum256(slices.Concat(marks, size, state)) != Hash(next(sha256.Size)) {
			return errors.New("the disk has damaged it")
		}
		if _, err := r.chunks.Write(r.finishStretch(marks, sha256.Sum256(state))); err != nil {
			return err
		}
		if _, ended := r.ParseEnd(state); ended {
			break
		}
		if _, err := r.chunks.Write(state); err != nil {
			return err
		}
	}
	return nil
}

// leap joins the pieces that follow on from the state that m has just saved, and brings m to where they ended.
func (h honest) leap(r *recording, m *Machine, state []byte) error {
	reached, err := r.join(m.job, m.at, state)
	if reached == nil {
		return err
	}
	m.Close() // first, since the worker has memory for only one
	m.instance = nil
	there, err := h.startAt(m.job, reached)
	if err != nil {
		return fmt.Errorf("%w: going on from a piece: %v", program.ErrUnfit, err)
	}
	there.dockets = m.dockets
	if *m = *there; m.end == nil {
		r.tellPrefix(m.job.Keeper)
		return nil
	}
	if _, err = m.Save(true); err == nil {
		err = m.writeNote(r.chunks)
	}
	return err
}
