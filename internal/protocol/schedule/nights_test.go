package schedule_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/twinstep/twinstep/internal/protocol/schedule"
	"github.com/twinstep/twinstep/internal/testbed/long"
	"github.com/twinstep/twinstep/internal/testbed/sim"
	pb "github.com/twinstep/twinstep/proto/twinstep/v1"
)

// ratios plays a night once for each seed, and returns the ratios in order.
func ratios(t *testing.T, seeds uint64, play func(*sim.Night)) (all []float64) {
	t.Helper()
	for seed := range seeds {
		n := sim.New(seed)
		n.AddTrusted(3)
		play(n)
		report, err := n.Finish(30 * 24 * time.Hour)
		if err != nil || report.ReplayShare > report.OwedShare || report.Unresolved > 0 {
			t.Fatalf("seed %d: %v, %v", seed, report, err)
		}
		all = append(all, report.Ratio())
	}
	slices.Sort(all)
	t.Logf("ratios %.2f", all)
	return all
}

// One run too many on any of the twelve costs a sixth, and draws are seldom so even as to avoid that.
func TestASmallEvenFleetLosesAtMostOneWaveOfRuns(t *testing.T) {
	long.Test(t)
	all := ratios(t, 20, func(n *sim.Night) {
		for range 12 {
			n.Add(sim.Machine{Speed: 0.98 + 0.04*n.Rand.Float64()})
		}
		n.Submit(sim.Batch{Name: "a", Jobs: 36, Run: 21 * time.Second})
	})
	if worst := all[len(all)-1]; worst > 1.2 {
		t.Errorf("the worst ratio is %.2f", worst)
	}
}

// If each slot queued its next job while the first ran, no check could start before the third wave.
func TestABatchHasItsFirstResultAfterTwoRuns(t *testing.T) {
	const run = time.Minute
	n := sim.New(1)
	n.AddTrusted(1)
	n.AddMany(12, sim.Machine{Slots: 2})
	n.DeclareAll()
	id := n.Submit(sim.Batch{Name: "a", Jobs: 84, Run: run})
	if n.Pass(run * 5 / 2); n.Ledger().Batch(id).Accepted == 0 {
		t.Error("no job was accepted")
	}
}

func TestVolunteersOfUnlikeSpeedsEndABatchTogether(t *testing.T) {
	long.Test(t)
	all := ratios(t, 10, func(n *sim.Night) {
		for _, kind := range []struct{ workers, slowness int }{{12, 1}, {8, 2}, {8, 4}, {4, 10}} {
			for i := range kind.workers {
				n.Add(sim.Machine{Owner: "abacbadbace"[i%11:][:1], Speed: 1 / float64(kind.slowness)})
			}
		}
		fleet := n.Fleet
		outage := func(at, lasts time.Duration, workers int) {
			for _, i := range n.Rand.Perm(len(fleet))[:workers] {
				n.After(at, fleet[i].HangUp)
				n.After(at+lasts, fleet[i].Up)
			}
		}
		outage(45*time.Second, 10*time.Second, 5)
		outage(130*time.Second, 40*time.Second, 3)
		n.DeclareAll()
		n.Submit(sim.Batch{Name: "a", Jobs: 250, Run: 5 * time.Second})
	})
	if worst := all[len(all)-1]; worst > 1.2 {
		t.Errorf("the worst ratio is %.2f", worst)
	}
}

// It prints the table in journal/blind-pairing.md.
func TestBlindPairingCostsOnlyABatchThatIsSmallerThanTheFleet(t *testing.T) {
	long.Test(t)
	for _, c := range []struct {
		jobs     int
		run      time.Duration
		atMostBy float64
	}{{20, time.Minute, 2.1}, {100, time.Minute, 1.5}, {300, time.Minute, 1.2}, {1400, time.Minute, 1.05}, {3000, time.Second / 4, 1.05}, {300, 2 * time.Hour, 1.2}} {
		t.Run(fmt.Sprint(c.jobs, " runs of ", c.run), func(t *testing.T) {
			t.Parallel()
			ratio := func(options *pb.BatchOptions) float64 {
				return ratios(t, 1, func(n *sim.Night) {
					for i := range 25 {
						n.Add(sim.Machine{Owner: fmt.Sprint("owner", i%10), Slots: 4, Speed: 1 + n.Rand.Float64()})
					}
					n.Submit(sim.Batch{Name: "a", Jobs: c.jobs, Run: c.run, Options: options})
				})[0]
			}
			if blind, atOnce := ratio(nil), ratio(&pb.BatchOptions{BothAtOnce: true}); blind > atOnce*c.atMostBy {
				t.Errorf("the ratio is %.2f blind, and %.2f with both at once", blind, atOnce)
			}
		})
	}
}

func TestAFleetThatWasAllDownEndsItsNextBatchAtFullSpeed(t *testing.T) {
	n := sim.New(1)
	n.AddTrusted(1)
	fleet := n.AddMany(20, sim.Machine{})
	n.Submit(sim.Batch{Name: "interrupted", Jobs: 20, Run: time.Minute})
	n.Pass(10 * time.Second)
	for _, w := range fleet {
		w.Down()
		n.After(10*time.Minute, w.Up)
	}
	n.Until(time.Hour, func() bool { return fleet[0].Record().SuspicionMilli > 0 })
	n.Pass(10 * time.Minute)
	n.Submit(sim.Batch{Name: "next", Jobs: 20, Run: time.Minute})
	if _, err := n.Finish(time.Hour); err != nil || n.Took("next") > 5*time.Minute {
		t.Errorf("at most four runs each took %v: %v", n.Took("next"), err)
	}
}

func TestAnOwnerIsHeldToItsBudgetWhateverItOffers(t *testing.T) {
	long.Test(t)
	for _, declared := range []bool{false, true} {
		n := sim.New(1)
		n.AddTrusted(1)
		large := n.AddMany(2, sim.Machine{Slots: 100})
		if declared {
			n.DeclareAll()
		}
		n.Submit(sim.Batch{Name: "a", Jobs: 600, Run: time.Minute})
		n.Pass(30 * time.Second)
		held, atFirst := len(large[0].Record().Queue()), n.Scheduler().Waits(n.Store)["a"]
		n.Pass(4 * time.Minute) // until enough results are confirmed
		reason := n.Scheduler().Waits(n.Store)["a"]
		if declared && (held != 100 || atFirst+reason != "") || !declared && (held != 2*schedule.DefaultSlots || !strings.Contains(reason, "says that it has 100")) {
			t.Errorf("declared %v: it holds %d, and the batch is told %q", declared, held, reason)
		}
	}
}
