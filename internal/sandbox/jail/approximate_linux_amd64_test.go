package jail

import (
	"bytes"
	"encoding/binary"
	"math"
	"math/rand/v2"
	"testing"

	"github.com/twinstep/twinstep/internal/sandbox/jail/image"
	"github.com/twinstep/twinstep/internal/sandbox/jail/jailtest"
)

// lanes are those of a ymm register.
type lanes [8]uint32

func (f *FloatRegisters) set(register int, l lanes) {
	binary.Encode(f.Lower[16*register:], binary.LittleEndian, l[:4])
	binary.Encode(f.Upper[16*register:], binary.LittleEndian, l[4:])
}

// exactly follows the manual's table of special cases, and divides for the rest.
func exactly(bits uint32, root bool) uint32 {
	const sign, infinity, notANumber = 0x8000_0000, 0x7f80_0000, 0x7fc0_0000
	x, size := math.Float32frombits(bits), bits&^sign
	switch {
	case size < 0x0080_0000:
		return bits&sign | infinity
	case size > infinity || root && x < 0:
		return bits&sign | notANumber
	case root:
		return math.Float32bits(1 / float32(math.Sqrt(float64(x))))
	case size > 0x7e80_0000:
		return bits & sign
	}
	return math.Float32bits(1 / x)
}

func TestApproximateInstructionsAreExactAndChangeNothingElse(t *testing.T) {
	tryEachApproximation(t, nil, exactly)
}

func TestApproximateInstructionsGiveTheLabsDigitsAndChangeNothingElse(t *testing.T) {
	tryEachApproximation(t, labsEstimates(t), image.HostsEstimate)
}

func labsEstimates(t testing.TB) *image.Estimates {
	estimates, err := image.ParseEstimates(image.LabsEstimates())
	if err != nil {
		t.Fatal(err)
	} else if estimates == nil {
		t.Skip("this processor has no tables, so it may be emulated")
	}
	return estimates
}

func startWithEstimates(t testing.TB, code string, estimates *image.Estimates) *Process {
	img, err := image.Load(image.Files{Executable: jailtest.Executable(code), Estimates: estimates}, 8<<20)
	if err != nil {
		t.Fatal(err)
	}
	return startImage(t, img)
}

// Each estimate is tried with each sign and exponent, and with random last bits.
func TestEveryEstimateIsTheLabs(t *testing.T) {
	const count, lastBits = jailtest.DataBytes / 4, 11
	random := rand.New(rand.NewPCG(1, 2))
	for opcode, ofRoot := range map[string]bool{"\x53": false, "\x52": true} {
		// again: the instruction, from (%rdi) to %ymm0; vmovups %ymm0, (%rdi); add $32, %rdi; loop again
		p := startWithEstimates(t, "\x90\xc4\xe1\x7c"+opcode+"\x07\xc5\xfc\x11\x07\x48\x83\xc7\x20\xe2\xf1"+trap, labsEstimates(t))
		memory, _ := p.Memory(jailtest.DataAddr, jailtest.DataBytes)
		var operands, results [count]uint32
		for first := uint32(0); first < 1<<(32-lastBits); first += count {
			for i := range operands {
				operands[i] = (first+uint32(i))<<lastBits | random.Uint32N(1<<lastBits)
			}
			binary.Encode(memory, binary.LittleEndian, operands[:])
			p.Regs.Rip, p.Regs.Rdi, p.Regs.Rcx = jailtest.CodeAddr, jailtest.DataAddr, count/8
			expect(t, p, Trap)
			binary.Decode(memory, binary.LittleEndian, results[:])
			for i, operand := range operands {
				if want := image.HostsEstimate(operand, ofRoot); results[i] != want {
					t.Fatalf("%x of %08x is %08x, and on this processor %08x", opcode, operand, results[i], want)
				}
			}
		}
	}
}

func BenchmarkApproximation(b *testing.B) {
	for name, estimates := range map[string]*image.Estimates{"dividing": nil, "tables": labsEstimates(b)} {
		for form, code := range map[string]string{"vrsqrtps": "\xc4\xe1\x7c\x52\x07", "vrcpps": "\xc4\xe1\x7c\x53\x07", "rcpps": "\x2e\x40\x0f\x53\x07"} {
			b.Run(form+"/"+name, func(b *testing.B) {
				p := startWithEstimates(b, code+"\x48\xff\xce\x75\xf6"+trap, estimates) // dec %rsi; jnz
				memory, _ := p.Memory(jailtest.DataAddr, 32)
				binary.Encode(memory, binary.LittleEndian, []float32{1, 2, 3, 4, 5, 6, 7, 8})
				p.Regs.Rdi, p.Regs.Rsi = jailtest.DataAddr, uint64(b.N)
				b.ResetTimer()
				expect(b, p, Trap)
			})
		}
	}
}

