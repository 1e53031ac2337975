package image

import (
	"bytes"
	"fmt"
	"slices"
	"strings"
)

// Pinning finds only the instructions that a compiler would write, and a submitter may hide others. So before a worker is blamed
// for a step, that step is taken in a checking translation. It stops at the first thing that the program really does whose
// result does not follow from its state. Honest machines are alike up to there, so it does not matter which of them checks.
//
//   - An instruction that pinning should have replaced, or that shows the host's segments or flags.
//   - A test of a flag that the manuals leave undefined. The copies keep track of those, and of the x87's (x87codes.go).
//   - A use of the usual translator's memory. This translator lies elsewhere, so that faults.
//   - Code on the stack, other than a trampoline's. An instruction that overwrites itself goes on until the next interrupt, but its copy does not notice.
//   - A crash in an instruction that is not the program's own, byte for byte.

// checkingAddr is between the heap and the stack. A program that touches it crashes on every worker.
const checkingAddr = heapAddr + 8*maxMemoryBytes

const (
	// CheckingIsSlower is by how many times a checking translation may pass a limit on time.
	CheckingIsSlower = 32
	// NeverReached is a count for a translation that is not to stop. The copies take one with a top byte for one that has run out.
	NeverReached = 1 << 55
)

// ForChecking returns the same image, but with room for a checking translation.
func (img *Image) ForChecking() *Image {
	other := *img
	other.Translation, other.Vacated = Span{checkingAddr, translationBytes}, img.Translation
	return &other
}

func (t *Translator) isChecking() bool { return t.img.Translation.Addr == checkingAddr }

// A flagSet has a bit for each arithmetic flag. For each bit, a byte at undefinedAt is not zero while the flag is undefined.
type flagSet uint8

const (
	carry flagSet = 1 << iota
	parity
	auxiliary
	zeroFlag
	sign
	overflow
	// stubEntry is no flag. It is defined only within a stub that was entered at its beginning.
	// Such a stub makes up for the instructions in it that differ between processors.
	stubEntry

	allFlags, flagBits = stubEntry - 1, 7
)

// A flagUse is what an instruction does to the flags. It makes those that it spoils undefined.
type flagUse struct {
	reads, sets, spoils flagSet
	// It changes none if these bits of %rcx are zero, unless there are none.
	countBits uint64
}

func only(defined flagSet) flagUse { return flagUse{sets: defined, spoils: allFlags &^ defined} }

// flagUseOf knows all of x86-64-v3.
func flagUseOf(i instruction) flagUse {
	conditions := [8]flagSet{overflow, carry, zeroFlag, carry | zeroFlag, sign, parity, sign | overflow, zeroFlag | sign | overflow}
	all, logic, product := only(allFlags), only(allFlags&^auxiliary), only(carry|overflow)
	withCarry, exceptCarry := flagUse{reads: carry, sets: allFlags}, flagUse{sets: allFlags &^ carry}
	arithmetic := [8]flagUse{all, logic, withCarry, withCarry, logic, all, logic, all}
	op := int(i.table)<<8 | int(i.opcode)
	is := func(opcodes ...int) bool { return slices.Contains(opcodes, op) }
	switch {
	case is(0x12e, 0x12f, 0x217) || op&^3 == 0x360 || i.vex && is(0x20e, 0x20f): // comisd, ptest, pcmpistri, vtestps
		return all
	case i.vex:
		hasPrefix := i.modRMAt > 1 && i.code[i.modRMAt-2]&3 != 0
		if is(0x2f2, 0x2f3) || op == 0x2f5 && !hasPrefix { // andn, blsr and its kind, bzhi
			return only(carry | zeroFlag | sign | overflow)
		} else if op == 0x2f7 && !hasPrefix { // bextr
			return only(carry | zeroFlag | overflow)
		}
	case op < 0x40 && op&7 < 6:
		return arithmetic[op>>3]
	case is(0x80, 0x81, 0x83):
		return arithmetic[i.reg()]
	case slices.Contains([]int{0x70, 0x140, 0x180, 0x190}, op&^15): // jumps, moves and sets on a condition
		return flagUse{reads: conditions[op&15>>1]}
	case is(0x84, 0x85, 0xa8, 0xa9): // test
		return logic
	case is(0xf6, 0xf7): // test, not, neg, mul, div
		return [8]flagUse{logic, logic, {}, all, product, product, only(0), only(0)}[i.reg()]
	case is(0x69, 0x6b, 0x1af): // imul
		return product
	case is(0xfe, 0xff) && i.reg() < 2: // inc, dec
		return exceptCarry
	case is(0xa6, 0xa7, 0xae, 0xaf): // cmps, scas
		if i.hasPrefix(0xf2) || i.hasPrefix(0xf3) {
			all.countBits = 1<<64 - 1
		}
		return all
	case is(0xc0, 0xc1, 0x1a4, 0x1a5, 0x1ac, 0x1ad) || op&^3 == 0xd0:
		return shiftsUse(i)
	case is(0x1a3, 0x1ab, 0x1b3, 0x1bb, 0x1ba): // the tests of bits
		return flagUse{sets: carry, spoils: allFlags &^ (carry | zeroFlag)}
	case is(0x1bc, 0x1bd) && i.hasPrefix(0xf3): // tzcnt, lzcnt
		return only(carry | zeroFlag)
	case is(0x1bc, 0x1bd): // bsf, bsr
		return only(zeroFlag)
	case is(0x9d, 0x1b0, 0x1b1, 0x1b8, 0x1c0, 0x1c1), is(0xdb, 0xdf) && i.modRM >= 0xe8 && i.modRM < 0xf8: // popf, cmpxchg, popcnt, xadd, fcomi
		return all
	case is(0xda, 0xdb) && i.modRM&0xe0 == 0xc0: // fcmov
		return flagUse{reads: [4]flagSet{carry, zeroFlag, carry | zeroFlag, parity}[i.reg()]}
	}
	if i.vex {
		return flagUse{}
	}
	return otherUses[op]
}

