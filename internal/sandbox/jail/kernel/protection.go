package kernel

import (
	"cmp"
	"slices"

	"github.com/twinstep/twinstep/internal/sandbox/jail"
	"github.com/twinstep/twinstep/internal/sandbox/jail/image"
)

// A program that touches memory which it has not been given crashes at home. If it read zeros here, or wrote over its
// neighbour's stack, it would end well with a result that is made up. So the host forbids those pages.
// They follow from the tables alone, and so every machine faults alike.

// The host has a limit on a process's mappings. Spans beyond this many stay open.
const maxForbidden = 1 << 12

// protectable reports whether a span lies in the heap, or in one other part of the program's own memory.
func protectable(img *image.Image, s image.Span) bool {
	i := image.Find(img.Writable, s.Addr)
	return img.Heap.Holds(s.Addr, s.Size) || i >= 0 && img.Writable[i].Holds(s.Addr, s.Size) && image.ProgramsMemory.Holds(s.Addr, s.Size)
}

// soundPages requires whole pages that are protectable, in order and apart.
func soundPages(spans []image.Span, img *image.Image) bool {
	var free uint64
	for _, s := range spans {
		if s.Addr < free || !protectable(img, s) || (s.Addr|s.Size)%image.PageBytes != 0 {
			return false
		}
		free = s.End()
	}
	return true
}

func byAddress(a, b image.Span) int { return cmp.Compare(a.Addr, b.Addr) }

// marked returns some spans with one more, or else without it.
func marked(spans []image.Span, span image.Span, with bool) []image.Span {
	if spans = without(spans, span); with {
		spans = append(spans, span)
		slices.SortFunc(spans, byAddress)
	}
	return spans[:min(len(spans), maxForbidden)]
}

const mayWritePage = 2

// mprotect heeds whether the pages may be touched at all, as a thread's guard may not, and whether they may be written or run.
func (mm *addressSpace) mprotect(addr, size uint64, protection uint32) error {
	if addr%image.PageBytes != 0 {
		return invalid
	}
	if size == 0 || !image.ProgramsMemory.Holds(addr, size) {
		return nil
	}
	isReadOnly := func(m mapping) bool { return !m.Private && !m.MayWrite && m.part(addr, addr+size).Size > 0 }
	if protection&mayWritePage != 0 && slices.ContainsFunc(mm.Shared, isReadOnly) { // what it wrote there would never reach the file
		return denied
	}
	for _, s := range mm.image.Writable {
		from, to := max(addr, s.Addr), min(addr+image.RoundUp(size), s.End())
		if span := (image.Span{Addr: from, Size: to - from}); from < to && protectable(mm.image, span) {
			if err := mm.markRunnable(span, protection&mayRunPage != 0); err != nil {
				return err
			}
			isClosed := protection == 0
			mm.Closed = marked(mm.Closed, span, isClosed)
			mm.ReadOnly = marked(mm.ReadOnly, span, !isClosed && protection&mayWritePage == 0)
			mm.placeMeters(span)
		}
	}
	for _, m := range mm.Shared {
		if part := m.part(addr, addr+image.RoundUp(size)); m.Private && part.Size > 0 && protection&mayWritePage != 0 {
			mm.WereWritable = marked(mm.WereWritable, part.Span, true)
		}
	}
	mm.forbidden = nil
	return nil
}

// Protection returns the pages that the host must keep the process from.
func (p *Process) Protection() jail.Protection {
	return jail.Protection{Forbidden: p.mm.forbiddenPages(), ReadOnly: p.mm.ReadOnly, Runnable: p.mm.Runnable}
}

// forbiddenPages returns the whole pages that the program may not touch, in order and apart.
func (mm *addressSpace) forbiddenPages() []image.Span {
	if mm.forbidden != nil {
		return mm.forbidden
	}
	spans, free := slices.Concat(mm.Closed, mm.Unknown), image.RoundUp(mm.Break)
	for _, s := range slices.Concat(mm.Mapped, []image.Span{{Addr: mm.image.Heap.End()}}) {
		if end := s.Addr &^ (image.PageBytes - 1); free < end {
			spans = append(spans, image.Span{Addr: free, Size: end - free})
		}
		free = image.RoundUp(s.End())
	}
	for _, m := range mm.Shared { // Linux ends a program that touches a page which lies wholly beyond a file's end
		if held := image.RoundUp(m.FileBytes - min(m.Offset, m.FileBytes)); held < m.Size {
			spans = append(spans, image.Span{Addr: m.Addr + held, Size: m.Size - held})
		}
	}
	if stack := mm.image.Stack; mm.StackBytes < stack.Size {
		spans = append(spans, image.Span{Addr: stack.Addr, Size: stack.Size - mm.StackBytes})
	}
	spans = image.Union(spans)
	// The places are never left open, since they are larger than its limit on memory.
	mm.forbidden = append([]image.Span{}, image.Union(append(spans[:min(len(spans), maxForbidden)], mm.closedPlaces()...))...)
	return mm.forbidden
}

// ExplainCrash gives the best reason for a segmentation fault with this stack pointer. It does
// not look at the address that was touched, since processors differ in which one they report.
func (p *Process) ExplainCrash(crash *jail.Failure, stackPointer uint64) error {
	const redZone = 128
	if refusal := p.refusalOfRuntime(); refusal != "" {
		return failure("%s (%v)", refusal, crash)
	} else if tg := p.group; tg.findRunning() == nil && tg.running.Guard != 0 && stackPointer-redZone < tg.running.Guard+image.PageBytes {
		return threadOverflow()
	} else if len(p.mm.Unknown) > 0 {
		return failure("%v, most likely because %s", crash, usedUnknownPage)
	} else if len(p.mm.Places) > 0 && p.job.checkMemory(0) != nil {
		return failure("%v; if it does not at home, one thread has used more of another's stack than there was room for, so raise --memory-mib", crash)
	}
	return crash
}
