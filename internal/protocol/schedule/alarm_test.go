package schedule_test

import (
	"testing"
	"time"

	"github.com/twinstep/twinstep/internal/testbed/gang"
	"github.com/twinstep/twinstep/internal/testbed/long"
	"github.com/twinstep/twinstep/internal/testbed/sim"
)

// An alarm is set by bounds on the rules of waiting. This fails if a rule could act before the alarm has rung.
func TestNoRuleWouldActOnAWorkerBeforeItsAlarm(t *testing.T) {
	long.Test(t)
	for name, b := range map[string]sim.Batch{
		"short":           {Jobs: 400, Run: time.Second, Steps: 63},
		"long":            {Jobs: 80, Run: 2 * time.Minute},
		"unknown-lengths": {Jobs: 60, Run: time.Minute, Trial: time.Second, StepTime: time.Second},
		"wide":            {Jobs: 60, Run: 30 * time.Second, Trial: 30 * time.Second, StepTime: time.Second, CoresOf: func(i int) int { return 1 + i%3 }},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			n := sim.New(1)
			n.AddTrusted(2)
			n.Leave(n.AddMany(16, sim.Machine{Slots: 2}), float64(time.Hour/b.Run)/50)
			n.AddMany(2, sim.Machine{Speed: 0.1})
			for _, attack := range []string{"stalling", "creeping", "silence", "preparing"} {
				n.Add(sim.Machine{Behaviour: gang.Named(attack).Plot()})
			}
			n.DeclareAll()
			b.Name = "a"
			n.Submit(b)
			n.After(3*b.Run, func() { n.Submit(sim.Batch{Name: "young", Jobs: 40, Run: time.Second, Steps: 63}) })
			calm := 0
			n.Every(200*time.Millisecond, func() {
				runs, missed := n.Scheduler().CheckCalmWorkers()
				if calm += runs; len(missed) > 0 {
					t.Fatalf("at %v the leader has missed %v", n.Now(), missed)
				}
			})
			if n.Pass(10*b.Run + time.Minute); calm < 1000 {
				t.Errorf("only %d runs were found on calm workers", calm)
			}
		})
	}
}
