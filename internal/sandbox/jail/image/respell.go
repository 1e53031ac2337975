package image

import "bytes"

// Ordinary code holds the two bytes of rdtsc by accident, on one page in ten of the C library. Such a page is safe,
// but it runs in the slow twin (see package jail). Nearly all of those accidents are of two kinds, and this file
// gives each other bytes that do the same. Only speed depends on finding them.

const rdtscBytes = "\x0f\x31"

var (
	// An xor of two registers has a second opcode, with the registers in the other order.
	xorAfter0F = &remedy{name: "xor", respell: func(_ *Image, i instruction) {
		const otherOpcode, ofRegisters = 0x33, 0xc0
		i.code[0], i.code[1] = otherOpcode, ofRegisters|i.modRM&7<<3|i.reg()
	}}
	// A call or a jump gets another distance if it goes by way of a stub. The return address stays the same.
	unluckyDistance = &remedy{name: "a jump", respell: func(img *Image, i instruction) {
		target, _ := i.target()
		if stub := img.placeNear(i.addr, func(a *assembler) { a.emit(jump).relative(target, 0) }); stub != nil {
			copy(i.code[i.length-distanceBytes:], (&assembler{addr: i.end() - distanceBytes}).relative(stub.addr, 0).code)
		}
	}}
)

const distanceBytes = 4

// spellingRemedy returns nil unless the instruction at code[at:] is one of those accidents. It changes nothing that may be a table.
func (s stretch) spellingRemedy(d decoded, at int) *remedy {
	switch {
	case !s.isFunction:
	case at > 0 && d.length == len(rdtscBytes) && string(s.code[at-1:at+1]) == rdtscBytes && !d.onMemory():
		return xorAfter0F
	case d.hasLongDistance() && bytes.Contains(s.code[at+d.length-distanceBytes:at+d.length], []byte(rdtscBytes)):
		return unluckyDistance
	}
	return nil
}