func tryEachApproximation(t *testing.T, estimates *image.Estimates, want func(bits uint32, root bool) uint32) {
	const fromMemory, ours = -1, 0xaaaa_aaaa
	forms := []struct {
		code              string
		to, from, count   int
		others            int // the register whose first four lanes fill the rest
		root, clearsUpper bool
	}{
		{code: "\x0f\x53\xc1", to: 0, from: 1, count: 4},                                                        // rcpps
		{code: "\x45\x0f\x52\xc9", to: 9, from: 9, count: 4, root: true},                                        // rsqrtps
		{code: "\xf3\x44\x0f\x53\xd2", to: 10, from: 2, count: 1, others: 10},                                   // rcpss
		{code: "\xf3\x0f\x52\x1f", to: 3, from: fromMemory, count: 1, others: 3, root: true},                    // rsqrtss (%rdi)
		{code: "\x0f\x53\x25\xf9\xef\x1f\x00", to: 4, from: fromMemory, count: 4},                               // rcpps data(%rip)
		{code: "\xc5\x78\x53\xe1", to: 12, from: 1, count: 4, clearsUpper: true},                                // vrcpps on xmm
		{code: "\xc4\x41\x7c\x52\xfe", to: 15, from: 14, count: 8, root: true},                                  // vrsqrtps on ymm
		{code: "\xc5\xfc\x53\x07", to: 0, from: fromMemory, count: 8},                                           // vrcpps (%rdi)
		{code: "\xc5\xa2\x53\xd1", to: 2, from: 1, count: 1, others: 11, clearsUpper: true},                     // vrcpss
		{code: "\xc5\xe2\x52\x17", to: 2, from: fromMemory, count: 1, others: 3, root: true, clearsUpper: true}, // vrsqrtss (%rdi)
	}
	operands := []uint32{
		0x4040_0000, 0x3dcc_cccd, 0xc0e0_0000, 0, 0x8000_0000, 1, 0x807f_ffff, 0x0080_0000, 0x8080_0000,
		0x7e80_0000, 0x7e80_0001, 0xff7f_ffff, 0x7f7f_ffff, 0x7f80_0000, 0xff80_0000, 0x7fc0_0000, 0xffc0_0000,
	}
	// What follows decides how the instruction gets to its stub. Here it jumps, or else faults, because
	// every place that a jump could reach is below address zero.
	for _, next := range []string{trap + "\x10\x10\x10\x10", "\x90\x90\x90\x90" + trap} {
		for _, form := range forms {
			p := startWithEstimates(t, form.code+next, estimates)
			for n := range 2 * len(operands) * len(lanes{}) {
				// First the lanes all differ. Then all but one are ordinary, which may let the stub take its quick way.
				var in lanes
				for i := range in {
					if in[i] = operands[(n+i)%len(operands)]; n >= len(operands)*len(in) && i != n%len(in) {
						in[i] = operands[i%2]
					}
				}
				// Only the exception for an inexact result is masked, and it has happened before.
				f := FloatRegisters{X87Control: 0x37f, MXCSR: 0x1020}
				for register := range 16 {
					f.set(register, lanes{0: uint32(register), 1: uint32(register), 2: 2, 3: 3, 7: ours})
				}
				out := lanes{1: uint32(form.others), 2: 2, 3: 3, 7: ours}
				if form.clearsUpper {
					out[7] = 0
				}
				if memory, _ := p.Memory(jailtest.DataAddr, 32); form.from == fromMemory {
					binary.Encode(memory, binary.LittleEndian, in)
				} else if f.set(form.from, in); form.from == form.to {
					copy(out[4:], in[4:])
				}
				const flags = initialFlags | 0x8d5
				p.Regs.Rip, p.Regs.Rdi, p.Regs.Rcx, p.Regs.Eflags = jailtest.CodeAddr, jailtest.DataAddr, ours, flags
				if err := p.SetFloats(f); err != nil {
					t.Fatal(err)
				}
				expect(t, p, Trap)
				for i := range form.count {
					out[i] = want(in[i], form.root)
				}
				f.set(form.to, out)
				if got, err := p.Floats(); got != f || p.Regs.Eflags&0xfff != flags || p.Regs.Rcx != ours {
					t.Fatalf("%x of %x: %v, flags %x\n got %x\nwant %x", form.code, in, err, p.Regs.Eflags, got, f)
				}
			}
		}
	}
}

func TestAJumpToAStubLeavesTheNextInstructionAsItIs(t *testing.T) {
	const rcpps, next = "\x0f\x53\xc1", "\x6a\x07\x58" + trap // push $7; pop %rax
	p := start(t, "\xeb\x03"+rcpps+next)
	p.Regs.Rsp -= image.PageBytes
	if expect(t, p, Trap); p.Regs.Rax != 7 || p.program.image.Constant(jailtest.CodeAddr)[2] != 0xe9 {
		t.Errorf("%%rax is %d, after %x", p.Regs.Rax, p.program.image.Constant(jailtest.CodeAddr))
	}
}

