package sim

import (
	"testing"
	"time"

	"github.com/twinstep/twinstep/internal/testbed/long"
)

// A leader on a busy host makes about one plan a second. If each drew only as many checks as a quick leader's does,
// they would pile up, and the fleet would idle through them at the end. That takes 2.5 times the ideal, against 2.0.
func TestChecksKeepUpUnderASlowLeader(t *testing.T) {
	long.Test(t)
	t.Parallel()
	const nights, most = 3, 2.25
	var ratio float64
	for i := range uint64(nights) {
		n := New(*seed + i)
		n.AddTrusted(2)
		for i := range 50 {
			n.Add(Machine{Owner: string("abcdefgh"[i%8])})
		}
		n.DeclareAll()
		n.Pass(5 * time.Second)
		n.weather.logLatency = 2 * time.Second
		n.Submit(Batch{Name: "a", Jobs: 3000, Run: 450 * time.Millisecond, Steps: 63})
		r := finish(t, n, 10*time.Minute)
		ratio += float64(r.Took) / float64(r.Ideal) / nights
	}
	if ratio > most {
		t.Errorf("the batch took %.2f times the ideal, and should take at most %.2f", ratio, most)
	}
}
