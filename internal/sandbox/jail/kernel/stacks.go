package kernel

import (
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
	return !slices.ContainsFunc(mm.Places, func(u placeUse) bool {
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

// growPlaceTo reports whether a stack that has this address has been given more, to reach it.
func (mm *addressSpace) growPlaceTo(addr uint64) (hasGrown bool) {
	i, ok := mm.image.Places.IndexOf(addr)
	if !ok || i >= len(mm.Places) {
		return false
	}
	for u, depth := &mm.Places[i], mm.image.Places.Top(i)-addr; u.Given < min(depth, u.Size); {
		u.Given, mm.forbidden, hasGrown = min(2*u.Given, u.Size), nil, true
	}
	return hasGrown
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
