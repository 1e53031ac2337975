package image

// Most of the x87's instructions leave its condition codes undefined, and fetestexcept stores them along with the
// exceptions. Two honest processors could then differ in memory. Two rules keep that from getting anybody blamed:
//
//   - No code keeps them across a call. So in a function that never sets them, fnstsw is pinned, and gives zeros for them.
//   - The checking translation follows whether they are defined, and stops at any other fnstsw while they are not.

var x87Status = &remedy{name: "fnstsw", stub: (*assembler).statusWithoutCodes}

// isPlainStatus is true of an fnstsw that the stub can stand for.
func isPlainStatus(d decoded) bool {
	return readsX87Codes(d) && (d.opcode == 0xdf || d.onMemory()) && ifPlain(x87Status, d, 1) == x87Status
}

// statusWithoutCodes changes no flag.
func (a *assembler) statusWithoutCodes(i instruction) {
	const others = 0xb8ff
	for register := range byte(3) {
		a.absolute(store64, register, scratchAddr+8*uint32(register))
	}
	if i.onMemory() {
		a.emit(string([]byte{0x48 | i.rex&3, 0x8d})).operands(i, rcx) // lea operand, %rcx
	} else {
		a.emit("\xb9").word(scratchAddr + 8*rax) // mov $saved rax, %ecx
	}
	a.emit("\xdf\xe0\xba").word(others)                // fnstsw %ax; mov $others, %edx
	a.emit("\xc4\xe2\x7a\xf5\xc2\xc4\xe2\x7b\xf5\xc2") // pext %edx, %eax, %eax; pdep %edx, %eax, %eax
	a.emit("\x66\x89\x01")                             // mov %ax, (%rcx)
	for register := range byte(3) {
		a.absolute(load64, register, scratchAddr+8*uint32(register))
	}
}

// The byte at undefinedX87At is not zero while the codes are undefined.
const undefinedX87At = undefinedAt + flagBits

// checkX87 is for an instruction that is not an fnstsw of our own. It writes the effect down at once, since a step can end within a block.
func (r *run) checkX87(i instruction) {
	switch {
	case readsX87Codes(i.decoded):
		r.own(store64, rcx, savedRCXAt, 0)
		r.own("\x0f\xb6", rcx, undefinedX87At, 0) // movzbl undefined, %ecx
		r.exitUnlessZero(toRefuse, i.addr)
	case setsX87Codes(i.decoded):
		r.own("\xc6", 0, undefinedX87At, 1).emit("\x00") // movb $0, undefined
	case i.table == 0 && i.opcode&^7 == 0xd8:
		r.own("\xc6", 0, undefinedX87At, 1).emit("\x01")
	}
}

// HasUndefinedX87Codes can be true only of a checking translation.
func (t *Translator) HasUndefinedX87Codes() bool {
	return t.isChecking() && t.memory[undefinedX87At] != 0
}
