package trace

import (
	"bufio"
	"bytes"
	"context"
	"crypto/sha256"
	"errors"
	"io"
	"slices"

	"github.com/twinstep/twinstep/internal/protocol/program"
	pb "github.com/twinstep/twinstep/proto/twinstep/v1"
)

const scanBufferBytes = 64 << 10

// resume cuts the trace file back to its last sound checkpoint, and brings r and m
// there. With no such checkpoint it empties the trace file, and leaves them as they are.
func (r *recording) resume(traceFile File, m *Machine, tick *ticker, note bool) error {
	if traceFile.Size() == 0 {
		return nil
	}
	tree, last := r.lastSoundCheckpoint(traceFile, tick)
	if err := tick.ctx.Err(); err != nil {
		return err
	}
	if tree.size == 0 {
		return traceFile.Truncate(0)
	}
	if err := r.restore(m, traceFile, tree.size-1); err != nil {
		return err
	}
	if digest, err := m.Digest(); err != nil || digest != last {
		return errors.New("a checkpoint read differently the second time")
	}
	r.tree = tree
	if err := traceFile.Truncate(r.stretchAt(tree.size)); err != nil || !note {
		return err
	}
	_, err := traceFile.WriteAt([]byte(resumedHere), r.sealAt(tree.size-1))
	return err
}

// resumedHere replaces the first half of the seal of a checkpoint from which the run has gone on.
const resumedHere = "the run resumed "

func (l fileLayout) sealAt(stretch uint64) int64 { return l.checkpointAt(stretch) - sha256.Size }

// LastResumption returns the state from which the instance that took a step of a step function had been restored,
// and its number. It returns no state if that instance began the run. The run must have had [Job.NoteResumptions].
func LastResumption(spec *pb.Spec, traceFile File, step uint64) (state []byte, number uint64, err error) {
	g, _ := LayoutOf(spec)
	r, err := newReader(g, traceFile)
	if err != nil {
		return nil, 0, err
	}
	var note [len(resumedHere)]byte
	for checkpoint, ok := r.checkpointBefore(r.stretchOf(step)); ok; checkpoint, ok = r.checkpointBefore(checkpoint) {
		if r.endedBy(r.states(checkpoint).Last) {
			continue // the file ends before it
		}
		if r.readInto(note[:], r.sealAt(checkpoint)); string(note[:]) == resumedHere {
			state = make([]byte, r.stateBytes)
			r.readInto(state, r.checkpointAt(checkpoint))
			return state, r.states(checkpoint).Last, r.err
		}
	}
	return nil, 0, r.err
}

// Repeat runs a step function again, as far as the stretch of a step. It returns that stretch's leaf, and the one on the
// trace file. The instance is asked for just what the one that took the step was asked for, from its start on. So
// whatever the program keeps outside its state is as it was then. The run must have had [Job.NoteResumptions].
func Repeat(ctx context.Context, p program.Program, job Job, traceFile File, step uint64) (again, recorded Leaf, err error) {
	g, _ := LayoutOf(job.Task.Spec)
	r, err := newReader(g, traceFile)
	if err != nil {
		return again, recorded, err
	}
	origin, at, err := LastResumption(job.Task.Spec, traceFile, step)
	if err != nil {
		return again, recorded, err
	}
	m, err := Start(p, job)
	if err != nil {
		return again, recorded, err
	}
	defer m.Close()
	var stretch uint64
	if origin != nil {
		stretch, err = g.stretchOf(at)+1, m.Restore(at, origin)
	}
	for tick := (&ticker{ctx: ctx}); stretch <= g.stretchOf(step) && err == nil; stretch++ {
		again, err = g.leafBy(g.planFrom(stretch), m, g.states(stretch), tick)
	}
	_, recorded = r.stretch(g.stretchOf(step))
	return again, recorded, errors.Join(err, r.err)
}

// lastSoundCheckpoint returns the tree up to that checkpoint, and the digest of its
// state. A checkpoint is sound if every byte up to its end is what a run of
// this job would write, given the marks and digests among them. Those in turn
// are under the checkpoint's seal.
func (r recording) lastSoundCheckpoint(traceFile File, tick *ticker) (sound frontier, digest Hash) {
	in := bufio.NewReaderSize(io.NewSectionReader(traceFile, 0, traceFile.Size()), scanBufferBytes)
	if sumsBytes, err := in.ReadByte(); err != nil || int(sumsBytes) != r.sumsBytes {
		return sound, digest
	}
	var record []byte
	for stretch := uint64(0); stretch < r.stretches() && tick.ctx.Err() == nil; stretch++ {
		size := int(r.marksBytes(stretch))
		record = slices.Grow(record[:0], size)[:size]
		if _, err := io.ReadFull(in, record); err != nil {
			break
		}
		next, err := in.Peek(sha256.Size)
		if err != nil {
			break
		}
		last := Hash(next)
		record = r.finishStretch(record, last)
		next, _ = in.Peek(len(record) - size)
		if r.isCheckpoint(stretch) && len(next) > sha256.Size && bytes.HasPrefix(next[len(next)-sha256.Size:], []byte(resumedHere)) {
			copy(record[len(record)-sha256.Size:], resumedHere)
		}
		if !bytes.Equal(next, record[size:]) {
			break
		}
		in.Discard(len(next))
		if !r.isCheckpoint(stretch) {
			continue
		}
		state := sha256.New()
		if _, err := io.CopyN(state, in, int64(r.stateBytes)); err != nil || Hash(state.Sum(nil)) != last {
			break
		}
		if r.chunked && !r.chunks.holds(r.checkpointAt(stretch)) {
			continue
		}
		sound, digest = frontier{r.tree.size, slices.Clone(r.tree.peaks)}, last
		if tick.progress != nil {
			tick.progress(r.states(stretch).Last)
		}
	}
	return sound, digest
}
