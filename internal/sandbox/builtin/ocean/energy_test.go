package ocean

import (
	"math"
	"math/rand/v2"
	"slices"
	"testing"
)

// anyOrder adds random pairs until one number is left, so it can give every
// order and grouping.
func anyOrder(h []float32, random *rand.Rand) float32 {
	terms := slices.Clone(h)
	for i, level := range h {
		terms[i] = level * level
	}
	for n := len(terms); n > 1; n-- {
		i := random.IntN(n)
		terms[i], terms[n-1] = terms[n-1], terms[i]
		terms[random.IntN(n-1)] += terms[n-1]
	}
	return terms[0]
}

func TestEveryOrderOfSummationIsPlausible(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	// From subnormal squares to sums that overflow in some orders only.
	for _, scale := range []float32{0, 1e-22, 1e-19, 1e-3, 1, 1e19, 2e19} {
		for range 3000 {
			h := make([]float32, 2+random.IntN(12))
			for i := range h {
				h[i] = scale * random.Float32() / float32(int(1)<<random.IntN(14))
			}
			if sum := anyOrder(h, random); !couldBeEnergy(h, sum) {
				t.Fatalf("%g is a sum of the squares of %v, and was refused", sum, h)
			}
		}
	}
}

func TestTheBoundIsReachedAndNotPassed(t *testing.T) {
	// Each small square is half of the last place of 1, so from left to right
	// every one of them is rounded away.
	h := append([]float32{1}, slices.Repeat([]float32{0x1p-12}, 1000)...)
	if energy(h) != 1 || !couldBeEnergy(h, 1) {
		t.Fatalf("the worst order gives %v, plausible: %v", energy(h), couldBeEnergy(h, 1))
	}
	if couldBeEnergy(h, math.Nextafter32(1, 0)) {
		t.Error("one place beyond the worst order is plausible")
	}
}

func TestImpossibleEnergiesAreRefused(t *testing.T) {
	nan, inf := float32(math.NaN()), float32(math.Inf(1))
	for _, test := range []struct {
		h       []float32
		claimed float32
	}{
		{[]float32{1, 2}, nan}, {[]float32{1, 2}, inf}, {[]float32{1, 2}, -5},
		{[]float32{1, nan}, 1}, {[]float32{1, inf}, 1},
		{[]float32{0, 0}, float32(math.Copysign(0, -1))}, {[]float32{0, 0}, math.SmallestNonzeroFloat32},
		{[]float32{0, 3, 0}, math.Nextafter32(9, 10)}, {[]float32{1, 2}, math.Nextafter32(5, 6)},
	} {
		if couldBeEnergy(test.h, test.claimed) {
			t.Errorf("%g passed as the energy of %v", test.claimed, test.h)
		}
	}
}
