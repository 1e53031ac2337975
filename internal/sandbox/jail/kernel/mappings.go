package kernel

import (
	"bytes"
	"cmp"
	"slices"
	"sort"

	"github.com/twinstep/twinstep/internal/protocol/chunk/folder"
	"github.com/twinstep/twinstep/internal/sandbox/jail/image"
)

// A mapped file is a copy in the heap. With MAP_SHARED, the program must see no difference between the copy and
// the file. Apart from the copy itself, it can see the file only through a system call. So each call that reads
// a part of the file first stores that part of the copy, and one that changes a part then loads it into the
// copy. The copy is also stored when it is unmapped, and at the exit.
//
// A private mapping is never stored. In Linux each of its pages follows the file until the program writes to that page.
// The jail cannot see such a write, if it has left the page as it was. So when a file changes beneath a page that was
// ever writable, and is still as the file had it, the jail does not know what the page should hold. It closes the page,
// and the job fails by name only if it touches that again. See journal/private-mappings.md.

// A mapping is a part of a file that is mapped.
type mapping struct {
	image.Span
	Name []byte // empty once the file has been removed
	// Object is the file's inode, or a number of that kind for memory that has no file. See sharing.go.
	Object, Offset uint64
	// FileBytes is the file's size.
	FileBytes uint64
	// MayWrite says that what the program writes to it reaches the file.
	MayWrite bool
	Private  bool
	// Opened is the index of the open file that it was made from, or closed. That keeps its locks for as long as it is mapped.
	Opened int
}

// soundMappings requires them to be in order and apart, so that no call has more than the heap to copy.
func (mm *addressSpace) soundMappings() bool {
	heap := mm.image.Heap
	free := heap.Addr
	for _, m := range mm.Shared {
		if m.Addr < free || !heap.Holds(m.Addr, m.Size) || m.Offset > maxOffset-m.Size || m.FileBytes > maxOffset ||
			(m.Addr|m.Size)%image.PageBytes != 0 || len(m.Name) > maxPathBytes {
			return false
		}
		free = m.End()
	}
	return len(mm.Shared) <= maxDescriptors
}

// part returns what a mapping has of the addresses from and up to. It may be empty.
func (m mapping) part(from, to uint64) mapping {
	from = min(max(from, m.Addr), m.End())
	m.Offset += from - m.Addr
	m.Span = image.Span{Addr: from, Size: max(min(to, m.End()), from) - from}
	return m
}

// mappingsOf returns the mappings of some bytes of a file, cut to those bytes.
func (mm *addressSpace) mappingsOf(name string, offset, size uint64) (parts []mapping) {
	for _, m := range mm.Shared {
		addrOf := func(offset uint64) uint64 { return m.Addr + min(max(offset, m.Offset)-m.Offset, m.Size) }
		if part := m.part(addrOf(offset), addrOf(offset+size)); string(m.Name) == name && part.Size > 0 {
			parts = append(parts, part)
		}
	}
	return parts
}

// store writes to their files the pages that differ. As in Linux, what lies beyond a file's end is lost.
func (mm *addressSpace) store(mappings ...mapping) error {
	for _, m := range mappings {
		if !m.MayWrite || len(m.Name) == 0 {
			continue
		}
		view, _ := mm.memory.Memory(m.Addr, m.Size)
		old := make([]byte, image.PageBytes)
		for page := range slices.Chunk(view, image.PageBytes) {
			n, err := mm.fs.Files.ReadAt(string(m.Name), old[:len(page)], m.Offset)
			if err == folder.ErrNotExist || err == nil && n == 0 { // a removed file ends with its last descriptor
				break
			}
			if err == nil && !bytes.Equal(page[:n], old[:n]) {
				err = cmp.Or(mm.fs.showInPrivate(string(m.Name), page[:n], m.Offset), mm.fs.Files.WriteAt(string(m.Name), page[:n], m.Offset))
			}
			if m.Offset += image.PageBytes; err != nil {
				return err
			}
		}
	}
	return nil
}

// showInPrivate leaves alone the pages that differ from the file, since the program has written to those.
func (mm *addressSpace) showInPrivate(name string, data []byte, offset uint64) error {
	first := offset &^ (image.PageBytes - 1)
	for _, m := range mm.mappingsOf(name, first, image.RoundUp(offset+uint64(len(data)))-first) {
		for addr := m.Addr; m.Private && addr < m.End(); addr += image.PageBytes {
			page, old := m.part(addr, addr+image.PageBytes), make([]byte, image.PageBytes)
			view, _ := mm.memory.Memory(page.Addr, page.Size)
			if _, err := mm.fs.Files.ReadAt(name, old, page.Offset); err != nil {
				return err
			}
			from := max(offset, page.Offset)
			if !bytes.Equal(view, old) || from-offset >= uint64(len(data)) || from-page.Offset >= page.Size {
				continue
			}
			copy(old[from-page.Offset:], data[from-offset:])
			if page.Offset >= m.FileBytes || !overlaps(mm.WereWritable, page.Span) { // it cannot write beyond the file's end
				copy(view, old)
			} else if !bytes.Equal(view, old) && !mm.markUnknown(page.Span) {
				return failure(usedUnknownPage)
			}
		}
	}
	return nil
}

