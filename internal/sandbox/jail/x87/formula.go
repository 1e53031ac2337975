package x87

import (
	"encoding/binary"
	"math"
)

// A value is machine code that pushes a number onto the x87's stack. Values are combined only by
// the instructions that IEEE 754 or the manuals define to the last bit.
type value string

func (a value) plus(b value) value  { return a + b + "\xde\xc1" } // faddp
func (a value) minus(b value) value { return a + b + "\xde\xe9" } // fsubp
func (a value) times(b value) value { return a + b + "\xde\xc9" } // fmulp
func (a value) over(b value) value  { return a + b + "\xde\xf9" } // fdivp
func (a value) negated() value      { return a + "\xd9\xe0" }     // fchs
func (a value) abs() value          { return a + "\xd9\xe1" }     // fabs
func (a value) rounded() value      { return a + "\xd9\xfc" }     // frndint

// exponent is the e for which 2^e <= |a| < 2^(e+1).
func (a value) exponent() value { return a + "\xd9\xf4" + pop } // fxtract

// scaled is a times 2^e.
func (a value) scaled(e value) value { return e + a + "\xd9\xfd\xdd\xd9" } // fscale; fstp %st(1)

const (
	zero, one value = "\xd9\xee", "\xd9\xe8" // fldz, fld1
	pop             = "\xdd\xd8"             // fstp %st
)

// A formula collects code that computes with values. It keeps them in slots of memory.
type formula struct {
	code     string
	constant uint32 // the address through which constants are loaded
	nextSlot uint32
}

// at returns an instruction whose operand is a fixed address.
func at(opcode string, register byte, addr uint32) string {
	return string(binary.LittleEndian.AppendUint32(append([]byte(opcode), register<<3|4, 0x25), addr))
}

func stored(addr uint32) value { return value(at("\xdb", 5, addr)) } // fldt

func (f *formula) number(x float64) value {
	bits := binary.LittleEndian.AppendUint64(nil, math.Float64bits(x))
	return value("\x48\xb8" + string(bits) + at("\x48\x89", rax, f.constant) + at("\xdd", 0, f.constant)) // mov $x, %rax; mov %rax, constant; fldl constant
}

// let computes a value now, so that it can be used many times.
func (f *formula) let(v value) value {
	const slotBytes = 16
	f.code += string(v) + at("\xdb", 7, f.nextSlot) // fstpt
	f.nextSlot += slotBytes
	return stored(f.nextSlot - slotBytes)
}

// requireOrdinary raises the invalid exception if v is zero, infinite or not a number.
func (f *formula) requireOrdinary(v value) { f.code += string(v.over(v)) + "\xd9\xe4" + pop } // ftst

// requireNotNegative raises it if v is below zero.
func (f *formula) requireNotNegative(v value) { f.code += string(v) + "\xd9\xfa" + pop } // fsqrt

// series is 1/d[0] + x/d[1] + x^2/d[2] + ...
func (f *formula) series(x value, divisors []float64) value {
	sum := zero
	for i := len(divisors) - 1; i >= 0; i-- {
		sum = sum.times(x).plus(one.over(f.number(divisors[i])))
	}
	return sum
}

// A pair holds a number to about 128 bits, as a sum of two. The methods are Knuth's and Dekker's.
type pair struct{ high, low value }

func exactly(v value) pair { return pair{v, zero} }

// by multiplies by a number that causes no rounding, such as -1, 0 or a power of two.
func (a pair) by(factor value) pair { return pair{a.high.times(factor), a.low.times(factor)} }

func (f *formula) sum(a, b value) pair {
	high := f.let(a.plus(b))
	fromB := f.let(high.minus(a))
	return pair{high, f.let(a.minus(high.minus(fromB)).plus(b.minus(fromB)))}
}

func (f *formula) add(a, b pair) pair {
	s := f.sum(a.high, b.high)
	return f.sum(s.high, f.let(s.low.plus(a.low).plus(b.low)))
}

func (f *formula) multiply(a, b pair) pair {
	halves := func(v value) (upper, lower value) {
		spread := f.let(v.times(f.number(1<<32 + 1)))
		upper = f.let(spread.minus(spread.minus(v)))
		return upper, v.minus(upper)
	}
	a1, a2 := halves(a.high)
	b1, b2 := halves(b.high)
	high := f.let(a.high.times(b.high))
	lost := a1.times(b1).minus(high).plus(a1.times(b2)).plus(a2.times(b1)).plus(a2.times(b2))
	return pair{high, f.let(lost.plus(a.high.times(b.low)).plus(a.low.times(b.high)))}
}

func (f *formula) divide(a, b pair) pair {
	high := f.let(a.high.over(b.high))
	back := f.multiply(exactly(high), b)
	return pair{high, f.let(a.high.minus(back.high).minus(back.low).plus(a.low).over(b.high))}
}

func (a pair) total() value { return a.high.plus(a.low) }
