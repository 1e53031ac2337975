package direct

import (
	"bytes"
	"context"
	"crypto/sha256"
	"hash"
	"io"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/twinstep/twinstep/internal/storage/blob"
	"github.com/twinstep/twinstep/internal/storage/piece"
)

const (
	// leastViewBytes is the size below which a blob is better fetched whole.
	leastViewBytes = 16 << 20

	blockBytes = 256 << 10
	// A view that is read in order asks for twice as many blocks each time, up to this.
	longestRun = 32
)

// A View reads only those parts of a blob in the bucket that are asked for, and keeps nothing on the disk. Its
// bytes are unchecked. With it, a referee that takes one step of a job does not wait for 50 GB of input.
type View struct {
	gate   *Gate
	ctx    context.Context
	digest blob.Digest
	object blob.Object

	mu        sync.Mutex
	next, run int64 // the block after the latest run, and that run's length

	// The first to read a new blob reads all of it, to check its files. Its list of pieces is made meanwhile.
	cutter *piece.Cutter
	hash   hash.Hash
	cut    int64 // blocks
}

// IsFar reports whether a blob would be read through a [View]. So is an upload of any size, until the ledger names it:
// a copy of that could not make way for others, and a submission's uploads together may be larger than this node's disk.
func (g *Gate) IsFar(d blob.Digest, size int64) bool {
	_, arrived := g.Arrived(d)
	return g.Abilities().Reads && (size >= leastViewBytes || arrived && !g.Kept(d)) && !g.store.Has(d)
}

// View returns nil if the blob should be fetched instead.
func (g *Gate) View(ctx context.Context, d blob.Digest, size int64) *View {
	if !g.IsFar(d, size) {
		return nil
	}
	v := &View{gate: g, ctx: ctx, digest: d}
	var isNew bool
	if v.object, isNew = g.Arrived(d); isNew && g.store.List(d) == nil {
		v.cutter, v.hash = piece.ByContent(), sha256.New()
	}
	if g.Kept(d) { // then the incoming object is about to go
		v.object, _ = g.locate(ctx, d)
	}
	if v.object.Size != size {
		return nil
	}
	return v
}

// ReadAt implements [io.ReaderAt].
func (v *View) ReadAt(p []byte, offset int64) (n int, _ error) {
	v.mu.Lock()
	defer v.mu.Unlock()
	for ; n < len(p); offset = offset - offset%blockBytes + blockBytes {
		if offset < 0 || offset >= v.object.Size {
			return n, io.EOF
		}
		block, err := v.block(offset / blockBytes)
		if err != nil {
			return n, err
		}
		n += copy(p[n:], block[offset%blockBytes:])
	}
	return n, nil
}

func (v *View) blocks() int64 { return (v.object.Size + blockBytes - 1) / blockBytes }

func (v *View) kept(i int64) []byte { return v.gate.blocks.get(blockName{v.digest, v.object.Key, i}) }

func (v *View) block(i int64) (block []byte, err error) {
	if block = v.kept(i); block == nil {
		if block, err = v.readRun(i); err != nil {
			return nil, err
		}
	}
	if v.cutter != nil && i == v.cut {
		io.MultiWriter(v.cutter, v.hash).Write(block)
		v.cut++
	}
	return block, nil
}

// readRun returns a block, and keeps it and some that follow.
func (v *View) readRun(i int64) ([]byte, error) {
	end := i + 1
	if i == v.next || v.kept(i-1) != nil {
		for v.run = min(2*v.run+1, longestRun); end < min(i+v.run, v.blocks()) && v.kept(end) == nil; {
			end++
		}
		v.next = end
	}
	data := make([]byte, min(end*blockBytes, v.object.Size)-i*blockBytes)
	if err := v.gate.bucket.ReadAt(v.ctx, v.object.Key, data, i*blockBytes); err != nil {
		return nil, err
	}
	for block := range slices.Chunk(data, blockBytes) {
		v.gate.blocks.put(blockName{v.digest, v.object.Key, i}, block)
		i++
	}
	return data[:min(blockBytes, len(data))], nil
}

// Close finishes the list of a new blob.
func (v *View) Close() error {
	v.mu.Lock()
	defer v.mu.Unlock()
	for v.cutter != nil && v.cut < v.blocks() {
		if _, err := v.block(v.cut); err != nil {
			return err
		}
	}
	if v.cutter != nil && blob.Digest(v.hash.Sum(nil)) == v.digest {
		v.gate.store.KeepList(v.digest, v.cutter.List())
	}
	return nil
}

// Suspect drops what views have read of a blob, since it may have been garbled on the way.
func (g *Gate) Suspect(d blob.Digest) {
	g.blocks.mu.Lock()
	defer g.blocks.mu.Unlock()
	ofBlob := func(name blockName, _ []byte) bool { return name.digest == d }
	maps.DeleteFunc(g.blocks.fresh, ofBlob)
	maps.DeleteFunc(g.blocks.stale, ofBlob)
}

// blocks are what all views have read lately. One that is not used again is dropped after two turns.
type blocks struct {
	mu           sync.Mutex
	fresh, stale map[blockName][]byte
	turnedAt     time.Time
}

type blockName struct {
	digest blob.Digest
	key    string // a rotten object and the one that replaces it share no blocks
	number int64
}

const blocksPerTurn, longestTurn = 128 << 20 / blockBytes, 2 * time.Minute

func (b *blocks) get(name blockName) []byte {
	b.mu.Lock()
	fresh, stale := b.fresh[name], b.stale[name]
	b.mu.Unlock()
	if fresh != nil || stale == nil {
		return fresh
	}
	b.put(name, bytes.Clone(stale)) // or it would keep all of its run in memory
	return stale
}

func (b *blocks) put(name blockName, block []byte) {
	b.turnIfDue()
	b.mu.Lock()
	defer b.mu.Unlock()
	b.fresh[name] = block
}

// follow gives the blocks of an object to its copy, which has the same bytes, and which views will read from now on.
func (b *blocks) follow(from, to string) {
	b.mu.Lock()
	defer b.mu.Unlock()
	for _, kept := range []map[blockName][]byte{b.fresh, b.stale} {
		for name, block := range kept {
			if name.key == from {
				delete(kept, name)
				name.key = to
				kept[name] = block
			}
		}
	}
}

func (b *blocks) turnIfDue() {
	b.mu.Lock()
	defer b.mu.Unlock()
	if len(b.fresh) >= blocksPerTurn || time.Since(b.turnedAt) > longestTurn {
		b.fresh, b.stale, b.turnedAt = map[blockName][]byte{}, b.fresh, time.Now()
	}
}
