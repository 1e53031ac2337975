package chunk

import (
	"encoding/binary"
	"fmt"
	"io"
	"slices"
)

// MaxArrayBytes is the size of the largest array.
const MaxArrayBytes = 1 << 44

const (
	// A branch of an array's tree lists the digests of up to this many children.
	fanout = 128
	// About what those children take in memory.
	branchBytes = fanout * 100
)

// hole stands for a subtree that holds only zeros. No chunk has this digest.
var hole Digest

// A Ref names the contents of an [Array]. The zero Ref is the empty array.
type Ref struct {
	Size uint64
	Root Digest
}

// RefBytes is the size of an encoded [Ref].
const RefBytes = 8 + len(Digest{})

// Append appends the encoding of r to b.
func (r Ref) Append(b []byte) []byte {
	return append(binary.LittleEndian.AppendUint64(b, r.Size), r.Root[:]...)
}

// ParseRef is the inverse of [Ref.Append].
func ParseRef(b []byte) (Ref, error) {
	if len(b) != RefBytes || binary.LittleEndian.Uint64(b) > MaxArrayBytes {
		return Ref{}, ErrMalformed
	}
	return Ref{binary.LittleEndian.Uint64(b), Digest(b[8:])}, nil
}

// An Array is bytes that can be read, written and resized anywhere, kept as a tree
// of chunks. It gets a chunk from its store only when a read or a write needs it.
//
// The leaves are the bytes, [MaxBytes] to each. A leaf or a branch may be short,
// and what it leaves out is zeros.
type Array struct {
	store     Store
	size      uint64
	root      *node
	heldBytes int
}

type node struct {
	digest Digest
	stale  bool // it has changed since its digest was taken
	unkept bool // the store may lack it

	// While it is unkept, the bytes of a leaf or the children of a branch.
	data     []byte
	children []*node
}

// Open returns the array that ref names.
func Open(store Store, ref Ref) *Array {
	return &Array{store: store, size: ref.Size, root: &node{digest: ref.Root}}
}

// Size returns the number of bytes in a.
func (a *Array) Size() uint64 { return a.size }

// HeldBytes returns the memory that changes have taken since the array was last kept.
func (a *Array) HeldBytes() int { return a.heldBytes }

// span returns how many bytes lie under the root of an array of this size.
func span(size uint64) uint64 {
	s := uint64(MaxBytes)
	for s < size {
		s *= fanout
	}
	return s
}

// branch returns the digests of the children of a branch that is in the store.
func (a *Array) branch(d Digest) ([]byte, error) {
	if d == hole {
		return nil, nil
	}
	list, err := a.store.Get(d)
	if err == nil && (len(list)%len(hole) != 0 || len(list) > fanout*len(hole)) {
		return nil, ErrMalformed
	}
	return list, err
}

// leafNode returns the leaf that holds this offset. It keeps nothing in
// memory, so no amount of reading can fill that.
func (a *Array) leafNode(offset uint64) (*node, error) {
	n := a.root
	for s := span(a.size); s > MaxBytes; s /= fanout {
		i := int(offset % s / (s / fanout))
		if n.unkept {
			if i >= len(n.children) {
				return new(node), nil
			}
			n = n.children[i]
			continue
		}
		list, err := a.branch(n.digest)
		if err != nil || i >= len(list)/len(hole) {
			return new(node), err
		}
		n = &node{digest: Digest(list[i*len(hole):])}
	}
	return n, nil
}

func (a *Array) bytesOf(leaf *node) ([]byte, error) {
	if leaf.unkept || leaf.digest == hole {
		return leaf.data, nil
	}
	return a.store.Get(leaf.digest)
}

// expand brings the children of a branch into memory, for it to be changed.
func (a *Array) expand(n *node) error {
	if n.unkept {
		return nil
	}
	list, err := a.branch(n.digest)
	if err != nil {
		return err
	}
	for digest := range slices.Chunk(list, len(hole)) {
		n.children = append(n.children, &node{digest: Digest(digest)})
	}
	a.heldBytes += branchBytes
	return nil
}

// change returns the leaf that holds this offset, ready to be written. If cut is
// set, it drops all the leaves after that one. If overwrite is set, the caller has
// no use for the leaf's old bytes.
func (a *Array) change(offset uint64, cut, overwrite bool) (*node, error) {
	n := a.root
	for s := span(a.size); s > MaxBytes; s /= fanout {
		if err := a.expand(n); err != nil {
			return nil, err
		}
		i := int(offset % s / (s / fanout))
		for len(n.children) <= i {
			n.children = append(n.children, new(node))
		}
		if cut {
			n.children = slices.Delete(n.children, i+1, len(n.children))
		}
		n.stale, n.unkept = true, true
		n = n.children[i]
	}
	if !n.unkept && n.digest != hole && !overwrite {
		old, err := a.store.Get(n.digest)
		if err != nil {
			return nil, err
		}
		n.data = slices.Clone(old)
		a.heldBytes += len(old)
	}
	n.stale, n.unkept = true, true
	return n, nil
}

