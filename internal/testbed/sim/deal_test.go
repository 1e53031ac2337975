package sim

import (
	"fmt"
	"testing"
	"time"

	"github.com/twinstep/twinstep/internal/testbed/gang"
	"github.com/twinstep/twinstep/internal/testbed/long"
)

// With separate draws, each of these takes one more wave.
func TestABatchOfFewWavesEndsWithItsLastWave(t *testing.T) {
	for name, c := range map[string]struct {
		slots []int
		jobs  int
	}{
		"one wave":        {[]int{1, 1, 1, 1, 1, 1, 1, 1, 1, 1, 1, 1}, 12},
		"three waves":     {[]int{1, 1, 1, 1, 1, 1, 1, 1, 1, 1, 1, 1}, 36},
		"unequal weights": {[]int{1, 2, 3, 4, 1, 2, 3, 4, 1, 2, 3, 4}, 90},
	} {
		t.Run(name, func(t *testing.T) {
			n := New(*seed)
			n.AddTrusted(3)
			for _, slots := range c.slots {
				n.Add(Machine{Slots: slots})
			}
			n.DeclareAll()
			n.Submit(Batch{Name: "a", Jobs: c.jobs, Run: 21 * time.Second})
			wantUnharmed(t, finish(t, n, time.Hour), 1.03)
		})
	}
}

func TestColludersHaveNoBetterOddsInBatchesThatAreDealt(t *testing.T) {
	long.Test(t)
	t.Parallel()
	var sum Report
	for i := range uint64(12) {
		n, plot := New(*seed+i), gang.Named("careful-colluders").Plot()
		n.AddTrusted(3)
		for party := range 12 {
			m := Machine{Owner: fmt.Sprint("lab", party), Slots: 1 + party%4}
			if party < 3 {
				m.Behaviour = plot
			}
			n.Add(m)
		}
		n.DeclareAll()
		n.Submit(Batch{Name: "a", Jobs: 60, Run: 5 * time.Second, Steps: 255})
		r := finish(t, n, time.Hour)
		sum.HostileShare, sum.Parts[0] = r.HostileShare, sum.Parts[0].Plus(r.Fortunes())
	}
	if wantBound(t, sum); sum.Fortunes().Roots.Won == 0 {
		t.Error("they never checked each other, so nothing was tested")
	}
}
