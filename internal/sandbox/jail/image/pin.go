package image

import (
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"
	"sort"

	"github.com/twinstep/twinstep/internal/sandbox/jail/x87"
)

// An instruction is pinned if it gives the same result on every machine. Most are by nature.
// This file finds the others, and does one of three things with each:
//
//   - It asks about the processor: it faults, and the jail gives the answer.
//   - Processors compute it differently: it jumps to a stub that gives one result everywhere.
//   - Some machines lack it, or it has no right answer: it faults, and the program has failed.
//     Most libraries hold such instructions, but run them only if cpuid says that they may.

// Instructions that tell one processor from another are replaced by privileged ones
// of the same length.
const (
	PinnedCPUID  = "\x0f\x06"     // clts
	PinnedXGETBV = "\x0f\x01\xd1" // xsetbv

	hlt = 0xf4
)

// An instruction is one of the program's, at its place.
type instruction struct {
	decoded
	addr uint64
	code []byte // from its first byte to the end of its segment
}

func (i instruction) end() uint64 { return i.addr + uint64(i.length) }

// A remedy is what is done about an instruction. It has one of substitute, respell, stub and cure.
type remedy struct {
	name       string
	substitute string
	respell    func(*Image, instruction)
	stub       func(*assembler, instruction)
	cure       string // for the program's author
	// inexact says that the stub's result can differ from the processor's.
	inexact bool
	// forThreads says that threads need it in order to take turns (see turns.go), or the clock to keep its pace. So the experiments with less rewriting keep it.
	forThreads bool
}

// A site is an instruction that needs a remedy.
type site struct {
	addr uint64
	*remedy
	// detour is the address of its stub, if it could not jump there and so faults.
	detour uint64
}

// These bound the memory and the time that a hostile file can take. Fifty of Debian's
// libraries, NetCDF and all that it needs, have 12,000 sites between them.
const maxSites, maxStubs, maxStubBytes = 1 << 21, 1 << 16, 32 << 20

var errTooManySites = errors.New("it has too many instructions whose results differ between processors")

// pin applies the remedies and then installs the meters. It must be the last change to the code.
func (img *Image) pin() error {
	slices.SortFunc(img.stretches, func(a, b stretch) int { return cmp.Compare(a.addr, b.addr) })
	for rest := img.stretches; len(rest) > 0; {
		if rest = img.sweepFirstObject(rest); len(img.sites) >= maxSites {
			return errTooManySites
		}
	}
	// From last to first, because a jump to a stub relies on the bytes that follow it.
	for n, index := len(img.stretches)-1, len(img.sites)-1; index >= 0; index-- {
		for img.stretches[n].addr > img.sites[index].addr {
			n--
		}
		addr := img.sites[index].addr
		code := img.stretches[n].code[addr-img.stretches[n].addr:]
		if img.apply(index, instruction{decodeAt(code, 0), addr, code}); len(img.stubs) > maxStubs || img.stubBytes > maxStubBytes {
			return errTooManySites
		}
	}
	img.stretches = nil
	img.installWriters()
	for _, stub := range img.stubs {
		img.pinStubs = append(img.pinStubs, Segment{Span: Span{stub.addr, uint64(len(stub.code))}})
	}
	slices.SortFunc(img.pinStubs, func(a, b Segment) int { return cmp.Compare(a.Addr, b.Addr) })
	img.installMeters()
	img.mapStubs()
	return nil
}

func (img *Image) apply(index int, i instruction) {
	s := &img.sites[index]
	write := func(a *assembler) {
		img.writeStub(a, s.remedy, i, index)
		a.emit(jump).relative(i.end(), 0)
	}
	if s.remedy == clockCall || s.remedy == yieldCall {
		i.length += len(syscall)
	}
	switch isInLinker := img.Linker != nil && img.Linker.Holds(i.addr, 1); {
	case img.Experiment == HostProcessor && !s.forThreads:
	case s.remedy == clockCall && img.Experiment.needsKernel(i.code[1]):
	case s.substitute != "":
		copy(i.code, s.substitute)
	case img.Experiment == LeastRewriting && !s.forThreads && !(isInLinker && (s.remedy == floatState || s.remedy == xrstor)): // it has room only for what cpuid has promised
	case s.respell != nil:
		s.respell(img, i)
	case s.remedy == rdtsc && isInLinker: // it faults, and the jail does not note the reading
	case s.stub == nil:
		i.code[0] = hlt
	case !img.divert(i, write):
		if stub := img.placeNear(i.addr, write); stub != nil {
			s.detour = stub.addr
		}
		i.code[0] = hlt
	}
}

