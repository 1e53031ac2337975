package trace

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"maps"
	"slices"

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
//	the number of its chunks (4 bytes), and of its bytes of trace (4)
//	each chunk's digest and size (4)
//	the bytes of trace
//	the chunks
type chunkFile struct {
	MemoryFile // the trace, which is small, since the states are only digests

	under    File
	maxBytes int64 // of that, not counting the trace
	frames   []frame
	places   map[chunk.Digest]chunkPlace

	pending      chunk.Map // for the next frame
	pendingBytes int
}

// A frame says where one ends, in the trace and in the file underneath.
type frame struct{ traceEnd, end int64 }

type chunkPlace struct{ offset, size int64 }

const (
	frameHeadBytes  = 8
	frameEntryBytes = len(chunk.Digest{}) + 4
	// Chunks wait in memory until they make a frame of this size.
	maxPendingBytes = 8 << 20
	maxFrameChunks  = 1 << 12
)

// openChunkFile reads the frames up to the first that is damaged. It reads their
// chunks only if it is to check them.
func openChunkFile(g Layout, under File, check bool) *chunkFile {
	f := &chunkFile{under: under, maxBytes: g.maxKeptBytes(MaxCheckpoints), places: map[chunk.Digest]chunkPlace{}, pending: chunk.Map{}}
	for f.readFrame(check) {
	}
	return f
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

func (f *chunkFile) readFrame(check bool) bool {
	at := f.last().end
	head := f.read(at, frameHeadBytes)
	if head == nil {
		return false
	}
	count, traceBytes := int64(binary.LittleEndian.Uint32(head)), int64(binary.LittleEndian.Uint32(head[4:]))
	listBytes := count * int64(frameEntryBytes)
	if count+traceBytes == 0 || count > maxFrameChunks || traceBytes > MaxStatementBytes {
		return false
	}
	body := f.read(at+frameHeadBytes, listBytes+traceBytes)
	if body == nil {
		return false
	}
	at += frameHeadBytes + listBytes + traceBytes
	places, chunkBytes := map[chunk.Digest]chunkPlace{}, int64(0)
	for entry := range slices.Chunk(body[:listBytes], frameEntryBytes) {
		d, size := chunk.Digest(entry), int64(binary.LittleEndian.Uint32(entry[len(chunk.Digest{}):]))
		if size > min(chunk.MaxBytes, f.under.Size()-at-chunkBytes) || check && chunk.Sum(f.read(at+chunkBytes, size)) != d {
			return false
		}
		places[d] = chunkPlace{at + chunkBytes, size}
		chunkBytes += size
	}
	maps.Copy(f.places, places)
	f.MemoryFile.Write(body[listBytes:])
	f.frames = append(f.frames, frame{f.Size(), at + chunkBytes})
	return true
}

// Write adds a frame, with the chunks that have been put since the last.
func (f *chunkFile) Write(p []byte) (int, error) {
	head := binary.LittleEndian.AppendUint32(nil, uint32(len(f.pending)))
	head = binary.LittleEndian.AppendUint32(head, uint32(len(p)))
	digests := slices.SortedFunc(maps.Keys(f.pending), func(a, b chunk.Digest) int { return bytes.Compare(a[:], b[:]) })
	for _, d := range digests {
		head = binary.LittleEndian.AppendUint32(append(head, d[:]...), uint32(len(f.pending[d])))
	}
	if _, err := f.under.Write(append(head, p...)); err != nil {
		return 0, err
	}
	for _, d := range digests {
		f.places[d] = chunkPlace{f.under.Size(), int64(len(f.pending[d]))}
		if _, err := f.under.Write(f.pending[d]); err != nil {
			return 0, err
		}
	}
	clear(f.pending)
	f.pendingBytes = 0
	f.MemoryFile.Write(p)
	f.frames = append(f.frames, frame{f.Size(), f.under.Size()})
	return len(p), nil
}

// Truncate can cut only where a write ended.
func (f *chunkFile) Truncate(size int64) error {
	for len(f.frames) > 0 && (size == 0 || f.last().traceEnd > size) {
		f.frames = f.frames[:len(f.frames)-1]
	}
	if f.last().traceEnd != size {
		return errors.New("no frame of the trace file ends at its checkpoint")
	}
	maps.DeleteFunc(f.places, func(_ chunk.Digest, p chunkPlace) bool { return p.offset+p.size > f.last().end })
	f.MemoryFile.Truncate(size)
	return f.under.Truncate(f.last().end)
}

// Put implements [chunk.Store].
func (f *chunkFile) Put(d chunk.Digest, data []byte) error {
	if _, ok := f.places[d]; ok || f.pending[d] != nil {
		return nil
	}
	if f.pendingBytes += len(data); f.under.Size()-f.Size()+int64(f.pendingBytes) > f.maxBytes {
		return fmt.Errorf("%w: %w: their old contents fill %d MiB; raise --disk-mib", ErrProgram, pack.ErrFull, f.maxBytes>>20)
	}
	f.pending.Put(d, data)
	if f.pendingBytes < maxPendingBytes && len(f.pending) < maxFrameChunks {
		return nil
	}
	if _, err := f.Write(nil); err != nil {
		return fmt.Errorf("%w: writing the trace file: %w", program.ErrUnfit, err)
	}
	return nil
}

// Get implements [chunk.Source].
func (f *chunkFile) Get(d chunk.Digest) ([]byte, error) {
	if p, ok := f.places[d]; ok {
		if data := f.read(p.offset, p.size); chunk.Sum(data) == d {
			return data, nil
		}
	}
	return f.pending.Get(d)
}

// beside is a store for a replay, which need not keep what the trace file has already.
type beside struct {
	chunk.Store
	file *chunkFile
}

func (s beside) Put(d chunk.Digest, data []byte) error {
	if _, ok := s.file.places[d]; ok {
		return nil
	}
	return s.Store.Put(d, data)
}
