package pack

import (
	"bufio"
	"cmp"
	"encoding/binary"
	"fmt"
	"io"
	"sort"
	"sync"

	"github.com/twinstep/twinstep/internal/protocol/chunk"
)

// A Recipe says how to put a pack together from chunks that are stored already, so that nobody has to write the pack.
// It is a [chunk.Array] of parts. Each has a kind (1 byte), a size (4 bytes), and then
//
//	for a chunk, its digest
//	for other bytes, such as a tar header, those bytes
//	for zeros, nothing
//
// A nil Recipe notes nothing. See journal/each-byte-once.md.
type Recipe struct {
	parts *chunk.Array
	// ahead counts the pack's next bytes that are in the recipe already.
	ahead int
	err   error
}

const (
	chunkPart, bytesPart, zerosPart = 'c', 'b', 'z'

	partHeadBytes = 5
	// A recipe goes to its store whenever it holds this much.
	maxHeldRecipeBytes = 1 << 20
	// This many parts make a terabyte.
	maxParts = 1 << 24
)

// NewRecipe returns an empty one, which keeps itself in store.
func NewRecipe(store chunk.Store) *Recipe { return &Recipe{parts: chunk.Open(store, chunk.Ref{})} }

func (r *Recipe) add(kind byte, size int, rest []byte) {
	if size == 0 || r.err != nil {
		return
	}
	part := append(binary.LittleEndian.AppendUint32([]byte{kind}, uint32(size)), rest...)
	if _, r.err = r.parts.WriteAt(part, int64(r.parts.Size())); r.err == nil && r.parts.HeldBytes() > maxHeldRecipeBytes {
		_, r.err = r.parts.Save(true)
	}
}

// expect notes that the next bytes to be written are the start of a chunk, and then some zeros.
func (r *Recipe) expect(d chunk.Digest, size, zeros int) {
	if r != nil {
		r.add(chunkPart, size, d[:])
		r.add(zerosPart, zeros, nil)
		r.ahead += size + zeros
	}
}

func (r *Recipe) wrote(p []byte) {
	if r != nil {
		known := min(r.ahead, len(p))
		r.ahead -= known
		r.add(bytesPart, len(p)-known, p[known:])
	}
}

// Save puts the rest of the recipe in its store, and returns its name.
func (r *Recipe) Save() (chunk.Ref, error) {
	ref, err := r.parts.Save(true)
	return ref, cmp.Or(r.err, err)
}

// An assembly reads the pack of a recipe.
type assembly struct {
	starts []partStart // and then the end

	mu     sync.Mutex
	recipe *chunk.Array
	chunks *Stack
}

type partStart struct{ inPack, inRecipe int64 }

// Assemble returns the pack that a recipe describes. It is safe for concurrent use. The source
// checks each chunk as it is read, so a read gives the bytes that were written, or fails with [chunk.ErrMissing].
func Assemble(from chunk.Source, recipe chunk.Ref) (*io.SectionReader, error) {
	a := &assembly{recipe: chunk.Open(NewStack(chunk.Map{}, from), recipe), chunks: NewStack(chunk.Map{}, from), starts: []partStart{{}}}
	in := bufio.NewReaderSize(a.recipe.Reader(), chunk.MaxBytes)
	for next := a.starts[0]; uint64(next.inRecipe) < recipe.Size; a.starts = append(a.starts, next) {
		var head [partHeadBytes]byte
		if _, err := io.ReadFull(in, head[:]); err != nil {
			return nil, fmt.Errorf("reading the recipe of a pack: %w", err)
		}
		size := int64(binary.LittleEndian.Uint32(head[1:]))
		rest, known := map[byte]int64{chunkPart: int64(len(chunk.Digest{})), bytesPart: size, zerosPart: 0}[head[0]]
		if !known || size == 0 || len(a.starts) > maxParts {
			return nil, fmt.Errorf("%w: it is no recipe of a pack", chunk.ErrMalformed)
		}
		if _, err := in.Discard(int(rest)); err != nil {
			return nil, fmt.Errorf("reading the recipe of a pack: %w", err)
		}
		next = partStart{next.inPack + size, next.inRecipe + partHeadBytes + rest}
	}
	return io.NewSectionReader(a, 0, a.starts[len(a.starts)-1].inPack), nil
}

// ReadAt is only for bytes that the pack has.
func (a *assembly) ReadAt(p []byte, offset int64) (n int, err error) {
	a.mu.Lock()
	defer a.mu.Unlock()
	for i := sort.Search(len(a.starts), func(i int) bool { return a.starts[i].inPack > offset }) - 1; n < len(p); i++ {
		at := offset + int64(n)
		into := p[n:][:min(int64(len(p)-n), a.starts[i+1].inPack-at)]
		if err := a.readPart(into, a.starts[i].inRecipe, at-a.starts[i].inPack); err != nil {
			return n, err
		}
		n += len(into)
	}
	return n, nil
}

func (a *assembly) readPart(into []byte, inRecipe, from int64) error {
	var part [partHeadBytes + len(chunk.Digest{})]byte
	if _, err := a.recipe.ReadAt(part[:], inRecipe); err != nil && err != io.EOF { // the last part may be shorter
		return err
	}
	switch part[0] {
	case bytesPart:
		_, err := a.recipe.ReadAt(into, inRecipe+partHeadBytes+from)
		return err
	case zerosPart:
		clear(into)
		return nil
	}
	data, err := a.chunks.Get(chunk.Digest(part[partHeadBytes:]))
	if err == nil && copy(into, data[min(from, int64(len(data))):]) < len(into) {
		return fmt.Errorf("%w: it is shorter than its recipe says", chunk.ErrMalformed)
	}
	return err
}
