package jail

import (
	"encoding/binary"
	"unsafe"

	"golang.org/x/sys/unix"
)

// The area that XSAVE writes.
const (
	x87StatusOffset, x87InUseOffset, mxcsrOffset = 2, 4, 24
	x87Offset, x87Spacing                        = 32, 16
	lowerOffset, partsOffset, upperOffset        = 160, 512, 576
	largestArea                                  = 16 << 10

	x87Part, lowerPart, upperPart = 1, 2, 4
	x87ConditionCodes             = 0x4700
)

// Floats returns the floating-point registers.
func (p *Process) Floats() (FloatRegisters, error) {
	err := p.readFloats()
	f := floatsIn(p.xsave)
	// Most instructions leave the condition codes undefined, so processors may differ in them. A program
	// that is about to read them has set them, or else does not pass the checking translation.
	if err == nil && p.copies != nil && p.copies.HasUndefinedX87Codes() && p.program.image.MayReadX87Codes(p.Regs.Rip) {
		return f, unsure("it may be about to read the x87's condition codes while they are undefined")
	}
	if f.X87Status&x87ConditionCodes != 0 && !p.program.image.MayReadX87Codes(p.Regs.Rip) {
		f.X87Status &^= x87ConditionCodes
	}
	return f, err
}

// readFloats fills the process's XSAVE area.
func (p *Process) readFloats() error {
	if p.xsave == nil {
		p.xsave = make([]byte, largestArea)
	}
	// Before Linux 5.9, the kernel may leave this as it is if no vector register is in use.
	binary.LittleEndian.PutUint32(p.xsave[mxcsrOffset:], InitialFloats.MXCSR)
	return p.transferFloats(unix.PTRACE_GETREGSET)
}

// floatsIn reads only the parts that the area says are in use. The others have their
// initial values, but what the area holds for them depends on the kernel.
func floatsIn(area []byte) FloatRegisters {
	le, f, parts := binary.LittleEndian, InitialFloats, area[partsOffset]
	f.MXCSR = le.Uint32(area[mxcsrOffset:])
	if parts&x87Part != 0 {
		f.X87Control, f.X87Status = le.Uint16(area), le.Uint16(area[x87StatusOffset:])
		f.X87InUse = area[x87InUseOffset]
		for i, top := 0, int(f.X87Status>>11); i < len(f.X87); i++ {
			if f.X87InUse>>((top+i)%len(f.X87))&1 != 0 {
				copy(f.X87[i][:], area[x87Offset+i*x87Spacing:])
			}
		}
	}
	if parts&lowerPart != 0 {
		copy(f.Lower[:], area[lowerOffset:])
	}
	if parts&upperPart != 0 {
		copy(f.Upper[:], area[upperOffset:])
	}
	return f
}

// SetFloats sets those registers, and clears all the other floating-point state.
func (p *Process) SetFloats(f FloatRegisters) error {
	if p.xsave == nil { // Linux must first say how large the area is
		if err := p.readFloats(); err != nil {
			return err
		}
	}
	clear(p.xsave)
	le := binary.LittleEndian
	le.PutUint16(p.xsave, f.X87Control)
	le.PutUint16(p.xsave[x87StatusOffset:], f.X87Status)
	le.PutUint32(p.xsave[mxcsrOffset:], f.MXCSR&0xffff)
	p.xsave[x87InUseOffset] = f.X87InUse
	for i, register := range f.X87 {
		copy(p.xsave[x87Offset+i*x87Spacing:], register[:])
	}
	copy(p.xsave[lowerOffset:], f.Lower[:])
	copy(p.xsave[upperOffset:], f.Upper[:])
	p.xsave[partsOffset] = x87Part | lowerPart
	if f.Upper != [256]byte{} { // SSE code is slower while the processor takes them to be in use
		p.xsave[partsOffset] |= upperPart
	}
	return p.transferFloats(unix.PTRACE_SETREGSET)
}

func (p *Process) transferFloats(request int) error {
	area := unix.Iovec{Base: &p.xsave[0], Len: uint64(len(p.xsave))}
	if err := p.ptraceWith(request, unix.NT_X86_XSTATE, unsafe.Pointer(&area)); err != nil {
		return unfit("copying the program's floating-point registers", err)
	}
	p.xsave = p.xsave[:area.Len]
	return nil
}
