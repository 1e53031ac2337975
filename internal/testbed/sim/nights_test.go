package sim

import (
	"flag"
	"fmt"
	"math"
	"testing"
	"time"

	"github.com/twinstep/twinstep/internal/protocol/game"
	"github.com/twinstep/twinstep/internal/protocol/ledger"
	"github.com/twinstep/twinstep/internal/testbed/ledgertest"
)

// Gains the figures of the nights that twinstep is built for. It is off because they take from minutes to hours, and some miss their
// targets; turn it on after a change to the scheduler. See journal/miniatures.md.
var targetNights = flag.Bool("targets", false, "play the lab's night and the large night, and hold each to its target")

const (
	// jailShare is what the jail added to the runs of an executable with 100 MB of memory. See journal/miniatures.md.
	jailShare = 0.03
	// replacedAfter is how long a new machine takes to start.
	replacedAfter = 3 * time.Minute
	megabyte      = 1_000_000
)

var volunteerLink, rentedLink = Link{UpMbit: 20, DownMbit: 100}, Link{UpMbit: 1000, DownMbit: 1000}

// rent adds a machine that leaves for good at some time, and is then replaced by one like it, under a new name.
func rent(n *Night, m Machine, link Link, sharePerHour float64, evictions *[]func()) {
	w := n.Add(m)
	if w.Link, w.Shares = link, link == rentedLink; w.Shares {
		n.Interchange(w.Owner)
	}
	leave := func() {
		if w.up {
			w.Down()
			n.After(replacedAfter, func() { rent(n, w.Machine, link, sharePerHour, evictions) })
		}
	}
	n.After(time.Duration(n.Rand.ExpFloat64()/sharePerHour*float64(time.Hour)), leave)
	*evictions = append(*evictions, leave)
}

func between(n *Night, low, high float64) float64 { return low + (high-low)*n.Rand.Float64() }

// labsNight has 40,000 runs of 15 minutes on 3,000 machines, of which 5% leave each hour, and 29 trusted slots.
// One pair in 200 drifts, and 2% of the slots are hostile.
func labsNight(n *Night, replaced bool) {
	const leavePerHour = 0.05
	slots, share := LabSlots / *shrink, 1/float64(*shrink)
	n.Connect(Network{NodeMbit: 10_000 * share, LabMbit: 1000 * share})
	n.Add(Machine{Owner: game.Referee, Slots: int(math.Ceil(29 * share)), Speed: meanSpeed})
	for i := range slots - slots/50 {
		m := n.LabMachine(1)
		m.Player = ledgertest.Player{Kind: ledgertest.Drift, Step: 1, Seed: uint64(i), Spares: 1 - 0.0025}
		// Five centres have half of the machines, and each of the other owners has ten.
		if m.Owner = fmt.Sprint("owner", i/20); i%2 == 0 {
			m.Owner = fmt.Sprint("centre", n.Rand.IntN(5))
		}
		if replaced {
			rent(n, m, volunteerLink, leavePerHour, new([]func()))
		} else {
			n.Add(m).Link = volunteerLink
		}
	}
	if !replaced {
		n.Leave(n.Fleet, leavePerHour)
	}
	addClassics(n, slots/50)
	n.DeclareAll()
	n.Submit(Batch{
		Name: "night", Jobs: LabJobs / *shrink, Run: LabRun, Executable: true, Jail: jailShare, SharedBytes: 100 * megabyte,
		SizesOf: func(int) (int64, int64) { return 100 * megabyte, int64(between(n, 5, 15) * megabyte) },
	})
}

