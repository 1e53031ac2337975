package kernel

import (
	"bytes"
	"slices"

	"github.com/twinstep/twinstep/internal/sandbox/jail/image"
)

// Each process has its own copy of memory that it shares. Only one process runs at a time, and its copy is written over the
// others before any of those is used. So the copies of all that wait are equal, and a program sees one memory.

// A place is a word of memory, by a name that all processes have for it: an object and an offset, or else an address space and an address.
type place struct {
	mm             *addressSpace
	object, offset uint64
}

func (mm *addressSpace) placeOf(addr uint64) place {
	for _, m := range mm.Shared {
		if !m.Private && m.Holds(addr, 1) {
			return place{object: m.Object, offset: m.Offset + addr - m.Addr}
		}
	}
	return place{mm: mm, offset: addr}
}

// shareAnonymous comes before a fork. It makes an object of each piece of shared memory that has no file.
func (mm *addressSpace) shareAnonymous() error {
	spans := mm.Kept
	for _, m := range mm.Shared {
		spans = without(spans, m.Span)
	}
	for _, s := range spans {
		mm.fs.Made++
		if err := mm.share(mapping{Span: s, Object: 2 * mm.fs.Made, FileBytes: s.Size, MayWrite: true, Opened: closed}); err != nil {
			return err
		}
	}
	return nil
}

// publish brings all copies up to date with those of the running process, in every lane.
func (fs *fileSystem) publish() {
	for p := range fs.processes {
		if p == p.lane.processes[0] {
			p.lane.clock.mm.publish()
		}
	}
}

// meets reports whether a write to one of two mappings could show in the other.
func (m mapping) meets(other mapping) bool {
	return (m.MayWrite || other.MayWrite) && other.Object == m.Object && other.Offset < m.Offset+m.Size && m.Offset < other.Offset+other.Size
}

// isWrittenThrough reports whether any process could change what a mapping holds, with no system call.
func (mm *addressSpace) isWrittenThrough(m mapping) bool {
	for p := range mm.fs.processes {
		if slices.ContainsFunc(p.mm.Shared, m.meets) {
			return true
		}
	}
	return false
}

// share refuses a mapping through which two lanes would share memory. They run at the same time, so no copying could make that look like one.
func (p *Process) share(m mapping) error {
	if p.job.hasProcess(func(other *Process) bool {
		return other.lane != p.lane && slices.ContainsFunc(other.mm.Shared, m.meets)
	}) {
		return sharesWithRank()
	}
	return p.mm.share(m)
}

// publish returns how many bytes it has compared.
func (mm *addressSpace) publish() (compared uint64) { return mm.publishPart(mm.image.Heap) }

func (mm *addressSpace) publishPart(part image.Span) (compared uint64) {
	if !slices.ContainsFunc(mm.Shared, func(m mapping) bool { return m.MayWrite }) {
		return 0
	}
	for p := range mm.fs.processes {
		compared += mm.publishTo(p.mm, part)
	}
	return compared
}

// publishTo counts each pair of mappings that it looks at as some bytes.
func (mm *addressSpace) publishTo(other *addressSpace, part image.Span) (compared uint64) {
	const pairBytes = 32
	for _, m := range mm.Shared {
		if m = m.part(part.Addr, part.End()); !m.MayWrite || m.Size == 0 || other == mm {
			continue
		}
		for _, theirs := range other.Shared {
			from, to := max(m.Offset, theirs.Offset), min(m.Offset+m.Size, theirs.Offset+theirs.Size)
			if compared += pairBytes; theirs.Object != m.Object || theirs.Private || from >= to {
				continue
			}
			source, _ := mm.memory.Memory(m.Addr+from-m.Offset, to-from)
			target, _ := other.memory.Memory(theirs.Addr+from-theirs.Offset, to-from)
			for page := range slices.Chunk(source, image.PageBytes) {
				if !bytes.Equal(page, target[:len(page)]) {
					copy(target, page)
				}
				target = target[len(page):]
			}
			compared += to - from
		}
	}
	return compared
}

// storeForPrivate lets the private mappings of other processes see what this one has written through shared ones.
func (p *Process) storeForPrivate() error {
	for _, m := range p.mm.Shared {
		if m.MayWrite && p.mm.othersMapPrivately(m) {
			p.lane.charge(m.Size)
			if err := p.mm.store(m); err != nil {
				return tooLate(err)
			}
		}
	}
	return nil
}

func (mm *addressSpace) othersMapPrivately(m mapping) bool {
	for p := range mm.fs.processes {
		if p.mm != mm && slices.ContainsFunc(p.mm.Shared, func(theirs mapping) bool { return theirs.Private && theirs.Object == m.Object }) {
			return true
		}
	}
	return false
}
