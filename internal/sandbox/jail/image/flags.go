package image

import "slices"

// This file says what an instruction does to the flags and to the flow of control.

const lock = 0xf0 // the prefix

// overwritesFlags is true of the common instructions that read no arithmetic flag and leave
// none as it was. Just before one of them the flags are dead, whoever wrote the program and
// however it got there. So a counter may change them, and a state need not hold them.
func overwritesFlags(i instruction) bool {
	const addWithCarry, subtractWithBorrow, test, negate = 2, 3, 0, 3
	isArithmetic := func(operation byte) bool { return operation != addWithCarry && operation != subtractWithBorrow }
	switch {
	case i.length == 0 || i.evex || i.code[0] == lock: // glibc jumps over a lock prefix, into the instruction
		return false
	case i.table == 1:
		return i.opcode == 0x2e || i.opcode == 0x2f // ucomisd and its like
	case i.table != 0:
		return false
	case i.opcode < 0x40 && i.opcode&7 < 6: // add, or, and, sub, xor, cmp
		return isArithmetic(i.opcode >> 3)
	case i.opcode == 0x80 || i.opcode == 0x81 || i.opcode == 0x83: // the same, with a constant
		return isArithmetic(i.reg())
	case i.opcode == 0xf6 || i.opcode == 0xf7:
		return i.reg() == test || i.reg() == negate
	}
	return i.opcode == 0x84 || i.opcode == 0x85 || i.opcode == 0xa8 || i.opcode == 0xa9 // test
}

// A flow is where the program goes after an instruction.
type flow int

const (
	toNext flow = iota
	ifCondition
	ifCounter // loop and jrcxz
	byJump
	byCall
	byIndirectJump
	byIndirectCall
	byReturn
	// toParent is for a system call, a trap, and all that faults or may fault wherever it is.
	toParent
)

func (d decoded) flow() flow {
	switch op := d.opcode; {
	case d.length == 0:
		return toParent
	case d.vex || d.evex || d.table > 1:
	case d.table == 1 && op&0xf0 == 0x80 || d.table == 0 && op&0xf0 == 0x70:
		return ifCondition
	case d.table == 1:
		if op == 0x01 || op == 0x05 || op == 0x0b || op == 0x31 { // xsetbv and rdtscp, syscall, ud2, rdtsc
			return toParent
		}
	case op&0xfc == 0xe0:
		return ifCounter
	case op == 0xe9 || op == 0xeb:
		return byJump
	case op == 0xe8:
		return byCall
	case op == 0xc2 || op == 0xc3:
		return byReturn
	case op == 0xcc || op == 0xcd || op == hlt:
		return toParent
	case op == 0xff:
		return [8]flow{2: byIndirectCall, 3: toParent, 4: byIndirectJump, 5: toParent, 7: toParent}[d.reg()]
	}
	return toNext
}

// target returns the address to which an instruction jumps or calls, if the instruction holds it.
func (i instruction) target() (addr uint64, ok bool) {
	distance, ok := branch(i.decoded, i.code)
	return i.end() + uint64(distance), ok
}

func instructionAt(addr uint64, code []byte) instruction {
	return instruction{decodeAt(code, 0), addr, code}
}

func (i instruction) next() instruction { return instructionAt(i.end(), i.code[i.length:]) }

// maxBlockLength bounds the instructions of a block.
const maxBlockLength = 256

// blockFrom returns the instructions that run one after another from this one, up to the first that may go elsewhere.
func blockFrom(i instruction) []instruction {
	block := []instruction{i}
	for i.flow() == toNext && len(block) < maxBlockLength {
		i = i.next()
		block = append(block, i)
	}
	return block
}

// lastStop returns the index of the last instruction of a block before which a step may end, or -1.
func lastStop(block []instruction) int {
	for n, i := range slices.Backward(block) {
		if overwritesFlags(i) {
			return n
		}
	}
	return -1
}

// MayReadX87Codes reports whether the code from this address on may read the x87's condition codes before it sets them.
// glibc's expl does, two jumps after it has set them. No code keeps them across a call, or far.
func (img *Image) MayReadX87Codes(addr uint64) bool {
	const mostInstructions = 256
	reached := []uint64{addr}
	reach := func(addr uint64) {
		if !slices.Contains(reached, addr) && !img.isOurs(addr) {
			reached = append(reached, addr)
		}
	}
	for n := 0; n < min(len(reached), mostInstructions); n++ {
		i := instructionAt(reached[n], img.Constant(reached[n]))
		target, _ := i.target()
		switch flow := i.flow(); {
		case readsX87Codes(i.decoded):
			return true
		case flow == toNext && !setsX87Codes(i.decoded):
			reach(i.end())
		case flow == ifCondition || flow == ifCounter:
			reach(i.end())
			reach(target)
		case flow == byJump:
			reach(target)
		}
	}
	return false
}

// readsX87Codes is true of fnstsw.
func readsX87Codes(d decoded) bool {
	const storeStatus, statusToAX = 7, 0xe0
	return d.table == 0 && (d.opcode == 0xdd && d.reg() == storeStatus || d.opcode == 0xdf && d.modRM == statusToAX)
}

func setsX87Codes(d decoded) bool {
	const compare, compareUnordered, andPop = 2, 4, 1
	if d.table != 0 {
		return false
	}
	switch d.opcode {
	case 0xd8, 0xdc, 0xde: // fcom and its like
		return d.reg()&^andPop == compare
	case 0xda: // ficom, fucompp
		return d.onMemory() && d.reg()&^andPop == compare || d.modRM == 0xe9
	case 0xdd: // fucom
		return !d.onMemory() && d.reg()&^andPop == compareUnordered
	case 0xd9: // ftst, fxam, fprem1, fprem
		return d.modRM == 0xe4 || d.modRM == 0xe5 || d.modRM == 0xf5 || d.modRM == 0xf8
	}
	return false
}
