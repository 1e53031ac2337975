package fingerprint

import (
	"math/rand/v2"
	"testing"
)

func TestEveryProcessorGivesTheSameFingerprint(t *testing.T) {
	state := make([]byte, 700)
	rand.NewChaCha8([32]byte{}).Read(state)
	for size := range state {
		var last [StripeBytes]byte
		whole := size - size%StripeBytes
		copy(last[:], state[whole:size])
		if got, want := Of(state[:size]), inSoftware(state[:whole], &last); got != want {
			t.Fatalf("%d bytes give %#x, and %#x in software", size, got, want)
		}
	}
}

// A trace keeps only the low 32 bits. A state of zeros is the worst case for a hash with no key.
func TestFlipsOfOneOrTwoBitsChangeWhatATraceKeeps(t *testing.T) {
	state := make([]byte, 300)
	sound := uint32(Of(state))
	flip := func(bit int) { state[bit/8] ^= 1 << (bit % 8) }
	for first := range 8 * len(state) {
		flip(first)
		if uint32(Of(state)) == sound {
			t.Errorf("it misses bit %d", first)
		}
		for second := range first {
			if flip(second); uint32(Of(state)) == sound {
				t.Errorf("it misses bits %d and %d", first, second)
			}
			flip(second)
		}
		flip(first)
	}
}
