package night_test

import (
	"flag"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/twinstep/twinstep/internal/testbed/night"
)

var (
	nights   = flag.Int("nights", 0, "play each strategy of the colluders for this many nights")
	together = flag.Int("together", 4, "play this many of those nights at a time")
	shrink   = flag.Int("shrink", 1, "divide their jobs and their fleet by this")
)

var strategies = []struct {
	name string
	night.Strategy
}{
	{"patient", night.Strategy{Owners: 10, From: 0.1, AtOnce: 1, Exposures: 1, OneLiePerName: true}},
	{"patient-twice", night.Strategy{Owners: 10, From: 0.1, AtOnce: 1, Exposures: 2, OneLiePerName: true}},
	{"patient-for-ever", night.Strategy{Owners: 10, From: 0.1, AtOnce: 1, OneLiePerName: true}},
	{"patient-undefended", night.Strategy{Owners: 10, From: 0.1, AtOnce: 1, OneLiePerName: true, Undefended: true}},
	{"patient-at-the-end", night.Strategy{Owners: 10, From: 0.85, AtOnce: 1, Exposures: 1, OneLiePerName: true, Boastful: true}},
	{"prudent", night.Strategy{Owners: 10, From: 0.1, AtOnce: 1, OneLiePerName: true, Prudent: true}},
	{"prudent-six", night.Strategy{Owners: 6, From: 0.05, AtOnce: 1, OneLiePerName: true, Prudent: true}},
	{"two-owners", night.Strategy{Owners: 2, From: 0.1, AtOnce: 1, OneLiePerName: true}},
	{"excused", night.Strategy{Owners: 5, AtOnce: 1, OneLiePerName: true, Excused: true, Boastful: true}},
	{"excused-and-slow", night.Strategy{Owners: 5, AtOnce: 1, OneLiePerName: true, Excused: true, Boastful: true, Slow: true}},
	{"laundered-rush", night.Strategy{Owners: 10, Accomplices: 3, Launderers: true, From: 0.5, Instant: true, Undefended: true, Boastful: true, Inflated: true}},
	{"laundered-rush-at-the-start", night.Strategy{Owners: 10, Accomplices: 3, Launderers: true, Instant: true, Undefended: true, Boastful: true, Inflated: true, Slow: true}},
	{"laundered-always", night.Strategy{Owners: 10, Accomplices: 3, Launderers: true, From: 0.5, Undefended: true, Boastful: true}},
	{"pawns", night.Strategy{Owners: 10, Pawns: 9, Accomplices: 1, From: 0.4, Boastful: true}},
	{"pawns-and-excuses", night.Strategy{Owners: 10, Pawns: 8, From: 0.25, AtOnce: 1, OneLiePerName: true, Excused: true, Boastful: true}},
	{"pawns-and-a-hoarder", night.Strategy{Owners: 10, Pawns: 9, Accomplices: 1, From: 0.4, Boastful: true, Hoarders: true}},
	{"stuffed-draw", night.Strategy{Owners: 10, Pawns: 9, Accomplices: 1, Boastful: true, Hoarders: true}},
	{"stuffed-draw-two-owners", night.Strategy{Owners: 2, Accomplices: 1, AtOnce: 3, Exposures: 1, Boastful: true, Hoarders: true}},
	{"pawns-slow-at-the-start", night.Strategy{Owners: 10, Pawns: 9, Accomplices: 1, Instant: true, Hurrying: true, Boastful: true, Slow: true}},
	{"pawns-slow-at-the-end", night.Strategy{Owners: 10, Pawns: 9, Accomplices: 1, From: 0.85, Boastful: true, Slow: true}},
	{"always", night.Strategy{Owners: 10, Undefended: true}},
	{"rush-at-the-start", night.Strategy{Owners: 10, Instant: true, Undefended: true, Boastful: true, Inflated: true}},
	{"rush-at-midnight", night.Strategy{Owners: 10, From: 0.5, Instant: true, Undefended: true, Boastful: true, Inflated: true}},
	{"rush-at-the-end", night.Strategy{Owners: 10, From: 0.8, Instant: true, Undefended: true, Boastful: true, Inflated: true}},
	{"one-owner-sacrificed", night.Strategy{Owners: 10, Accomplices: 9, From: 0.1, Instant: true, Undefended: true}},
	{"idle-accomplices", night.Strategy{Owners: 10, Accomplices: 7, SecondsOnly: true, From: 0.1, Undefended: true}},
	{"budget-spent-first", night.Strategy{Owners: 10, Sacrifices: 3, From: 0.5, Rate: 0.2, Undefended: true}},
	{"hoarders", night.Strategy{Owners: 10, From: 0.5, Rate: 0.2, Hoarders: true, Undefended: true}},
	{"drift", night.Strategy{Owners: 10, Drift: true, Rate: 0.25}},
	{"drift-seldom", night.Strategy{Owners: 10, Drift: true, From: 0.1, AtOnce: 1, OneLiePerName: true}},
}

// gamble plays a night in which colluders have a tenth of the capacity. Its runs are
// shorter than the lab's, which saves most of the simulation. It changes the odds only in
// that a sample at acceptance now finds one lie in a hundred.
func gamble(seed uint64, s night.Strategy, jobs, slots int) (night.Report, error) {
	n := night.New(seed)
	n.AddLabFleet(slots - slots/10)
	n.AddGang(slots/10, s)
	if seed%2 == 0 {
		n.DeclareAll()
	}
	if seed%4 >= 2 {
		n.Every(5*time.Minute, func() { n.ChangeLeader(time.Second) })
	}
	n.Submit(night.Batch{Name: "night", Jobs: jobs, Run: night.LabRun / 15, Steps: 255})
	return n.Finish(4 * time.Hour)
}

// Half of the nights have their owners' sizes declared, and half have elections.
func TestColludersWithATenthOfTheFleetGainLittle(t *testing.T) {
	if *nights == 0 {
		t.Skip("needs -nights")
	}
	for _, s := range strategies {
		t.Run(s.name, func(t *testing.T) {
			reports := make([]night.Report, *nights)
			var group errgroup.Group
			group.SetLimit(*together)
			for i := range reports {
				group.Go(func() (err error) {
					reports[i], err = gamble(*seed+uint64(i), s.Strategy, night.LabJobs / *shrink, night.LabSlots / *shrink)
					t.Logf("seed %d: %v", *seed+uint64(i), reports[i])
					return err
				})
			}
			if err := group.Wait(); err != nil {
				t.Error(err)
			}
			var wrong, exposed [2]int // with sizes declared, and without
			for i, r := range reports {
				kind := (*seed + uint64(i)) % 2
				wrong[kind], exposed[kind] = wrong[kind]+r.WrongUnflagged, exposed[kind]+r.ExposedLies
				if r.FalseAlarms > 0 || r.Ousted > 0 || r.Unresolved > 0 {
					t.Errorf("seed %d: want no false alarm, nobody ousted and no job unresolved", *seed+uint64(i))
				}
			}
			t.Logf("wrong outputs without an alarm, to exposed lies: %d to %d with sizes declared, and %d to %d without", wrong[0], exposed[0], wrong[1], exposed[1])
			if all := wrong[0] + wrong[1]; all > 2**nights || float64(all) > 0.15*float64(exposed[0]+exposed[1]) {
				t.Error("want at most 2 a night, and 0.15 for each exposed lie")
			}
		})
	}
}
