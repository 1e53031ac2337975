package schedule

import (
	"math/rand/v2"
	"slices"
	"testing"
)

func TestAMedianIsThatOfTheLatestSamples(t *testing.T) {
	var m median
	var all []float64
	r := rand.New(rand.NewPCG(1, 2))
	for i := range 1000 {
		all = append(all, float64(r.IntN(40)+i/10))
		m.add(all[i])
		latest := slices.Sorted(slices.Values(all[max(0, len(all)-len(m.samples)):]))
		if want := latest[len(latest)/2]; m.value != want {
			t.Fatalf("after %d samples it is %v, want %v", i+1, m.value, want)
		}
	}
}
