package image

// A patch is four bytes at an offset.
type patch struct{ offset, value uint32 }

// Instructions that store the floating-point unit's state also store the addresses of its last
// instruction and operand. What those hold depends on the processor, and on when the host last
// switched tasks. gfortran runs fnstenv in every procedure that uses an IEEE module. So the stubs
// run the instruction, and then overwrite those fields.
var (
	environmentPatches = []patch{{12, 0}, {16, 0}, {20, 0}, {24, 0xffff_0000}}
	// The last is the mask of the bits that MXCSR has.
	areaPatches = []patch{{6, 0}, {8, 0}, {12, 0}, {16, 0}, {20, 0}, {28, 0xffff}}
)

// xsave and xrstor are told which parts of the state to handle. The host has more than the three of our processor.
const (
	// onlyOurParts changes no flag.
	onlyOurParts = "\xba\x07\x00\x00\x00\xc4\xe2\x7a\xf5\xc2" + // mov $7, %edx; pext %edx, %eax, %eax
		"\xba\x00\x00\x00\x00" // mov $0, %edx
	// An area's header says in its first word which parts it has. The other words are for later processors.
	partsOffset, headerBytes, areaBytes = 512, 64, 832
)

// loadFloatState does the work of xrstor. A host with AVX-512 would take an area that has those parts, where
// another faults. It may also touch their bytes in one that has not, and so fault beyond the area's end.
func (a *assembler) loadFloatState(i instruction) {
	const xrstor = 5
	faultUnlessZero := string([]byte{0xe3, 1, hlt}) // jrcxz over
	for register := range byte(3) {
		a.absolute(store64, register, scratchAddr+8*uint32(register))
	}
	a.emit(string([]byte{0x48 | i.rex&3, 0x8d})).operands(i, rax)                         // lea operand, %rax
	load := func(offset uint32) *assembler { return a.emit("\x48\x8b\x88").word(offset) } // mov offset(%rax), %rcx
	// Any processor may touch both ends, so all do.
	load(0)
	load(areaBytes - 8)
	for offset := uint32(8); offset < headerBytes; offset += 8 {
		load(partsOffset + offset).emit(faultUnlessZero)
	}
	load(partsOffset)
	a.emit("\x48\xc7\xc2\xf8\xff\xff\xff\xc4\xe2\xf2\xf5\xca") // mov $~7, %rdx; pext %rdx, %rcx, %rcx
	a.emit(faultUnlessZero).emit("\x48\x89\xc1")               // mov %rax, %rcx
	a.absolute(load64, rax, scratchAddr+8*rax).emit(onlyOurParts)
	a.code = append(a.code, 0x40|i.rex&8, 0x0f, 0xae, xrstor<<3|rcx)
	for register := range byte(3) {
		a.absolute(load64, register, scratchAddr+8*uint32(register))
	}
}

// storeFloatState does the work of fnstenv, fnsave, fxsave, xsave or xsaveopt.
func (a *assembler) storeFloatState(i instruction) {
	const xsave = 4
	saved := []byte{rcx, rax, rdx}
	for n, register := range saved {
		a.absolute("\x48\x89", register, scratchAddr+8*uint32(n))
	}
	a.emit(string([]byte{0x48 | i.rex&3, 0x8d})).operands(i, rcx) // lea operand, %rcx
	patches, codesOffset, rex := areaPatches, byte(3), 0x40|i.rex&8
	switch {
	case i.table == 0:
		a.code, patches, codesOffset = append(a.code, i.opcode, i.reg()<<3|rcx), environmentPatches, 5
		for _, reserved := range []byte{2, 6, 10} {
			a.code = append(a.code, 0x66, 0xc7, 0x41, reserved, 0xff, 0xff) // movw $-1, reserved(%rcx)
		}
	case i.reg() < xsave:
		a.code = append(a.code, rex, 0x0f, 0xae, rcx) // fxsave (%rcx)
	default:
		// Only the parts that our processor has are saved, and all are said to be in use.
		a.emit(onlyOurParts)
		a.code = append(a.code, rex, 0x0f, 0xae, xsave<<3|rcx)
		a.emit("\x88\x81").word(partsOffset) // mov %al, parts(%rcx)
	}
	// Most instructions leave the condition codes undefined. This clears them, and changes no flag.
	a.code = append(a.code, 0x8a, 0x41, codesOffset)   // mov codes(%rcx), %al
	a.emit("\xba\xb8\x00\x00\x00")                     // mov $others, %edx
	a.emit("\xc4\xe2\x7a\xf5\xc2\xc4\xe2\x7b\xf5\xc2") // pext %edx, %eax, %eax; pdep %edx, %eax, %eax
	a.code = append(a.code, 0x88, 0x41, codesOffset)   // mov %al, codes(%rcx)
	for _, p := range patches {
		a.emit("\xc7\x81").word(p.offset).word(p.value) // movl $value, offset(%rcx)
	}
	for n, register := range saved {
		a.absolute("\x48\x8b", register, scratchAddr+8*uint32(n))
	}
}
