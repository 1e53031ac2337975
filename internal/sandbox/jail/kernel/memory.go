package kernel

import (
	"cmp"
	"slices"
	"sort"

	"github.com/twinstep/twinstep/internal/sandbox/jail/image"
)

// The heap is mapped once and for all, so these calls only keep track of which parts
// of it the program has been given: by brk from the bottom, and by mmap from the top.
// What it gives back is cleared, and so leaves the state. protection.go keeps it away from the rest.

const maxMapped = 1 << 16

func (t *tables) soundMemory(img *image.Image) bool {
	heap := img.Heap
	if !heap.Holds(t.Break, 0) || len(t.Mapped) > maxMapped || !t.soundMappings(heap) || len(t.FromFiles) > maxDescriptors ||
		!soundPages(t.Closed, img) || !soundPages(t.ReadOnly, img) || !soundPages(t.Kept, img) || !soundPages(t.WereWritable, img) ||
		slices.ContainsFunc(t.Closed, func(s image.Span) bool { return mayHoldCode(img, s) }) {
		return false
	}
	free := image.RoundUp(t.Break)
	for _, s := range t.Mapped {
		if s.Addr < free || !heap.Holds(s.Addr, s.Size) {
			return false
		}
		free = s.End()
	}
	return true
}

func (k *Kernel) brk(wanted uint64) uint64 {
	limit := k.image.Heap.End()
	if len(k.Mapped) > 0 {
		limit = k.Mapped[0].Addr
	}
	if wanted >= k.image.Heap.Addr && wanted <= limit {
		if wanted < k.Break {
			k.memory.Clear(image.Span{Addr: wanted, Size: k.Break - wanted})
			freed := image.Span{Addr: image.RoundUp(wanted), Size: image.RoundUp(k.Break) - image.RoundUp(wanted)}
			k.Closed, k.ReadOnly = marked(k.Closed, freed, false), marked(k.ReadOnly, freed, false)
		}
		k.Break = wanted
		k.measureHeap()
	}
	return k.Break
}

// mayMap refuses a file that is not open for what the mapping allows.
func (k *Kernel) mayMap(protection, flags, descriptor uint64) error {
	const shared, anonymous = 1, 0x20
	f, _ := k.file(descriptor)
	if f == nil || flags&anonymous != 0 {
		return nil
	}
	if mode := f.Flags & accessModes; mode == writeOnly || mode == readOnly && flags&shared != 0 && protection&mayWritePage != 0 {
		return denied
	}
	return nil
}