// writeStub takes the index of a site. Those from maxSites on stand for the remedies of generated code.
func (img *Image) writeStub(a *assembler, r *remedy, i instruction, index int) {
	if a.hasEstimates = img.hasEstimates; r.inexact && !(img.hasEstimates && (r == rcpps || r == rsqrtps)) {
		a.absolute("\xc7", 0, ReplacedAddr).word(uint32(index + 1)) // movl $number, replaced
	}
	r.stub(a, i)
}

// isOurs reports whether an address is in the code that the jail runs in place of a pinned instruction.
// No step may end there, because what depends on the processor may not have been cleared yet.
func (img *Image) isOurs(addr uint64) bool { return addr < lowestAddr || Find(img.pinStubs, addr) >= 0 }

// Fault says what follows when the instruction at addr has faulted. If pinning made it fault,
// either the program goes on at a detour, or it has failed for the reason given.
func (img *Image) Fault(addr uint64) (detour uint64, reason string) {
	n := sort.Search(len(img.sites), func(n int) bool { return img.sites[n].addr >= addr })
	if n == len(img.sites) || img.sites[n].addr != addr {
		return 0, ""
	}
	s := img.sites[n]
	if s.detour != 0 {
		return s.detour, ""
	}
	return 0, fmt.Sprintf("it ran %s at %s, which would not give the same result on every machine: %s",
		s.name, img.Locate(addr), cmp.Or(s.cure, "link it with -pie, so that there is room for a replacement"))
}

// Replaced describes the last instruction that ran with another result than the processor
// might have given. Its argument is the number at [ReplacedAddr].
func (img *Image) Replaced(number uint32) (name, place string, ok bool) {
	if n := number - 1 - maxSites; n < uint32(len(replacedInCopies)) {
		return replacedInCopies[n].name, "code that it had generated", true
	} else if uint64(number-1) >= uint64(len(img.sites)) {
		return "", "", false
	}
	return img.sites[number-1].name, img.Locate(img.sites[number-1].addr), true
}

const syscall = "\x0f\x05"

var (
	cpuid  = &remedy{name: "cpuid", substitute: PinnedCPUID}
	xgetbv = &remedy{name: "xgetbv", substitute: PinnedXGETBV}

	clockCall   = &remedy{name: "a call of a clock", forThreads: true, stub: (*assembler).callClock}
	rdtsc       = &remedy{name: "rdtsc", stub: (*assembler).readTimeStamp}
	rdtscp      = &remedy{name: "rdtscp", stub: (*assembler).readTimeStamp}
	rcpps       = &remedy{name: "rcpps", stub: (*assembler).reciprocal, inexact: true}
	rsqrtps     = &remedy{name: "rsqrtps", stub: (*assembler).reciprocal, inexact: true}
	x87Function = &remedy{name: "a function of the x87, such as fyl2x", inexact: true, stub: func(a *assembler, i instruction) {
		a.emit(x87.Code(i.modRM, scratchAddr))
	}}
	remainder  = &remedy{name: "fprem", stub: (*assembler).wholeRemainder}
	floatState = &remedy{name: "fnstenv or xsave", stub: (*assembler).storeFloatState}
	xrstor     = &remedy{name: "xrstor", stub: (*assembler).loadFloatState}

	avx512    = &remedy{name: "an instruction of AVX-512", cure: buildForV3}
	extension = &remedy{name: "an instruction that x86-64-v3 does not have", cure: buildForV3}
	rdrand    = &remedy{name: "rdrand, rdseed or rdpid", cure: "pass it a seed as an argument or in a file"}
	system    = &remedy{name: "an instruction that deals with the host's system", cure: "use the C library in its place"}
)

const buildForV3 = "build it with -march=x86-64-v3 in place of -march=native"

// remedyFor returns nil for an instruction whose result follows from the program's state alone.
func remedyFor(d decoded, code []byte) *remedy {
	switch {
	case d.evex:
		return avx512
	case d.table == 0:
		return remedyInOneByte(d, code)
	case d.table == 1 && d.opcode == 0x52:
		return rsqrtps
	case d.table == 1 && d.opcode == 0x53:
		return rcpps
	case d.table == 1 && !d.vex:
		return remedyAfter0F(d, code)
	case isExtension(d, code):
		return extension
	}
	return nil
}

