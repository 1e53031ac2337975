package wasm

import (
	"encoding/binary"
	"fmt"
	"iter"
)

// A reader reads the binary format. After a failure it returns zeros, and keeps
// the error.
type reader struct {
	rest []byte
	err  *error // shared with the readers of the other parts
}

func (r *reader) fail(format string, args ...any) {
	if *r.err == nil {
		*r.err = fmt.Errorf(format, args...)
	}
	r.rest = r.rest[len(r.rest):]
}

func (r *reader) more() bool { return len(r.rest) > 0 && *r.err == nil }

func (r *reader) take(n uint64) (taken []byte) {
	if n > uint64(len(r.rest)) {
		r.fail("it is cut short")
		return nil
	}
	taken, r.rest = r.rest[:n], r.rest[n:]
	return taken
}

func (r *reader) byte() byte {
	if b := r.take(1); b != nil {
		return b[0]
	}
	return 0
}

func (r *reader) number() uint64 {
	n, size := binary.Uvarint(r.rest)
	if size <= 0 {
		r.fail("a number is malformed")
		return 0
	}
	r.take(uint64(size))
	return n
}

// skipNumbers also takes signed ones, which Uvarint may find too large.
func (r *reader) skipNumbers(n uint64) {
	for n > 0 && *r.err == nil {
		if r.byte() < 0x80 {
			n--
		}
	}
}

func (r *reader) sized() []byte { return r.take(r.number()) }

// list reads a count, and yields that many times.
func (r *reader) list() iter.Seq[uint64] {
	return func(yield func(uint64) bool) {
		for i := range r.number() {
			if *r.err != nil || !yield(i) {
				return
			}
		}
	}
}

// An instruction is an opcode, with its prefix if it has one.
type instruction uint32

const (
	misc   instruction = opMisc << 8
	vector instruction = opVector << 8
)

// instruction reads one instruction of a function with so many locals, and skips
// its operands. It refuses any that is not in WebAssembly 2.0.
func (r *reader) instruction(locals uint64) instruction {
	op := instruction(r.byte())
	if op == opMisc || op == opVector {
		n := r.number()
		if n > 0xff {
			r.fail("it uses relaxed SIMD, whose results differ between processors")
		}
		op = op<<8 | instruction(n&0xff)
	}
	within := func(first, last instruction) bool { return first <= op && op <= last }
	switch {
	case within(0x20, 0x22): // locals, which must not be our own
		if r.number() >= locals {
			r.fail("a function uses a local that it lacks")
		}
	case within(0x02, 0x04), within(0x0c, 0x0d), op == 0x10, within(0x23, 0x26), within(0x3f, 0x42),
		op == 0xd0, op == 0xd2, op == misc|9, op == misc|11, op == misc|13, within(misc|15, misc|17):
		r.skipNumbers(1)
	case op == 0x11, within(0x28, 0x3e), op == misc|8, op == misc|10, op == misc|12, op == misc|14,
		within(vector, vector|11), within(vector|92, vector|93):
		r.skipNumbers(2)
	case op == 0x0e: // br_table
		r.skipNumbers(r.number())
		r.skipNumbers(1)
	case op == 0x1c: // select, with its types
		r.sized()
	case op == opF32Const:
		r.take(4)
	case op == opF64Const:
		r.take(8)
	case within(vector|12, vector|13): // const, shuffle
		r.take(16)
	case within(vector|21, vector|34): // a lane
		r.take(1)
	case within(vector|84, vector|91): // an address and a lane
		r.skipNumbers(2)
		r.take(1)
	case within(0x00, 0x01), op == 0x05, op == 0x0b, op == 0x0f, within(0x1a, 0x1b), within(0x45, 0xc4), op == 0xd1,
		within(misc, misc|7), within(vector, vector|0xff):
	default:
		r.fail("it uses the instruction %#x", uint32(op))
	}
	return op
}