func (k *Kernel) mmap(addr, size, flags, descriptor, offset uint64) (uint64, error) {
	const shared, fixed, anonymous, low, denyWrite, fixedIfFree = 1, 0x10, 0x20, 0x40, 0x800, 0x10_0000
	if flags&fixedIfFree != 0 && addr%image.PageBytes == 0 && !k.isFree(image.Span{Addr: addr, Size: image.RoundUp(size)}) {
		return 0, exists
	} else if flags&fixedIfFree != 0 {
		flags |= fixed
	}
	if flags&(low|fixed) == low {
		return 0, unanswered("mmap with MAP_32BIT")
	}
	if size == 0 || size > 1<<62 || offset > maxOffset || flags&fixed != 0 && addr%image.PageBytes != 0 {
		return 0, invalid
	}
	span := image.Span{Addr: addr, Size: image.RoundUp(size)}
	var file *openFile
	if flags&anonymous == 0 {
		var err error
		if file, err = k.file(descriptor); err != nil {
			return 0, err
		}
		if file.Kind == zeroDevice {
			file = nil
		}
	}
	// The protection does not say whether it will write through a mapping, because mprotect can change that.
	mayWrite := file != nil && flags&shared != 0 && file.Flags&accessModes == readAndWrite
	if mayWrite {
		if err := k.mayWrite(file, maxOffset); err != nil {
			return 0, err
		}
	}
	if file != nil && file.Kind == library && flags&denyWrite != 0 { // only the dynamic linker sets that
		if o := k.image.Libraries[string(file.Name)]; o == nil {
			// Only a trial gets past this. Its heap can hold code, until the next pass lays the library out.
			// The address may be fixed: the linker chooses one itself if a segment is aligned to more than a page.
			if err := k.Home.Load(string(file.Name)); err != nil {
				return 0, err
			}
		} else if flags&fixed == 0 && slices.Contains(k.Loaded, o.Addr) {
			return 0, failure("it loaded %.100q a second time, as dlmopen does, and the two would share their variables: load a copy of the file", file.Name)
		} else if flags&fixed == 0 {
			k.Loaded = append(k.Loaded, o.Addr)
			return o.Addr, nil
		}
	}
	if flags&fixed == 0 {
		var err error
		if span.Addr, err = k.allocate(span.Size); err != nil {
			return 0, err
		}
	}
	view, writable := k.memory.Memory(span.Addr, span.Size)
	switch {
	case !writable && file != nil && file.Kind == library:
		return span.Addr, nil // its code is there already
	case !writable:
		return 0, unanswered("mmap at an address of its own choice")
	case flags&fixed != 0: // other memory was cleared when it was given back
		if err := cmp.Or(k.unshare(span), k.occupy(span)); err != nil {
			return 0, err
		}
		k.memory.Clear(span)
	}
	if k.FromFiles = without(k.FromFiles, span); file != nil && k.image.Heap.Holds(span.Addr, span.Size) {
		k.FromFiles = append(k.FromFiles, span)
	}
	if len(k.FromFiles) > maxDescriptors {
		return 0, unanswered("mmap of more than %d files at once", maxDescriptors)
	}
	inHeap := k.image.Heap.Holds(span.Addr, span.Size)
	if k.Kept = marked(k.Kept, span, inHeap && file == nil && flags&shared != 0); file == nil {
		return span.Addr, nil
	}
	_, err := k.readAt(file, view, offset)
	mayChange := file.Kind == regular || file.Kind == library && k.Files != nil
	if err != nil || !mayChange || flags&shared == 0 && (flags&denyWrite != 0 || !inHeap) {
		return span.Addr, err
	}
	fileBytes, err := k.size(file)
	return span.Addr, cmp.Or(err, k.share(mapping{span, file.Name, offset, fileBytes, mayWrite, flags&shared == 0}))
}

// occupy marks memory that the program has chosen itself, so that it is not given out a second time.
func (k *Kernel) occupy(span image.Span) error {
	switch free := image.RoundUp(k.Break); {
	case !k.image.Heap.Holds(span.Addr, span.Size) || span.End() <= free:
		return nil
	case span.Addr < free || len(k.Mapped)+2 > maxMapped:
		return unanswered("mmap at an address of its own choice")
	}
	k.Mapped = without(k.Mapped, span)
	i := sort.Search(len(k.Mapped), func(i int) bool { return k.Mapped[i].Addr > span.Addr })
	k.insert(i, span)
	return nil
}

func (k *Kernel) insert(i int, span image.Span) {
	k.Mapped = slices.Insert(k.Mapped, i, span)
	k.join(i)
	k.join(i - 1)
	k.measureHeap()
}

// isFromFile reports whether any of these bytes are mapped from a file. Where a call gives other
// memory zeros, Linux gives such memory the file's bytes. The jail has only a copy, so it cannot.
func (k *Kernel) isFromFile(addr, size uint64) bool {
	return overlaps(k.FromFiles, image.Span{Addr: addr, Size: size})
}

func (k *Kernel) mremap(addr, size, newSize, flags uint64) (uint64, error) {
	const mayMove = 1
	if addr%image.PageBytes != 0 || newSize == 0 || max(size, newSize) > 1<<62 {
		return 0, invalid
	}
	size, newSize = image.RoundUp(size), image.RoundUp(newSize)
	old := image.Span{Addr: addr, Size: size}
	switch more := (image.Span{Addr: addr + size, Size: newSize - size}); {
	case uint32(flags) > mayMove || !k.image.Heap.Holds(addr, size) || k.isFromFile(addr, size):
		return 0, unanswered("mremap(%#x) of something other than anonymous memory from mmap", uint32(flags))
	case newSize <= size:
		return addr, k.munmap(addr+newSize, size-newSize)
	case k.isFree(more): // or else an array that realloc grows bit by bit would be copied for each page
		k.Kept = marked(k.Kept, more, overlaps(k.Kept, old))
		return addr, k.occupy(more)
	case uint32(flags) != mayMove:
		return 0, noMemory
	}
	newAddr, err := k.allocate(newSize)
	if err != nil {
		return 0, err
	}
	from, _ := k.memory.Memory(addr, size)
	to, _ := k.memory.Memory(newAddr, size)
	copy(to, from)
	k.Kept = marked(k.Kept, image.Span{Addr: newAddr, Size: newSize}, overlaps(k.Kept, old))
	return newAddr, k.munmap(addr, size)
}

