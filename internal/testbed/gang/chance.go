package gang

import "math"

// A count is beyond chance if one as high would come less often than this. The tests
// make about a thousand such comparisons.
const rare = 1e-5

// BeyondChance reports whether so many wins in so many tries show that the chance of each is over p.
func BeyondChance(wins, tries int, p float64) bool {
	if p >= 1 || wins == 0 {
		return false
	}
	logFactorial := func(n int) float64 {
		log, _ := math.Lgamma(float64(n + 1))
		return log
	}
	var chance float64
	for k := wins; k <= tries; k++ {
		ways := logFactorial(tries) - logFactorial(k) - logFactorial(tries-k)
		chance += math.Exp(ways + float64(k)*math.Log(p) + float64(tries-k)*math.Log1p(-p))
	}
	return chance < rare
}
