package trace

import (
	"bufio"
	"bytes"
	"crypto/sha256"
	"errors"
	"io"
	"slices"
)

const scanBufferBytes = 64 << 10

// resume cuts the trace file back to its last sound checkpoint, and brings r and m
// there. With no such checkpoint it empties the trace file, and leaves them as they are.
func (r *recording) resume(traceFile File, m *Machine, tick *ticker) error {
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
	return traceFile.Truncate(r.stretchAt(tree.size))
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
		if next, _ = in.Peek(len(record) - size); !bytes.Equal(next, record[size:]) {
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
