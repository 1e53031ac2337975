package schedule_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/twinstep/twinstep/internal/testbed/ledgertest"
	"github.com/twinstep/twinstep/internal/testbed/sim"
	pb "github.com/twinstep/twinstep/proto/twinstep/v1"
)

// ofCores returns a batch of executables whose runs take about a minute.
func ofCores(n *sim.Night, name string, jobs int, cores func(int) int) sim.Batch {
	return sim.Batch{
		Name: name, Jobs: jobs, CoresOf: cores, Trial: time.Minute, StepTime: time.Second,
		RunOf: func(int) time.Duration { return time.Duration(50+n.Rand.IntN(20)) * time.Second },
	}
}

func always(cores int) func(int) int { return func(int) int { return cores } }

func fleetOfSizes(sizes ...int) *sim.Night {
	n := sim.New(1)
	n.AddTrusted(1)
	for _, slots := range sizes {
		n.Add(sim.Machine{Slots: slots})
	}
	n.DeclareAll()
	return n
}

func TestWideJobsEndOnMachinesOfAnySizeWithNoRunWasted(t *testing.T) {
	for _, c := range []struct {
		sizes []int
		cores int
		ratio float64
	}{
		{[]int{4, 4, 4, 4}, 4, 1.3},
		{[]int{8, 8, 8}, 4, 1.5},
		{[]int{1, 1, 1, 1}, 8, 1.3},
		{[]int{1, 2, 4, 4, 8}, 4, 1.6},
	} {
		t.Run(fmt.Sprint(c.sizes), func(t *testing.T) {
			t.Parallel()
			n := fleetOfSizes(c.sizes...)
			n.Submit(ofCores(n, "wide", 24, always(c.cores)))
			r, err := n.Finish(24 * time.Hour)
			if t.Log(r); err != nil || r.Unresolved+r.ExtraRuns+r.Suspected > 0 || r.Ratio() < 1 || r.Ratio() > c.ratio {
				t.Errorf("want a ratio from 1 to %.1f, and no run lost: %v", c.ratio, err)
			}
		})
	}
}

func TestWideJobsDoNotStarveAmongNarrowOnes(t *testing.T) {
	n := fleetOfSizes(4, 4, 4, 4)
	n.Submit(ofCores(n, "narrow", 200, always(1)))
	n.Pass(5 * time.Minute)
	n.Submit(ofCores(n, "wide", 2, always(4)))
	r, err := n.Finish(24 * time.Hour)
	// Each of a job's two runs may wait for one narrow run to be granted, and for another to start.
	if t.Log(r, n.Took("wide")); err != nil || n.Took("wide") > 6*time.Minute || r.ExtraRuns+r.Suspected > 0 {
		t.Errorf("the wide jobs took %v: %v", n.Took("wide"), err)
	}
}

// If only large machines could check a wide job, these colluders would win every draw.
func TestColludersGainNothingByHavingTheOnlyLargeMachines(t *testing.T) {
	n := sim.New(1)
	n.AddTrusted(1)
	n.AddMany(32, sim.Machine{Slots: 2})
	n.AddMany(3, sim.Machine{Slots: 4, Player: ledgertest.Player{Kind: ledgertest.Lie, Step: -1}})
	n.DeclareAll()
	n.Submit(ofCores(n, "wide", 40, always(4)))
	r, err := n.Finish(24 * time.Hour)
	if t.Log(r); err != nil || r.WrongUnflagged+r.Unresolved > 0 || r.Fortunes().Lies.Lost == 0 || r.Fortunes().Roots.Over(2*r.HostileShare) {
		t.Errorf("%+v: %v", r.Fortunes(), err)
	}
}

func TestAWideRunIsNotLateWhileItWaitsForFarLongerNarrowOnes(t *testing.T) {
	n := fleetOfSizes(4, 4)
	n.Submit(sim.Batch{Name: "narrow", Jobs: 4, Run: 30 * time.Minute})
	n.Pass(time.Minute)
	n.Submit(ofCores(n, "wide", 1, always(4)))
	if r, err := n.Finish(24 * time.Hour); err != nil || r.Unresolved+r.ExtraRuns+r.Suspected > 0 {
		t.Error(r, err)
	}
}

func TestOneTrustedSlotMakesUpForALostWideRun(t *testing.T) {
	n := sim.New(1)
	n.AddTrusted(1)
	n.AddMany(4, sim.Machine{Slots: 16})
	n.DeclareAll()
	n.Submit(ofCores(n, "wide", 8, always(16)))
	n.Pass(90 * time.Second)
	n.Fleet[len(n.Fleet)-1].Down()
	var owed float64
	n.Every(time.Second, func() { owed = max(owed, n.Scheduler().TrustedHoursOwed()["wide"]) })
	r, err := n.Finish(24 * time.Hour)
	if t.Log(r); err != nil || r.Unresolved+r.Suspected > 0 || r.ExtraRuns > 2 || r.OwedShare == 0 || owed < 2*time.Minute.Hours() {
		t.Errorf("%.2f hours were owed: %v", owed, err)
	}
}

func TestReplaysThatNoTrustedWorkerHasAreCounted(t *testing.T) {
	n := fleetOfSizes(4, 4)
	n.Submit(sim.Batch{Name: "a", Jobs: 4, Run: time.Minute, Options: &pb.BatchOptions{TrustedShare: 1}})
	var most uint32
	n.Every(time.Second, func() { most = max(most, n.Scheduler().TrustedJobsWaiting()["a"]) })
	if _, err := n.Finish(time.Hour); err != nil || most != 3 || len(n.Scheduler().TrustedJobsWaiting()) > 0 {
		t.Errorf("at most %d of four jobs waited for one trusted slot: %v", most, err)
	}
}
