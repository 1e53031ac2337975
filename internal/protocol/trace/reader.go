package trace

import (
	"crypto/sha256"
	"errors"
	"math/bits"
)

// A reader reads a finished tape. After a failure it returns zeros, and keeps
// the error.
type reader struct {
	layout
	tape Tape
	err  error
}

func newReader(g Grain, tape Tape) (*reader, error) {
	r := &reader{tape: tape}
	var sumsBytes [tapeHeaderBytes]byte
	if r.readInto(sumsBytes[:], 0); sumsBytes[0] > MaxSumsBytes {
		return nil, errors.New("the tape's header is damaged")
	}
	r.layout = newLayout(g, int(sumsBytes[0]))
	return r, r.err
}

func (r *reader) readInto(p []byte, offset int64) {
	if r.err != nil {
		return
	}
	if n, err := r.tape.ReadAt(p, offset); n < len(p) {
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

// hash returns the hash of a node. Those on the tree's right edge are not stored.
func (r *reader) hash(node Span) (h Hash) {
	if bits.OnesCount64(node.Len()) == 1 {
		r.readInto(h[:], r.nodeAt(node.Last, bits.TrailingZeros64(node.Len())))
		return h
	}
	left, right := node.halves()
	return nodeHash(r.hash(left), r.hash(right))
}