// largeNight has 100,000 runs of 1.5 hours on 10,000 machines of 1,000 owners, with 40,000 slots. A tenth of the machines
// are replaced each hour, and once a fifth together. A hundred owners rent nine slots in ten. One job in 50 has four ranks.
func largeNight(n *Night, attacked bool) {
	const leavePerHour, meanRun, longestRun = 0.1, 90 * time.Minute, 4 * time.Hour
	slots, share := 40_000 / *shrink, 1/float64(*shrink)
	// The bucket is given no more than the three nodes have together.
	n.Connect(Network{NodeMbit: 10_000 * share, LabMbit: 10_000 * share, Bucket: true, BucketMbit: 30_000 * share})
	// Trusted slots are rented when needed, up to 6% of the fleet. The target limits their work.
	n.Add(Machine{Owner: game.Referee, Slots: slots * 6 / 100, Speed: meanSpeed})
	hostile := slots / 50
	if attacked {
		hostile = slots / 10
	}
	var evictions []func()
	volunteers := (slots - hostile) / 10
	for i := range volunteers / 2 {
		m := Machine{Owner: fmt.Sprint("home", i%max(1, 900 / *shrink)), Slots: 2, Speed: meanSpeed * between(n, 0.6, 1.4)}
		rent(n, m, volunteerLink, leavePerHour, &evictions)
	}
	for left := slots - hostile - volunteers; left > 0; {
		// A few clouds have most of the machines.
		cloud := int(math.Pow(n.Rand.Float64(), 2) * float64(max(10, 100 / *shrink)))
		m := Machine{Owner: fmt.Sprint("cloud", cloud), Slots: min(left, 2<<n.Rand.IntN(3)), Speed: meanSpeed * between(n, 0.9, 1.1)}
		rent(n, m, rentedLink, leavePerHour, &evictions)
		left -= m.Slots
	}
	n.After(time.Duration(between(n, 2, 6)*float64(time.Hour)), func() {
		for _, leave := range evictions {
			if n.Rand.IntN(5) == 0 {
				leave()
			}
		}
	})
	if attacked {
		turnLate(n, hostile, 4*time.Hour)
	} else {
		addClassics(n, hostile)
	}
	n.DeclareAll()
	coresOf := func(i int) int {
		if i%50 == 49 {
			return 4
		}
		return 1
	}
	runs := make([]float64, 100_000 / *shrink)
	for i := range runs {
		const sigma = 0.5
		runs[i] = min(float64(longestRun), float64(meanRun)*math.Exp(sigma*n.Rand.NormFloat64()-sigma*sigma/2))
	}
	n.Submit(Batch{
		Name: "night", Jobs: len(runs), Executable: true, Jail: jailShare, SharedBytes: 1000 * megabyte,
		Trial: meanSpeed * 60 * time.Second, StepTime: meanSpeed * 10 * time.Second,
		RunOf:      func(i int) time.Duration { return time.Duration(meanSpeed * runs[i]) },
		DeclaredOf: func(i int) time.Duration { return time.Duration(runs[i] * between(n, 0.8, 1.2)) },
		CoresOf:    coresOf,
		SizesOf: func(i int) (int64, int64) {
			stateMB := between(n, 2000, 6000)
			if coresOf(i) > 1 {
				stateMB = 20_000
			}
			return int64(stateMB * megabyte), int64(between(n, 100, 300) * megabyte)
		},
	})
}

// turnLate adds machines that are honest for so long, and then all tell the same lies. The ideal counts them until then.
func turnLate(n *Night, slots int, after time.Duration) {
	const slotsEach, owners = 4, 20
	for i := range slots / slotsEach {
		w := n.Add(Machine{Owner: fmt.Sprint("sleeper", i%owners), Slots: slotsEach, Speed: meanSpeed})
		w.Link = rentedLink
		n.After(after, func() { turn(w, ledgertest.Player{Kind: ledgertest.Lie, Step: -1}) })
	}
}

// turn starts a worker again, on its own disk, as a cheat.
func turn(w *Worker, p ledgertest.Player) {
	w.HangUp()
	w.Player = p
	w.Up()
}

// wantRight is what must hold of every night, however slow.
func wantRight(t *testing.T, r Report) {
	t.Helper()
	if r.Fortunes().Outputs.Over(2*r.HostileShare) || r.Unrecalled+r.FalseAlarms+r.Unresolved > 0 {
		t.Error("want no wrong output beyond the colluders' odds, no false alarm, and no job given up")
	}
}

var useHugePages = func() {}

// watch says at intervals how far a batch is, and keeps the night's account.
func watch(t *testing.T, n *Night, batch string, every time.Duration) *Account {
	began := time.Now()
	n.Every(every, func() {
		if b := ledger.ReadBatch(n.Store, batch); testing.Verbose() {
			t.Logf("after %v, played in %v, %d of %d jobs have started and %d are open",
				n.Now(), time.Since(began).Round(time.Second), b.Started, b.Jobs, len(n.Ledger().OpenJobs()))
		}
	})
	n.Every(every/20, useHugePages)
	return n.KeepAccount(every / 60)
}

func TestTargets(t *testing.T) {
	if !*targetNights {
		t.Skip("needs -targets")
	}
	for _, c := range []struct {
		name           string
		prepare        func(*Night)
		ratio, trusted float64
	}{
		{"lab", func(n *Night) { labsNight(n, false) }, 1.07, math.Inf(1)},
		{"lab-replaced", func(n *Night) { labsNight(n, true) }, 1.12, math.Inf(1)},
		{"large", func(n *Night) { largeNight(n, false) }, 1.35, 0.015},
		{"large-attacked", func(n *Night) { largeNight(n, true) }, 1.75, 0.06},
		{"large-in-8GB", func(n *Night) { n.Memory = Memory{PerSlot: 8000 * megabyte, Outgrow: 0.05}; largeNight(n, false) }, 1.35, 0.015},
	} {
		t.Run(c.name, func(t *testing.T) {
			t.Parallel()
			n := New(*seed)
			n.weather.loss, n.RoutineReports = 0.05, 15*time.Second
			c.prepare(n)
			account := watch(t, n, "night", time.Hour)
			defer func() { t.Log(account) }()
			r := finish(t, n, 72*time.Hour)
			if wantRight(t, r); r.Ratio() > c.ratio {
				t.Errorf("MISSED: the ratio is %.3f, and the target %.2f", r.Ratio(), c.ratio)
			}
			if r.TrustedShare() > c.trusted {
				t.Errorf("MISSED: trusted work is %.1f%%, and the target %.1f%%", 100*r.TrustedShare(), 100*c.trusted)
			}
		})
	}
}
