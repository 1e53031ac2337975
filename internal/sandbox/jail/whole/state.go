package whole

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"fmt"
	"io"
	"slices"

	"github.com/zeebo/xxh3"

	"github.com/twinstep/twinstep/internal/protocol/chunk"
	"github.com/twinstep/twinstep/internal/protocol/chunk/folder"
	"github.com/twinstep/twinstep/internal/sandbox/jail"
	"github.com/twinstep/twinstep/internal/sandbox/jail/image"
	"github.com/twinstep/twinstep/internal/sandbox/jail/kernel"
)

// A state is a [chunk.Ref] to this record:
//
//	the header
//	the folder's state
//	the length of the kernel's tables, in 4 bytes, and the tables
//	for each address space, in the kernel's order: a [spaceHeader], and then
//		for each piece of memory that is not all zeros, its address and its digest
//	the digest of each part of a message that waits between two ranks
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
	Steps    uint64
	Exited   bool
	Progress progress
}

func (m *instance) header() header {
	return header{m.Steps, m.Exited, m.progress}
}

func (m *instance) setHeader(h header) {
	m.Steps, m.Exited, m.progress = h.Steps, h.Exited, h.Progress
}

type spaceHeader struct {
	Registers registers
	Gait      gait
	Pieces    uint32
}

// settle follows a step. It fails a job whose state [instance.Restore] would refuse, since an honest worker could not defend that.
func (m *instance) settle() error {
	var size uint64
	var err error
	isAlone := len(m.lanes) == 1 && len(m.lane.processes) == 1
	m.onEachProcess(func(p *process) {
		if p.lane.err = cmp.Or(p.lane.err, p.settle()); !isAlone {
			p.stateBytes()
		}
	})
	for p := range m.processes {
		if err = cmp.Or(err, p.lane.takeError()); !isAlone {
			size += p.stateBytes()
		}
	}
	if size > m.maxStateBytes() {
		return &jail.Failure{Reason: fmt.Sprintf("it needs more than its %d MiB of memory, in all of its processes; raise --memory-mib", m.image.MemoryBytes>>20)}
	}
	return cmp.Or(m.kernel.CheckTables(), err)
}

// maxStateBytes bounds the pieces of all processes. It is more than their memory, since a piece is more than a page.
func (m *instance) maxStateBytes() uint64 { return m.image.MemoryBytes * 5 / 4 }

// record lays a state out, given the bytes that stand for its files and for a part of a message, and the entries of each process.
func (m *instance) record(files []byte, digest func([]byte) []byte, entries func(*process) []byte) []byte {
	tables := m.kernel.Save()
	record, _ := binary.Append(nil, binary.LittleEndian, m.header())
	record = append(record, files...)
	record = append(binary.LittleEndian.AppendUint32(record, uint32(len(tables))), tables...)
	for memory := range m.kernel.Memories {
		p := memory.(*process)
		pieces := entries(p)
		record, _ = binary.Append(record, binary.LittleEndian, spaceHeader{p.saved, p.gait, uint32(len(pieces) / entryBytes)})
		record = append(record, pieces...)
	}
	for part := range m.kernel.Messages {
		record = append(record, digest(part)...)
	}
	return record
}

func (p *process) entries(digest func(piece []byte) []byte) (entries []byte) {
	for addr, piece := range p.pieces() {
		entries = append(binary.LittleEndian.AppendUint64(entries, addr), digest(piece)...)
	}
	return entries
}

func (m *instance) Fingerprint() uint64 {
	encode := func(n uint64) []byte { return binary.LittleEndian.AppendUint64(nil, n) }
	fingerprint := func(piece []byte) []byte { return encode(xxh3.Hash(piece)) }
	m.onEachProcess(func(p *process) {
		if p.known.fingerprints == nil || p == p.lane.running {
			p.known.fingerprints = p.entries(fingerprint)
		}
	})
	return xxh3.Hash(m.record(encode(m.job.Files.Fingerprint()), fingerprint, func(p *process) []byte { return p.known.fingerprints }))
}