func remedyInOneByte(d decoded, code []byte) *remedy {
	switch d.opcode {
	case 0xb8: // mov $number, %eax; syscall
		if d.length != 5 || string(code[5:min(7, len(code))]) != syscall || mayReadFlagsIn(code, d.length+len(syscall)) {
			break
		}
		if number := binary.LittleEndian.Uint32(code[1:]); number == yieldNumber {
			return yieldCall
		} else if ClockCalls[uint64(number)].Bytes > 0 {
			return clockCall
		}
	case 0xd9, 0xdd:
		if d.reg() == 6 && d.onMemory() {
			return ifPlain(floatState, d, 1)
		}
		if d.opcode == 0xd9 && x87.IsFunction(d.modRM) {
			return x87Function
		}
		if d.isRemainder() {
			return remainder
		}
	case 0xc6, 0xc7:
		if d.modRM == 0xf8 { // xabort, xbegin
			return extension
		}
	case 0x8f:
		if d.reg() != 0 { // AMD's XOP
			return extension
		}
	case 0xcd:
		if code[d.length-1] == 0x80 { // a system call of 32-bit Linux
			return system
		}
	}
	return nil
}

// ifPlain refuses an instruction with a prefix other than REX, which its stub would not heed.
func ifPlain(r *remedy, d decoded, opcodeBytes int) *remedy {
	if d.modRMAt == opcodeBytes || d.modRMAt == opcodeBytes+1 && d.rex != 0 {
		return r
	}
	return extension
}

func remedyAfter0F(d decoded, code []byte) *remedy {
	switch d.opcode {
	case rdtscOpcode:
		return rdtsc
	case 0xa2:
		if d.length == len(PinnedCPUID) {
			return cpuid
		}
		return system
	case 0x00, 0x01, 0x02, 0x03:
		if string(code[:d.length]) == "\x0f\x01\xd0" {
			return xgetbv
		} else if string(code[:d.length]) == "\x0f\x01\xf9" {
			return rdtscp
		}
		return system
	case 0xae:
		if d.onMemory() && d.reg()%2 == 0 && d.reg() != 2 { // fxsave, xsave, xsaveopt
			return ifPlain(floatState, d, 2)
		} else if d.onMemory() && d.reg() == 5 {
			return ifPlain(xrstor, d, 2)
		} else if code[0] == 0xf3 || code[0] == 0xf2 || code[0] == 0x66 { // rdfsbase, clflushopt, umwait and others
			return extension
		}
	case 0xc7:
		if !d.onMemory() {
			return rdrand
		} else if d.reg() != 1 { // xsavec and others
			return extension
		}
	case 0x0e, 0x0f, 0x78, 0x79: // AMD's 3DNow! and SSE4a
		return extension
	case 0x2b:
		if code[0] == 0xf2 || code[0] == 0xf3 { // SSE4a
			return extension
		}
	}
	return nil
}

// extensions are the opcodes that came after x86-64-v3, as pairs of first and last, for each
// table. AES and pclmulqdq are not among them: the golden trace shows that a machine has those.
var legacyExtensions, vexExtensions = [4]string{
	2: "\x80\xda\xf2\xff", // SHA, GFNI, ADX, movdiri
	3: "\xcc\xcf\xf0\xff", // SHA, GFNI
}, [4]string{
	1: "\x41\x4b\x90\x99",                                 // AVX-512's masks
	2: "\x48\x57\x5b\x72\xb0\xb5\xc0\xda\xe0\xef",         // AMX, VNNI, IFMA, GFNI, SM3, cmpccxadd
	3: "\x30\x33\x48\x49\x5c\x5f\x68\x7f\xc0\xde\xe0\xef", // masks, FMA4, GFNI
}

func isExtension(d decoded, code []byte) bool {
	ranges := legacyExtensions[d.table]
	if d.vex {
		ranges = vexExtensions[d.table]
		isAES := d.table == 2 && d.opcode&0xfc == 0xdc || d.table == 3 && d.opcode == 0x44
		if isAES && code[d.modRMAt-2]&4 != 0 { // on a whole ymm register
			return true
		}
	}
	for ; ranges != ""; ranges = ranges[2:] {
		if ranges[0] <= d.opcode && d.opcode <= ranges[1] {
			return true
		}
	}
	return false
}
