package image

import "encoding/binary"

// This file finds the places at which a thread waits for another without a system call.
//
// To end a turn is always correct where the flags are dead, since Linux may switch threads anywhere.
// So only the claims about flags here must be exact. A wrong guess about the rest costs only time.

const shortJump = 0xeb

// turnRemedy returns nil unless the instruction at code[at:] ends a turn, or may be a call of futex.
func turnRemedy(d decoded, code []byte, at int, usesFutex bool) *remedy {
	switch {
	case usesFutex && string(code[at:at+d.length]) == syscall:
		return futexCall
	case d.table != 0:
	case d.opcode == 0x90 && d.length == 2 && code[at] == 0xf3 && areFlagsDead(code, at+d.length):
		return pause
	case isSpin(d, code, at):
		return spin
	}
	return nil
}

// loadsFutexNumber is true of `mov $futex, %register`, which comes before a function's calls of futex.
func loadsFutexNumber(d decoded, code []byte) bool {
	return d.table == 0 && d.opcode&0xf8 == 0xb8 && d.length >= 5 && binary.LittleEndian.Uint32(code[d.length-4:]) == futexNumber
}

// areFlagsDead reports whether the code from here on is sure to set the flags before it reads them.
func areFlagsDead(code []byte, at int) bool {
	const farthest, call, ret, indirect = 32, 0xe8, 0xc3, 0xff
	for range farthest {
		if at < 0 || at >= len(code) {
			break
		}
		d := decodeAt(code, at)
		distance, branches := branch(d, code[at:])
		e, known := effectOf(d, code[at:])
		switch plain := d.table == 0 && d.length > 0; {
		case known && e.setsFlags, plain && (d.opcode == call || d.opcode == ret || d.opcode == indirect && d.reg() == 2):
			return true
		case branches && plain && (d.opcode == shortJump || d.opcode == jump[0]):
			at += int(distance)
		case !known:
			return false
		}
		at += d.length
	}
	return false
}

// isSpin reports whether the instruction at code[at:] closes a short loop that reads memory, and in
// which no pass leaves anything for the next. Only another thread can end such a loop.
func isSpin(last decoded, code []byte, at int) bool {
	isConditional := func(d decoded) bool { return d.table == 0 && d.opcode&0xf0 == 0x70 }
	if last.length != 2 || !isConditional(last) && (last.table != 0 || last.opcode != shortJump) {
		return false
	}
	first := at + last.length + int(int8(code[at+1]))
	var loop effect // its reads are of the registers that it has not yet written
	next := first
	for next >= 0 && next < at {
		d := decodeAt(code, next)
		e, known := effectOf(d, code[next:])
		leaves := d.length == 2 && isConditional(d) && next+d.length+int(int8(code[next+1])) > at
		if !(known && !e.stores || leaves && loop.setsFlags) {
			return false
		}
		loop.reads, loop.writes = loop.reads|e.reads&^loop.writes, loop.writes|e.writes
		loop.loads, loop.setsFlags = loop.loads || e.loads, loop.setsFlags || e.setsFlags
		next += d.length
	}
	return next == at && loop.loads && loop.setsFlags && loop.reads&loop.writes == 0
}

// An effect is what an instruction does, with a bit for each general register.
type effect struct {
	reads, writes uint16
	// An attempt to take a lock is no store, since it changes nothing when it fails.
	loads, stores bool
	// setsFlags says that no program relies on their earlier values. The instructions that are known read none.
	setsFlags bool
}

// effectOf knows the instructions of which compilers make spins.
func effectOf(d decoded, code []byte) (e effect, known bool) {
	if d.length == 0 || d.vex || d.evex {
		return e, false
	}
	// reg and other are the operands that are registers. address has those from which an address is made.
	var other, address uint16
	reg, inMemory := uint16(1)<<(d.reg()|d.rex&4<<1), d.modRMAt > 0 && d.onMemory()
	switch rm := d.modRM & 7; {
	case d.modRMAt == 0:
		reg = 1 << rax
	case !inMemory:
		other = 1 << (rm | d.rex&1<<3)
	case rm == 4:
		sib := code[d.modRMAt+1]
		address = 1<<(sib&7|d.rex&1<<3) | 1<<(sib>>3&7|d.rex&2<<2)
	case d.modRM&0xc7 != 5: // which is relative to the instruction
		address = 1 << (rm | d.rex&1<<3)
	}
	const or, addWithCarry, subtractWithBorrow, xor, compare = 1, 2, 3, 6, 7
	arithmetic := func(operation byte, source, target uint16, toMemory bool) (effect, bool) {
		e := effect{reads: source | target | address, writes: target, loads: inMemory, stores: toMemory, setsFlags: true}
		if operation == compare {
			e.writes, e.stores = 0, false
		} else if operation == xor && source == target && !inMemory {
			e.reads = 0
		}
		return e, operation != addWithCarry && operation != subtractWithBorrow
	}
	switch op := int(d.table)<<8 | int(d.opcode); {
	case op < 0x40 && op&7 < 2:
		return arithmetic(d.opcode>>3, reg, other, inMemory)
	case op < 0x40 && op&7 < 6:
		return arithmetic(d.opcode>>3, other, reg, false)
	case op == 0x80, op == 0x81, op == 0x83:
		isFence := op == 0x83 && d.reg() == or && code[d.length-1] == 0 // lock or $0, (%rsp)
		return arithmetic(d.reg(), 0, other, inMemory && !isFence)
	case op == 0x84, op == 0x85, op == 0xa8, op == 0xa9: // test
		return arithmetic(compare, reg, other, false)
	case (op == 0xf6 || op == 0xf7) && d.reg() == 0: // test
		return arithmetic(compare, 0, other, false)
	case op == 0xff && d.reg() < 2: // inc and dec, which keep the carry only for long arithmetic
		return arithmetic(or, 0, other, inMemory)
	case op == 0x1b0, op == 0x1b1: // cmpxchg
		return effect{reads: reg | address | 1<<rax, writes: other | 1<<rax, loads: inMemory, setsFlags: true}, true
	case (op == 0x86 || op == 0x87) && inMemory: // xchg
		return effect{reads: address, writes: reg, loads: true}, true
	case op == 0x63, op == 0x8a, op == 0x8b, op == 0x8d, op&^9 == 0x1b6: // to a register: mov, lea, movzx, movsx
		return effect{reads: other | address, writes: reg, loads: inMemory && op != 0x8d}, true
	case op == 0x88, op == 0x89: // mov from a register
		return effect{reads: reg | address, writes: other, stores: inMemory}, true
	case (op == 0xc6 || op == 0xc7) && d.reg() == 0: // mov of a constant
		return effect{reads: address, writes: other, stores: inMemory}, true
	case op&^7 == 0xb8:
		return effect{writes: 1 << (d.opcode&7 | d.rex&1<<3)}, true
	case op == 0x98: // cltq
		return effect{reads: 1 << rax, writes: 1 << rax}, true
	case op == 0x90 && d.rex == 0, op == 0x11f, op == 0x1ae && d.length == 3 && d.modRM >= 0xe8: // nop, pause and fences
		return effect{}, true
	}
	return e, false
}
