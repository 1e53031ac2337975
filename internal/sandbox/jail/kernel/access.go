package kernel

import (
	"encoding/binary"
	"sort"

	"github.com/twinstep/twinstep/internal/sandbox/jail/image"
)

// This file reads and writes the memory to which the arguments of a call point.

// writable returns n bytes of the program's memory, to be changed.
func (mm *addressSpace) writable(addr, n uint64) ([]byte, error) {
	mm.growStackTo(addr)
	if place, ok := mm.image.Places.IndexOf(addr); ok && n > 0 && !mm.givenIn(place).Holds(addr, n) {
		return nil, badAddress
	} else if view, ok := mm.memory.Memory(addr, n); ok && mm.isGiven(addr) || n == 0 {
		return view, nil
	}
	return nil, badAddress
}

// isGiven is false for free heap. The job's limit does not count that, so no call may fill it.
func (mm *addressSpace) isGiven(addr uint64) bool {
	if !mm.image.Heap.Holds(addr, 1) || addr < image.RoundUp(mm.Break) {
		return true
	}
	i := sort.Search(len(mm.Mapped), func(i int) bool { return mm.Mapped[i].End() > addr })
	return i < len(mm.Mapped) && mm.Mapped[i].Addr <= addr
}

// readable returns n bytes of the program's memory or of its constants.
func (mm *addressSpace) readable(addr, n uint64) ([]byte, error) {
	if constant := mm.image.Constant(addr); uint64(len(constant)) >= n {
		return constant[:n], nil
	}
	return mm.writable(addr, n)
}

// put writes a value of fixed size to the program's memory.
func (mm *addressSpace) put(addr uint64, value any) error {
	view, err := mm.writable(addr, uint64(binary.Size(value)))
	if err == nil {
		binary.Encode(view, binary.LittleEndian, value)
	}
	return err
}

// putIfAsked is for a result that the program may decline, by giving no address for it.
func (mm *addressSpace) putIfAsked(addr uint64, value any) error {
	if addr == 0 {
		return nil
	}
	return mm.put(addr, value)
}

// get reads a value of fixed size from the program's memory.
func (mm *addressSpace) get(addr uint64, value any) error {
	view, err := mm.readable(addr, uint64(binary.Size(value)))
	if err == nil {
		binary.Decode(view, binary.LittleEndian, value)
	}
	return err
}

// word reads one of the jail's own.
func (mm *addressSpace) word(addr uint64) (n uint64) {
	mm.get(addr, &n)
	return n
}

// text reads a string that ends in a zero byte.
func (p *Process) text(addr uint64) (string, error) { return p.textWithin(addr, maxPathBytes) }

func (p *Process) textWithin(addr uint64, maxBytes int) (string, error) {
	var text []byte
	for ; len(text) < maxBytes; addr++ {
		if _, err := p.ReadsVariable(addr); err != nil {
			return "", err
		}
		next, err := p.mm.readable(addr, 1)
		if err != nil || next[0] == 0 {
			return string(text), err
		}
		text = append(text, next[0])
	}
	return "", nameTooLong
}

// isOpen reports whether no page of a buffer is forbidden, or with write, read-only.
func (mm *addressSpace) isOpen(addr, size uint64, write bool) bool {
	meets := func(spans []image.Span) bool {
		i := sort.Search(len(spans), func(i int) bool { return spans[i].End() > addr })
		return i < len(spans) && spans[i].Addr < addr+size
	}
	return size == 0 || !image.ProgramsMemory.Holds(addr, size) || !meets(mm.forbiddenPages()) && !(write && meets(mm.ReadOnly))
}

// usable returns a buffer if the program could read it itself, or write it. Between standstills, the stack does not grow for that.
func (mm *addressSpace) usable(addr, size uint64, write bool) ([]byte, bool) {
	if constant := mm.image.Constant(addr); size == 0 || !write && uint64(len(constant)) >= size {
		return constant[:size], true
	} else if mm.fs != nil {
		mm.growStackTo(addr)
	}
	view, ok := mm.memory.Memory(addr, size)
	return view, ok && mm.isOpen(addr, size, write)
}

// mayUse fails a program that gives a call a buffer which it could not read itself, or write.
func (p *Process) mayUse(addr, size uint64, write bool) error {
	if p.mm.isOpen(addr, size, write) {
		return nil
	}
	if isVariable, err := p.ReadsVariable(addr); isVariable {
		return err
	}
	if overlaps(p.mm.Unknown, image.Span{Addr: addr, Size: size}) {
		return failure(usedUnknownPage)
	}
	// Linux would refuse, or stop at the first bad page.
	return failure("it gave a system call a buffer that it may not use itself: look for a stray pointer, or a size that is too large")
}
