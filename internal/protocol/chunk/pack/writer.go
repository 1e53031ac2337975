package pack

import (
	"bytes"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"hash"
	"maps"
	"slices"

	"github.com/twinstep/twinstep/internal/protocol/chunk"
	"github.com/twinstep/twinstep/internal/protocol/content"
	pb "github.com/twinstep/twinstep/proto/twinstep/v1"
)

// A Writer is a [chunk.Store] on a draft, which [Writer.Finish] makes a pack.
type Writer struct {
	disk   Disk
	draft  Draft     // nil until there is something to write
	hash   hash.Hash // nil if it will never be a pack
	size   int64
	places map[chunk.Digest]place
	recipe *Recipe
}

// NewWriter returns a writer that has no chunks yet.
func NewWriter(disk Disk) *Writer {
	return &Writer{disk: disk, hash: sha256.New(), places: map[chunk.Digest]place{}}
}

// ErrFull means that a program has made more chunks than its job is allowed.
var ErrFull = errors.New("it rewrites its files too often for its limit on disk")

// Scratch returns a store for chunks that are needed only until the disk is freed.
func Scratch(disk Disk, maxBytes int64) chunk.Store {
	return scratch{&Writer{disk: disk, places: map[chunk.Digest]place{}}, maxBytes}
}

type scratch struct {
	*Writer
	maxBytes int64
}

func (s scratch) Put(d chunk.Digest, data []byte) error {
	if s.size > s.maxBytes {
		return ErrFull
	}
	return s.Writer.Put(d, data)
}

// Write adds bytes that are not a chunk.
func (w *Writer) Write(p []byte) (n int, err error) {
	if w.draft == nil {
		draft, err := w.disk.Draft()
		if err != nil {
			return 0, err
		}
		w.draft = draft
	}
	n, err = w.draft.Write(p)
	if w.hash != nil {
		w.hash.Write(p[:n])
	}
	w.recipe.wrote(p[:n])
	w.size += int64(n)
	return n, err
}

// Put implements [chunk.Store].
func (w *Writer) Put(d chunk.Digest, data []byte) error {
	if _, ok := w.places[d]; ok {
		return nil
	}
	w.places[d] = place{w.size, uint32(len(data))}
	w.recipe.expect(d, len(data), 0)
	_, err := w.Write(data)
	return err
}

// Get implements [chunk.Source].
func (w *Writer) Get(d chunk.Digest) ([]byte, error) {
	p, ok := w.places[d]
	if !ok || w.draft == nil {
		return nil, missing(d)
	}
	return p.read(w.draft, d)
}

// Finish writes the index, and names the pack. If that is a blob, the disk can open it.
func (w *Writer) Finish() (*pb.Content, error) {
	return w.endWith(appendIndex(nil, w.places))
}

func (w *Writer) endWith(tail []byte) (*pb.Content, error) {
	if _, err := w.Write(tail); err != nil {
		return nil, err
	}
	c := &pb.Content{Sha256: w.hash.Sum(nil), Size: uint64(w.size)}
	if content.IsBlob(c) {
		return c, w.draft.Keep(c)
	}
	c.Inline = make([]byte, c.Size)
	if n, err := w.draft.ReadAt(c.Inline, 0); n < len(c.Inline) {
		return nil, err
	}
	return c, nil
}

func sorted[V any](chunks map[chunk.Digest]V) []chunk.Digest {
	return slices.SortedFunc(maps.Keys(chunks), func(a, b chunk.Digest) int { return bytes.Compare(a[:], b[:]) })
}

func appendIndex(b []byte, places map[chunk.Digest]place) []byte {
	for _, d := range sorted(places) {
		b = binary.LittleEndian.AppendUint64(append(b, d[:]...), uint64(places[d].offset))
		b = binary.LittleEndian.AppendUint32(b, places[d].size)
	}
	return binary.LittleEndian.AppendUint64(b, uint64(len(places)))
}

// Pad returns a larger pack with the same chunks as one that was made here.
func Pad(pack []byte, size int) []byte {
	indexAt := len(pack) - countBytes - entryBytes*int(binary.LittleEndian.Uint64(pack[len(pack)-countBytes:]))
	return slices.Concat(pack[:indexAt], make([]byte, size-len(pack)), pack[indexAt:])
}
