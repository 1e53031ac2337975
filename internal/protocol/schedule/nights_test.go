package schedule_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/twinstep/twinstep/internal/testbed/night"
	pb "github.com/twinstep/twinstep/proto/twinstep/v1"
)

// ratios plays a night once for each seed, and returns the ratios in order.
func ratios(t *testing.T, seeds uint64, play func(*night.Night)) (all []float64) {
	t.Helper()
	for seed := range seeds {
		n := night.New(seed)
		n.AddTrusted(3)
		play(n)
		report, err := n.Finish(30 * 24 * time.Hour)
		if err != nil || report.ReplayShare > 0 || report.Unresolved > 0 {
			t.Fatalf("seed %d: %v, %v", seed, report, err)
		}
		all = append(all, report.Ratio())
	}
	slices.Sort(all)
	t.Logf("ratios %.2f", all)
	return all
}

// One run too many on any of the twelve costs a sixth.
func TestASmallEvenFleetUsuallyLosesNoWaveOfRuns(t *testing.T) {
	all := ratios(t, 20, func(n *night.Night) {
		for range 12 {
			n.Add(night.Machine{Speed: 0.98 + 0.04*n.Rand.Float64()})
		}
		n.Submit(night.Batch{Name: "a", Jobs: 36, Run: 21 * time.Second})
	})
	if median := all[len(all)/2]; median > 1.05 {
		t.Errorf("the median ratio is %.2f", median)
	}
}

func TestVolunteersOfUnlikeSpeedsEndABatchTogether(t *testing.T) {
	all := ratios(t, 10, func(n *night.Night) {
		for _, kind := range []struct{ workers, slowness int }{{12, 1}, {8, 2}, {8, 4}, {4, 10}} {
			for i := range kind.workers {
				n.Add(night.Machine{Owner: "abacbadbace"[i%11:][:1], Speed: 1 / float64(kind.slowness)})
			}
		}
		fleet := n.Fleet[1:]
		outage := func(at, lasts time.Duration, workers int) {
			for _, i := range n.Rand.Perm(len(fleet))[:workers] {
				n.After(at, fleet[i].HangUp)
				n.After(at+lasts, fleet[i].Up)
			}
		}
		outage(45*time.Second, 10*time.Second, 5)
		outage(130*time.Second, 40*time.Second, 3)
		n.Submit(night.Batch{Name: "a", Jobs: 250, Run: 5 * time.Second})
	})
	if worst := all[len(all)-1]; worst > 1.2 {
		t.Errorf("the worst ratio is %.2f", worst)
	}
}

// It prints the table in journal/blind-pairing.md.
func TestBlindPairingCostsOnlyABatchThatIsSmallerThanTheFleet(t *testing.T) {
	for _, c := range []struct {
		jobs     int
		run      time.Duration
		atMostBy float64
	}{{20, time.Minute, 2.1}, {100, time.Minute, 1.5}, {300, time.Minute, 1.2}, {1400, time.Minute, 1.05}, {3000, time.Second / 4, 1.05}, {300, 2 * time.Hour, 1.2}} {
		t.Run(fmt.Sprint(c.jobs, " runs of ", c.run), func(t *testing.T) {
			t.Parallel()
			ratio := func(options *pb.BatchOptions) float64 {
				return ratios(t, 1, func(n *night.Night) {
					for i := range 25 {
						n.Add(night.Machine{Owner: fmt.Sprint("owner", i%10), Slots: 4, Speed: 1 + n.Rand.Float64()})
					}
					n.Submit(night.Batch{Name: "a", Jobs: c.jobs, Run: c.run, Options: options})
				})[0]
			}
			if blind, atOnce := ratio(nil), ratio(&pb.BatchOptions{BothAtOnce: true}); blind > atOnce*c.atMostBy {
				t.Errorf("the ratio is %.2f blind, and %.2f with both at once", blind, atOnce)
			}
		})
	}
}

func TestAFleetThatWasAllDownEndsItsNextBatchAtFullSpeed(t *testing.T) {
	n := night.New(1)
	n.AddTrusted(1)
	fleet := n.AddMany(20, night.Machine{})
	n.Submit(night.Batch{Name: "interrupted", Jobs: 20, Run: time.Minute})
	n.Pass(10 * time.Second)
	for _, w := range fleet {
		w.Down()
		n.After(10*time.Minute, w.Up)
	}
	n.Until(time.Hour, func() bool { return fleet[0].Record.SuspicionMilli > 0 })
	n.Pass(10 * time.Minute)
	n.Submit(night.Batch{Name: "next", Jobs: 20, Run: time.Minute})
	if _, err := n.Finish(time.Hour); err != nil || n.Took("next") > 5*time.Minute {
		t.Errorf("at most four runs each took %v: %v", n.Took("next"), err)
	}
}

func TestAnOwnerIsHeldToItsWindowUntilItsResultsAreConfirmed(t *testing.T) {
	for _, declared := range []bool{false, true} {
		n := night.New(1)
		n.AddTrusted(1)
		large := n.AddMany(2, night.Machine{Slots: 100})
		if declared {
			n.DeclareAll()
		}
		n.Submit(night.Batch{Name: "a", Jobs: 2000, Run: time.Minute})
		n.Pass(30 * time.Second)
		held, reason := len(large[0].Record.Queue()), n.Scheduler.Waits(n.Store)["a"]
		if declared && (held != 100 || reason != "") || !declared && (held != 32 || !strings.Contains(reason, "--slots 100")) {
			t.Errorf("declared %v: it holds %d, and the batch is told %q", declared, held, reason)
		}
		n.Pass(8 * time.Minute)
		n.ChangeLeader(time.Second)
		if n.Pass(90 * time.Second); len(large[0].Record.Queue()) < 100 {
			t.Errorf("declared %v: after ten runs and an election it holds %d", declared, len(large[0].Record.Queue()))
		}
	}
}
