package image

import (
	"bytes"
	"cmp"
	"encoding/binary"
)

// This file writes a [Translator]'s copies. None of their own instructions changes a flag that is live.

const (
	// A stop of the process counts as this many instructions, so that a loop of system calls cannot make a step
	// very long. Like every count here, it must be less than a processor could run in the same time at full speed.
	stopInstructions = 1 << 15
	// A process stops where its flags may be live only when it is this far beyond its count. Processors
	// differ in the flags that an instruction leaves undefined, and those should not get into a state.
	overdueInstructions = 1 << 24
	// A shorter block with live flags is not worth counting, unless it could close a loop.
	leastWorthCounting = 8

	store64, load64 = "\x48\x89", "\x48\x8b"
)

// A run is a series of blocks that are being copied, each of which can fall into the next.
type run struct {
	*Translator
	pending []exit   // their traps come after the run
	returns []uint64 // the addresses after its calls
	// In a checking translation, these are known from the block so far, and have not been stored yet.
	defined, undefined flagSet
}

// translate copies the block at addr and those that follow it, and returns the copy's offset.
func (t *Translator) translate(addr uint64) uint32 {
	r, first := run{Translator: t}, t.offset()
	for more := true; more; {
		code, fixed := t.codeFrom(addr)
		if _, copied := t.blocks[addr]; t.offset() > first && (copied || !fixed || t.offset()-first > maxRunBytes) {
			r.jumpTo(jump, addr)
			break
		} else if !copied {
			t.blocks[addr] = t.offset()
		}
		switch i := instructionAt(addr, code); {
		case t.img.IsGenerated(addr):
			addr, more = r.generatedBlock(addr)
		case fixed:
			addr, more = r.block(blockFrom(i), nil)
		default:
			r.checkUnchanged(i)
			addr, more = r.block([]instruction{i}, nil)
		}
	}
	for _, e := range r.pending {
		target, copied := t.blocks[e.target]
		if !copied || e.kind != toLink {
			target = t.offset()
			t.out.emit(trap)
			t.exits[t.offset()] = e
		}
		binary.LittleEndian.PutUint32(t.out.code[e.distanceAt-first:], target-e.distanceAt-4)
	}
	t.flush()
	for _, addr := range r.returns {
		t.addToTable(addr)
	}
	return first
}

// own adds an instruction whose operands are a register and an offset in the translator's memory.
func (t *Translator) own(opcode string, register byte, offset, moreBytes int) *assembler {
	t.out.code = append(t.out.emit(opcode).code, register<<3|5)
	return t.out.relative(t.base+uint64(offset), moreBytes)
}

// exitBy adds a jump to an exit.
func (r *run) exitBy(opcode string, kind exitKind, target uint64) {
	r.out.emit(opcode)
	r.pending = append(r.pending, exit{target, r.offset(), kind})
	r.out.word(0)
}

func (r *run) jumpTo(opcode string, target uint64) { r.exitBy(opcode, toLink, target) }

// exitUnlessZero tests %rcx, and then restores it.
func (r *run) exitUnlessZero(kind exitKind, target uint64) {
	const restoreBytes = 7
	r.out.code = append(r.out.code, 0xe3, restoreBytes+jumpBytes) // jrcxz over
	r.own(load64, rcx, savedRCXAt, 0)
	r.exitBy(jump, kind, target)
	r.own(load64, rcx, savedRCXAt, 0) // over:
}

// checkUnchanged begins the copy of an instruction that the program could overwrite. It
// starts with a jump that goes nowhere, and can be led to a newer copy.
func (r *run) checkUnchanged(i instruction) {
	r.out.emit(jump).word(0)
	r.origins = append(r.origins, origin{offset: r.offset(), addr: i.addr, isStub: true}) // it faults where the program could not fetch the instruction
	r.own(store64, rcx, savedRCXAt, 0)
	for n, b := range i.code[:cmp.Or(i.length, min(len(i.code), longestInstruction))] {
		r.out.emit("\x48\xb9").quad(i.addr + uint64(n))     // mov $addr, %rcx
		r.out.emit("\x0f\xb6\x09\x8d\x89").word(-uint32(b)) // movzbl (%rcx), %ecx; lea -byte(%rcx), %ecx
		r.exitUnlessZero(toCopyAgain, i.addr)
	}
}

