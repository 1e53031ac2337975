package ocean

import "math"

// energy is the model's one global sum, in the defined order.
func energy(h []float32) float32 {
	var sum float32
	for _, level := range h {
		sum += float32(level * level)
	}
	return sum
}

// couldBeEnergy reports whether claimed is within the error that float32 can
// make in adding the squares of h, in any order and any grouping.
//
// Adding zero is exact, so with m other terms there are m-1 roundings. Two
// bounds hold, and neither is always the smaller:
//
//   - No term is negative, so no partial sum exceeds the result, and no
//     rounding exceeds half of the result's last place.
//   - The roundings come to at most (m-1) * 2^-24 of the exact sum (Jeannerod
//     and Rump, "Improved error bounds for inner products in floating-point
//     arithmetic", 2013).
func couldBeEnergy(h []float32, claimed float32) bool {
	var exact, terms float64
	for _, level := range h {
		if square := float32(level * level); square != 0 {
			exact += float64(square)
			terms++
		}
	}
	roundings, sum := max(terms-1, 0), float64(claimed)
	relative := float64(roundings * 0x1p-24 * exact)
	// The sum in float64 is not quite exact either.
	doubt := float64(roundings * 0x1p-51 * exact)
	switch {
	case math.IsNaN(exact):
		return math.IsNaN(sum)
	case math.IsInf(exact, 1):
		return math.IsInf(sum, 1)
	case math.IsInf(sum, 1):
		return exact+relative+doubt > math.MaxFloat32
	case math.Signbit(sum):
		return false
	}
	lastPlace := float64(math.Nextafter32(claimed, float32(math.Inf(1)))) - sum
	return math.Abs(sum-exact) <= min(roundings*lastPlace/2, relative)+doubt
}
