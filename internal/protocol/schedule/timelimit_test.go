package schedule_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/twinstep/twinstep/internal/testbed/sim"
	pb "github.com/twinstep/twinstep/proto/twinstep/v1"
)

// sites adds a worker with a time limit for each of two parties. Zero means none.
func sites(n *sim.Night, slots int, limit time.Duration) {
	for _, owner := range []string{"ada", "bob"} {
		n.AddLimited(sim.Machine{Owner: owner, Slots: slots}, sim.Limits{Time: limit})
	}
}

func TestNoWorkerTakesARunThatTheLabHasSaidWillOutlastIt(t *testing.T) {
	for name, b := range map[string]sim.Batch{
		"for the batch": {Options: &pb.BatchOptions{RunMs: time.Hour.Milliseconds()}},
		"for each job":  {DeclaredOf: func(int) time.Duration { return time.Hour }},
	} {
		t.Run(name, func(t *testing.T) {
			n := sim.New(1)
			n.AddTrusted(1)
			sites(n, 2, 10*time.Minute)
			n.DeclareAll()
			b.Name, b.Jobs, b.Run, b.Trial, b.StepTime = "a", 4, time.Hour, time.Second, time.Second
			n.Submit(b)
			if n.Pass(5 * time.Minute); n.Ledger().Horizon() > 1 {
				t.Fatalf("%d runs were granted", n.Ledger().Horizon()-1)
			}
			sites(n, 2, 0)
			if r, err := n.Finish(24 * time.Hour); err != nil || r.Unresolved+r.ExtraRuns > 0 {
				t.Error(r, err)
			}
		})
	}
}

func TestALabsTimeThatIsFarTooLongStopsNoBatchThatTheRefereeCanTime(t *testing.T) {
	n := sim.New(1)
	n.AddTrusted(1)
	sites(n, 2, time.Hour)
	n.DeclareAll()
	n.Submit(sim.Batch{Name: "a", Jobs: 20, Run: time.Minute, Options: &pb.BatchOptions{RunMs: 5 * time.Hour.Milliseconds()}})
	if r, err := n.Finish(30 * time.Minute); err != nil || r.Unresolved+r.ExtraRuns > 0 {
		t.Error(r, err)
	}
}

func TestAWideRunIsNotTakenIfItsWaitForSlotsLeavesTooLittleTime(t *testing.T) {
	for limit, want := range map[time.Duration]int{18 * time.Minute: 0, 40 * time.Minute: 1} {
		t.Run(fmt.Sprint(limit), func(t *testing.T) {
			n := sim.New(1)
			n.AddTrusted(1)
			n.AddLimited(sim.Machine{Owner: "ada", Slots: 2}, sim.Limits{Time: limit})
			n.Declare("ada", 2)
			n.Declare("bob", 2)
			for i, name := range []string{"narrow", "wide"} {
				n.Submit(sim.Batch{Name: name, Jobs: 1, CoresOf: always(1 + i), Run: 10 * time.Minute, Trial: 10 * time.Minute, StepTime: time.Second})
				n.Pass(time.Minute)
			}
			if n.Pass(12 * time.Minute); int(n.Ledger().Horizon()) != 2+want {
				t.Errorf("%d runs were granted, want the narrow one and %d more", n.Ledger().Horizon()-1, want)
			}
		})
	}
}

func TestAnIdleWorkerLeavesOnceItHasTheTimeForNoRunThatIsLeft(t *testing.T) {
	for last, leaves := range map[time.Duration]bool{5 * time.Hour: true, 10 * time.Minute: false} {
		n := sim.New(1)
		n.AddTrusted(1)
		n.AddMany(3, sim.Machine{})
		n.DeclareAll()
		length := func(index int) time.Duration {
			if index == 9 {
				return last
			}
			return 5 * time.Hour
		}
		n.Submit(sim.Batch{Name: "a", Jobs: 10, RunOf: length, DeclaredOf: length, Trial: time.Second, StepTime: time.Minute})
		n.Pass(time.Minute)
		n.AddLimited(sim.Machine{Owner: "site"}, sim.Limits{Time: 3 * time.Hour, IdleExit: time.Minute})
		n.Declare("site", 1)
		if n.Pass(5 * time.Minute); len(n.Scheduler().Present()) == 4 != leaves {
			t.Errorf("with a last job of %v, the workers online are %v", last, n.Scheduler().Present())
		}
	}
}