// block copies one block, and returns the address of the next if the run should go on with it.
// A remedy, unless it is nil, takes the place of its last instruction.
func (r *run) block(block []instruction, remedy *remedy) (next uint64, more bool) {
	first, last := block[0], block[len(block)-1]
	if r.order = append(r.order, Block{Addr: first.addr}); r.tallied {
		if r.img.IsGenerated(first.addr) {
			r.order[len(r.order)-1].Page = r.process.Seal(PageOf(first.addr))
		}
		r.addKeepingFlags(talliesAt+8*(len(r.order)-1), 1)
	}
	count, counted := countOf(block), lastStop(block)
	if r.img.isOurs(first.addr) && first.isRemainder() { // processors may differ in how often they go round this loop
		count = 0
	}
	target, direct := last.target()
	// Every loop has a jump that goes back, is indirect or leads into our own code. So every loop can be stopped.
	mayCloseLoop := !direct || target <= last.addr || r.img.isOurs(target)
	// A process that stopped before a block that counts for so much might never be allowed to pass it.
	if r.img.isOurs(first.addr) || last.flow() == toParent {
		r.addKeepingFlags(leftAt, -int32(count))
		counted = -1
	} else if counted < 0 && (count >= leastWorthCounting || mayCloseLoop) {
		r.countKeepingFlags(first.addr, count)
	}
	r.beginChecking(first.addr)
	for n, i := range block {
		if n == counted {
			r.own("\x48\x81", 5, leftAt, 4).word(count) // subq $count, left
			r.exitBy("\x0f\x88", toStop, i.addr)        // js
		}
		if remedy != nil && n == len(block)-1 {
			r.replace(i, remedy)
			break
		} else if r.isChecking() {
			r.check(i, n == len(block)-1)
		}
		r.instruction(i)
	}
	switch last.flow() {
	case byCall, byIndirectCall:
		r.returns = append(r.returns, last.end())
	case byJump, byIndirectJump, byReturn, toParent:
		return 0, false
	}
	return last.end(), true
}

// countOf leaves out the instructions that a processor may run in no time. A jump is
// one of those, but no processor gets through more than three blocks in a cycle.
func countOf(block []instruction) (count uint32) {
	const least = 3
	for _, i := range block {
		if isNop := i.table == 0 && i.opcode == 0x90 || i.table == 1 && i.opcode&0xf8 == 0x18; i.flow() == toNext && !isNop {
			count++
		}
	}
	switch block[len(block)-1].flow() {
	case toParent:
		return count + stopInstructions
	case toNext:
		return max(count, 1)
	}
	return max(count, least)
}

// addToRCX adds to a word of the translator's, and leaves the sum in %rcx.
func (r *run) addToRCX(offset int, n int32) {
	r.own(load64, rcx, offset, 0).emit("\x48\x8d\x89").word(uint32(n)) // lea n(%rcx), %rcx
	r.own(store64, rcx, offset, 0)
}

func (r *run) addKeepingFlags(offset int, n int32) {
	r.own(store64, rcx, savedRCXAt, 0)
	r.addToRCX(offset, n)
	r.own(load64, rcx, savedRCXAt, 0)
}

func (r *run) countKeepingFlags(addr uint64, count uint32) {
	r.own(store64, rcx, savedRCXAt, 0)
	r.addToRCX(leftAt, -int32(count))
	r.out.emit("\x48\x8d\x89").word(overdueInstructions) // lea overdue(%rcx), %rcx
	r.out.emit("\x48\x0f\xc9\x0f\xb6\xc9")               // bswap %rcx; movzbl %cl, %ecx: zero unless it was negative
	r.exitUnlessZero(toStopKeepingFlags, addr)
}

func (r *run) instruction(i instruction) {
	target, _ := i.target()
	switch i.flow() {
	case toNext:
		r.plain(i)
	case ifCondition:
		r.jumpTo(conditionalJump(i.opcode), target)
	case ifCounter:
		r.out.emit(string(i.code[:i.length-1])).emit("\x02\xeb\x05") // to the second jump; jmp over it
		r.jumpTo(jump, target)
	case byJump:
		r.jumpTo(jump, target)
	case byCall:
		r.pushReturn(i, func() { r.jumpTo(jump, target) })
	case byIndirectJump:
		r.loadTarget(i)
		r.lookUp(i)
	case byIndirectCall:
		r.loadTarget(i)
		r.pushReturn(i, func() { r.lookUp(i) })
	case byReturn:
		r.own(store64, rax, savedRAXAt, 0)
		if r.standsFor(i.addr).emit("\x58"); i.opcode == 0xc2 { // pop %rax
			r.out.emit("\x48\x8d\xa4\x24").word(uint32(binary.LittleEndian.Uint16(i.code[i.length-2:]))) // lea n(%rsp), %rsp
		}
		r.lookUp(i)
	case toParent:
		r.standsFor(i.addr).emit("\xff\x25\x00\x00\x00\x00").quad(i.addr) // jmp *next(%rip)
	}
}

// pushReturn pushes the address after a call. That is kept after the jump that follows.
func (r *run) pushReturn(call instruction, thenJump func()) {
	from := len(r.standsFor(call.addr).emit("\xff\x35").word(0).code) // push address(%rip)
	thenJump()
	binary.LittleEndian.PutUint32(r.out.code[from-4:], uint32(len(r.out.code)-from))
	r.out.quad(call.end())
}