var otherUses = map[int]flagUse{
	0x9c:  {reads: allFlags &^ auxiliary}, // pushf, in the routine that switches threads
	0x9e:  {sets: allFlags &^ overflow},   // sahf
	0x9f:  {reads: allFlags &^ overflow},  // lahf
	0xe0:  {reads: zeroFlag},              // loopne
	0xe1:  {reads: zeroFlag},              // loope
	0xf5:  {reads: carry},                 // cmc
	0xf8:  {sets: carry},                  // clc
	0xf9:  {sets: carry},                  // stc
	0x1c7: {sets: zeroFlag},               // cmpxchg8b
}

// shiftsUse is for shifts and rotations. Their overflow flag is defined only for a count that is known to be 1.
func shiftsUse(i instruction) (u flagUse) {
	const rotateThroughCarry, shiftLeft, arithmeticRight = 2, 4, 7
	u = only(carry | parity | zeroFlag | sign)
	if i.table == 0 && i.reg() < shiftLeft {
		u = flagUse{sets: carry, spoils: overflow}
	}
	if i.table == 0 && i.reg()&^1 == rotateThroughCarry {
		u.reads = carry
	}
	bits, countBits := uint64(32), uint64(31)
	if i.table == 0 && i.opcode&1 == 0 {
		bits = 8
	} else if i.rex&8 != 0 {
		bits, countBits = 64, 63
	} else if i.hasPrefix(0x66) {
		bits = 16
	}
	count := countBits
	switch i.opcode {
	case 0xd0, 0xd1:
		count = 1
	case 0xc0, 0xc1, 0xa4, 0xac:
		count &= uint64(i.code[i.length-1])
	default:
		u.countBits = countBits
	}
	switch {
	case count == 0:
		return flagUse{}
	case count == 1:
		u.sets, u.spoils = u.sets|overflow, u.spoils&^overflow
	case count >= bits && i.reg() >= shiftLeft:
		u.sets, u.spoils = u.sets&^carry, u.spoils|carry
	}
	// An arithmetic shift never changes the sign, so it clears the overflow flag whichever
	// of its steps a processor takes that from. OpenBLAS counts on that in most of its loops.
	if i.table == 0 && i.reg() == arithmeticRight {
		u.sets, u.spoils = u.sets|overflow, u.spoils&^overflow
	}
	return u
}

func (i instruction) hasPrefix(prefix byte) bool {
	for _, b := range i.code[:i.length] {
		if kind := oneByteOperands[b]; b == prefix || kind != 'p' && kind != 'r' {
			return b == prefix
		}
	}
	return false
}

