package whole

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"io"

	"github.com/zeebo/xxh3"

	"github.com/twinstep/twinstep/internal/protocol/chunk"
	"github.com/twinstep/twinstep/internal/protocol/chunk/folder"
	"github.com/twinstep/twinstep/internal/sandbox/jail/kernel"
)

// A state is a [chunk.Ref] to this record:
//
//	the header
//	the folder's state
//	the length of the kernel's tables, in 4 bytes, and the tables
//	for each piece of memory that is not all zeros, its address and its digest
//
// A piece is the part of a writable segment that lies between two multiples of
// pieceBytes. So the record depends on what memory holds, and not on which pages
// the host's kernel happens to have allocated.
const (
	pieceBytes = chunk.MaxBytes
	entryBytes = 8 + len(chunk.Digest{})
)

var (
	zeros        [pieceBytes]byte
	errMalformed = fmt.Errorf("%w: it is not the state of this executable", chunk.ErrMalformed)
)

// The header is the part of a state that has a fixed size. Its fields are stored in this order, without their names.
type header struct {
	Steps     uint64
	Exited    bool
	Registers registers
	Progress  progress
}

func (m *instance) header() header {
	return header{m.Steps, m.Exited, m.lane.running.saved, m.lane.progress}
}

func (m *instance) setHeader(h header) {
	m.Steps, m.Exited, m.lane.running.saved, m.lane.progress = h.Steps, h.Exited, h.Registers, h.Progress
}

// record lays a state out, given the bytes that stand for its files and its pieces.
func (m *instance) record(files []byte, digest func(piece []byte) []byte) []byte {
	tables := m.kernel.Save()
	record, _ := binary.Append(nil, binary.LittleEndian, m.header())
	record = append(record, files...)
	record = append(binary.LittleEndian.AppendUint32(record, uint32(len(tables))), tables...)
	for addr, piece := range m.lane.running.pieces() {
		record = append(binary.LittleEndian.AppendUint64(record, addr), digest(piece)...)
	}
	return record
}

func (m *instance) Fingerprint() uint64 {
	var scratch [8]byte
	encode := func(n uint64) []byte { return binary.LittleEndian.AppendUint64(scratch[:0], n) }
	return xxh3.Hash(m.record(encode(m.job.Files.Fingerprint()), func(piece []byte) []byte { return encode(xxh3.Hash(piece)) }))
}

func (m *instance) Save(keep bool) ([]byte, error) {
	files, err := m.job.Files.Save(keep)
	if err != nil {
		return nil, err
	}
	record := m.record(files, func(piece []byte) []byte {
		digest := chunk.Sum(piece)
		if keep && err == nil {
			err = m.job.Chunks.Put(digest, piece)
		}
		return digest[:]
	})
	if err != nil {
		return nil, err
	}
	ref, err := chunk.SaveBytes(m.job.Chunks, record, keep)
	if keep && err == nil {
		m.remember(ref)
	} else if err == nil {
		m.named = named{m.Steps, ref.Append(nil)}
	}
	return ref.Append(nil), err
}

// Restore lets a state hold any code and data at all, since the jail is what confines
// those. It checks only what the parent relies on.
func (m *instance) Restore(from io.Reader) error {
	state := make([]byte, chunk.RefBytes)
	if _, err := io.ReadFull(from, state); err != nil {
		return err
	}
	ref, err := chunk.ParseRef(state)
	if err != nil {
		return err
	}
	fixedBytes := binary.Size(header{}) + folder.StateBytes + 4
	maxPieces := m.image.MemoryBytes/pieceBytes + 2*uint64(len(m.image.Writable))
	record, err := chunk.LoadBytes(m.job.Chunks, ref, uint64(fixedBytes+kernel.MaxSavedBytes)+maxPieces*uint64(entryBytes))
	if err != nil {
		return err
	}
	if len(record) < fixedBytes {
		return errMalformed
	}
	in := bytes.NewBuffer(record)
	var h header
	binary.Read(in, binary.LittleEndian, &h)
	m.setHeader(h)
	if err := m.job.Files.Restore(in.Next(folder.StateBytes)); err != nil {
		return err
	}
	tables := in.Next(int(binary.LittleEndian.Uint32(in.Next(4)) & (1<<31 - 1)))
	// Linux would refuse a base beyond the process's addresses, and that would pass for the machine's trouble.
	if m.kernel.Restore(tables) != nil || in.Len()%entryBytes != 0 || max(h.Registers.Regs.Fs_base, h.Registers.Regs.Gs_base) > m.image.Stack.End() {
		return errMalformed
	}
	if err := m.lane.running.restorePieces(in, m.job.Chunks); err != nil {
		return err
	}
	m.remember(ref)
	return nil
}

// restorePieces fills its memory from the entries of a record.
func (p *process) restorePieces(in *bytes.Buffer, chunks chunk.Store) error {
	p.clearMemory()
	for end := uint64(0); in.Len() > 0; {
		addr, digest := binary.LittleEndian.Uint64(in.Next(8)), chunk.Digest(in.Next(entryBytes-8))
		span := p.pieceAt(addr)
		if span.Size == 0 || span.Addr != addr || addr < end {
			return errMalformed
		}
		data, err := chunks.Get(digest)
		if err != nil {
			return err
		}
		if uint64(len(data)) != span.Size {
			return errMalformed
		}
		piece, _ := p.Memory(span.Addr, span.Size)
		copy(piece, data)
		end = span.End()
	}
	return nil
}