func (m *instance) Save(keep bool) ([]byte, error) {
	files, err := m.job.Files.Save(keep)
	if err != nil {
		return nil, err
	}
	digest := func(piece []byte) []byte {
		digest := chunk.Sum(piece)
		if keep && err == nil {
			err = m.job.Chunks.Put(digest, piece)
		}
		return digest[:]
	}
	m.onEachProcess(func(p *process) {
		if !keep && (p.known.digests == nil || p == p.lane.running) {
			p.known.digests = p.entries(digest)
		}
	})
	record := m.record(files, digest, func(p *process) []byte {
		if keep { // only this goroutine may use the store
			p.known.digests = p.entries(digest)
		}
		return p.known.digests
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

// SavedBytes counts afresh. [process.stateBytes] keeps its sum for the limit on memory, which must not depend on when this is asked.
func (m *instance) SavedBytes() (size uint64) {
	for p := range m.processes {
		for _, piece := range p.pieces() {
			size += uint64(len(piece))
		}
	}
	return size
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
	maxPieces := m.maxStateBytes() / image.PageBytes
	record, err := chunk.LoadBytes(m.job.Chunks, ref, uint64(fixedBytes+kernel.MaxSavedBytes+kernel.MaxProcesses*binary.Size(spaceHeader{}))+(maxPieces+kernel.MaxFragments)*uint64(entryBytes))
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
	if err := m.kernel.Restore(tables); err == kernel.ErrUnsound {
		return errMalformed
	} else if err != nil {
		return err
	}
	for _, p := range slices.Collect(m.processes) {
		if !slices.Contains(slices.Collect(m.kernel.Memories), kernel.Memory(p)) { // a call that failed has left it
			m.End(p)
		}
	}
	m.follow()
	left := m.maxStateBytes()
	for memory := range m.kernel.Memories {
		if err := memory.(*process).restore(in, m.job.Chunks, &left); err != nil {
			return err
		}
	}
	for part := range m.kernel.Messages {
		var digest chunk.Digest
		if n, _ := in.Read(digest[:]); n < len(digest) {
			return errMalformed
		} else if err := readChunk(part, m.job.Chunks, digest); err != nil {
			return err
		}
	}
	if in.Len() > 0 {
		return errMalformed
	}
	m.remember(ref)
	return nil
}

// restore takes its registers and its memory from a record, and their size from what is left.
func (p *process) restore(record *bytes.Buffer, chunks chunk.Store, left *uint64) error {
	var h spaceHeader
	if binary.Read(record, binary.LittleEndian, &h) != nil || !h.Registers.Regs.AreSound() || uint64(h.Pieces) > uint64(record.Len()/entryBytes) {
		return errMalformed
	}
	p.Regs, p.saved, p.gait = h.Registers.Regs, h.Registers, h.Gait
	p.clearMemory()
	in := bytes.NewBuffer(record.Next(int(h.Pieces) * entryBytes))
	for end := uint64(0); in.Len() > 0; {
		addr, digest := binary.LittleEndian.Uint64(in.Next(8)), chunk.Digest(in.Next(entryBytes-8))
		span := p.pieceAt(addr)
		if span.Size == 0 || span.Addr != addr || addr < end || span.Size > *left {
			return errMalformed
		}
		piece, _ := p.Memory(span.Addr, span.Size)
		if err := readChunk(piece, chunks, digest); err != nil {
			return err
		}
		end, *left = span.End(), *left-span.Size
	}
	return nil
}

// readChunk requires that it fills the room.
func readChunk(room []byte, chunks chunk.Store, digest chunk.Digest) error {
	data, err := chunks.Get(digest)
	if copy(room, data); err == nil && len(data) != len(room) {
		return errMalformed
	}
	return err
}
