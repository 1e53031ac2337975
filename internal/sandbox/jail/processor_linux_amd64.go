package jail

import (
	"bytes"

	"github.com/twinstep/twinstep/internal/sandbox/jail/image"
)

// faulted returns the first bytes of the instruction that has just faulted.
func (p *Process) faulted() []byte {
	const longestEmulated = 3
	if code, ok := p.Memory(p.Regs.Rip, longestEmulated); ok {
		return code
	}
	return p.program.image.Constant(p.Regs.Rip)
}

// emulate runs the instruction at which the process is, if it is one that the jail answers.
func (p *Process) emulate(code []byte) bool {
	r := &p.Regs
	is := func(instruction string) bool {
		if !bytes.HasPrefix(code, []byte(instruction)) {
			return false
		}
		r.Rip += uint64(len(instruction))
		return true
	}
	switch {
	case is(image.PinnedCPUID):
		answer := cpuid(uint32(r.Rax), uint32(r.Rcx), p.program.isJulia)
		r.Rax, r.Rbx, r.Rcx, r.Rdx = answer[0], answer[1], answer[2], answer[3]
	case is(image.PinnedXGETBV):
		r.Rax, r.Rdx = x87Part|lowerPart|upperPart, 0
	case is("\x0f\x31"): // rdtsc
		p.readTimeStamp()
	case is("\x0f\x01\xf9"): // rdtscp
		p.readTimeStamp()
		r.Rcx = 0
	default:
		return false
	}
	return true
}

// readTimeStamp gives the program's clock, as the cycles of a processor of 1 GHz.
func (p *Process) readTimeStamp() {
	// The dynamic linker times itself in every program, and only prints the result if asked.
	linker := p.program.image.Linker
	now := p.program.image.Clock.Read(p, linker == nil || !linker.Holds(p.Regs.Rip, 1))
	p.Regs.Rax, p.Regs.Rdx = now&(1<<32-1), now>>32
}

// cpuid describes one core with the features of x86-64-v3 and no others. That makes
// glibc choose the same exp, pow and memcpy everywhere, and the same exp and pow
// as it does outside the jail on any recent machine. The vendor is Intel, because
// glibc ignores the features of one that it does not know.
//
// Julia takes its code for x86-64-v3 only from a processor that has three more features, and otherwise rounds
// without FMA. No other program is told of them, since one of them is there only in name. See journal/generated-code.md.
func cpuid(leaf, subleaf uint32, forJulia bool) [4]uint64 {
	type question struct{ leaf, subleaf uint32 }
	var pclmulqdq, fsgsbase, xsaveopt uint64
	if forJulia {
		pclmulqdq, fsgsbase, xsaveopt = 2, 1, 1
	}
	if leaf != 4 && leaf != 7 && leaf != 0xd {
		subleaf = 0
	}
	const lineBytes, ways, level2Bytes = 64, 8, 1 << 20
	cache := func(level, kind, size uint64) [4]uint64 {
		return [4]uint64{1<<8 | level<<5 | kind, (ways-1)<<22 | (lineBytes - 1), size/ways/lineBytes - 1}
	}
	const data, instructions, unified = 1, 2, 3
	switch (question{leaf, subleaf}) {
	case question{0, 0}:
		return [4]uint64{0xd, 0x756e6547, 0x6c65746e, 0x49656e69} // the last leaf, and "GenuineIntel"
	case question{1, 0}:
		// Haswell. SSE3 to SSE4.2, FMA, CX16, MOVBE, POPCNT, XSAVE, AVX and F16C; x87, CX8, CMOV, MMX, FXSR, SSE and SSE2.
		return [4]uint64{0x306c0, 0x10800, 0x3cd83201 | pclmulqdq, 0x07808101}
	case question{2, 0}:
		return [4]uint64{0xff01} // see leaf 4
	case question{4, 0}:
		return cache(1, data, 32<<10)
	case question{4, 1}:
		return cache(1, instructions, 32<<10)
	case question{4, 2}:
		return cache(2, unified, level2Bytes)
	case question{4, 3}:
		return cache(3, unified, 32<<20)
	case question{7, 0}:
		return [4]uint64{0, 0x128 | fsgsbase} // BMI1, AVX2 and BMI2
	case question{0xd, 0}:
		return [4]uint64{x87Part | lowerPart | upperPart, upperOffset + 256, upperOffset + 256}
	case question{0xd, 1}:
		return [4]uint64{xsaveopt}
	case question{0xd, 2}:
		return [4]uint64{256, upperOffset}
	case question{0x8000_0000, 0}:
		return [4]uint64{0x8000_0006}
	case question{0x8000_0001, 0}:
		return [4]uint64{0, 0, 0x21, 0x2810_0800} // LAHF and LZCNT; SYSCALL, NX, RDTSCP and 64-bit mode
	case question{0x8000_0006, 0}:
		const eightWays = 6
		return [4]uint64{2: level2Bytes>>10<<16 | eightWays<<12 | lineBytes} // OpenBLAS prints a warning without this
	}
	return [4]uint64{}
}
