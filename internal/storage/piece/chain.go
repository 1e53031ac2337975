package piece

import (
	"crypto/sha256"
	"encoding"
	"encoding/binary"
	"hash"
	"slices"
)

// A blob that is unlike any other, such as an output, has a chained list. That cuts it every [MaxBytes], and names each
// piece by the state that the blob's own SHA-256 has after it. The last piece has the blob's digest. So the list costs
// its maker no hashing, and whoever has checked the pieces has hashed the blob. See journal/each-byte-once.md.

// Go encodes the state of a SHA-256 as this label, eight words, a block that is not yet full, and the count of bytes.
const stateLabel = "sha\x03"

// stateOf is for a SHA-256 that has had whole blocks.
func stateOf(h hash.Hash) Digest {
	state, _ := h.(encoding.BinaryMarshaler).MarshalBinary() // it cannot fail
	return Digest(state[len(stateLabel):])
}

func setState(h hash.Hash, state Digest, offset int64) {
	encoded := slices.Concat([]byte(stateLabel), state[:], make([]byte, sha256.BlockSize))
	h.(encoding.BinaryUnmarshaler).UnmarshalBinary(binary.BigEndian.AppendUint64(encoded, uint64(offset))) // nor can this
}

var firstState = stateOf(sha256.New())

// Chained returns a cutter that makes a chained list, and writes all that it is given to the blob's new SHA-256.
func Chained(whole hash.Hash) *Cutter {
	return &Cutter{most: MaxBytes, hash: whole, open: Piece{chained: true, before: firstState}}
}

// IsChained reports whether the digests in a list are states, and not those of the pieces themselves.
func (l List) IsChained() bool { return len(l) > 0 && l[0].chained }

func (p Piece) leadsOn(data []byte) bool {
	h := sha256.New()
	setState(h, p.before, p.Offset)
	if h.Write(data); p.last {
		return Digest(h.Sum(nil)) == p.Digest
	}
	return len(data) == MaxBytes && stateOf(h) == p.Digest
}

// Skip is for a piece that has been checked. It brings a SHA-256 that has had all the earlier bytes
// of the blob past that piece, and reports whether it could.
func (p Piece) Skip(whole hash.Hash) bool {
	if !p.chained || p.last || stateOf(whole) != p.before {
		return false
	}
	setState(whole, p.Digest, p.End())
	return true
}
