package wasm

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
)

// The standard does not say which NaN an operation gives, and x86 and ARM differ.
// So a module is rewritten before it is compiled, to turn every NaN into the same
// one before its bits can be seen.
//
// Scalar floats are typed, and arithmetic and comparison treat all NaNs alike.
// Their bits show only when they are stored, reinterpreted, put in a vector or
// asked for their sign, so only those instructions pay. Vectors have no type, and
// are mended after each operation that can make a NaN.

// A mend is the kind of value, on top of the stack, that must be made canonical.
type mend int

const (
	none mend = iota
	f32
	f64
	f32x4
	f64x2
)

// Opcodes. Those of vector instructions follow opVector.
const (
	opSelect, opLocalGet, opLocalTee = 0x1b, 0x20, 0x22
	opF32Const, opF64Const           = 0x43, 0x44
	opF32Eq, opF64Eq                 = 0x5b, 0x61
	opMisc, opVector                 = 0xfc, 0xfd

	opV128Const, opF32x4Eq, opF64x2Eq, opBitselect = 12, 65, 71, 82
)

func mendBefore(op instruction) mend {
	switch op {
	case 0x38, 0x98, 0xbc, vector | 19, vector | 32: // store, copysign, reinterpret, splat, replace_lane
		return f32
	case 0x39, 0xa6, 0xbd, vector | 20, vector | 34:
		return f64
	}
	return none
}

func mendAfter(op instruction) mend {
	switch n := op ^ vector; {
	case n == 94, 103 <= n && n <= 106, 227 <= n && n <= 233: // demote, roundings, sqrt to max
		return f32x4
	case n == 95, n == 116, n == 117, n == 122, n == 148, 239 <= n && n <= 245:
		return f64x2
	}
	return none
}

// Each function gains these locals, in this order: an f32, an f64 and a v128.
var scratchLocals = []byte{1, 0x7d, 1, 0x7c, 1, 0x7b}

var (
	nan32 = binary.LittleEndian.AppendUint32(nil, 0x7fc00000)
	nan64 = binary.LittleEndian.AppendUint64(nil, 0x7ff8000000000000)
)

// append appends the code for "x == x ? x : NaN".
func (m mend) append(code []byte, firstScratch uint64) []byte {
	var local uint64
	var constant, choose []byte
	switch m {
	case none:
		return code
	case f32:
		local, constant, choose = 0, append([]byte{opF32Const}, nan32...), []byte{opF32Eq, opSelect}
	case f64:
		local, constant, choose = 1, append([]byte{opF64Const}, nan64...), []byte{opF64Eq, opSelect}
	case f32x4:
		local, constant, choose = 2, append([]byte{opVector, opV128Const}, bytes.Repeat(nan32, 4)...), []byte{opVector, opF32x4Eq, opVector, opBitselect}
	case f64x2:
		local, constant, choose = 2, append([]byte{opVector, opV128Const}, bytes.Repeat(nan64, 2)...), []byte{opVector, opF64x2Eq, opVector, opBitselect}
	}
	local += firstScratch
	code = append(binary.AppendUvarint(append(code, opLocalTee), local), constant...)
	for range 2 {
		code = binary.AppendUvarint(append(code, opLocalGet), local)
	}
	return append(code, choose...)
}

const (
	magic = "\x00asm\x01\x00\x00\x00"

	typeSection, functionSection, codeSection = 1, 3, 10

	// wazero spends memory on each, however few bytes declare them.
	maxLocals = 50_000
)

// canonicaliseNaNs returns the rewritten module. It reads only what it must, and
// leaves validation to the compiler.
func canonicaliseNaNs(module []byte) ([]byte, error) {
	rest, ok := bytes.CutPrefix(module, []byte(magic))
	if !ok {
		return nil, errors.New("it is not a WebAssembly module")
	}
	out := []byte(magic)
	var paramsOfType, paramsOfFunction []uint64
	var err error
	r := &reader{rest, &err}
	for r.more() {
		id, content := r.byte(), r.sized()
		section := &reader{content, &err}
		switch id {
		case typeSection:
			for range section.list() {
				section.byte()
				paramsOfType = append(paramsOfType, uint64(len(section.sized())))
				section.sized()
			}
		case functionSection:
			for range section.list() {
				if t := section.number(); t < uint64(len(paramsOfType)) {
					paramsOfFunction = append(paramsOfFunction, paramsOfType[t])
				}
			}
		case codeSection:
			content = rewriteCode(section, paramsOfFunction)
		}
		out = appendSized(append(out, id), content)
	}
	if err != nil {
		return nil, fmt.Errorf("it is not WebAssembly 2.0: %w", err)
	}
	return out, nil
}

func rewriteCode(r *reader, params []uint64) []byte {
	if r.number() != uint64(len(params)) {
		r.fail("its functions do not match their bodies")
	}
	out := binary.AppendUvarint(nil, uint64(len(params)))
	for _, n := range params {
		out = appendSized(out, rewriteFunction(&reader{r.sized(), r.err}, n))
	}
	return out
}

func rewriteFunction(r *reader, locals uint64) []byte {
	var groups uint64
	var declared []byte
	for range r.list() {
		n := r.number()
		if locals += n; n > maxLocals || locals > maxLocals {
			r.fail("a function has too many locals")
		}
		groups, declared = groups+1, append(binary.AppendUvarint(declared, n), r.byte())
	}
	out := binary.AppendUvarint(nil, groups+uint64(len(scratchLocals)/2))
	out = append(append(out, declared...), scratchLocals...)
	for r.more() {
		from := r.rest
		op := r.instruction(locals)
		out = append(mendBefore(op).append(out, locals), from[:len(from)-len(r.rest)]...)
		out = mendAfter(op).append(out, locals)
	}
	return out
}

func appendSized(b, content []byte) []byte {
	return append(binary.AppendUvarint(b, uint64(len(content))), content...)
}
