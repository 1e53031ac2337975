package kernel

import (
	"slices"

	"github.com/twinstep/twinstep/internal/sandbox/jail/image"
)

// This file puts meters into generated code, as package image describes. A stub has copies of some of that code, and its jump works at
// only one address. So a meter is put only where the program cannot write, and is lifted before any call changes or moves what it relies on.

// maxMeters bounds those that an address space gets in all its life. No stub's page is freed, since a thread may have stopped in it.
const maxMeters = 256

// A meter is one in generated code.
type meter struct {
	Addr, Stub uint64
	Copied     image.Span
	// Replaced are the bytes under its jump, or none once it has been lifted.
	Replaced []byte
}

// mayMeter is true of private memory from mmap that has only been asked to run.
func (mm *addressSpace) mayMeter(span image.Span) bool {
	isWithin := func(spans []image.Span) bool {
		return len(spans) > 0 && !slices.ContainsFunc([]uint64{span.Addr, span.End() - 1}, func(addr uint64) bool { return !image.Covers(spans, addr) })
	}
	return isWithin(mm.Runnable) && isWithin(mm.ReadOnly) && isWithin(mm.Mapped) && !mm.isFromFile(span.Addr, span.Size) && !overlaps(mm.Kept, span)
}

// MayMeter tells a trial whether a job could have a meter at an address in the generated code of one of its processes.
func (j *Job) MayMeter(memory Memory, addr uint64) bool {
	for mm := range j.spaces {
		if mm.memory == memory {
			return mm.mayMeter(image.Span{Addr: addr, Size: 1})
		}
	}
	return false
}

// placeMeters follows a call that may have given the program new code. A meter with no room is left out, which can only make steps longer.
func (mm *addressSpace) placeMeters(span image.Span) {
	if len(mm.Meters) == maxMeters || !mm.mayMeter(span) {
		return
	}
	for _, match := range mm.image.Matches(mm.memory, span) {
		isTaken := slices.ContainsFunc(mm.Meters, func(m meter) bool { return m.reliesOn(match.Copied) })
		page := mm.freePageNear(match.Addr)
		stub, jump, ok := match.Code(page.Addr)
		if !ok || isTaken || !mm.mayMeter(match.Copied) || !mm.isFree(page) || len(mm.Meters) == maxMeters ||
			max(len(mm.Runnable), len(mm.ReadOnly)) == maxForbidden || mm.occupy(page) != nil {
			continue
		}
		mm.markRunnable(page, true)
		mm.Closed, mm.ReadOnly, mm.forbidden = marked(mm.Closed, page, false), marked(mm.ReadOnly, page, true), nil
		site, _ := mm.memory.Memory(match.Addr, image.JumpBytes)
		mm.Meters = append(mm.Meters, meter{match.Addr, page.Addr, match.Copied, slices.Clone(site)})
		room, _ := mm.memory.Memory(page.Addr, page.Size)
		copy(room, stub)
		copy(site, jump)
	}
}

// freePageNear returns the nearer of the two that lie beside the mapped memory around an address. At the heap's ends it may not be free.
func (mm *addressSpace) freePageNear(addr uint64) image.Span {
	page := image.Span{Size: image.PageBytes}
	for _, s := range mm.Mapped {
		if !s.Holds(addr, 1) {
			continue
		} else if page.Addr = image.RoundUp(s.End()); addr-s.Addr < s.End()-addr || !mm.isFree(page) {
			page.Addr = image.PageOf(s.Addr) - image.PageBytes
		}
	}
	return page
}

func (m meter) reliesOn(span image.Span) bool {
	return len(m.Replaced) > 0 && overlaps([]image.Span{m.Copied, {Addr: m.Stub, Size: image.PageBytes}}, span)
}

// liftMeters gives the program its own code back.
func (mm *addressSpace) liftMeters(span image.Span) {
	for i, m := range mm.Meters {
		if m.reliesOn(span) {
			site, _ := mm.memory.Memory(m.Addr, image.JumpBytes)
			copy(site, m.Replaced)
			mm.Meters[i].Replaced = nil
		}
	}
}

func (mm *addressSpace) soundMeters() bool {
	return !slices.ContainsFunc(mm.Meters, func(m meter) bool { return !mm.image.Heap.Holds(m.Addr, image.JumpBytes) })
}
