package trace

import (
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"iter"
	"maps"
	"math"
	"slices"

	"github.com/zeebo/xxh3"

	"github.com/twinstep/twinstep/internal/protocol/chunk"
	"github.com/twinstep/twinstep/internal/protocol/chunk/pack"
	"github.com/twinstep/twinstep/internal/protocol/program"
)

// A chunkFile lets one [File] hold both a trace and the chunks that its checkpoints
// name. To the rest of this package it is an ordinary trace file, and to the
// program it is a [chunk.Store].
//
// Underneath it is a series of frames, so every chunk comes before the checkpoint
// that needs it, and cutting the file back leaves the two in step. A frame is:
//
//	the number of its chunks (4 bytes), of its bytes of trace (4), and of its shelf (4)
//	each chunk's digest, size (4) and, on shelf 0, its checksum (8)
//	the bytes of trace
//	a CRC-32 of all that
//	those of its chunks that did not take the place of an older one
//
// Shelf 0 has the chunks of the job's files, which stay until the file is deleted. Each other
// shelf has the rest of one checkpoint, and the next checkpoint on that shelf is written over it.
// A crash can leave any mix of the two, so a checkpoint is used only once all its chunks have been checked.
//
// A chunk of a file is checked by its checksum, at a tenth of the cost of its digest. That shows any damage. But a hostile program could
// write two chunks with one checksum, and a crash could leave the one in the place of the other. So a run that resumes checks the digests.
type chunkFile struct {
	MemoryFile // the trace, which is small, since the states are only digests

	under                File
	chunkBytes, maxBytes int64 // on that file, not counting the frames themselves
	frames               []frame
	shelves              [1 + MaxCheckpoints]shelf

	// For the next frame.
	filling      int // its shelf
	pending      chunk.Map
	order        []chunk.Digest // in which they came, and so will be read
	pendingBytes int
}

// A frame says where one ends, in the trace and in the file underneath.
type frame struct{ traceEnd, end int64 }

// A shelf shares no place with another, so writing over one checkpoint harms no other.
type shelf struct {
	places map[chunk.Digest]chunkPlace
	// The offsets of all the places that it has ever had, and of those that are now unused, by their size.
	all, unused map[int64][]int64
	sizeBytes   int64 // of all of them
	// stateAt is where its checkpoint's state is in the trace, or 0 until its last frame.
	stateAt int64
}

type chunkPlace struct {
	offset, size int64
	checksum     uint64
}

const (
	filesShelf = 0

	frameHeadBytes  = 12
	frameEntryBytes = len(chunk.Digest{}) + 4 + 8
	// Chunks wait in memory until they make a frame of this size.
	maxPendingBytes = 8 << 20
	maxFrameChunks  = 1 << 12
)

// openChunkFile reads the frames up to the first that is damaged. It reads the chunks
// of the job's files only if it is to check them.
func openChunkFile(g Layout, under File, check bool) *chunkFile {
	f := &chunkFile{under: under, maxBytes: g.maxKeptBytes(MaxCheckpoints)}
	f.readFrames(check, under.Size())
	return f
}

// readFrames forgets all frames, and reads those that begin before an offset.
func (f *chunkFile) readFrames(check bool, before int64) {
	*f = chunkFile{under: f.under, maxBytes: f.maxBytes, pending: chunk.Map{}}
	for i := range f.shelves {
		f.shelves[i] = shelf{places: map[chunk.Digest]chunkPlace{}, all: map[int64][]int64{}}
	}
	for f.last().end < before && f.readFrame(check) {
	}
}

func (f *chunkFile) last() frame {
	if len(f.frames) == 0 {
		return frame{}
	}
	return f.frames[len(f.frames)-1]
}

// read returns nil unless it can read all the bytes.
func (f *chunkFile) read(offset, size int64) []byte {
	if size > f.under.Size()-offset {
		return nil
	}
	data := make([]byte, size)
	if n, _ := f.under.ReadAt(data, offset); n < len(data) {
		return nil
	}
	return data
}

// readChunk returns nil unless the place has that chunk.
func (f *chunkFile) readChunk(d chunk.Digest, p chunkPlace) []byte {
	if data := f.read(p.offset, p.size); chunk.Sum(data) == d {
		return data
	}
	return nil
}

