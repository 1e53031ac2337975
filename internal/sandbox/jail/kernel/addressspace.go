package kernel

import (
	"bytes"
	"cmp"
	"slices"
	"sort"

	"github.com/twinstep/twinstep/internal/sandbox/jail/image"
)

// The heap is mapped once and for all, so these calls only keep track of which parts
// of it the program has been given: by brk from the bottom, and by mmap from the top.
// What it gives back is cleared, and so leaves the state. protection.go keeps it away from the rest.

// An addressSpace is the memory of a process.
type addressSpace struct {
	image  *image.Image
	memory Memory
	fs     *fileSystem // which has the files that it maps

	// StackBytes is how much of its stack it has been given. See total.go.
	StackBytes uint64
	// Places are those of its image that it has used. See stacks.go.
	Places []placeUse

	Break  uint64       // the end of the memory that brk has given
	Mapped []image.Span // by mmap, in order of address, none touching another
	Shared []mapping    // in order of address
	// WereWritable are the parts of its private mappings that it may have written to, in order of address.
	WereWritable []image.Span
	// Unknown are the pages among those that it may no longer touch. See mappings.go.
	Unknown []image.Span
	// FromFiles are the parts of the heap that mmap has filled from any file.
	FromFiles []image.Span
	// Loaded are the addresses of the libraries that the dynamic linker has mapped, and not yet unmapped.
	Loaded []uint64
	// Closed are the parts of its memory that the program has asked never to touch, in order of address.
	Closed []image.Span
	// ReadOnly are those that it has asked never to write to. Kept is shared memory with no file, which MADV_DONTNEED does not clear.
	ReadOnly, Kept []image.Span
	// Runnable are the parts of its heap that it has asked to execute. See runnable.go.
	Runnable []image.Span
	// Meters are those that have been put there. See meters.go.
	Meters []meter

	// forbidden is what [addressSpace.forbiddenPages] last returned, unless the tables may have changed since.
	forbidden     []image.Span
	mostHeapBytes uint64
}

const maxMapped = 1 << 16

func newAddressSpace(img *image.Image, memory Memory, fs *fileSystem) *addressSpace {
	mm := &addressSpace{image: img, memory: memory, fs: fs, Break: img.Heap.Addr, StackBytes: img.Stack.Size}
	if fs.Host != nil {
		mm.StackBytes = min(mm.StackBytes, firstStackBytes)
	}
	return mm
}

func (mm *addressSpace) isSound() bool {
	if mm.StackBytes-1 >= mm.image.Stack.Size || mm.StackBytes%image.PageBytes != 0 {
		return false
	}
	img, heap := mm.image, mm.image.Heap
	if !heap.Holds(mm.Break, 0) || !mm.soundMappings() || !mm.soundRunnable() || !mm.soundMeters() || !mm.soundPlaces() || len(mm.Shared) > 0 && mm.fs.Files == nil ||
		!soundPages(mm.Closed, img) || !soundPages(mm.ReadOnly, img) || !soundPages(mm.Kept, img) || !soundPages(mm.WereWritable, img) || !soundPages(mm.Unknown, img) {
		return false
	}
	free := image.RoundUp(mm.Break)
	for _, s := range mm.Mapped {
		if s.Addr < free || !heap.Holds(s.Addr, s.Size) {
			return false
		}
		free = s.End()
	}
	return true
}

func (mm *addressSpace) brk(wanted uint64) uint64 {
	limit := mm.image.Heap.End()
	if len(mm.Mapped) > 0 {
		limit = mm.Mapped[0].Addr
	}
	if wanted >= mm.image.Heap.Addr && wanted <= limit {
		if wanted < mm.Break {
			freed := image.Span{Addr: image.RoundUp(wanted), Size: image.RoundUp(mm.Break) - image.RoundUp(wanted)}
			if mm.markRunnable(freed, false) != nil {
				return mm.Break
			}
			mm.memory.Clear(image.Span{Addr: wanted, Size: mm.Break - wanted})
			mm.Closed, mm.ReadOnly = marked(mm.Closed, freed, false), marked(mm.ReadOnly, freed, false)
		}
		mm.Break = wanted
		mm.measureHeap()
	}
	return mm.Break
}

