package image

import (
	"bytes"
	"sort"
)

// Code is what a process may run: the code of its image, and what it has generated.
type Code struct {
	Image  *Image
	Memory Memory
	// Runnable are the parts of its heap that it has asked to execute, in order and apart.
	Runnable []Span
}

// at returns the bytes of one instruction at least, or none if the address has no code.
func (c Code) at(addr uint64) []byte {
	if !Covers(c.Runnable, addr) {
		return c.Image.Constant(addr)
	}
	code, _ := c.Memory.Memory(addr, min(decodeBytes, c.Image.Heap.End()-addr))
	return code
}

// Holds reports whether there is code at an address.
func (c Code) Holds(addr uint64) bool { return len(c.at(addr)) > 0 }

// IsCall reports whether the instruction at an address makes a system call.
func (c Code) IsCall(addr uint64) bool { return bytes.HasPrefix(c.at(addr), []byte(syscall)) }

// InstructionAt returns the addresses of one.
func (c Code) InstructionAt(addr uint64) Span {
	return Span{addr, uint64(max(decodeAt(c.at(addr), 0).length, 1))}
}

// Covers reports whether one of some spans, which are in order and apart, holds an address.
func Covers(spans []Span, addr uint64) bool {
	i := sort.Search(len(spans), func(i int) bool { return spans[i].End() > addr })
	return i < len(spans) && spans[i].Addr <= addr
}

// PageOf returns the address of the page that holds this one.
func PageOf(addr uint64) uint64 { return addr &^ (PageBytes - 1) }
