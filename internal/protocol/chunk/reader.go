package chunk

import "io"

// A Reader reads an [Array] from its start. The array must not change meanwhile.
type Reader struct {
	*io.SectionReader
	array *Array
}

// Reader returns one for a.
func (a *Array) Reader() Reader { return Reader{io.NewSectionReader(a, 0, int64(a.size)), a} }

// Leaf returns the chunk that holds the bytes from an offset on, which is a multiple of [MaxBytes]. If that is
// short, zeros follow it. Whoever names those bytes again is spared hashing them.
func (r Reader) Leaf(offset uint64) (d Digest, data []byte, err error) {
	n, err := r.array.leafNode(offset)
	if err != nil {
		return d, nil, err
	} else if n.stale {
		return Sum(n.data), n.data, nil
	}
	data, err = r.array.bytesOf(n)
	return n.digest, data, err
}
