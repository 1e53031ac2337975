// Package x87 writes machine code that does the work of the x87's transcendental instructions.
//
// Intel and AMD compute those differently, and promise only an error below one unit in the last
// place. This code keeps that promise too, and gives the same result on every machine. It always
// rounds to nearest. glibc uses four of the instructions for long double.
package x87

import (
	"encoding/binary"
	"math"
)

// A function takes the top of the stack as x and the next as y. Its results are pushed in their order.
type function struct {
	operands int
	compute  func(f *formula, x, y value) []value
}

// functions are by the byte that follows the opcode D9.
var functions = map[byte]function{
	0xf0: {1, func(f *formula, x, _ value) []value { return []value{f.powerOfTwoLessOne(x)} }},             // f2xm1
	0xf1: {2, func(f *formula, x, y value) []value { return []value{f.timesLog2(y, exactly(x))} }},         // fyl2x
	0xf9: {2, func(f *formula, x, y value) []value { return []value{f.timesLog2(y, f.sum(one, x))} }},      // fyl2xp1
	0xf3: {2, func(f *formula, x, y value) []value { return []value{f.angle(x, y)} }},                      // fpatan
	0xfe: {1, func(f *formula, x, _ value) []value { return f.sinAndCos(x)[:1] }},                          // fsin
	0xff: {1, func(f *formula, x, _ value) []value { return f.sinAndCos(x)[1:] }},                          // fcos
	0xfb: {1, func(f *formula, x, _ value) []value { return f.sinAndCos(x) }},                              // fsincos
	0xf2: {1, func(f *formula, x, _ value) []value { return []value{f.divide(f.circle(x)).total(), one} }}, // fptan
}

// IsFunction reports whether D9 and this byte are a transcendental instruction.
func IsFunction(second byte) bool { return functions[second].operands > 0 }

const rax, rcx, rdx = 0, 1, 2

// Code returns the replacement for an instruction. It can run at any address, and changes
// nothing but the x87's stack and up to 4,000 bytes at scratch, which must be below 2 GiB.
//
// It puts the program's x87 state aside, and works on a fresh one. If that raises the exception for an
// invalid operation or a division by zero, an operand was zero, infinite, not a number or outside the
// function's domain. The manuals define the results for those, so the instruction itself is then run.
func Code(second byte, scratch uint32) string {
	const stateBytes, stackOffset, registerBytes = 112, 28, 10 // of fnsave
	state, registers := scratch, scratch+stateBytes
	fn, f := functions[second], &formula{constant: registers + 24, nextSlot: registers + 32}
	x, y := stored(state+stackOffset), stored(state+stackOffset+registerBytes)
	var ours string
	for _, operand := range []value{x, y}[:fn.operands] {
		f.requireOrdinary(operand)
		ours += pop
	}
	for _, result := range fn.compute(f, x, y) {
		ours += string(f.let(result))
	}
	ours += "\xd9\xe4" // ftst clears C2, which is how fsin and its kind say that they have finished

	var save, restore string
	for _, register := range []byte{rax, rcx, rdx} {
		save += at("\x48\x89", register, registers+8*uint32(register))
		restore += at("\x48\x8b", register, registers+8*uint32(register))
	}
	code := save + at("\xdd", 6, state) + f.code // fnsave
	// None of this may change the flags.
	code += "\xdf\xe0\xba\x05\x00\x00\x00\xc4\xe2\x7a\xf5\xca" // fnstsw %ax; mov $(invalid|byZero), %edx; pext %edx, %eax, %ecx
	code += at("\xdd", 4, state)                               // frstor
	for offset := uint32(0); offset < stateBytes; offset += 8 {
		code += at("\x48\xc7", 0, state+offset) + "\x00\x00\x00\x00" // movq $0, because the state has fields that depend on the host
	}
	code += "\xe3\x07\xd9" + string([]byte{second})                                                          // jrcxz ours; the instruction
	return code + string(binary.LittleEndian.AppendUint32([]byte{0xe9}, uint32(len(ours)))) + ours + restore // jmp over ours
}

func (f *formula) ln2() pair { return pair{"\xd9\xed", f.number(-1.1458352726798733e-20)} } // fldln2

func (f *formula) halfPi() pair {
	return pair{"\xd9\xeb", f.number(-5.016557612668332e-20)}.by(f.number(0.5)) // fldpi
}

// Each function is a series. Its first terms are pairs, and the rest are too small to need that.