func TestAStoredFloatingPointStateHoldsNothingOfTheHost(t *testing.T) {
	const addsFromMemory = "\xd9\xe8\xd8\x07\xd9\xe5" // fld1; fadds (%rdi); fxam, which leave two addresses and a condition code
	for store, hosts := range map[string][2]int{"\xd9\x37": {12, 26}, "\xdd\x77\x00": {12, 26}, "\x48\x0f\xae\x07": {6, 24}, "\x0f\xae\x27": {6, 24}} {
		p := start(t, addsFromMemory+store+trap+"\x10\x10\x10\x10")
		p.Regs.Rdi, p.Regs.Rax, p.Regs.Rcx, p.Regs.Rdx = jailtest.DataAddr, 0xff, 2, 3
		expect(t, p, Trap)
		area, _ := p.Memory(jailtest.DataAddr, jailtest.DataBytes)
		isZero := func(b []byte) bool { return string(b) == string(make([]byte, len(b))) }
		if !isZero(area[hosts[0]:hosts[1]]) || !isZero(area[upperOffset+256:]) || area[1] != 3 || !bytes.Contains(area[2:6], []byte("\x00\x38")) || p.Regs.Rax != 0xff || p.Regs.Rcx != 2 || p.Regs.Rdx != 3 {
			t.Errorf("%x stored %x, and left %+v", store, area[:32], p.Regs)
		}
	}
}

// An extended is one of the x87's numbers.
type extended struct {
	Significand uint64
	Exponent    uint16 // with the sign
	_           [6]byte
}

// isNear allows two units in the last place, because Intel bounds the error of fyl2x only by 1.35.
func (a extended) isNear(b extended) bool {
	const units, lowest = 2, 1 << 63 // of a normal significand
	if a.Exponent > b.Exponent || a.Exponent == b.Exponent && a.Significand > b.Significand {
		a, b = b, a
	}
	if a.Exponent == b.Exponent {
		return b.Significand-a.Significand <= units
	}
	return a.Exponent+1 == b.Exponent && a.Significand > math.MaxUint64-units && b.Significand < lowest+units
}

func TestTheX87sFunctionsAreNearTheProcessors(t *testing.T) {
	const bias, minus, cases = 16383, 0x8000, 1 << 8
	specials := []extended{
		{}, {Exponent: minus}, {Significand: 1 << 63, Exponent: bias}, {Significand: 1 << 63, Exponent: bias | minus},
		{Significand: 1 << 63, Exponent: 0x7fff}, {Significand: 3 << 62, Exponent: 0x7fff}, {Significand: 1 << 63, Exponent: bias + 63},
	}
	random := rand.New(rand.NewPCG(1, 2))
	between := func(least, most int) extended {
		return extended{Significand: random.Uint64() | 1<<63, Exponent: uint16(bias+most-random.IntN(1+random.IntN(most-least+1))) | uint16(random.IntN(2))*minus}
	}
	// The exponents of x stay in each domain. Processors are less exact than we are on angles beyond one radian.
	for second, exponents := range map[string][2]int{
		"\xf0": {-8, -1}, "\xf1": {-3, 3}, "\xf9": {-70, -3}, "\xf3": {-4, 4}, "\xfe": {-8, -1}, "\xff": {-8, -1}, "\xfb": {-8, -1}, "\xf2": {-8, -1},
	} {
		// again: fninit; fldt 16(%rdi); fldt (%rdi); the function; fstpt (%rdi); fstpt 16(%rdi); add $32, %rdi; loop again
		const before, after = "\xdb\xe3\xdb\x6f\x10\xdb\x2f", "\xdb\x3f\xdb\x7f\x10\x48\x83\xc7\x20\xe2\xe7" + trap
		var operands [cases][2]extended
		for i := range operands {
			if operands[i] = [2]extended{between(exponents[0], exponents[1]), between(-4, 4)}; i < len(specials)*len(specials) {
				if x := i % len(specials); x < 2 || second != "\xf0" && second != "\xf9" && (x > 3 || second == "\xf1" || second == "\xf3") {
					operands[i] = [2]extended{specials[x], specials[i/len(specials)]}
				}
			}
		}
		var results [2][cases][2]extended
		// The second way hides the instruction from the jail, in the operand of another.
		for way, function := range []string{"\x90\x90\x90\xd9" + second + "\x90\x90", "\xeb\x01\xb8\xd9" + second + "\x90\x90"} {
			p := start(t, before+function+after)
			memory, _ := p.Memory(jailtest.DataAddr, jailtest.DataBytes)
			binary.Encode(memory, binary.LittleEndian, operands)
			p.Regs.Rdi, p.Regs.Rcx = jailtest.DataAddr, cases
			expect(t, p, Trap)
			binary.Decode(memory, binary.LittleEndian, &results[way])
			if replaced, _ := p.Memory(image.ReplacedAddr, 1); int(replaced[0]) != 1-way {
				t.Errorf("d9%x was not run in two ways", second)
			}
		}
		differing := 0
		for i, ours := range results[0] {
			if theirs := results[1][i]; !ours[0].isNear(theirs[0]) || !ours[1].isNear(theirs[1]) {
				t.Errorf("d9%x of %x is %x, and on this processor %x", second, operands[i], ours, theirs)
			} else if ours != theirs {
				differing++
			}
		}
		t.Logf("d9%x: %d of %d differ in the last place", second, differing, cases)
	}
}
