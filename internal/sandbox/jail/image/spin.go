package image

import (
	"bytes"
	"encoding/binary"
)

// This file finds the places at which a thread waits for another without a system call.
//
// To end a turn is always correct where the flags are dead, since Linux may switch threads anywhere.
// So only the claims about flags here must be exact. A wrong guess about the rest costs only time.

const shortJump = 0xeb

// turnRemedy returns nil unless the instruction at code[at:] ends a turn, or may be a call of futex.
// It takes no more risk than it must of changing a table that lies between functions.
func (s stretch) turnRemedy(d decoded, at int, usesFutex bool) *remedy {
	switch code := s.code[:s.size]; {
	case isPause(d, code, at):
		return pause
	case !s.isFunction:
	case usesFutex && string(code[at:at+d.length]) == syscall && !mayReadFlagsIn(code, at+d.length):
		return futexCall
	case isSpin(d, code, at):
		first := at + d.length + int(int8(code[at+1]))
		return spinRemedy(instructionAt(s.addr+uint64(first), bytes.Clone(code[first:at])))
	}
	return nil
}

// isPause is true only of one at which a turn may end.
func isPause(d decoded, code []byte, at int) bool {
	return d.table == 0 && d.opcode == 0x90 && d.length == 2 && code[at] == 0xf3 && areFlagsDead(code, at+d.length)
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
		e, known := effectOf(d, code, at)
		switch plain := d.table == 0 && d.length > 0; {
		case known && e.setsFlags, plain && (d.opcode == call || d.opcode == ret || d.opcode == indirect && d.reg() == 2):
			return true
		case branches && plain && (d.opcode == shortJump || d.opcode == jump[0]):
			at += int(distance)
		case !known || e.readsFlags:
			return false
		}
		at += d.length
	}
	return false
}

// isSpin reports whether the instruction at code[at:] closes a short loop whose end depends on memory, and
// not on what earlier passes have done. Only another thread can end such a loop. It may count its passes.
func isSpin(last decoded, code []byte, at int) bool {
	if last.length != 2 || last.table != 0 || last.opcode&0xf0 != 0x70 && last.opcode != shortJump {
		return false
	}
	first := at + last.length + int(int8(code[at+1]))
	// A value is carried if it comes from an earlier pass. The first walk finds what the loop
	// writes. The second takes all of that to be carried at the start, and follows where it goes.
	var written uint64
	for range 2 {
		carried := written
		var loads, setsFlags, flagsAreCarried, canEnd bool
		next := first
		for next >= 0 && next <= at {
			d := decodeAt(code, next)
			e, known := effectOf(d, code, next)
			distance, branches := branch(d, code[next:])
			target, isConditional := next+d.length+int(distance), branches && (d.table == 1 || d.opcode&0xf0 == 0x70)
			isExit := isConditional && (next == at || target > at || target < first)
			switch {
			case (isExit || e.readsFlags) && (!setsFlags || flagsAreCarried):
				return false
			case !isExit && next < at && (!known || e.stores):
				return false
			}
			usesCarried := e.reads&carried != 0
			if e.setsFlags {
				setsFlags, flagsAreCarried = true, usesCarried
			}
			if carried &^= e.writes; usesCarried {
				carried |= e.writes
			}
			next, written, loads, canEnd = next+d.length, written|e.writes, loads || e.loads, canEnd || isExit
		}
		if next != at+last.length || !loads || !canEnd {
			return false
		}
	}
	return true
}

// An effect is what an instruction does. The first 16 bits of reads and writes stand for the general
// registers. The others stand for variables, which are local or at fixed addresses, and may share a bit.
type effect struct {
	reads, writes uint64
	// stores is for a write through a pointer. An attempt to take a lock is none, since it changes nothing when it fails.
	loads, stores bool
	// setsFlags says that no program relies on their earlier values.
	setsFlags, readsFlags bool
}

