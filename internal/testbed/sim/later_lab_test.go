package sim

import (
	"testing"
	"time"

	"github.com/twinstep/twinstep/internal/protocol/ledger"
)

// A batch's first wave is granted on a guess of seconds. What those runs then take says nothing of later estimates.
func TestAFirstWaveOnAGuessCostsItsLabNoTurns(t *testing.T) {
	const run = 15 * time.Minute
	uneven := func(i int) time.Duration { return run/2 + run*time.Duration(i*37%100)/100 }
	n := New(*seed)
	n.weather.fair = true
	n.AddTrusted(1)
	n.AddMany(16, Machine{Slots: 4})
	started := func() map[string]uint32 {
		all := map[string]uint32{}
		for _, b := range ledger.ReadBatches(n.Store, nil) {
			all[b.Name] = b.Started
		}
		return all
	}
	n.Submit(Batch{Name: "sea:b", Jobs: 1000, Run: run, RunOf: uneven})
	n.Pass(2 * run)
	before := started()["sea:b"]
	n.Submit(Batch{Name: "ice:b", Jobs: 1000, Run: run, RunOf: uneven, Executable: true, Trial: run, StepTime: time.Second})
	n.Pass(run)
	ice, sea := started()["ice:b"], started()["sea:b"]-before
	if t.Logf("ice started %d jobs, and sea %d", ice, sea); 4*sea < ice+sea {
		t.Error("sea had under a quarter")
	}
}