// hazardOf names an instruction that may not do the same on every machine, or returns "".
func (img *Image) hazardOf(i instruction) string {
	const lowestMapped = 0x1_0000
	const mostPrefixes = 7 // with more, the copy of an indirect jump can be too long for a processor
	code, op := string(i.code[:min(len(i.code), len(PinnedXGETBV))]), int(i.table)<<8|int(i.opcode)
	isShort := i.hasPrefix(0x66) && i.rex&8 == 0
	// The routine that switches threads has pushf, popf, fxsave and wrfsbase. A program can also jump into the middle of its instructions.
	switchesThreads := Span{switchPageAddr, uint64(len(switchCode))}.Holds(i.addr, 1) && !i.vex && slices.Contains([]int{0x9c, 0x9d, 0x1ae}, op)
	switch {
	case strings.HasPrefix(code, PinnedCPUID), code == PinnedXGETBV, switchesThreads:
		return ""
	case len(code) == 0 && Find(img.Code, i.addr) < 0 && (i.addr < lowestMapped || i.addr >= lowestAddr): // it crashes
		return ""
	case i.length == 0, i.length > longestInstruction: // the copy of one that is too long may not be
		return "bytes that are no instruction"
	}
	switch r := remedyFor(i.decoded, i.code); {
	case r != nil && r != clockCall && r != yieldCall && r != rdtsc && r != rdtscp:
		return r.name
	case op == 0x1f7: // with a mask of zeros, a processor may fault on its address or not
		return "maskmovq or maskmovdqu"
	case i.vex:
	case op == 0x9c, op == 0x9d:
		return "pushf or popf"
	case slices.Contains([]int{0x8c, 0x8e, 0x1a0, 0x1a1, 0x1a8, 0x1a9, 0x1b2, 0x1b4, 0x1b5}, op), op == 0xff && (i.reg() == 3 || i.reg() == 5):
		return "an instruction that uses a segment register"
	case isShort && (i.flow() != toNext || op&^7 == 0x1c8 || slices.Contains([]int{0x1a4, 0x1a5, 0x1ac, 0x1ad}, op)):
		return "a jump, bswap or shld of 16 bits"
	case (i.flow() == byIndirectJump || i.flow() == byIndirectCall) && i.modRMAt-1 > mostPrefixes:
		return "a jump with too many prefixes"
	}
	if Find(img.Writable, i.addr) >= 0 && !img.IsGenerated(i.addr) && !i.suitsTrampoline() {
		return "code that it can change"
	}
	return ""
}

// suitsTrampoline is true of what compilers put on the stack for a nested function: endbr64, nop, mov of a constant, lea and jmp. None of them stores anything.
func (i instruction) suitsTrampoline() bool {
	op := int(i.table)<<8 | int(i.opcode)
	return !i.vex && (op&^7 == 0xb8 || slices.Contains([]int{0x11e, 0x90, 0x8d, 0xe9}, op) || op == 0xff && i.reg() == 4)
}

// check comes before the copy of an instruction. It records the instruction's effect beforehand, which nothing can notice.
func (r *run) check(i instruction, endsBlock bool) {
	use := flagUseOf(i)
	if r.img.hazardOf(i) != "" {
		if remedy := remedyFor(i.decoded, i.code); Find(r.img.pinStubs, i.addr) < 0 || remedy != floatState && remedy != xrstor && remedy != x87Function && remedy != remainder {
			r.exitBy(jump, toRefuse, i.addr)
			return
		}
		use.reads |= stubEntry
	}
	if readsX87Codes(i.decoded) && Find(r.img.pinStubs, i.addr) >= 0 {
		use.reads |= stubEntry
	} else {
		r.checkX87(i)
	}
	for bit := range flagBits {
		if flag := flagSet(1) << bit; use.reads&r.undefined&flag != 0 {
			r.exitBy(jump, toRefuse, i.addr)
		} else if use.reads&^r.defined&flag != 0 {
			r.own(store64, rcx, savedRCXAt, 0)
			r.own("\x0f\xb6", rcx, undefinedAt+bit, 0) // movzbl undefined, %ecx
			r.exitUnlessZero(toRefuse, i.addr)
		}
	}
	if use.countBits != 0 {
		r.storeFlags()
		r.own(store64, rcx, savedRCXAt, 0)
		r.out.emit(map[uint64]string{ // lea (,%rcx,8 or 4), %ecx; movzbl %cl, %ecx
			31: "\x8d\x0c\xcd\x00\x00\x00\x00\x0f\xb6\xc9", 63: "\x8d\x0c\x8d\x00\x00\x00\x00\x0f\xb6\xc9",
		}[use.countBits])
		from := len(r.out.emit("\xe3\x00").code) // jrcxz over
		r.defined, r.undefined = use.sets, use.spoils
		r.storeFlags()
		r.out.code[from-1] = byte(len(r.out.code) - from)
		r.own(load64, rcx, savedRCXAt, 0) // over:
		return
	}
	r.defined, r.undefined = r.defined&^use.spoils|use.sets, r.undefined&^use.sets|use.spoils
	if endsBlock {
		r.storeFlags()
	}
}