// ReadAt implements [io.ReaderAt].
func (a *Array) ReadAt(p []byte, offset int64) (n int, err error) {
	for at := uint64(offset); n < len(p); at = uint64(offset) + uint64(n) {
		if at >= a.size {
			return n, io.EOF
		}
		leaf, err := a.leafNode(at)
		if err != nil {
			return n, err
		}
		data, err := a.bytesOf(leaf)
		if err != nil {
			return n, err
		}
		within := int(at % MaxBytes)
		part := p[n:][:min(uint64(len(p)-n), uint64(MaxBytes-within), a.size-at)]
		clear(part[copy(part, data[min(within, len(data)):]):])
		n += len(part)
	}
	return n, nil
}

// WriteAt implements [io.WriterAt]. It makes the array longer if it must.
func (a *Array) WriteAt(p []byte, offset int64) (n int, err error) {
	if offset < 0 || offset > MaxArrayBytes {
		return 0, fmt.Errorf("cannot write at offset %d", offset)
	}
	if end := uint64(offset) + uint64(len(p)); len(p) > 0 && end > a.size {
		if err := a.Truncate(end); err != nil {
			return 0, err
		}
	}
	for n < len(p) {
		at := uint64(offset) + uint64(n)
		within := int(at % MaxBytes)
		part := p[n:][:min(len(p)-n, MaxBytes-within)]
		leaf, err := a.change(at, false, len(part) == MaxBytes)
		if err != nil {
			return n, err
		}
		more := max(within+len(part)-len(leaf.data), 0)
		leaf.data = append(leaf.data, make([]byte, more)...)
		a.heldBytes += more
		n += copy(leaf.data[within:], part)
	}
	return n, nil
}

// Truncate cuts the array to a size, or pads it to that size with zeros.
func (a *Array) Truncate(size uint64) error {
	switch {
	case size > MaxArrayBytes:
		return fmt.Errorf("an array cannot have %d bytes", size)
	case size == 0:
		a.root = new(node)
	case size < a.size:
		last, err := a.change(size-1, true, false)
		if err != nil {
			return err
		}
		last.data = last.data[:min(len(last.data), int((size-1)%MaxBytes)+1)]
		for s := span(a.size); s > span(size); s /= fanout {
			a.root = a.root.children[0]
		}
	default:
		for s := span(a.size); s < span(size); s *= fanout {
			a.root = &node{stale: true, unkept: true, children: []*node{a.root}}
			a.heldBytes += branchBytes
		}
	}
	a.size = size
	return nil
}

// Save returns the name of the array's contents. If keep is set, it also puts every
// chunk that has changed in the store, and frees their memory.
func (a *Array) Save(keep bool) (Ref, error) {
	err := a.save(a.root, keep)
	if keep {
		a.heldBytes = 0
	}
	return Ref{a.size, a.root.digest}, err
}

func (a *Array) save(n *node, keep bool) error {
	if !n.stale && !(keep && n.unkept) {
		return nil
	}
	data := n.data
	for _, child := range n.children {
		if err := a.save(child, keep); err != nil {
			return err
		}
		data = append(data, child.digest[:]...)
	}
	if n.stale {
		n.digest, n.stale = Sum(data), false
	}
	if !keep {
		return nil
	}
	if err := a.store.Put(n.digest, data); err != nil {
		return err
	}
	n.data, n.children, n.unkept = nil, nil, false
	return nil
}

// SaveBytes returns the name of an array that holds data. See [Array.Save].
func SaveBytes(store Store, data []byte, keep bool) (Ref, error) {
	a := Open(store, Ref{})
	if _, err := a.WriteAt(data, 0); err != nil {
		return Ref{}, err
	}
	return a.Save(keep)
}

// LoadBytes returns all of an array, unless it has more than maxBytes.
func LoadBytes(store Store, ref Ref, maxBytes uint64) ([]byte, error) {
	if ref.Size > maxBytes {
		return nil, fmt.Errorf("%w: it names %d bytes, and at most %d make sense", ErrMalformed, ref.Size, maxBytes)
	}
	data := make([]byte, ref.Size)
	_, err := Open(store, ref).ReadAt(data, 0)
	return data, err
}

// Join returns the root of the array that has these leaves, and puts its branches in into.
func Join(into Map, leaves []Digest) Digest {
	for len(leaves) > 1 {
		var branches []Digest
		for children := range slices.Chunk(leaves, fanout) {
			var list []byte
			for _, child := range children {
				list = append(list, child[:]...)
			}
			digest := Sum(list)
			into[digest], branches = list, append(branches, digest)
		}
		leaves = branches
	}
	if len(leaves) == 0 {
		return hole
	}
	return leaves[0]
}
