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
	return r, r.err
}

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
	size := r.marksBytes(stretch)
	record := make([]byte, size+sha256.Size)
	r.readInto(record, r.stretchAt(stretch))
	marks, _ := r.parseMarks(stretch, record[:size])
	return marks, Leaf{sha256.Sum256(marks.data), Hash(record[size:])}
}

// hash returns the hash of a subtree. Those on the tree's right edge are not stored.
func (r *reader) hash(subtree Span) (h Hash) {
	if bits.OnesCount64(subtree.Len()) == 1 {
		r.readInto(h[:], r.subtreeAt(subtree.Last, bits.TrailingZeros64(subtree.Len())))
		return h
	}
	left, right := subtree.halves()
	return subtreeHash(r.hash(left), r.hash(right))
}
