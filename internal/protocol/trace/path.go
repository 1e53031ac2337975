package trace

import (
	"bytes"
	"crypto/sha256"
	"slices"
)

// PathToEnd returns the hashes that lead from the digest of a trace's last state to its
// root: the digest of the last leaf's marks, and then each left sibling, from the bottom
// up. The answer must have opened the last leaf.
func (d *Disclosure) PathToEnd() []byte {
	unknown := func(s Span) bool { _, known := d.subtrees[s]; return !known }
	var path []byte
	last := d.tree
	for last.Len() > 1 {
		var left Span
		left, last = last.halves()
		sibling := fold(left, unknown, func(s Span) Hash { return d.subtrees[s] })
		path = slices.Insert(path, 0, sibling[:]...)
	}
	marks := d.Leaves[d.Layout.statesOf(last)].Marks
	return slices.Insert(path, 0, marks[:]...)
}

// SecondStretch returns the states and the hash of a trace's second leaf. The answer must have opened the first, and the trace must have more.
func (d *Disclosure) SecondStretch() (Span, Hash) { return d.Layout.states(1), d.subtrees[Span{1, 1}] }

// EndsIn reports whether a path from [Disclosure.PathToEnd] proves that the trace with
// this root ends in the state with this digest.
func EndsIn(root, digest, path []byte) bool {
	if len(digest) != sha256.Size || len(path) == 0 || len(path)%sha256.Size != 0 {
		return false
	}
	h := Leaf{Marks: Hash(path), Last: Hash(digest)}.hash()
	for sibling := range slices.Chunk(path[sha256.Size:], sha256.Size) {
		h = subtreeHash(Hash(sibling), h)
	}
	return bytes.Equal(h[:], root)
}
