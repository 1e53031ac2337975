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

// readsFlags is true of every instruction of x86-64-v3 whose result depends on an arithmetic flag.
func readsFlags(d decoded) bool {
	const moveIf, setIf, addWithCarry, subtractWithBorrow = 0x40, 0x90, 2, 3
	withCarry := func(operation byte) bool { return operation == addWithCarry || operation == subtractWithBorrow }
	switch op := d.opcode; {
	case d.vex || d.evex:
		return false
	case d.table == 1:
		return op&0xf0 == moveIf || op&0xf0 == setIf || d.flow() == ifCondition
	case d.table > 1:
		return op == 0xf6 // adcx, adox
	case op < 0x40:
		return withCarry(op >> 3)
	case op&0xfc == 0x80, op&0xfe == 0xc0, op&0xfc == 0xd0: // with a constant, and rcl and rcr, which have the same numbers
		return withCarry(d.reg())
	case op&0xfe == 0xda: // fcmov
		return d.modRM&0xe0 == 0xc0
	}
	return d.flow() == ifCondition || slices.Contains([]byte{0x9c, 0x9f, 0xf5, 0xe0, 0xe1}, d.opcode) // pushf, lahf, cmc, loope
}

// spoilsFlags is true of the common instructions after which no compiler counts on a flag from before.
func spoilsFlags(i instruction) bool {
	const shiftLeft, not = 4, 2
	if e, known := effectOf(i.decoded, i.code, 0); known || i.vex || i.evex {
		return e.setsFlags || overwritesFlags(i)
	}
	switch op := int(i.table)<<8 | int(i.opcode); op {
	case 0xc0, 0xc1, 0xd0, 0xd1:
		return i.reg() >= shiftLeft
	case 0xf6, 0xf7:
		return i.reg() != not
	default: // imul, dec of a byte, the tests of bits, xadd, cmpxchg, and the searches for bits
		return overwritesFlags(i) || slices.Contains([]int{0x69, 0x6b, 0x1af, 0xfe, 0x1a3, 0x1ab, 0x1b3, 0x1ba, 0x1c0, 0x1c1, 0x1b0, 0x1b1, 0x1b8, 0x1bc, 0x1bd}, op)
	}
}

// mayReadFlags reports whether the code from an address on may test the arithmetic flags before it sets them. Linux keeps
// them across a system call, and Rust may rely on that, but our stubs and a switch of threads do not.
//
// A conditional jump is such a test, so there is only one path to follow. The flags do not outlive a call, a return
// or a jump through a pointer. In doubt the answer is yes, which costs a stub, or fails the job by name.
func mayReadFlags(addr uint64, codeAt func(uint64) []byte) bool {
	const mostInstructions = 1024
	var jumps []uint64
	for range mostInstructions {
		code := codeAt(addr)
		if len(code) == 0 {
			break
		}
		i := instructionAt(addr, code)
		switch flow := i.flow(); {
		case i.length == 0 || readsFlags(i.decoded) || flow == ifCounter:
			return true
		case flow == byJump && !slices.Contains(jumps, addr):
			jumps = append(jumps, addr)
			addr, _ = i.target()
		case flow == toNext && !spoilsFlags(i), string(code[:i.length]) == syscall:
			addr = i.end()
		default:
			return false
		}
	}
	return true
}

// mayReadFlagsIn is [mayReadFlags] within one piece of code.
func mayReadFlagsIn(code []byte, at int) bool {
	return mayReadFlags(uint64(at), func(at uint64) []byte { return code[min(at, uint64(len(code))):] })
}

// MayReadFlags is [mayReadFlags] for a process's code. A program that leaves that code stops, as at a hlt.
func (c Code) MayReadFlags(addr uint64) bool {
	return mayReadFlags(addr, func(addr uint64) []byte {
		if code := c.at(addr); len(code) > 0 {
			return code
		}
		return []byte{hlt}
	})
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
	case d.locked: // a jump with that prefix faults, and its copy would not
		if d.locked = false; d.flow() != toNext {
			return toParent
		}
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

// ArithmeticFlags are those of which an instruction may leave some undefined.
const ArithmeticFlags = 0x8d5

// MayEndStepAt reports whether the program has an instruction of its own at this address, which overwrites those flags.
func (img *Image) MayEndStepAt(addr uint64) bool { return overwritesFlags(img.instructionAt(addr)) }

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
func (c Code) MayReadX87Codes(addr uint64) bool {
	const mostInstructions = 256
	reached := []uint64{addr}
	reach := func(addr uint64) {
		if !slices.Contains(reached, addr) && !c.Image.isOurs(addr) {
			reached = append(reached, addr)
		}
	}
	for n := 0; n < min(len(reached), mostInstructions); n++ {
		i := instructionAt(reached[n], c.at(reached[n]))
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