func (f *chunkFile) readFrame(check bool) bool {
	at := f.last().end
	head := f.read(at, frameHeadBytes)
	if head == nil {
		return false
	}
	number := func(i int) int64 { return int64(binary.LittleEndian.Uint32(head[4*i:])) }
	count, traceBytes, shelf := number(0), number(1), number(2)
	if count > maxFrameChunks || traceBytes > MaxStatementBytes || shelf > MaxCheckpoints {
		return false
	}
	size := frameHeadBytes + count*int64(frameEntryBytes) + traceBytes
	whole := f.read(at, size+crc32.Size)
	if whole == nil || crc32.ChecksumIEEE(whole[:size]) != binary.LittleEndian.Uint32(whole[size:]) {
		return false
	}
	list := whole[frameHeadBytes : size-traceBytes]
	if check && shelf == filesShelf {
		at := at + int64(len(whole))
		for d, p := range entriesOf(list) {
			if p.offset, at = at, at+p.size; p.size > chunk.MaxBytes || f.readChunk(d, p) == nil {
				return false
			}
		}
	}
	f.addFrame(int(shelf), list, whole[size-traceBytes:size])
	return true
}

// entriesOf yields the chunks in a frame's list. Their places have no offsets yet.
func entriesOf(list []byte) iter.Seq2[chunk.Digest, chunkPlace] {
	return func(yield func(chunk.Digest, chunkPlace) bool) {
		for entry := range slices.Chunk(list, frameEntryBytes) {
			rest := entry[len(chunk.Digest{}):]
			if !yield(chunk.Digest(entry), chunkPlace{size: int64(binary.LittleEndian.Uint32(rest)), checksum: binary.LittleEndian.Uint64(rest[4:])}) {
				return
			}
		}
	}
}

// addFrame gives each chunk of the next frame its place. A reader finds the
// same places as the writer did, since they follow from the frames so far.
func (f *chunkFile) addFrame(onShelf int, list, trace []byte) {
	s := &f.shelves[onShelf]
	s.reopen()
	end := f.last().end + int64(frameHeadBytes+len(list)+len(trace)+crc32.Size)
	for d, p := range entriesOf(list) {
		size := p.size
		if unused := s.unused[size]; len(unused) > 0 {
			s.places[d], s.unused[size] = chunkPlace{offset: unused[0], size: size}, unused[1:]
			continue
		}
		s.places[d] = chunkPlace{end, size, p.checksum}
		if onShelf != filesShelf {
			s.all[size] = append(s.all[size], end)
		}
		end, s.sizeBytes, f.chunkBytes = end+size, s.sizeBytes+size, f.chunkBytes+size
	}
	f.MemoryFile.Write(trace)
	f.frames = append(f.frames, frame{f.Size(), end})
	if onShelf != filesShelf && len(trace) > 0 {
		s.stateAt = f.Size()
	}
}

// reopen gives up the shelf's checkpoint, if it has a whole one.
func (s *shelf) reopen() {
	if s.stateAt != 0 {
		clear(s.places)
		s.unused, s.stateAt = maps.Clone(s.all), 0
	}
}

// beginCheckpoint has the chunks that come before the next write put on one of the first n shelves.
// If they are all in use, it gives up the checkpoint whose neighbours are nearest to each other. So
// those that stay are spread over the whole run, for disputes. The newest goes only if it is the only
// one, since a crash now would need it.
func (f *chunkFile) beginCheckpoint(n int) error {
	if len(f.pending) > 0 {
		if _, err := f.Write(nil); err != nil {
			return err
		}
	}
	var oldestFirst []int
	for i := range n {
		oldestFirst = append(oldestFirst, 1+i)
	}
	slices.SortStableFunc(oldestFirst, func(i, j int) int { return cmp.Compare(f.shelves[i].stateAt, f.shelves[j].stateAt) })
	f.filling = oldestFirst[0]
	if f.shelves[f.filling].stateAt != 0 {
		before, leastGap := int64(0), f.Size()
		for i, shelf := range oldestFirst[:n-1] {
			if gap := f.shelves[oldestFirst[i+1]].stateAt - before; gap < leastGap {
				f.filling, leastGap = shelf, gap
			}
			before = f.shelves[shelf].stateAt
		}
	}
	f.shelves[f.filling].reopen()
	return nil
}

// holds reports whether the state at this offset of the trace is a checkpoint, all of whose chunks are sound.
func (f *chunkFile) holds(stateAt int64) bool {
	i := slices.IndexFunc(f.shelves[:], func(s shelf) bool { return s.stateAt == stateAt })
	if i < 0 {
		return false
	}
	for d, place := range f.shelves[i].places {
		if f.readChunk(d, place) == nil {
			return false
		}
	}
	return true
}

