package sim

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/twinstep/twinstep/internal/protocol/ledger"
	"github.com/twinstep/twinstep/internal/testbed/ledgertest"
	"github.com/twinstep/twinstep/internal/testbed/long"
)

// lateConviction has a fleet work for a night, and begins another in which its largest machine flips bits.
// It returns once that one's results are recalled.
func lateConviction(t *testing.T, machines, faultySlots, oldJobs, newJobs int, run time.Duration) *Night {
	n := New(*seed)
	n.AddTrusted(4)
	n.AddMany(machines, Machine{Slots: 2, Speed: 1})
	faulty := n.Add(Machine{Owner: "faulty", Slots: faultySlots, Speed: 1})
	n.DeclareAll()
	n.Submit(Batch{Name: "old", Jobs: oldJobs, Run: run})
	finish(t, n, 100*time.Hour)
	faulty.Down()
	faulty.Player = ledgertest.Player{Kind: ledgertest.Flip, Step: 500}
	faulty.Up()
	n.Pass(time.Minute)
	n.Submit(Batch{Name: "new", Jobs: newJobs, Run: run})
	if !n.Until(time.Hour, func() bool { return ledger.ReadBatch(n.Store, "old").Recalls > 0 }) {
		t.Fatalf("nothing was recalled: %v", n.err)
	}
	return n
}

// besideTheNight returns how many old recalls ended before the new batch did, and how many there were.
func besideTheNight(t *testing.T, n *Night) (beside, all uint32, after time.Duration) {
	if !n.Until(100*time.Hour, func() bool { return n.Took("new") != Forever }) {
		t.Fatalf("the new batch did not end: %v", n.err)
	}
	old, ended := ledger.ReadBatch(n.Store, "old"), n.Now()
	beside = old.Recalls - old.OpenRecalls
	for backlog := true; backlog || old.OpenRecalls > 0; backlog, _ = ledger.ReadBacklog(n.Store, old) {
		if n.Pass(time.Second); n.err != nil || n.Now() > ended+100*time.Hour {
			t.Fatalf("the recalls did not end: %v", n.err)
		}
		old = ledger.ReadBatch(n.Store, "old")
	}
	t.Logf("the new batch took %v, with %d of %d old recalls beside it, and the rest took %v", n.Took("new").Round(time.Second), beside, old.Recalls, n.Now()-ended)
	return beside, old.Recalls, n.Now() - ended
}

func TestRecallsOfAnEarlierNightWaitForIdleSlots(t *testing.T) {
	long.Test(t)
	t.Parallel()
	const machines, oldJobs, newJobs = 12, 1000, 600
	for _, run := range []time.Duration{time.Minute, 250 * time.Millisecond} {
		t.Run(fmt.Sprint(run), func(t *testing.T) {
			beside, all, after := besideTheNight(t, lateConviction(t, machines, 6, oldJobs, newJobs, run))
			if all < oldJobs/4 || beside == 0 || beside > 2*newJobs/20 {
				t.Errorf("%d of %d old results were run beside the new batch", beside, all)
			}
			if ideal := run * time.Duration(all-beside) / (2 * machines); after > ideal*3/2+2*time.Second {
				t.Errorf("an idle fleet took %v for recalls that need %v", after, ideal)
			}
		})
	}
}

func TestStatusSaysThatOldRecallsWaitForIdleSlots(t *testing.T) {
	t.Parallel()
	n := lateConviction(t, 6, 4, 200, 400, time.Minute)
	n.Pass(5 * time.Minute)
	if reason := n.Scheduler().Waits(n.Store)["old"]; !strings.Contains(reason, "idle slots") {
		t.Errorf("the old batch waits because %q", reason)
	}
}

func TestALateConvictionHardlySlowsANightAtFullSize(t *testing.T) {
	fullSize(t)
	t.Parallel()
	const newJobs = 4000
	if beside, all, _ := besideTheNight(t, lateConviction(t, 110, 80, 16_500, newJobs, time.Minute)); all < 8000 || beside > 2*newJobs/20 {
		t.Errorf("%d of %d old results were run beside the new batch", beside, all)
	}
}
