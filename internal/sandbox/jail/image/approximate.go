package image

import (
	"bytes"
	"encoding/binary"
	"math"
)

// The manuals give rcpps and rsqrtps, and their scalar and AVX forms, only a bound on
// their error, and Intel and AMD use different tables. glibc's vector log, pow and others
// start from them. The stubs here divide instead, which IEEE 754 defines to the last bit.

// Constants for the stubs, each in every lane of a vector, on a page of their own.
const constantsAddr = pageAddr + PageBytes

const (
	one = constantsAddr + vectorBytes*iota
	quietControls
)

func constants() Segment {
	// As a value of MXCSR, this masks every exception, rounds to nearest, and takes denormal
	// operands and results to be zero, as the approximate instructions do.
	const quiet = 0x9fff
	var data []byte
	for _, lane := range []uint32{math.Float32bits(1), quiet} {
		data = append(data, bytes.Repeat(binary.LittleEndian.AppendUint32(nil, lane), vectorBytes/4)...)
	}
	return Segment{Span: Span{constantsAddr, PageBytes}, DataAddr: constantsAddr, Data: data}
}

// An operation is an SSE instruction: its prefix as VEX encodes it (0 for none, 1 for 66),
// its table as in [decoded], and its opcode.
type operation struct{ prefix, table, opcode byte }

var (
	load, store  = operation{0, 1, 0x28}, operation{0, 1, 0x29} // movaps
	divide, root = operation{0, 1, 0x5e}, operation{0, 1, 0x51} // divps, sqrtps
	blend        = operation{1, 3, 0x0c}                        // blendps
)

// A vector adds instructions that work on one register and on fixed addresses. With one
// register, a stub has none to save. It uses SSE or AVX as the program did, because to
// mix them is slow, and they treat a register's upper half differently.
type vector struct {
	*assembler
	register  byte
	vex, wide bool
}

func (v vector) do(op operation, addr uint32) vector {
	var head []byte
	if v.vex {
		source := v.register
		if op == load || op == store || op == root {
			source = 0 // they have none
		}
		head = []byte{0xc4, ^v.register&8<<4 | 0x60 | op.table, ^source&15<<3 | op.prefix}
		if v.wide {
			head[2] |= 4
		}
	} else {
		head = append([]byte{0x66}[:op.prefix], 0x40|v.register&8>>1, 0x0f)
		head = append(head, []string{2: "\x38", 3: "\x3a"}[op.table]...)
	}
	v.absolute(string(append(head, op.opcode)), v.register, addr)
	return v
}

// reciprocal does the work of rcpps, rsqrtps or one of their forms.
func (a *assembler) reciprocal(i instruction) {
	const (
		x = scratchAddr + vectorBytes*iota
		otherLanes
		saved
	)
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
		lanesFrom.do(store, otherLanes)
	}
	head[last] = move // movups or movss, with the same operands
	a.emit(string(head)).operands(i, i.reg())

	// The original raises no exception, and so the division must not. glibc often gives it
	// lanes of zeros, and a model may trap on a division by zero.
	const mxcsr, ldmxcsr, stmxcsr = "\x0f\xae", 2, 3
	a.absolute(mxcsr, stmxcsr, saved).absolute(mxcsr, ldmxcsr, quietControls)
	if v.do(store, x); i.opcode == squareRoot {
		v.do(root, x).do(store, x)
	}
	v.do(load, one).do(divide, x)
	a.absolute(mxcsr, ldmxcsr, saved)

	if scalar {
		v.do(blend, otherLanes).emit("\x0e") // all lanes but the first
	}
}
