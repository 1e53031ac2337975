package sim

import (
	"testing"
	"time"

	"github.com/twinstep/twinstep/internal/testbed/ledgertest"
)

// Each lie that it tells before its timeout costs a trusted replay.
func TestAWorkerThatEvadesADisputeSoonGetsNoMoreRuns(t *testing.T) {
	n := New(1)
	n.AddTrusted(1)
	n.AddMany(8, Machine{})
	n.AddMany(1, Machine{Owner: "rogue", Player: ledgertest.Player{Kind: ledgertest.Mute, Step: 5, Spares: 0.8}})
	n.DeclareAll()
	n.Submit(Batch{Name: "a", Jobs: 600, Run: 400 * time.Millisecond})
	if r := finish(t, n, 10*time.Minute); r.ExtraRuns == 0 || r.ReplayShare > 0.01 {
		t.Error("want a few lies, and under 1% of replays for them")
	}
}
