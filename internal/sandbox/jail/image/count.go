package image

import (
	"encoding/binary"
	"errors"
	"slices"
	"sort"
)

// CounterAddr is where an image that counts calls keeps its count, in 8 bytes.
const CounterAddr = lowestAddr - 4*PageBytes

const (
	jumpBytes = 5
	// A jump reaches 2 GiB each way. This leaves room for what the moved instructions refer to.
	maxJump = 1 << 29
)

var errCannotCount = errors.New("its first instructions cannot be moved to make room for counting its calls; name another function")

// CountCalls rewrites a function, so that each call first takes one from the count,
// and traps if that leaves zero. It returns the address after the trap, from which
// the call goes on. Only calls that end a step then have to stop the process.
//
// The function's first instructions make way for a jump, and move to a new page
// together with the counting. The flags, which that changes, are dead at a call.
func (img *Image) CountCalls(function Span) (afterTrap uint64, err error) {
	code, owner := img.Constant(function.Addr), img.objectAt(function.Addr)
	if owner == nil || uint64(len(code)) < max(function.Size, jumpBytes) ||
		!img.Code[Find(img.Code, function.Addr)].Executable || function.Addr-owner.Addr > maxJump {
		return 0, errCannotCount
	}
	code = code[:function.Size]
	page := owner.Addr - 2*PageBytes                                                      // below that of its clocks
	stub := binary.LittleEndian.AppendUint32([]byte{0x48, 0xff, 0x0c, 0x25}, CounterAddr) // decq counter
	stub = append(stub, 0x75, 1, 0xcc)                                                    // jnz over; int3
	afterTrap = page + uint64(len(stub))

	moved := 0
	for moved < jumpBytes {
		d := decodeAt(code, moved)
		if stub = appendMoved(stub, page, code[moved:], function.Addr+uint64(moved), d); stub == nil {
			return 0, errCannotCount
		}
		moved += d.length
	}
	lost := Span{function.Addr, uint64(moved)}
	if jumpsInto(code, moved) || slices.ContainsFunc(img.Unpinned, func(u Instruction) bool { return lost.Holds(u.Addr, 1) }) {
		return 0, errCannotCount
	}
	stub = appendRelative(append(stub, 0xe9), page, lost.End())
	copy(code, appendRelative([]byte{0xe9}, function.Addr, page))

	at := sort.Search(len(img.Code), func(i int) bool { return img.Code[i].Addr > page })
	img.Code = slices.Insert(img.Code, at, Segment{Span: Span{page, PageBytes}, DataAddr: page, Data: stub})
	img.Writable = slices.Insert(img.Writable, 0, Segment{Span: Span{CounterAddr, PageBytes}})
	return afterTrap, nil
}

// appendRelative ends an instruction with the distance to target. The code starts at addr.
func appendRelative(code []byte, addr, target uint64) []byte {
	return binary.LittleEndian.AppendUint32(code, uint32(target-(addr+uint64(len(code))+4)))
}

// branch returns how far beyond its own end an instruction jumps or calls, if it does.
func branch(d decoded, code []byte) (distance int64, ok bool) {
	switch {
	case d.length == 0 || d.vex || d.evex:
	case d.table == 0 && (d.opcode&0xf0 == 0x70 || d.opcode&0xfc == 0xe0 || d.opcode == 0xeb):
		return int64(int8(code[d.length-1])), true
	case d.table == 0 && d.opcode&0xfe == 0xe8 || d.table == 1 && d.opcode&0xf0 == 0x80:
		return int64(int32(binary.LittleEndian.Uint32(code[d.length-4:]))), true
	}
	return 0, false
}

// appendMoved appends to the code at page an instruction that was at addr. It
// returns nil if that would not do the same there.
func appendMoved(stub []byte, page uint64, code []byte, addr uint64, d decoded) []byte {
	distance, branches := branch(d, code)
	target := addr + uint64(d.length) + uint64(distance)
	switch {
	case d.length == 0 || distance < -maxJump || distance > maxJump || branches && d.table == 0 && d.opcode&0xfc == 0xe0: // loop and jrcxz
		return nil
	case branches && d.opcode == 0xe8:
		return appendRelative(append(stub, 0xe8), page, target)
	case branches && (d.opcode == 0xe9 || d.opcode == 0xeb):
		return appendRelative(append(stub, 0xe9), page, target)
	case branches: // on a condition
		return appendRelative(append(stub, 0x0f, 0x80|d.opcode&0x0f), page, target)
	}
	start := len(stub)
	stub = append(stub, code[:d.length]...)
	if d.modRMAt > 0 && d.modRM&0xc7 == 0x05 { // an operand that is relative to the instruction
		field := stub[start+d.modRMAt+1:]
		shifted := int64(int32(binary.LittleEndian.Uint32(field))) + int64(addr-page) - int64(start)
		if shifted != int64(int32(shifted)) {
			return nil
		}
		binary.LittleEndian.PutUint32(field, uint32(shifted))
	}
	return stub
}

// jumpsInto reports whether a function jumps to any of its first n bytes. A call of
// its very first is only recursion.
func jumpsInto(code []byte, n int) bool {
	for at := 0; at < len(code); {
		d := decodeAt(code, at)
		distance, branches := branch(d, code[at:])
		at += max(d.length, 1)
		if target := int64(at) + distance; branches && target >= 0 && target < int64(n) && (target > 0 || d.opcode != 0xe8) {
			return true
		}
	}
	return false
}
