package trace

import (
	"crypto/sha256"
	"errors"
	"math/bits"
)

// A reader reads a finished trace file. After a failure it returns zeros, and keeps
// the error.
type reader struct {
	fileLayout
	traceFile File
	chunks    *chunkFile // nil unless the job has any
	err       error

	// If the run has an end:
	end     *End
	reason  string
	padding *padding
}

func newReader(g Layout, traceFile File) (*reader, error) {
	r := &reader{traceFile: traceFile}
	if g.chunked {
		r.chunks = openChunkFile(g, traceFile, false)
		r.traceFile = r.chunks
	}
	var sumsBytes [traceFileHeaderBytes]byte
	if r.readInto(sumsBytes[:], 0); sumsBytes[0] > MaxSumsBytes {
		return nil, errors.New("the trace file's header is damaged")
	}
	r.fileLayout = newFileLayout(g, int(sumsBytes[0]))
	if end, reason, ended := g.readNote(r.traceFile); ended {
		r.end, r.reason, r.padding = &end, reason, g.paddingAfter(end, r.sumsBytes)
	} else if g.toExit { // nothing else says where it stops, and its bound may be too far to search
		return nil, errors.Join(errors.New("the trace file has lost its end"), r.err)
	}
	return r, r.err
}

// forReplay returns the job with a store that has the trace's chunks, if it has any.
func (r *reader) forReplay(job Job) (Job, error) {
	if !r.chunked {
		return job, nil
	}
	return job.WithChunks(beside{job.Scratch(), r.chunks}, r.chunks)
}

// endedBy reports whether state s is the run's end.
func (r *reader) endedBy(s uint64) bool { return r.end != nil && r.end.Step <= s }

func (r *reader) readInto(p []byte, offset int64) {
	if r.err != nil {
		return
	}
	if n, err := r.traceFile.ReadAt(p, offset); n < len(p) {
		r.err = err
	}
}

// stretch returns the marks and the leaf of a stretch.
func (r *reader) stretch(stretch uint64) (Marks, Leaf) {
	if p := r.padding; p != nil && stretch >= p.first {
		states := r.states(stretch).Len()
		marks, _ := r.parseMarks(stretch, p.marksOf(states))
		return marks, p.leafOf(states)
	}
	size := r.marksBytes(stretch)
	record := make([]byte, size+sha256.Size)
	r.readInto(record, r.stretchAt(stretch))
	marks, _ := r.parseMarks(stretch, record[:size])
	return marks, Leaf{sha256.Sum256(marks.data), Hash(record[size:])}
}

// hash returns the hash of a subtree.
func (r *reader) hash(subtree Span) Hash {
	if r.padding != nil {
		return r.padding.hash(subtree, r.recorded)
	}
	return r.recorded(subtree)
}

// recorded is hash for a subtree that has no padding. Those on the tree's right edge are not stored.
func (r *reader) recorded(subtree Span) (h Hash) {
	if bits.OnesCount64(subtree.Len()) == 1 {
		r.readInto(h[:], r.subtreeAt(subtree.Last, bits.TrailingZeros64(subtree.Len())))
		return h
	}
	left, right := subtree.halves()
	return subtreeHash(r.recorded(left), r.recorded(right))
}
