package jail

import (
	"encoding/binary"
	"unsafe"

	"golang.org/x/sys/unix"
)

const largestArea = 16 << 10

// Floats returns the floating-point registers.
func (p *Process) Floats() (FloatRegisters, error) {
	err := p.readFloats()
	f := FloatsIn(p.xsave)
	// Most instructions leave the condition codes undefined, so processors may differ in them. A program
	// that is about to read them has set them, or else does not pass the checking translation.
	if err == nil && p.copies != nil && p.copies.HasUndefinedX87Codes() && p.code().MayReadX87Codes(p.Regs.Rip) {
		return f, unsure("it may be about to read the x87's condition codes while they are undefined")
	}
	if f.X87Status&x87ConditionCodes != 0 && !p.code().MayReadX87Codes(p.Regs.Rip) {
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

// SetFloats sets those registers, and clears all the other floating-point state.
func (p *Process) SetFloats(f FloatRegisters) error {
	if p.xsave == nil { // Linux must first say how large the area is
		if err := p.readFloats(); err != nil {
			return err
		}
	}
	f.Store(p.xsave)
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
