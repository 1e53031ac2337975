package image

import (
	"math/rand/v2"
	"testing"
)

// Whoever gives an instruction a remedy must take it out of the ordinary ones.
func TestASweepSkipsOnlyWhatMeansNothingToIt(t *testing.T) {
	random, skipped := rand.NewChaCha8([32]byte{}), 0
	starts := []string{"", "\x48", "\x41", "\x0f", "\x4c\x0f", "\x66", "\xf3", "\x66\x0f", "\xf2\x0f", "\xf3\x0f", "\x66\x48\x0f", "\xf3\x44\x0f", "\xc5\xfd", "\xc4\x41\x7c", "\xc4\xe2\x7d", "\x48\xc5\xfd"}
	const before = "\x8b\x07\x85\xc0" // the body of a spin
	for _, start := range starts {
		for pair := range 1 << 16 {
			for _, end := range []string{"", "\x00\x00\x00\x0f\x05\xc3", "\x0f\x31"} {
				var code [len(before) + decodeBytes]byte // which leaves room to skip one instruction
				random.Read(code[:])
				copy(code[:], before+start+string([]byte{byte(pair >> 8), byte(pair)})+end)
				s, at := stretch{code: code[:], size: len(code), isFunction: true}, len(before)
				length := s.skipOrdinary(at) - at
				if length == 0 {
					continue
				}
				skipped++
				d := decodeAt(s.code, at)
				if d.length != length || isNonsense(d) || isLongNop(d) || leaves(d) || remedyFor(d, code[at:]) != nil || isPlainStatus(d) || setsX87Codes(d) ||
					loadsFutexNumber(d, code[at:]) || s.turnRemedy(d, at, true) != nil || s.spellingRemedy(d, at) != nil {
					t.Fatalf("it skipped %d bytes of % x, which is %+v", length, code[at:], d)
				}
				if s.size = at + length - 1; s.skipOrdinary(at) != at {
					t.Fatalf("it skipped % x, which runs past its stretch", code[at:at+length])
				}
			}
		}
	}
	if skipped < 1e6 {
		t.Errorf("it skipped only %d instructions", skipped)
	}
}

func TestASweepFindsAnXorThatSpellsRdtsc(t *testing.T) {
	code := append([]byte("\x83\xe0\x0f\x31\xd2"), make([]byte, 2*decodeBytes)...) // and $15, %eax; xor %edx, %edx
	if sites := (stretch{code: code, size: 5, isFunction: true}).sweep(nil); len(sites) != 1 || sites[0].remedy != xorAfter0F {
		t.Errorf("its sites are %v", sites)
	}
}
