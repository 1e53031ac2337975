// Package piece cuts a blob into pieces that are named by their digests, so that a
// transfer can leave out what the receiver has, and check the rest as it arrives.
//
// A piece is only a unit of transfer. Blobs are named, stored, deleted and permitted whole, and every
// receiver checks a blob's own digest too. So a [List] is a hint: any cut will do, and a false one can only fail a transfer.
package piece

import (
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"io"
	"slices"
)

// A Digest is a SHA-256.
type Digest = [sha256.Size]byte

const (
	// WholeBytes is the size up to which a blob is sent with no list.
	WholeBytes = 1 << 20
	// Every piece has at most MaxBytes, and all but a blob's last have at least MinBytes.
	MinBytes, MaxBytes = 512 << 10, 8 << 20

	entryBytes = sha256.Size + 4
	chainedBit = 1 << 31 // of each size
)

// A Piece is some consecutive bytes of a blob.
type Piece struct {
	Digest       Digest
	Offset, Size int64

	// In a chained list, a piece knows the state before it, and whether it is the last.
	chained, last bool
	before        Digest
}

// End is the offset of the next piece.
func (p Piece) End() int64 { return p.Offset + p.Size }

// Is reports whether data is the piece.
func (p Piece) Is(data []byte) bool {
	if p.chained {
		return p.leadsOn(data)
	}
	return sha256.Sum256(data) == p.Digest
}

// A List has all the pieces of a blob, in their order.
type List []Piece

// Encode gives each piece's digest, and then its size as four bytes, little-endian.
func (l List) Encode() []byte {
	b := make([]byte, 0, len(l)*entryBytes)
	for _, p := range l {
		size := uint32(p.Size)
		if p.chained {
			size |= chainedBit
		}
		b = binary.LittleEndian.AppendUint32(append(b, p.Digest[:]...), size)
	}
	return b
}

// MaxListBytes bounds the encoded list of a blob of this size.
func MaxListBytes(size int64) int64 { return (size/MinBytes + 1) * entryBytes }

// ErrBadList means that some bytes are no list of a blob of the given size.
var ErrBadList = errors.New("the pieces must add up to the blob, and all but the last must have 512 KiB to 8 MiB")

// Decode is the inverse of [List.Encode], for a blob of this size.
func Decode(b []byte, size int64) (List, error) {
	l := parse(b)
	misfits := func(p Piece) bool {
		return p.Size == 0 || p.Size > MaxBytes || p.End() != size && (p.Size < MinBytes || p.chained && p.Size != MaxBytes) || p.chained != l.IsChained()
	}
	if len(l) == 0 || len(b)%entryBytes != 0 || l[len(l)-1].End() != size || slices.ContainsFunc(l, misfits) {
		return nil, ErrBadList
	}
	return l, nil
}

func parse(b []byte) (l List) {
	for offset, before := int64(0), firstState; len(b) >= entryBytes; b = b[entryBytes:] {
		size := binary.LittleEndian.Uint32(b[sha256.Size:])
		p := Piece{Digest: Digest(b), Offset: offset, Size: int64(size &^ chainedBit), chained: size&chainedBit != 0}
		if p.chained {
			p.before, p.last = before, len(b) == entryBytes
		}
		l, offset, before = append(l, p), p.End(), p.Digest
	}
	return l
}

// From returns the pieces that end after an offset.
func (l List) From(offset int64) List {
	i, _ := slices.BinarySearchFunc(l, offset, func(p Piece, offset int64) int {
		if p.End() <= offset {
			return -1
		}
		return 1
	})
	return l[i:]
}

// CopySound copies pieces from the start of a partial blob until one is short or wrong, and returns how many bytes that was.
func (l List) CopySound(to io.Writer, partial io.ReaderAt) (sound int64) {
	var data []byte
	for _, p := range l {
		data = slices.Grow(data[:0], int(p.Size))[:p.Size]
		if n, _ := partial.ReadAt(data, p.Offset); n < len(data) || !p.Is(data) {
			break
		}
		to.Write(data)
		sound = p.End()
	}
	return sound
}

// IsFixed reports whether the list cuts every [MaxBytes], and not by content.
func (l List) IsFixed() bool { return len(l) == 0 || l[len(l)-1].Offset == int64(len(l)-1)*MaxBytes }