// isFree reports whether a span lies in the heap, and neither brk nor mmap has given any of it out.
func (k *Kernel) isFree(span image.Span) bool {
	return k.image.Heap.Holds(span.Addr, span.Size) && span.Addr >= k.Break && !overlaps(k.Mapped, span)
}

func overlaps(spans []image.Span, span image.Span) bool {
	return slices.ContainsFunc(spans, func(s image.Span) bool { return s.Addr < span.End() && span.Addr < s.End() })
}

// allocate takes the highest free part of the heap that is large enough.
func (k *Kernel) allocate(size uint64) (uint64, error) {
	for i, top := len(k.Mapped), k.image.Heap.End(); i >= 0; i-- {
		bottom := image.RoundUp(k.Break)
		if i > 0 {
			bottom = k.Mapped[i-1].End()
		}
		if top-bottom >= size && len(k.Mapped) < maxMapped {
			k.insert(i, image.Span{Addr: top - size, Size: size})
			return top - size, nil
		}
		if i > 0 {
			top = k.Mapped[i-1].Addr
		}
	}
	// Most programs would crash on an error number, with no word of the cause.
	return 0, failure("it needs more than its %d MiB of memory: it asked for %d MiB more, and its heap has %d MiB in all; raise --memory-mib",
		k.image.MemoryBytes>>20, (size+1<<20-1)>>20, k.image.Heap.Size>>20)
}

// measureHeap counts the gaps between mappings as used, since they may be too small to use.
func (k *Kernel) measureHeap() {
	used := k.Break - k.image.Heap.Addr
	if len(k.Mapped) > 0 {
		used += k.image.Heap.End() - k.Mapped[0].Addr
	}
	k.MostHeapBytes = max(k.MostHeapBytes, used)
}

// join makes one of Mapped[i] and the next, if they touch.
func (k *Kernel) join(i int) {
	if i >= 0 && i+1 < len(k.Mapped) && k.Mapped[i].End() == k.Mapped[i+1].Addr {
		k.Mapped[i].Size += k.Mapped[i+1].Size
		k.Mapped = slices.Delete(k.Mapped, i+1, i+2)
	}
}

func (k *Kernel) munmap(addr, size uint64) error {
	if addr%image.PageBytes != 0 {
		return invalid
	}
	if size == 0 || !k.image.Heap.Holds(addr, size) {
		k.Loaded = slices.DeleteFunc(k.Loaded, func(library uint64) bool { return library == addr })
		return nil // a library, which keeps its place
	}
	freed := image.Span{Addr: addr, Size: image.RoundUp(size)}
	mapped, fromFiles := without(k.Mapped, freed), without(k.FromFiles, freed)
	if len(mapped) > maxMapped || len(fromFiles) > maxDescriptors {
		return noMemory
	}
	if err := k.unshare(freed); err != nil {
		return err
	}
	k.Mapped, k.FromFiles = mapped, fromFiles
	k.Closed, k.ReadOnly, k.Kept = marked(k.Closed, freed, false), marked(k.ReadOnly, freed, false), marked(k.Kept, freed, false)
	k.memory.Clear(freed)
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
func (k *Kernel) madvise(addr, size, advice uint64) error {
	const dontNeed, remove = 4, 9
	switch {
	case addr%image.PageBytes != 0:
		return invalid
	case uint32(advice) == remove:
		return unanswered("madvise(MADV_REMOVE)")
	case uint32(advice) != dontNeed:
	case k.isFromFile(addr, size):
		return unanswered("madvise(MADV_DONTNEED) on a mapped file")
	case k.image.Heap.Holds(addr, size):
		cleared := []image.Span{{Addr: addr, Size: image.RoundUp(size)}}
		for _, kept := range k.Kept {
			cleared = append(cleared[:len(cleared)-1], without(cleared[len(cleared)-1:], kept)...)
			if len(cleared) == 0 {
				break
			}
		}
		for _, s := range cleared {
			k.memory.Clear(s)
		}
	default:
		return unanswered("madvise(MADV_DONTNEED) outside its heap")
	}
	return nil
}
