package jail

import (
	"encoding/binary"
	"iter"
	"math/bits"

	"golang.org/x/sys/unix"

	"github.com/twinstep/twinstep/internal/sandbox/jail/image"
)

// A program must not read the processor's time stamp counter. That would give hostile code a fine clock,
// and honest code another result on each machine. Pinning replaces the instructions that it finds,
// but a jump into the middle of an instruction finds others. So the kernel must make them fault.
//
// While it does, an AMD processor runs all code up to a fifth slower (journal/time-stamp-counter.md).
// So a [Process] is two processes of the host's. They share all their memory, and only one runs at a time:
//
//   - In the slow twin, reading the counter faults. It may run any of the program's code.
//   - In the fast twin, it would not fault. So that twin may run only pages that the program
//     cannot write to, and in which no such instruction begins at any byte.
//
// When the fast twin is refused a page, its registers move to the slow one, which runs the same
// instruction again. At the next tick they move back. Both twins run the same code on the same memory,
// and a fault changes nothing that the program can see. So no state depends on which of them ran.

// maxFastSpans bounds the mappings of a fast twin. It leaves any further code to the slow one.
const maxFastSpans = 1 << 12

// mayReadCounter reports whether these bytes could begin an instruction that the slow twin is forbidden.
func mayReadCounter(code []byte) bool {
	const escape, rdtscOpcode, longest = 0x0f, 0x31, 3
	// With Intel's APX, a REX2 prefix stands for the escape byte if its second byte has the top bit. That is not allowed on rdtsc itself.
	const rex2, rex2Escape = 0xd5, 0x80
	switch {
	case code[0] != escape && code[0] != rex2:
		return false
	case len(code) < longest || code[0] == rex2 && len(code) == longest: // the rest of it may be in the next segment
		return true
	case code[0] == rex2 && (code[1]&rex2Escape == 0 || code[2] == rdtscOpcode):
		return false
	case code[0] == rex2:
		code = code[1:]
	}
	switch opcode := binary.BigEndian.Uint16(code[1:]); {
	case opcode>>8 == rdtscOpcode, opcode == 0x01f9, opcode == 0x01fd: // rdtsc, rdtscp, rdpru
		return true
	default:
		return opcode&^7 == 0xaef0 // tpause and umwait, which compare the counter with a number
	}
}

// nextSuspect steps over bytes of which [mayReadCounter] is false, eight at a time.
func nextSuspect(code []byte, at int) int {
	const each, margin = 0x0101010101010101, 16
	zeros := func(x uint64) uint64 { return (x - each) &^ x } // sets the top bit of the first byte that is zero, and of none before it
	for ; at+margin <= len(code); at += 8 {
		window := (*[margin]byte)(code[at:])
		first, second := binary.LittleEndian.Uint64(window[:]), binary.LittleEndian.Uint64(window[1:])
		notEscape := first ^ 0x0f*each
		found := zeros(notEscape|(second&(0xcf*each)^0x01*each)) | zeros(notEscape|(second^0xae*each)) | zeros(first^0xd5*each)
		if found &= 0x80 * each; found != 0 {
			return at + bits.TrailingZeros64(found)/8
		}
	}
	return at
}

func holdsCounterRead(page []byte) bool {
	for i := nextSuspect(page, 0); i < len(page); i = nextSuspect(page, i+1) {
		if mayReadCounter(page[i:]) {
			return true
		}
	}
	return false
}

// fastSpans yields the runs of a segment's pages that the fast twin may execute.
func fastSpans(s image.Segment) iter.Seq[image.Span] {
	return func(yield func(image.Span) bool) {
		from := s.Addr
		for i := nextSuspect(s.Data, 0); i < len(s.Data); i = nextSuspect(s.Data, i+1) {
			if !mayReadCounter(s.Data[i:]) {
				continue
			}
			page := (s.DataAddr + uint64(i)) &^ (image.PageBytes - 1)
			if from < page && !yield(image.Span{Addr: from, Size: page - from}) {
				return
			}
			from = page + image.PageBytes
		}
		if from < s.End() {
			yield(image.Span{Addr: from, Size: s.End() - from})
		}
	}
}

// changeTwins makes the idle twin the one that runs. [Process.Resume] gives it the other registers.
func (p *Process) changeTwins() error {
	if err := p.readFloats(); err != nil {
		return err
	}
	p.pid, p.idlePid, p.slow = p.idlePid, p.pid, !p.slow
	p.applied, p.idleApplied, p.cores, p.idleCores = p.idleApplied, p.applied, p.idleCores, p.cores
	return p.transferFloats(unix.PTRACE_SETREGSET)
}

// Alive reports whether nobody has killed either twin while the process was stopped.
func (p *Process) Alive() bool {
	var regs unix.PtraceRegs
	return unix.PtraceGetRegs(p.pid, &regs) == nil && unix.PtraceGetRegs(p.idlePid, &regs) == nil
}
