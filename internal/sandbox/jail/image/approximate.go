package image

import (
	"bytes"
	"encoding/binary"
	"math"
	"slices"
)

// The manuals give rcpps and rsqrtps, and their scalar and AVX forms, only a bound on
// their error, and Intel and AMD use different tables. glibc's vector log, pow and others
// start from them. A stub uses the lab's tables (estimates.go). In a build that has none it divides, which IEEE 754 defines to the last bit.

// Constants for the stubs, each in every lane of a vector, on a page of their own.
const constantsAddr = pageAddr + PageBytes

const (
	one = constantsAddr + vectorBytes*iota
	quietControls
	zero
	infinity
	allButSign
	rangeOffset
	rangeEnd
)

func constants() Segment {
	// As a value of MXCSR, this masks every exception, rounds to nearest, and takes denormal
	// operands and results to be zero, as the approximate instructions do.
	const quiet = 0x9fff
	// These floats, and all between them, are normal and have normal reciprocals. With the offset
	// added, one signed comparison finds any other.
	const smallest, largest, sign = 0x0080_0000, 0x7e7f_ffff, 1 << 31
	var data []byte
	for _, lane := range []uint32{math.Float32bits(1), quiet, 0, 0x7f80_0000, sign - 1, sign - smallest, sign + largest - smallest} {
		data = append(data, bytes.Repeat(binary.LittleEndian.AppendUint32(nil, lane), vectorBytes/4)...)
	}
	return Segment{Span: Span{constantsAddr, PageBytes}, DataAddr: constantsAddr, Data: data}
}

// An operation is an SSE instruction: its prefix as VEX encodes it (0 for none, 1 for 66),
// its table as in [decoded], and its opcode.
type operation struct{ prefix, table, opcode byte }

var (
	load, store    = operation{0, 1, 0x28}, operation{0, 1, 0x29} // movaps
	divide, root   = operation{0, 1, 0x5e}, operation{0, 1, 0x51} // divps, sqrtps
	blend          = operation{1, 3, 0x0c}                        // blendps
	and, or        = operation{0, 1, 0x54}, operation{0, 1, 0x56} // andps, orps
	equal, greater = operation{1, 1, 0x76}, operation{1, 1, 0x66} // pcmpeqd, pcmpgtd
	add            = operation{1, 1, 0xfe}                        // paddd
	shuffle, signs = operation{1, 1, 0x70}, operation{0, 1, 0x50} // pshufd, movmskps
)

// A vector adds instructions that work on one register and on fixed addresses. With one
// register, a stub has none to save. It uses SSE or AVX as the program did, because to
// mix them is slow, and they treat a register's upper half differently.
type vector struct {
	*assembler
	register  byte
	vex, wide bool
}

// head returns an instruction up to its opcode. In front of that, two bits may extend the numbers of its registers.
func (v vector) head(op operation, extendsFirst, extendsSecond bool) string {
	var extensions byte // as in REX
	if extendsFirst {
		extensions |= 4
	}
	if extendsSecond {
		extensions |= 1
	}
	if !v.vex {
		return "\x66"[:op.prefix] + string([]byte{0x40 | extensions, 0x0f}) + []string{2: "\x38", 3: "\x3a"}[op.table] + string([]byte{op.opcode})
	}
	source := v.register
	if slices.Contains([]operation{load, store, root, shuffle, signs}, op) {
		source = 0 // they have none
	}
	head := []byte{0xc4, ^extensions<<5 | op.table, ^source&15<<3 | op.prefix, op.opcode}
	if v.wide {
		head[2] |= 4
	}
	return string(head)
}

func (v vector) do(op operation, addr uint32) vector {
	v.absolute(v.head(op, v.register >= 8, false), v.register, addr)
	return v
}

// signsToRCX gathers the sign of each lane.
func (v vector) signsToRCX() {
	v.code = append(v.emit(v.head(signs, false, v.register >= 8)).code, 0xc0|rcx<<3|v.register&7)
}

// invert puts in the register the reciprocal of what is at addr, or of its square root. It overwrites that.
func (v vector) invert(addr uint32, ofRoot bool) vector {
	if ofRoot {
		v.do(root, addr).do(store, addr)
	}
	return v.do(load, one).do(divide, addr)
}

// What the stub keeps while it runs.
const (
	operandsAddr = scratchAddr + vectorBytes*iota
	otherLanesAddr
	savedControlsAddr
	savedRCXAddr
	stubsOwnAddr
)

// reciprocal does the work of rcpps, rsqrtps or one of their forms.
func (a *assembler) reciprocal(i instruction) {
	const squareRoot, move = 0x52, 0x10
	v, head := vector{assembler: a, register: i.rex&4<<1 | i.reg(), vex: i.vex}, bytes.Clone(i.code[:i.modRMAt])
	last := len(head) - 1 // the opcode
	var scalar bool
	lanesFrom := v // the register whose other lanes a scalar form keeps
	if i.vex {
		scalar, lanesFrom.register = head[last-1]&3 != 0, ^head[last-1]>>3&15
		v.wide = !scalar && head[last-1]&4 != 0
		head[last-1] |= 0x78 // a move from memory has no second source
	} else {
		scalar = bytes.IndexByte(head, 0xf3) >= 0
	}
	if scalar {
		lanesFrom.do(store, otherLanesAddr)
	}
	head[last] = move // movups or movss, with the same operands
	a.emit(string(head)).operands(i, i.reg())

	if v.do(store, operandsAddr); scalar {
		v.do(shuffle, operandsAddr).emit("\x00") // the first lane into all
		v.do(store, operandsAddr)
	}
	if a.hasEstimates {
		v.estimate(i.opcode == squareRoot)
	} else {
		v.divideOne(i.opcode == squareRoot)
	}
	if scalar {
		v.do(blend, otherLanesAddr).emit("\x0e") // all lanes but the first
	}
}

// divideOne is [vector.estimate] with the exact results.
func (v vector) divideOne(ofRoot bool) {
	const x, saved, savedRCX, nonZero, infinities = operandsAddr, savedControlsAddr, savedRCXAddr, stubsOwnAddr, stubsOwnAddr + vectorBytes
	a := v.assembler
	// The original raises no exception, and a model may trap on a division by zero. The careful way masks
	// the exceptions in MXCSR. To change that register is so slow that it tripled the time of GROMACS.
	const mxcsr, ldmxcsr, stmxcsr = "\x0f\xae", 2, 3
	careful, quick := v, v
	careful.assembler, quick.assembler = new(assembler), new(assembler)
	careful.absolute(mxcsr, stmxcsr, saved).absolute(mxcsr, ldmxcsr, quietControls)
	careful.invert(x, ofRoot).absolute(mxcsr, ldmxcsr, saved)

	// So if every lane is in range, it just divides. That can only raise the exception for an inexact result, as
	// the arithmetic around it does. It also follows the program's rounding mode, which is the same on every machine.
	if ofRoot {
		quick.invert(x, true)
	} else { // glibc gives rcpps lanes of zeros, so those become ones, and their results infinities
		v.do(equal, zero).do(and, infinity).do(store, infinities).do(and, one).do(or, x).do(store, nonZero).do(and, allButSign)
		quick.invert(nonZero, false).do(or, infinities)
	}
	a.absolute(store64, rcx, savedRCX)
	v.do(add, rangeOffset).do(greater, rangeEnd).signsToRCX()
	careful.skip("\xeb", *quick.assembler)                                 // jmp over
	a.code = append(a.code, 0xe3, byte(len(careful.code)-len(quick.code))) // jrcxz quick
	a.emit(string(careful.code)).absolute(load64, rcx, savedRCX)
}
