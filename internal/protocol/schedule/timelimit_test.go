package schedule_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/twinstep/twinstep/internal/protocol/game"
	"github.com/twinstep/twinstep/internal/protocol/ledger"
	"github.com/twinstep/twinstep/internal/testbed/sim"
	ledgerpb "github.com/twinstep/twinstep/proto/twinstep/ledger"
	pb "github.com/twinstep/twinstep/proto/twinstep/v1"
)

// sites adds a worker with a time limit for each of two parties. Zero means none.
func sites(n *sim.Night, slots int, limit time.Duration) {
	for _, owner := range []string{"ada", "bob"} {
		n.AddLimited(sim.Machine{Owner: owner, Slots: slots}, sim.Limits{Time: limit})
	}
}

// saidToTake returns an executable's batch with a short trial, for each way in which a lab can give its run time.
func saidToTake(said, run time.Duration, jobs int) map[string]sim.Batch {
	forBatch := sim.Batch{Name: "a", Jobs: jobs, Run: run, Trial: time.Second, StepTime: time.Second}
	forEach := forBatch
	forBatch.Options, forEach.DeclaredOf = &pb.BatchOptions{RunMs: said.Milliseconds()}, func(int) time.Duration { return said }
	return map[string]sim.Batch{"for the batch": forBatch, "for each job": forEach}
}

func TestNoWorkerTakesARunThatTheLabHasSaidWillOutlastItWhileOthersHaveTheTime(t *testing.T) {
	for name, b := range saidToTake(time.Hour, time.Hour, 4) {
		t.Run(name, func(t *testing.T) {
			n := sim.New(1)
			n.AddTrusted(1)
			sites(n, 2, 10*time.Minute)
			sites(n, 2, 0)
			n.DeclareAll()
			n.Submit(b)
			if r, err := n.Finish(24 * time.Hour); err != nil || r.Unresolved+r.ExtraRuns > 0 || n.Ledger().Horizon() != 1+2*4 {
				t.Error(r, err, n.Ledger().Horizon()-1)
			}
		})
	}
}

func TestEachPartyTriesOnlyOneRunThatTheLabHasSaidWillOutlastAllWorkers(t *testing.T) {
	for name, b := range saidToTake(time.Hour, time.Hour, 8) {
		t.Run(name, func(t *testing.T) {
			n := sim.New(1)
			n.AddTrusted(1)
			sites(n, 4, 10*time.Minute)
			n.DeclareAll()
			n.Submit(b)
			if n.Pass(5 * time.Minute); n.Ledger().Horizon() > 1+2 {
				t.Fatalf("%d runs were granted", n.Ledger().Horizon()-1)
			}
			sites(n, 2, 0)
			if r, err := n.Finish(24 * time.Hour); err != nil || r.Unresolved > 0 {
				t.Error(r, err)
			}
		})
	}
}

func TestAGenerousRunTimeStopsNoBatchOfAnExecutable(t *testing.T) {
	for name, b := range saidToTake(5*time.Hour, time.Minute, 20) {
		t.Run(name, func(t *testing.T) {
			n := sim.New(1)
			n.AddTrusted(1)
			sites(n, 2, time.Hour)
			n.DeclareAll()
			n.Submit(b)
			if r, err := n.Finish(30 * time.Minute); err != nil || r.Unresolved+r.Ousted > 0 {
				t.Error(r, err)
			}
		})
	}
}

func TestAGenerousRunTimeStopsNoAudit(t *testing.T) {
	n := sim.New(1)
	sites(n, 2, 0)
	n.AddLimited(sim.Machine{Owner: "lab"}, sim.Limits{Time: time.Hour}).Trust()
	n.DeclareAll()
	id := n.Submit(saidToTake(5*time.Hour, time.Second, 4)["for the batch"])
	if _, err := n.Finish(10 * time.Minute); err != nil {
		t.Fatal(err)
	}
	before := n.Ledger().Horizon()
	unreplayed := slices.DeleteFunc([]uint32{0, 1, 2, 3}, func(i uint32) bool { return game.Replayed(ledger.ReadJob(n.Store, ledger.JobID{Batch: id, Index: i})) })
	n.Do(&ledgerpb.Audit{Batch: id, Jobs: unreplayed[:2]})
	if n.Pass(5 * time.Minute); n.Ledger().Horizon() != before+2 || len(n.Ledger().OpenJobs()) > 0 {
		t.Errorf("%d replays were granted, and %v are open", n.Ledger().Horizon()-before, n.Ledger().OpenJobs())
	}
}

func TestWorkersWithATimeLimitJoinInOnceARunHasRefutedTheLabsTime(t *testing.T) {
	n := sim.New(1)
	n.AddTrusted(1)
	sites(n, 1, 0)
	limited := n.AddLimited(sim.Machine{Owner: "ada"}, sim.Limits{Time: time.Hour})
	n.DeclareAll()
	n.Submit(saidToTake(5*time.Hour, time.Minute, 20)["for the batch"])
	if _, err := n.Finish(time.Hour); err != nil || limited.Finished == 0 {
		t.Error(err, limited.Finished)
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
