package kernel

import (
	"cmp"
	"slices"

	"github.com/twinstep/twinstep/internal/sandbox/jail/image"
)

// mmap needs both the descriptors and the memory of a process.

// mayMap refuses a file that is not open for what the mapping allows, or has no pages.
func (p *Process) mayMap(protection, flags, descriptor uint64) error {
	const shared, anonymous = 1, 0x20
	if flags&anonymous != 0 {
		return nil
	}
	switch f, err := p.fds.usable(descriptor); {
	case err != nil:
		return err
	case !f.allows(false), !f.allows(true) && flags&shared != 0 && protection&mayWritePage != 0:
		return denied
	case !f.isFile() && f.Kind != zeroDevice, p.isPipeAtHome(f):
		return notMappable
	}
	return nil
}

func (p *Process) mmap(addr, size, flags, descriptor, offset uint64) (uint64, error) {
	const shared, fixed, anonymous, low, denyWrite, forStack, fixedIfFree = 1, 0x10, 0x20, 0x40, 0x800, 0x2_0000, 0x10_0000
	if flags&fixedIfFree != 0 && addr%image.PageBytes == 0 && !p.mm.isFree(image.Span{Addr: addr, Size: image.RoundUp(size)}) {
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
	if flags&(shared|fixed|anonymous|forStack) == anonymous|forStack {
		if addr, ok := p.mm.placeStack(span.Size); ok {
			return addr, nil
		}
	} else if flags&fixed != 0 && p.mm.image.Places.Holds(addr, 1) {
		return 0, unanswered("mmap at an address of its own choice")
	}
	var file *openFile
	if flags&anonymous == 0 {
		var err error
		if file, err = p.fds.file(descriptor); err != nil {
			return 0, err
		}
		if file.Kind == zeroDevice {
			file = nil
		}
	}
	// The protection does not say whether it will write through a mapping, because mprotect can change that.
	mayWrite := file != nil && flags&shared != 0 && file.Flags&accessModes == readAndWrite
	if mayWrite {
		if err := p.fs.mayWrite(file, maxOffset); err != nil {
			return 0, err
		}
	}
	if file != nil && file.Kind == library && flags&denyWrite != 0 { // only the dynamic linker sets that
		if o := p.mm.image.Libraries[string(file.Name)]; o == nil {
			// Only a trial gets past this. Its heap can hold code, until the next pass lays the library out.
			// The address may be fixed: the linker chooses one itself if a segment is aligned to more than a page.
			if err := p.fs.Home.Load(p.mm.image.Path, string(file.Name)); err != nil {
				return 0, err
			}
		} else if flags&fixed == 0 && slices.Contains(p.mm.Loaded, o.Addr) {
			return 0, failure("it loaded %.100q a second time, as dlmopen does, and the two would share their variables: load a copy of the file", file.Name)
		} else if flags&fixed == 0 {
			p.mm.Loaded = append(p.mm.Loaded, o.Addr)
			return o.Addr, nil
		}
	}
	if flags&fixed == 0 {
		var err error
		if span.Addr, err = p.mm.allocate(span.Size); err != nil {
			return 0, err
		}
	}
	view, writable := p.mm.memory.Memory(span.Addr, span.Size)
	switch {
	case !writable && file != nil && file.Kind == library:
		return span.Addr, nil // its code is there already
	case !writable:
		return 0, unanswered("mmap at an address of its own choice")
	case flags&fixed != 0: // other memory was cleared when it was given back
		if err := cmp.Or(p.mm.unshare(span), p.mm.occupy(span)); err != nil {
			return 0, err
		}
		p.mm.liftMeters(span)
		p.mm.memory.Clear(span)
	}
	if p.mm.FromFiles = without(p.mm.FromFiles, span); file != nil && p.mm.image.Heap.Holds(span.Addr, span.Size) {
		p.mm.FromFiles = append(p.mm.FromFiles, span)
	}
	if len(p.mm.FromFiles) > maxDescriptors {
		return 0, unanswered("mmap of more than %d files at once", maxDescriptors)
	}
	inHeap := p.mm.image.Heap.Holds(span.Addr, span.Size)
	if p.mm.Kept = marked(p.mm.Kept, span, inHeap && file == nil && flags&shared != 0); file == nil {
		return span.Addr, nil
	}
	_, err := p.readAt(file, view, offset)
	mayChange := file.Kind == regular || file.Kind == library && p.fs.Files != nil
	if err != nil || !mayChange || flags&shared == 0 && (flags&denyWrite != 0 || !inHeap) {
		return span.Addr, err
	}
	fileBytes, err := p.fs.size(file)
	return span.Addr, cmp.Or(err, p.share(mapping{span, file.Name, p.fs.inodeOf(string(file.Name)), offset, fileBytes, mayWrite, flags&shared == 0, p.fds.Descriptors[uint32(descriptor)]}))
}