// beginChecking is for a block that begins at this address.
func (r *run) beginChecking(addr uint64) {
	r.defined, r.undefined = 0, 0
	if n := Find(r.img.pinStubs, addr); n < 0 {
		r.undefined = stubEntry
	} else if r.img.pinStubs[n].Addr == addr {
		r.defined = stubEntry
	}
}

// storeFlags writes down what the block has found out so far.
func (r *run) storeFlags() {
	for bit := range flagBits {
		if (r.defined|r.undefined)>>bit&1 != 0 {
			r.own("\xc6", 0, undefinedAt+bit, 1).emit(string([]byte{byte(r.undefined >> bit & 1)})) // movb $isUndefined, undefined
		}
	}
	r.defined, r.undefined = 0, 0
}

// VouchesForCrash reports whether a crash at this address is the program's own, for all that a checking translation can tell.
//
// A crash ends the check, so one that only the copy has would hide all that the program does afterwards. Therefore it is believed
// only of the program's own instruction, or of a copy that has the very same bytes and does not depend on its address.
func (t *Translator) VouchesForCrash(addr uint64) bool {
	if !t.isChecking() || !t.img.Translation.Holds(addr, 1) {
		return true
	}
	origin := t.Origin(addr)
	// Processors fetch more or less of an illegal instruction, and so may meet a page that cannot run. Its copy never does.
	if t.img.IsGenerated(origin) && PageOf(origin) != PageOf(origin+longestInstruction) {
		return false
	}
	code, _ := t.codeFrom(origin)
	i := instructionAt(origin, code)
	// Processors differ in how much a string instruction has stored by then, and what is in a buffer of writes still reaches the files.
	if t.img.BuffersWrites() && i.table == 0 && !i.vex && (i.opcode&^1 == 0xa4 || i.opcode&^1 == 0xaa) {
		return false
	}
	_, relative := i.relativeOperand()
	return i.length > 0 && i.flow() == toNext && !relative && bytes.HasPrefix(t.memory[addr-t.base:], code[:i.length])
}

// DefineFlags is for a parent that has set the process's flags itself.
func (t *Translator) DefineFlags() { clear(t.memory[undefinedAt:][:flagBits]) }

// HasUndefinedFlag is true only in a checking translation.
func (t *Translator) HasUndefinedFlag() bool {
	return t.isChecking() && slices.ContainsFunc(t.memory[undefinedAt:][:flagBits-1], func(undefined byte) bool { return undefined != 0 })
}

// keepsUndefinedFlag reports whether a state would hold one.
func (t *Translator) keepsUndefinedFlag() bool {
	for bit, undefined := range t.memory[undefinedAt:][:flagBits] {
		if undefined != 0 && (allFlags&^auxiliary)>>bit&1 != 0 {
			return t.isChecking()
		}
	}
	return false
}

// Refusal says what the program was about to do, if the outcome of a trap was [Refused].
func (t *Translator) Refusal(addr uint64) string {
	code, _ := t.codeFrom(addr)
	if hazard := t.img.hazardOf(instructionAt(addr, code)); hazard != "" {
		return fmt.Sprintf("it ran %s at %s", hazard, t.img.Locate(addr))
	}
	return "it used a flag that the processor's manuals leave undefined, at " + t.img.Locate(addr)
}
