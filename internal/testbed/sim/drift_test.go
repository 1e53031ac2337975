package sim

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/twinstep/twinstep/internal/protocol/game"
	"github.com/twinstep/twinstep/internal/protocol/ledger"
	"github.com/twinstep/twinstep/internal/testbed/ledgertest"
	"github.com/twinstep/twinstep/internal/testbed/long"
	pb "github.com/twinstep/twinstep/proto/twinstep/v1"
)

// drifting has every machine of a fleet drift in one run of 400.
func drifting(n *Night, fleet []*Worker) {
	for i, w := range fleet {
		w.Down()
		w.Player = ledgertest.Player{Kind: ledgertest.Drift, Step: 3, Seed: uint64(i), Spares: 1 - 0.0025}
		w.Up()
	}
	n.DeclareAll()
}

// countDrifts returns how many of a batch's jobs had a drift verdict, and how many others had a trusted replay.
func countDrifts(n *Night, batch string) (drifts, others int) {
	for _, job := range ledger.ReadJobs(n.Store, ledger.ReadBatch(n.Store, batch), nil) {
		var drifted, replayed bool
		for _, a := range job.Attempts {
			drifted = drifted || a.VerdictKind == pb.VerdictKind_VERDICT_KIND_DRIFT
			replayed = replayed || a.Owner == game.Referee && a.State == ledger.Committed
		}
		if drifted {
			drifts++
		} else if replayed {
			others++
		}
	}
	return drifts, others
}

func TestASmallNightWithDriftHasFewReplays(t *testing.T) {
	long.Test(t)
	t.Parallel()
	const jobs = 3000
	n := New(*seed)
	n.Add(Machine{Owner: game.Referee, Slots: 1, Speed: meanSpeed})
	drifting(n, n.AddMany(16, Machine{Slots: 1, Speed: meanSpeed}))
	n.Submit(Batch{Name: "night", Jobs: jobs, Run: time.Minute})
	finish(t, n, 24*time.Hour)
	if drifts, others := countDrifts(n, "night"); drifts < jobs/400 || others > drifts {
		t.Errorf("%d jobs had %d drifts, and %d other replays", jobs, drifts, others)
	}
}

func TestThirtyNightsWithDriftGetNoSlower(t *testing.T) {
	fullSize(t)
	t.Parallel()
	const nights, slots = 30, 100
	const jobs = LabJobs * slots / LabSlots
	n := New(*seed)
	n.TrustedSlots = slots / 100
	drifting(n, n.AddLabFleet(slots))
	var took []time.Duration
	var drifts, others int
	for night := range nights {
		name := fmt.Sprint("night", night)
		n.Submit(Batch{Name: name, Jobs: jobs, Run: LabRun})
		if !n.Until(24*time.Hour, func() bool { return n.Took(name) != Forever }) {
			t.Fatalf("%s did not end: %v", name, n.err)
		}
		d, o := countDrifts(n, name)
		t.Logf("%s took %v, with %d drifts and %d other replays", name, n.Took(name).Round(time.Second), d, o)
		took, drifts, others = append(took, n.Took(name)), drifts+d, others+o
	}
	if r := n.Report(); r.WrongUnflagged+r.WrongFlagged+r.Unresolved > 0 {
		t.Error(r)
	}
	if drifts < nights*jobs/400 || others > drifts/2 {
		t.Errorf("%d jobs had %d drifts, and %d other replays", nights*jobs, drifts, others)
	}
	median := func(ten []time.Duration) time.Duration { return slices.Sorted(slices.Values(ten))[len(ten)/2] }
	if first, last := median(took[:10]), median(took[nights-10:]); float64(last) > 1.03*float64(first) {
		t.Errorf("the median of the first ten nights is %v, and of the last ten %v", first, last)
	}
}
