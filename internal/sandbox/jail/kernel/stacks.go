package kernel

import (
	"math"
	"slices"

	"github.com/twinstep/twinstep/internal/sandbox/jail/image"
)

// Labs give OpenMP's threads far larger stacks than they use. In the heap, all of each would count as memory. So such
// a stack ends at the top of one of the image's [image.Places], and is given bit by bit, as the first thread's is (see total.go).

// A placeUse is what has become of one of those places.
type placeUse struct {
	// Size is that of its stack, or zero while it has none.
	Size uint64
	// Given is the most that a stack has had there. It stays charged, since the host may keep those pages.
	Given uint64
}

func (mm *addressSpace) soundPlaces() bool {
	places := mm.image.Places
	return len(mm.Places) <= places.Count() && !slices.ContainsFunc(mm.Places, func(u placeUse) bool {
		return max(u.Size, u.Given) > places.EachBytes || u.Given < usualStackBytes || (u.Size|u.Given)%image.PageBytes != 0
	})
}

// givenIn returns the part of a place that the program may touch.
func (mm *addressSpace) givenIn(place int) image.Span {
	var size uint64
	if place < len(mm.Places) {
		size = min(mm.Places[place].Size, mm.Places[place].Given)
	}
	return image.Span{Addr: mm.image.Places.Top(place) - size, Size: size}
}

// placeStack returns the address of a new stack, unless that belongs in the heap.
func (mm *addressSpace) placeStack(size uint64) (addr uint64, ok bool) {
	const withGuard = usualStackBytes + 1<<20
	places, i := mm.image.Places, slices.IndexFunc(mm.Places, func(u placeUse) bool { return u.Size == 0 })
	if size <= withGuard || size > places.EachBytes || i < 0 && len(mm.Places) == places.Count() {
		return 0, false
	} else if i < 0 {
		i, mm.Places = len(mm.Places), append(mm.Places, placeUse{Given: usualStackBytes})
	}
	mm.Places[i].Size, mm.forbidden = size, nil
	return places.Top(i) - size, true
}

// growPlaceTo gives more to a stack that has this address, to reach it.
func (mm *addressSpace) growPlaceTo(addr uint64) {
	i, ok := mm.image.Places.IndexOf(addr)
	if !ok || i >= len(mm.Places) {
		return
	}
	// Once the places alone have its limit, the job is about to fail. Until it does, no call may fill more.
	for u, depth := &mm.Places[i], mm.image.Places.Top(i)-addr; u.Given < min(depth, u.Size) && mm.placedBytes() < mm.image.MemoryBytes; {
		u.Given, mm.forbidden = min(2*u.Given, u.Size, u.Given+mm.image.MemoryBytes-mm.placedBytes()), nil
	}
}

// growAmongPlaces is [Process.GrowStack] for a process that has some. A thread may also touch another's stack, as when it
// sets up a new thread's variables. So if its own has room, the smallest of all grows, and the last of equals.
func (p *Process) growAmongPlaces() (bool, error) {
	const belowPointer = 64 << 10 // a function may use or probe that far
	mm, pointer := p.mm, p.mm.memory.Registers().Rsp
	before, first := mm.placedBytes()+mm.StackBytes, mm.image.Stack
	hasGrown := func() bool { return mm.placedBytes()+mm.StackBytes > before }
	mm.growStackTo(pointer)
	if mm.growStackTo(pointer - belowPointer); hasGrown() {
		return true, p.job.checkMemory(0)
	}
	least, beyond := uint64(math.MaxUint64), uint64(0)
	if mm.StackBytes < first.Size {
		least, beyond = mm.StackBytes, first.End()-mm.StackBytes-1
	}
	for i, u := range mm.Places {
		if u.Given < u.Size && u.Given <= least {
			least, beyond = u.Given, mm.givenIn(i).Addr-1
		}
	}
	mm.growStackTo(beyond)
	return hasGrown() && p.job.checkMemory(0) == nil, nil // or else it is more likely a crash
}

// clearPlace is for a span that begins in a place. With frees, it also ends a stack that the span is all of.
func (mm *addressSpace) clearPlace(place int, span image.Span, frees bool) {
	given := mm.givenIn(place)
	if from, to := max(span.Addr, given.Addr), min(span.End(), given.End()); from < to {
		mm.memory.Clear(image.Span{Addr: from, Size: to - from})
	}
	if frees && place < len(mm.Places) && span.Size == mm.Places[place].Size && span.End() == given.End() {
		mm.Closed, mm.ReadOnly = marked(mm.Closed, span, false), marked(mm.ReadOnly, span, false)
		mm.Places[place].Size, mm.forbidden = 0, nil
	}
}

// closedPlaces returns all of the places but what has been given.
func (mm *addressSpace) closedPlaces() (spans []image.Span) {
	from := mm.image.Places.Addr
	for i := range mm.Places {
		given := mm.givenIn(i)
		spans, from = append(spans, image.Span{Addr: from, Size: given.Addr - from}), given.End()
	}
	spans = append(spans, image.Span{Addr: from, Size: mm.image.Places.End() - from})
	return slices.DeleteFunc(spans, func(s image.Span) bool { return s.Size == 0 })
}

func (mm *addressSpace) placedBytes() (size uint64) {
	for _, u := range mm.Places {
		size += u.Given
	}
	return size
}