// occupy marks memory that the program has chosen itself, so that it is not given out a second time.
func (mm *addressSpace) occupy(span image.Span) error {
	switch free := image.RoundUp(mm.Break); {
	case !mm.image.Heap.Holds(span.Addr, span.Size) || span.End() <= free:
		return nil
	case span.Addr < free || len(mm.Mapped)+2 > maxMapped:
		return unanswered("mmap at an address of its own choice")
	}
	mm.Mapped = without(mm.Mapped, span)
	i := sort.Search(len(mm.Mapped), func(i int) bool { return mm.Mapped[i].Addr > span.Addr })
	mm.insert(i, span)
	return nil
}

func (mm *addressSpace) insert(i int, span image.Span) {
	mm.Mapped = slices.Insert(mm.Mapped, i, span)
	mm.join(i)
	mm.join(i - 1)
	mm.measureHeap()
}

// isFromFile reports whether any of these bytes are mapped from a file. Where a call gives other
// memory zeros, Linux gives such memory the file's bytes. The jail has only a copy, so it cannot.
func (mm *addressSpace) isFromFile(addr, size uint64) bool {
	return overlaps(mm.FromFiles, image.Span{Addr: addr, Size: size})
}

func (mm *addressSpace) mremap(addr, size, newSize, flags uint64) (uint64, error) {
	const mayMove = 1
	if addr%image.PageBytes != 0 || newSize == 0 || max(size, newSize) > 1<<62 {
		return 0, invalid
	}
	size, newSize = image.RoundUp(size), image.RoundUp(newSize)
	old := image.Span{Addr: addr, Size: size}
	switch more := (image.Span{Addr: addr + size, Size: newSize - size}); {
	case uint32(flags) > mayMove || !mm.image.Heap.Holds(addr, size) || mm.isFromFile(addr, size) || mm.placeOf(addr).mm == nil:
		return 0, unanswered("mremap(%#x) of something other than anonymous memory from mmap", uint32(flags))
	case newSize <= size:
		return addr, mm.munmap(addr+newSize, size-newSize)
	case mm.isFree(more): // or else an array that realloc grows bit by bit would be copied for each page
		mm.Kept = marked(mm.Kept, more, overlaps(mm.Kept, old))
		return addr, cmp.Or(mm.occupy(more), mm.markRunnable(more, overlaps(mm.Runnable, old)))
	case uint32(flags) != mayMove:
		return 0, noMemory
	}
	newAddr, err := mm.allocate(newSize)
	if err != nil {
		return 0, err
	}
	mm.liftMeters(old)
	from, _ := mm.memory.Memory(addr, size)
	to, _ := mm.memory.Memory(newAddr, size)
	copy(to, from)
	mm.Kept = marked(mm.Kept, image.Span{Addr: newAddr, Size: newSize}, overlaps(mm.Kept, old))
	return newAddr, cmp.Or(mm.markRunnable(image.Span{Addr: newAddr, Size: newSize}, overlaps(mm.Runnable, old)), mm.munmap(addr, size))
}

// isFree reports whether a span lies in the heap, and neither brk nor mmap has given any of it out.
func (mm *addressSpace) isFree(span image.Span) bool {
	return mm.image.Heap.Holds(span.Addr, span.Size) && span.Addr >= mm.Break && !overlaps(mm.Mapped, span)
}

func overlaps(spans []image.Span, span image.Span) bool {
	return slices.ContainsFunc(spans, func(s image.Span) bool { return s.Addr < span.End() && span.Addr < s.End() })
}

// allocate takes the highest free part of the heap that is large enough.
func (mm *addressSpace) allocate(size uint64) (uint64, error) {
	for i, top := len(mm.Mapped), mm.image.Heap.End(); i >= 0; i-- {
		bottom := image.RoundUp(mm.Break)
		if i > 0 {
			bottom = mm.Mapped[i-1].End()
		}
		if top-bottom >= size && len(mm.Mapped) < maxMapped {
			mm.insert(i, image.Span{Addr: top - size, Size: size})
			return top - size, nil
		}
		if i > 0 {
			top = mm.Mapped[i-1].Addr
		}
	}
	// Most programs would crash on an error number, with no word of the cause.
	return 0, failure("it needs more than its %d MiB of memory: it asked for %d MiB more, and its heap has %d MiB in all; raise --memory-mib",
		mm.image.MemoryBytes>>20, (size+1<<20-1)>>20, mm.image.Heap.Size>>20)
}

// measureHeap counts the gaps between mappings as used, since they may be too small to use.
func (mm *addressSpace) measureHeap() {
	used := mm.Break - mm.image.Heap.Addr
	if len(mm.Mapped) > 0 {
		used += mm.image.Heap.End() - mm.Mapped[0].Addr
	}
	mm.mostHeapBytes = max(mm.mostHeapBytes, used)
}

