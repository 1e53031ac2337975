package jail

import "testing"

func TestTheSearchForTheCounterPassesNothingThatReadsIt(t *testing.T) {
	for _, start := range []string{"", "\x0f", "\xd5", "\xd5\x80"} {
		for pair := range 1 << 16 {
			instruction := append([]byte(start), byte(pair>>8), byte(pair))
			for at := range 24 {
				var code [24]byte
				if copy(code[at:], instruction); mayReadCounter(code[at:]) && nextSuspect(code[:], 0) > at {
					t.Fatalf("it passed byte %d of % x", at, code)
				}
			}
		}
	}
}
