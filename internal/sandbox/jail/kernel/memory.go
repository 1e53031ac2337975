package kernel

import (
	"slices"

	"github.com/twinstep/twinstep/internal/sandbox/jail/image"
)

// The heap is mapped once and for all, so these calls only keep track of which parts
// of it the program has been given: by brk from the bottom, and by mmap from the top.
// What it gives back is cleared, and so leaves the state.

const maxMapped = 1 << 16

func (t *tables) soundMemory(heap image.Span) bool {
	if !heap.Holds(t.Break, 0) || len(t.Mapped) > maxMapped {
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
		}
		k.Break = wanted
		k.measureHeap()
	}
	return k.Break
}

func (k *Kernel) mmap(addr, size, protection, flags, descriptor, offset uint64) (uint64, error) {
	const mayWrite = 2
	const shared, fixed, anonymous, denyWrite = 1, 0x10, 0x20, 0x800
	if size == 0 || size > 1<<62 || flags&fixed != 0 && addr%image.PageBytes != 0 {
		return 0, invalid
	}
	span := image.Span{Addr: addr, Size: image.RoundUp(size)}
	var file *openFile
	if flags&anonymous == 0 {
		var err error
		if file, err = k.file(descriptor); err != nil {
			return 0, err
		}
		// A mapping is a copy, so what is written to it would never reach the file.
		if flags&shared != 0 && protection&mayWrite != 0 {
			return 0, noDevice
		}
	}
	if flags&fixed == 0 {
		if file != nil && file.Kind == library && flags&denyWrite != 0 { // only the dynamic linker sets that
			return k.image.Libraries[string(file.Name)].Addr, nil
		}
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
		return 0, noMemory
	}
	k.memory.Clear(span)
	if file == nil {
		return span.Addr, nil
	}
	_, err := k.readAt(file, view, offset)
	return span.Addr, err
}

// allocate takes the highest free part of the heap that is large enough.
func (k *Kernel) allocate(size uint64) (uint64, error) {
	for i, top := len(k.Mapped), k.image.Heap.End(); i >= 0; i-- {
		bottom := image.RoundUp(k.Break)
		if i > 0 {
			bottom = k.Mapped[i-1].End()
		}
		if top-bottom >= size && len(k.Mapped) < maxMapped {
			k.Mapped = slices.Insert(k.Mapped, i, image.Span{Addr: top - size, Size: size})
			k.join(i)
			k.join(i - 1)
			k.measureHeap()
			return top - size, nil
		}
		if i > 0 {
			top = k.Mapped[i-1].Addr
		}
	}
	// Most programs would crash on an error number, with no word of the cause.
	return 0, failure("it needs more than its %d MiB of memory: it asked for %d MiB more, and its heap has %d MiB in all",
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
		return nil // a library, which keeps its place
	}
	freed := image.Span{Addr: addr, Size: image.RoundUp(size)}
	var left []image.Span
	for _, s := range k.Mapped {
		if s.Addr < freed.Addr {
			left = append(left, image.Span{Addr: s.Addr, Size: min(s.End(), freed.Addr) - s.Addr})
		}
		if from := max(s.Addr, freed.End()); from < s.End() {
			left = append(left, image.Span{Addr: from, Size: s.End() - from})
		}
	}
	if len(left) > maxMapped {
		return noMemory
	}
	k.Mapped = left
	k.memory.Clear(freed)
	return nil
}

func (k *Kernel) madvise(addr, size, advice uint64) {
	const dontNeed = 4
	if uint32(advice) == dontNeed && addr%image.PageBytes == 0 && k.image.Heap.Holds(addr, size) {
		k.memory.Clear(image.Span{Addr: addr, Size: image.RoundUp(size)})
	}
}