// operandOf returns the bit of the register or variable that ModRM names, or else those of the registers that make its address.
func operandOf(d decoded, code []byte, at int) (operand, address uint64) {
	const registers, rsp, rbp = 16, 4, 5
	variable := func(place int) uint64 { return 1 << (registers + uint(place)/4%(64-registers)) }
	rest, base := code[at+d.modRMAt+1:], d.modRM&7|d.rex&1<<3
	switch {
	case !d.onMemory():
		return 1 << base, 0
	case d.modRM&0xc7 == 5: // relative to the instruction
		return variable(at + d.length + int(int32(binary.LittleEndian.Uint32(rest)))), 0
	case base&7 == rsp:
		index := rest[0]>>3&7 | d.rex&2<<2
		if rest, base = rest[1:], rest[0]&7|d.rex&1<<3; index != rsp {
			return 0, 1<<base | 1<<index
		}
	}
	switch mod := d.modRM >> 6; {
	case base != rsp && base != rbp || mod == 0:
		return 0, 1 << base
	case mod == 1:
		return variable(int(int8(rest[0]))), 1 << base
	}
	return variable(int(int32(binary.LittleEndian.Uint32(rest)))), 1 << base
}

// effectOf knows the instructions of which compilers make spins.
func effectOf(d decoded, code []byte, at int) (e effect, known bool) {
	if d.length == 0 || d.vex || d.evex {
		return e, false
	}
	reg, inMemory := uint64(1)<<rax, d.modRMAt > 0 && d.onMemory()
	var other, address uint64
	if d.modRMAt > 0 {
		reg = 1 << (d.reg() | d.rex&4<<1)
		other, address = operandOf(d, code, at)
	}
	op, byPointer := int(d.table)<<8|int(d.opcode), inMemory && other == 0
	// With no REX prefix, the byte registers 4 to 7 are parts of registers 0 to 3. Most opcodes for bytes are even.
	const highBytes = 0xf0
	if d.rex == 0 && op%2 == 0 {
		if other&highBytes != 0 {
			other >>= 4
		}
		if reg&highBytes != 0 && d.table == 0 {
			reg >>= 4
		}
	}
	const or, addWithCarry, subtractWithBorrow, xor, compare = 1, 2, 3, 6, 7
	arithmetic := func(operation byte, source, target uint64, stores bool) (effect, bool) {
		e := effect{reads: source | target | address, writes: target, loads: inMemory, stores: stores, setsFlags: true}
		if operation == compare {
			e.writes, e.stores = 0, false
		} else if operation == xor && source == target && !inMemory {
			e.reads = 0
		}
		return e, operation != addWithCarry && operation != subtractWithBorrow
	}
	switch {
	case op < 0x40 && op&7 < 2:
		return arithmetic(d.opcode>>3, reg, other, byPointer)
	case op < 0x40 && op&7 < 6:
		return arithmetic(d.opcode>>3, other, reg, false)
	case op == 0x80, op == 0x81, op == 0x83:
		isFence := op == 0x83 && d.reg() == or && code[at+d.length-1] == 0 // lock or $0, (%rsp)
		return arithmetic(d.reg(), 0, other, byPointer && !isFence)
	case op == 0x84, op == 0x85, op == 0xa8, op == 0xa9: // test
		return arithmetic(compare, reg, other, false)
	case (op == 0xf6 || op == 0xf7) && d.reg() == 0: // test
		return arithmetic(compare, 0, other, false)
	case op == 0xff && d.reg() < 2: // inc and dec, which keep the carry only for long arithmetic
		return arithmetic(or, 0, other, byPointer)
	case (op == 0x1b0 || op == 0x1b1) && inMemory: // cmpxchg
		return effect{reads: reg | address | 1<<rax, writes: 1 << rax, loads: inMemory, setsFlags: true}, true
	case (op == 0x86 || op == 0x87) && inMemory: // xchg
		return effect{reads: address, writes: reg, loads: true}, true
	case op == 0x63, op == 0x8a, op == 0x8b, op == 0x8d, op&^9 == 0x1b6: // to a register: mov, lea, movzx, movsx
		return effect{reads: other | address, writes: reg, loads: inMemory && op != 0x8d}, true
	case op == 0x88, op == 0x89: // mov from a register
		return effect{reads: reg | address, writes: other, stores: byPointer}, true
	case (op == 0xc6 || op == 0xc7) && d.reg() == 0: // mov of a constant
		return effect{reads: address, writes: other, stores: byPointer}, true
	case op&^7 == 0xb8:
		return effect{writes: 1 << (d.opcode&7 | d.rex&1<<3)}, true
	case op&^0xf == 0x190 && !inMemory: // setcc
		return effect{reads: other, writes: other, readsFlags: true}, true
	case op == 0x98: // cltq
		return effect{reads: 1 << rax, writes: 1 << rax}, true
	case op == 0x90 && d.rex == 0, op == 0x11f, op == 0x1ae && d.length == 3 && d.modRM >= 0xe8: // nop, pause and fences
		return effect{}, true
	}
	return e, false
}