// Write adds a frame, with the chunks that have been put since the last. Any bytes of trace end a checkpoint.
func (f *chunkFile) Write(p []byte) (int, error) {
	var head, list []byte
	for _, n := range []int{len(f.pending), len(p), f.filling} {
		head = binary.LittleEndian.AppendUint32(head, uint32(n))
	}
	for _, d := range f.order {
		var checksum uint64
		if f.filling == filesShelf {
			checksum = xxh3.Hash(f.pending[d])
		}
		list = binary.LittleEndian.AppendUint32(append(list, d[:]...), uint32(len(f.pending[d])))
		list = binary.LittleEndian.AppendUint64(list, checksum)
	}
	whole := slices.Concat(head, list, p)
	_, err := f.under.Write(binary.LittleEndian.AppendUint32(whole, crc32.ChecksumIEEE(whole)))
	f.addFrame(f.filling, list, p)
	for _, d := range f.order {
		switch offset := f.shelves[f.filling].places[d].offset; {
		case err != nil:
		case offset < f.under.Size():
			_, err = f.under.WriteAt(f.pending[d], offset)
		default:
			_, err = f.under.Write(f.pending[d])
		}
	}
	if err != nil {
		return 0, err
	}
	if len(p) > 0 {
		f.filling = filesShelf
	}
	clear(f.pending)
	f.order, f.pendingBytes = f.order[:0], 0
	return len(p), nil
}

// Truncate can cut only where a write ended.
func (f *chunkFile) Truncate(size int64) error {
	for len(f.frames) > 0 && (size == 0 || f.last().traceEnd > size) {
		f.frames = f.frames[:len(f.frames)-1]
	}
	last := f.last()
	if f.readFrames(false, last.end); f.last() != last || last.traceEnd != size {
		return errors.New("no frame of the trace file ends at its checkpoint")
	}
	return f.under.Truncate(last.end)
}

// Put implements [chunk.Store].
func (f *chunkFile) Put(d chunk.Digest, data []byte) error { return f.putWithin(f.maxBytes, d, data) }

func (f *chunkFile) putWithin(maxBytes int64, d chunk.Digest, data []byte) error {
	_, amongFiles := f.shelves[filesShelf].places[d]
	_, onShelf := f.shelves[f.filling].places[d]
	if _, isPending := f.pending[d]; amongFiles || onShelf || isPending {
		return nil
	}
	if f.pendingBytes += len(data); f.filling == filesShelf && f.chunkBytes+int64(f.pendingBytes) > maxBytes {
		return fmt.Errorf("%w: %w: their old contents fill %d MiB; raise --disk-mib", ErrProgram, pack.ErrFull, maxBytes>>20)
	}
	f.pending.Put(d, data)
	if f.order = append(f.order, d); f.pendingBytes < maxPendingBytes && len(f.pending) < maxFrameChunks {
		return nil
	}
	if _, err := f.Write(nil); err != nil {
		return fmt.Errorf("%w: writing the trace file: %w", program.ErrUnfit, err)
	}
	return nil
}

// Get implements [chunk.Source].
func (f *chunkFile) Get(d chunk.Digest) ([]byte, error) {
	if place, ok := f.shelves[filesShelf].places[d]; ok {
		if data := f.read(place.offset, place.size); data != nil && xxh3.Hash(data) == place.checksum {
			return data, nil
		}
	}
	for i := filesShelf + 1; i < len(f.shelves); i++ {
		if place, ok := f.shelves[i].places[d]; ok {
			if data := f.readChunk(d, place); data != nil {
				return data, nil
			}
		}
	}
	return f.pending.Get(d)
}

// beyondLimit is the store for a docket, which is ours and must not make the program fail. It has each file's tar header.
type beyondLimit struct{ *chunkFile }

func (s beyondLimit) Put(d chunk.Digest, data []byte) error {
	return s.putWithin(math.MaxInt64, d, data)
}

// beside is a store for a replay, which need not keep the files that the trace file has already.
type beside struct {
	chunk.Store
	file *chunkFile
}

func (s beside) Put(d chunk.Digest, data []byte) error {
	if _, ok := s.file.shelves[filesShelf].places[d]; ok {
		return nil
	}
	return s.Store.Put(d, data)
}