// markUnknown reports whether it had room for a page.
func (mm *addressSpace) markUnknown(page image.Span) bool {
	i := sort.Search(len(mm.Unknown), func(i int) bool { return mm.Unknown[i].End() >= page.Addr })
	switch {
	case overlaps(mm.Unknown[i:min(i+2, len(mm.Unknown))], page):
	case i < len(mm.Unknown) && mm.Unknown[i].End() == page.Addr:
		mm.Unknown[i].Size += page.Size
	case len(mm.Unknown) == maxForbidden:
		return false
	default:
		mm.Unknown = slices.Insert(mm.Unknown, i, page)
	}
	mm.forbidden = nil
	return true
}

const usedUnknownPage = "it used a writable private mapping after it had changed the file, and the jail cannot tell whether that should show the change: " +
	"map the file read-only or shared, or read it (for NumPy's memmap, use the mode r or r+ in place of c)"

// load shows in their mappings that these bytes of a file have changed. If they have been cut off, private pages go too.
func (mm *addressSpace) load(name string, offset, size uint64, cut bool) error {
	for i, m := range mm.Shared {
		if string(m.Name) != name {
			continue
		}
		fileBytes, err := mm.fs.size(&openFile{Kind: regular, Name: m.Name})
		if err != nil {
			return err
		} else if fileBytes != m.FileBytes {
			mm.Shared[i].FileBytes, mm.forbidden = fileBytes, nil
		}
	}
	for _, m := range mm.mappingsOf(name, offset, size) {
		if m.Private && !cut {
			continue
		}
		view, _ := mm.memory.Memory(m.Addr, m.Size)
		n, err := mm.fs.Files.ReadAt(name, view, m.Offset)
		if clear(view[n:]); err != nil {
			return err
		}
	}
	return nil
}

func (mm *addressSpace) share(m mapping) error {
	clashes := func(other mapping) bool {
		return !m.Private && !other.Private && m.meets(other)
	}
	if slices.ContainsFunc(mm.Shared, clashes) {
		return unanswered("mmap with MAP_SHARED, for a part of the file %.100q that it may write and has already mapped", m.Name)
	}
	mm.Shared = append(mm.Shared, m)
	slices.SortFunc(mm.Shared, func(a, b mapping) int { return cmp.Compare(a.Addr, b.Addr) })
	if !mm.soundMappings() {
		return unanswered("mmap with MAP_SHARED, outside its heap or for more than %d files at once", maxDescriptors)
	}
	return nil
}

// unshare ends the mappings in some memory.
func (mm *addressSpace) unshare(s image.Span) error {
	if slices.ContainsFunc(mm.Shared, func(m mapping) bool { return m.MayWrite && m.part(s.Addr, s.End()).Size > 0 }) {
		mm.publish()
	}
	var left []mapping
	mm.WereWritable, mm.Unknown = marked(mm.WereWritable, s, false), marked(mm.Unknown, s, false)
	for _, m := range mm.Shared {
		if err := mm.store(m.part(s.Addr, s.End())); err != nil {
			return err
		}
		left = append(left, m.part(0, s.Addr), m.part(s.End(), m.End()))
	}
	if mm.Shared = slices.DeleteFunc(left, func(m mapping) bool { return m.Size == 0 }); len(mm.Shared) > maxDescriptors {
		return unanswered("munmap, which leaves more than %d parts of files mapped", maxDescriptors)
	}
	return nil
}

// The file system tells every address space of what happens to a file.

// eachSpace stops at the first error.
func (fs *fileSystem) eachSpace(do func(*addressSpace) error) error {
	for p := range fs.processes {
		if p.Loan != nil {
			continue
		} else if err := do(p.mm); err != nil {
			return err
		}
	}
	return nil
}

// storeMapped comes before these bytes of a file are read.
func (fs *fileSystem) storeMapped(name string, offset, size uint64) error {
	isPublished := false
	return fs.eachSpace(func(mm *addressSpace) error {
		parts := mm.mappingsOf(name, offset, size)
		if len(parts) > 0 && !isPublished {
			fs.publish()
			isPublished = true
		}
		return mm.store(parts...)
	})
}

// showInPrivate comes before a write to a file.
func (fs *fileSystem) showInPrivate(name string, data []byte, offset uint64) error {
	return fs.eachSpace(func(mm *addressSpace) error { return mm.showInPrivate(name, data, offset) })
}

// loadMapped follows a change to these bytes of a file.
func (fs *fileSystem) loadMapped(name string, offset, size uint64, cut bool) error {
	return fs.eachSpace(func(mm *addressSpace) error { return mm.load(name, offset, size, cut) })
}

// moveMappings follows a file to its new name, which is empty if it has been removed.
func (fs *fileSystem) moveMappings(name, newName string) {
	for p := range fs.processes {
		for i, m := range p.mm.Shared {
			if string(m.Name) == name {
				p.mm.Shared[i].Name = []byte(newName)
			}
		}
	}
}