func factorials(first, last, stride int) (list []float64) {
	product := 1.0 // exact up to 22!
	for n := 1; n <= last; n++ {
		if product *= float64(n); n >= first && (n-first)%stride == 0 {
			list = append(list, product)
		}
	}
	return list
}

// oddPowers is t + s*t^3/3 + t^5/5 + ..., which is atanh if the sign s is 1, and atan if it is -1.
func (f *formula) oddPowers(t pair, sign float64, terms int) pair {
	divisors := make([]float64, terms)
	for i := range divisors {
		divisors[i] = float64(2*i + 3)
	}
	square := f.let(t.high.times(t.high).times(f.number(sign)))
	return f.sum(t.high, f.let(f.series(square, divisors).times(square).times(t.high).plus(t.low.over(one.minus(square)))))
}

func (f *formula) powerOfTwoLessOne(x value) value {
	z := f.multiply(exactly(x), f.ln2())
	square := f.multiply(z, z)
	rest := f.series(z.high, factorials(3, 21, 1)).times(square.total()).times(z.total())
	first := f.add(z, square.by(f.number(0.5)))
	return rest.plus(first.low).plus(first.high)
}

func (f *formula) timesLog2(y value, x pair) value {
	f.requireNotNegative(x.high)
	e := f.let(x.high.exponent())
	e = f.let(x.high.scaled(e.negated()).times(f.number(math.Sqrt2)).exponent().plus(e))
	m := pair{f.let(x.high.scaled(e.negated())), f.let(x.low.scaled(e.negated()))} // from 0.71 to 1.42
	t := f.divide(f.add(m, exactly(one.negated())), f.add(m, exactly(one)))
	log := f.add(exactly(e), f.divide(f.oddPowers(t, 1, 13), f.ln2().by(f.number(0.5))))
	f.requireOrdinary(log.high)
	size := f.let(y.exponent()) // taken out, so that the product cannot overflow on the way
	return f.multiply(exactly(f.let(y.scaled(size.negated()))), log).total().scaled(size)
}

// angle is atan2(y, x).
func (f *formula) angle(x, y value) value {
	half := f.number(0.5)
	size := f.let(x.abs().times(half).plus(y.abs().times(half)).exponent().negated())
	a, b := f.let(y.abs().scaled(size)), f.let(x.abs().scaled(size))
	// The point (b, a) is turned back by j+1 eighths of a circle, to within a sixteenth of the axis.
	j := f.let(a.minus(b).over(a.plus(b)).times(f.number(0.5 + math.Sqrt2/2)).rounded())
	cos, sin := f.let(one.minus(j.plus(one).times(j).times(half))), f.let(one.minus(j.minus(one).times(j).times(half)))
	t := f.divide(f.sum(a.times(cos), b.times(sin).negated()), f.sum(b.times(cos), a.times(sin)))
	angle := f.add(f.halfPi().by(j.plus(one).times(half)), f.oddPowers(t, -1, 26))
	signOfX := f.let(x.over(x.abs()))
	return f.add(f.halfPi().by(one.minus(signOfX)), angle.by(signOfX)).total().times(y.over(y.abs()))
}

func (f *formula) sinAndCos(x value) []value {
	sin, cos := f.circle(x)
	return []value{sin.total(), cos.total()}
}

func (f *formula) circle(x value) (sin, cos pair) {
	f.requireNotNegative(f.number(62).minus(x.exponent())) // the instructions refuse 2^63 and more
	withinTwo := func(n value) value { return f.let(n.minus(n.times(f.number(0.25)).rounded().times(f.number(4)))) }
	r, quarters := exactly(x), zero
	for range 2 { // for a large x, the first quotient may be one off
		n := f.let(r.high.over(f.halfPi().high).rounded())
		r, quarters = f.add(r, f.multiply(exactly(n.negated()), f.halfPi())), withinTwo(withinTwo(n).plus(quarters))
	}
	square := f.multiply(r, r)
	s := f.let(square.total().negated())
	sin = f.sum(r.high, f.let(f.series(s, factorials(3, 21, 2)).times(s).times(r.high).plus(r.low)))
	cos = f.add(f.sum(one, f.let(f.series(s, factorials(4, 22, 2)).times(s).times(s))), square.by(f.number(-0.5)))
	// These are the cosine and the sine of that many quarters of a circle.
	c, n := f.let(one.minus(quarters.abs())), f.let(f.number(2).minus(quarters.abs()).times(quarters))
	return f.add(sin.by(c), cos.by(n)), f.add(cos.by(c), sin.by(n.negated()))
}
