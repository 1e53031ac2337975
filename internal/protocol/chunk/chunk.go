// Package chunk keeps large data as small pieces that are named by their SHA-256.
//
// One digest then commits to gigabytes, a change costs only the hashing of the
// pieces that it touches, and whoever holds the digest can check any piece
// without seeing the others.
package chunk

import (
	"bytes"
	"crypto/sha256"
	"errors"
	"fmt"
)

// MaxBytes is the size of the largest chunk.
const MaxBytes = 64 << 10

// A Digest is the SHA-256 of a chunk.
type Digest = [sha256.Size]byte

// Sum returns the digest of a chunk.
func Sum(data []byte) Digest { return sha256.Sum256(data) }

var (
	// ErrMissing means that a store has no sound copy of a chunk.
	ErrMissing = errors.New("a chunk is missing")
	// ErrMalformed means that a chunk is not what the one that names it says it is.
	ErrMalformed = errors.New("a chunk is malformed")
)

// A Source gives chunks.
type Source interface {
	// Get returns bytes that have this digest. The caller must not change them.
	Get(Digest) ([]byte, error)
}

// A Store also takes them.
type Store interface {
	Source
	// Put copies a chunk, unless the store has it. The caller vouches for the digest.
	Put(Digest, []byte) error
}

// A Map is a [Store] in memory.
type Map map[Digest][]byte

// Get implements [Source].
func (m Map) Get(d Digest) ([]byte, error) {
	data, ok := m[d]
	if !ok {
		return nil, fmt.Errorf("%w: %x", ErrMissing, d)
	}
	return data, nil
}

// Put implements [Store].
func (m Map) Put(d Digest, data []byte) error {
	if _, ok := m[d]; !ok {
		m[d] = bytes.Clone(data)
	}
	return nil
}
