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

	inheritedLeaves []byte

	// If the run has an end:
	end *End
	note
	padding *padding
}

func newReader(g Layout, traceFile File) (*reader, error) {
	r := &reader{traceFile: traceFile}
	if g.chunked {
		r.chunks = openChunkFile(g, traceFile, false)
		r.traceFile = r.chunks
	}
	var err error
	if r.fileLayout, r.inheritedLeaves, err = readFileLayout(g, r.traceFile); err != nil {
		return nil, err
	}
	n, sound := readNote(r.traceFile)
	if end, ended := g.ParseEnd(n.state); sound && ended {
		r.end, r.note, r.padding = &end, n, g.paddingAfter(end, r.sumsBytes)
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

// stretch returns the marks and the leaf of a stretch. If that is inherited, the marks have only their states' numbers.
func (r *reader) stretch(stretch uint64) (Marks, Leaf) {
	if stretch < r.inherited {
		return Marks{states: r.states(stretch)}, parseLeaf(r.inheritedLeaves[stretch*leafBytes:])
	}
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

// recorded is hash for a subtree that has no padding. Those on the tree's right edge are not stored, nor are
// inherited ones. That of a leaf may have a note written over it.
func (r *reader) recorded(subtree Span) (h Hash) {
	if subtree.Len() == 1 {
		_, leaf := r.stretch(subtree.First)
		return leaf.hash()
	}
	if bits.OnesCount64(subtree.Len()) == 1 && subtree.Last >= r.inherited {
		r.readInto(h[:], r.subtreeAt(subtree.Last, bits.TrailingZeros64(subtree.Len())))
		return h
	}
	left, right := subtree.halves()
	return subtreeHash(r.recorded(left), r.recorded(right))
}