// join makes one of Mapped[i] and the next, if they touch.
func (mm *addressSpace) join(i int) {
	if i >= 0 && i+1 < len(mm.Mapped) && mm.Mapped[i].End() == mm.Mapped[i+1].Addr {
		mm.Mapped[i].Size += mm.Mapped[i+1].Size
		mm.Mapped = slices.Delete(mm.Mapped, i+1, i+2)
	}
}

func (mm *addressSpace) munmap(addr, size uint64) error {
	if addr%image.PageBytes != 0 {
		return invalid
	}
	if place, ok := mm.image.Places.IndexOf(addr); ok {
		mm.clearPlace(place, image.Span{Addr: addr, Size: image.RoundUp(size)}, true)
		return nil
	} else if size == 0 || !mm.image.Heap.Holds(addr, size) {
		mm.Loaded = slices.DeleteFunc(mm.Loaded, func(library uint64) bool { return library == addr })
		return nil // a library, which keeps its place
	}
	freed := image.Span{Addr: addr, Size: image.RoundUp(size)}
	mapped, fromFiles := without(mm.Mapped, freed), without(mm.FromFiles, freed)
	if len(mapped) > maxMapped || len(fromFiles) > maxDescriptors || mm.markRunnable(freed, false) != nil {
		return noMemory
	}
	if err := mm.unshare(freed); err != nil {
		return err
	}
	mm.Mapped, mm.FromFiles = mapped, fromFiles
	mm.Closed, mm.ReadOnly, mm.Kept = marked(mm.Closed, freed, false), marked(mm.ReadOnly, freed, false), marked(mm.Kept, freed, false)
	mm.memory.Clear(freed)
	return nil
}

// without returns what is left of some spans when one is cut out of them.
func without(spans []image.Span, freed image.Span) (left []image.Span) {
	for _, s := range spans {
		if s.Addr < freed.Addr {
			left = append(left, image.Span{Addr: s.Addr, Size: min(s.End(), freed.Addr) - s.Addr})
		}
		if from := max(s.Addr, freed.End()); from < s.End() {
			left = append(left, image.Span{Addr: from, Size: s.End() - from})
		}
	}
	return left
}

// madvise ignores all advice but that which changes what memory holds.
func (mm *addressSpace) madvise(addr, size, advice uint64) error {
	const dontNeed, remove, wipeOnFork = 4, 9, 18
	switch place, isPlaced := mm.image.Places.IndexOf(addr); {
	case addr%image.PageBytes != 0, uint32(advice) == wipeOnFork: // older kernels lack that, and its users then watch for forks themselves
		return invalid
	case uint32(advice) == remove:
		return unanswered("madvise(MADV_REMOVE)")
	case uint32(advice) != dontNeed:
	case isPlaced:
		mm.clearPlace(place, image.Span{Addr: addr, Size: image.RoundUp(size)}, false)
	case mm.isFromFile(addr, size):
		return unanswered("madvise(MADV_DONTNEED) on a mapped file")
	case mm.image.Heap.Holds(addr, size):
		cleared := []image.Span{{Addr: addr, Size: image.RoundUp(size)}}
		for _, kept := range mm.Kept {
			cleared = append(cleared[:len(cleared)-1], without(cleared[len(cleared)-1:], kept)...)
			if len(cleared) == 0 {
				break
			}
		}
		for _, s := range cleared {
			mm.liftMeters(s)
			mm.memory.Clear(s)
		}
	default:
		return unanswered("madvise(MADV_DONTNEED) outside its heap")
	}
	return nil
}

// usedBytes is the memory that the program has been given, apart from its stack.
func (mm *addressSpace) usedBytes() uint64 {
	used := mm.image.MemoryBytes - mm.image.Heap.Size - mm.image.Stack.Size + image.RoundUp(mm.Break) - mm.image.Heap.Addr
	for _, s := range mm.Mapped {
		used += s.Size
	}
	return used
}

func (mm *addressSpace) isEmpty(page uint64) bool {
	if place, ok := mm.image.Places.IndexOf(page); ok && !mm.givenIn(place).Holds(page, image.PageBytes) {
		return true // to read it would take memory that nothing counts
	}
	view, ok := mm.memory.Memory(page, image.PageBytes)
	return ok && bytes.Equal(view, emptyPage[:])
}