// relativeOperand returns the address of an operand that is given by its distance from the instruction.
func (i instruction) relativeOperand() (addr uint64, ok bool) {
	if i.modRMAt == 0 || i.modRM&0xc7 != 0x05 {
		return 0, false
	}
	return i.end() + uint64(int32(binary.LittleEndian.Uint32(i.code[i.modRMAt+1:]))), true
}

// plain copies an instruction that goes on to the next.
func (r *run) plain(i instruction) {
	r.withOperandInReach(i, func(i instruction) {
		if _, relative := i.relativeOperand(); relative {
			r.standsFor(i.addr).emit(string(i.code[:i.modRMAt])).operands(i, i.reg())
		} else {
			r.standsFor(i.addr).emit(string(i.code[:i.length]))
		}
	})
}

// withOperandInReach has an instruction written, or else another that does the same from where the copies are.
func (r *run) withOperandInReach(i instruction, write func(instruction)) {
	const reach = 1<<31 - translationBytes
	operand, relative := i.relativeOperand()
	if distance := int64(operand - r.base); !relative || max(distance, -distance) < reach {
		write(i)
		return
	}
	// The operand is too far away, so a register that the instruction does not use holds its address.
	// No instruction with such an operand uses %rbp, %rsi or %rdi without naming it.
	const rbp, withByteOffset = 5, 0x40
	head, base := bytes.Clone(i.code[:i.modRMAt]), byte(rbp)
	for base == i.reg() || i.vex && base == ^head[len(head)-2]>>3&7 {
		base++
	}
	// A prefix may have the bit that would turn the register into one of %r8 to %r15.
	switch opcodeAt := len(head) - 1; {
	case i.vex && opcodeAt >= 3 && head[opcodeAt-3] == 0xc4:
		head[opcodeAt-2] |= 0x20
	case !i.vex && i.rex != 0:
		head[opcodeAt-min(int(i.table), 2)-1] &^= 1
	}
	r.own(store64, base, savedRDXAt, 0).emit(string([]byte{0x48, 0xb8 | base})).quad(operand) // mov $operand, %base
	write(instructionAt(i.addr, append(append(head, withByteOffset|i.reg()<<3|base, 0), i.code[i.modRMAt+5:i.length]...)))
	r.own(load64, base, savedRDXAt, 0)
}

// loadTarget saves %rax, and puts in it the operand of an indirect jump or call.
func (r *run) loadTarget(i instruction) {
	const fs, gs, shortAddress = 0x64, 0x65, 0x67
	var load []byte
	for _, prefix := range i.code[:i.modRMAt-1] {
		if prefix == fs || prefix == gs || prefix == shortAddress {
			load = append(load, prefix)
		}
	}
	r.own(store64, rax, savedRAXAt, 0)
	if operand, relative := i.relativeOperand(); relative {
		r.out.emit("\x48\xb8").quad(operand)                        // mov $operand, %rax
		r.standsFor(i.addr).emit(string(load)).emit("\x48\x8b\x00") // mov (%rax), %rax
	} else {
		r.standsFor(i.addr).emit(string(append(load, 0x48|i.rex&3, 0x8b))).operands(i, rax) // mov operand, %rax
	}
}

// lookUp jumps to the copy of the address in %rax. The table has a chain of checks for each value of its low 16 bits.
func (r *run) lookUp(from instruction) {
	r.standsFor(from.addr)
	offset := r.offset()
	r.own("\xc7", 0, jumpedFromAt, 4).word(offset) // movl $offset, jumpedFrom
	r.own(store64, rcx, savedRCXAt, 0)
	r.own(store64, rdx, savedRDXAt, 0)
	r.own("\x48\x8d", rdx, codeAt, 0).emit("\x0f\xb7\xc8")    // lea code, %rdx; movzwl %ax, %ecx
	r.out.emit("\x8b\x8c\x8a").word(1<<32 + tableAt - codeAt) // mov table-code(%rdx,%rcx,4), %ecx
	r.out.emit("\x48\x8d\x0c\x0a\xff\xe1")                    // lea (%rdx,%rcx), %rcx; jmp *%rcx
}

// addToTable lets indirect jumps reach a block's copy with no stop.
func (t *Translator) addToTable(addr uint64) {
	block, copied := t.blocks[addr]
	if !copied {
		return
	}
	bucket, check := uint16(addr), t.offset()-codeAt
	t.out.emit("\x48\xb9").quad(-addr).emit("\x48\x8d\x0c\x01\xe3\x05") // mov $-addr, %rcx; lea (%rcx,%rax), %rcx; jrcxz over
	t.out.emit(jump).relative(t.base+codeAt+uint64(t.buckets[bucket]), 0)
	t.own(load64, rax, savedRAXAt, 0) // over:
	t.own(load64, rcx, savedRCXAt, 0)
	t.own(load64, rdx, savedRDXAt, 0).emit(jump).relative(t.base+uint64(block), 0)
	t.flush()
	t.buckets[bucket] = check
	binary.LittleEndian.PutUint32(t.memory[tableAt+4*int(bucket):], check)
}
