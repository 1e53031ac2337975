package sim

import (
	"fmt"
	"testing"
	"time"

	"github.com/twinstep/twinstep/internal/testbed/long"
)

// Workers keep two seconds of short runs queued. If they did so to the end, the last jobs would wait
// that long for their first run, and as long again for their check, beside idle slots.
func TestABatchOfShortRunsEndsSoonAfterItsIdealTime(t *testing.T) {
	long.Test(t)
	for _, c := range []struct {
		name         string
		run, latency time.Duration
		jobs, homes  int
		loss         float64
		most         time.Duration
	}{
		{"calm", 500 * time.Millisecond, time.Millisecond, 1500, 0, 0, time.Second},
		{"far", 500 * time.Millisecond, 25 * time.Millisecond, 1500, 50, 0.05, 1400 * time.Millisecond},
	} {
		t.Run(c.name, func(t *testing.T) {
			t.Parallel()
			var over time.Duration
			const nights = 3
			for i := range uint64(nights) {
				n := New(*seed + i)
				n.weather.latency, n.weather.loss = c.latency, c.loss
				n.AddTrusted(2)
				for i := range 100 {
					owner := string("abacbadbace"[i%11])
					if i < c.homes {
						owner = fmt.Sprint("home", i)
					}
					n.Add(Machine{Owner: owner, Speed: 1 + 1.4*n.Rand.Float64()})
				}
				n.DeclareAll()
				n.Pass(5 * time.Second)
				n.Submit(Batch{Name: "a", Jobs: c.jobs, Run: c.run, Steps: 63})
				began := n.Now()
				n.Until(time.Minute, func() bool { return n.Started()*float64(c.jobs) >= 90 })
				if took := n.Now() - began; took > 400*time.Millisecond {
					t.Errorf("nine machines in ten had a job after %v", took)
				}
				r := finish(t, n, 10*time.Minute)
				over += (r.Took - r.Ideal) / nights
			}
			if t.Log(over); over > c.most {
				t.Errorf("it took %v more than the ideal, and should take at most %v", over, c.most)
			}
		})
	}
}
