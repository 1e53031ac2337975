package sim

import (
	"strings"
	"testing"
	"time"

	"github.com/twinstep/twinstep/internal/protocol/ledger"
	"github.com/twinstep/twinstep/internal/protocol/resources"
	"github.com/twinstep/twinstep/internal/testbed/gang"
	pb "github.com/twinstep/twinstep/proto/twinstep/v1"
)

// Each owner's large machine leaves for good with its runs, and its small one cannot take them over.
func TestLostRunsThatNobodyCanRepeatHoldUpNoOtherBatch(t *testing.T) {
	n := New(*seed)
	n.AddTrusted(1)
	id := ledger.JobID{Batch: n.Submit(Batch{Name: "large", Jobs: 16, Run: time.Minute, Steps: 50_000})}
	tooLittle := resources.ToRun(ledger.ReadJob(n.Store, id).Spec, &pb.Capacity{DiskBytes: 1}).DiskBytes - 1
	var large []*Worker
	for _, owner := range []string{"ada", "bob"} {
		large = append(large, n.Add(Machine{Owner: owner, Slots: 8}))
		n.AddLimited(Machine{Owner: owner, Slots: 4}, Limits{DiskBytes: tooLittle})
		n.Declare(owner, 4)
	}
	n.Pass(30 * time.Second)
	for _, w := range large {
		w.Down()
	}
	n.Pass(10 * time.Minute)
	n.Submit(Batch{Name: "small", Jobs: 40, Run: 10 * time.Second, Steps: 255})
	// The eight slots need 100 s.
	if n.Pass(4 * time.Minute); n.Took("small") == Forever {
		t.Errorf("the second batch has started %d jobs, and status gives the reasons %q", ledger.ReadBatch(n.Store, "small").Started, n.waits())
	}
}

// Each site is alone for a while, and its machine then leaves with first runs that nobody has joined.
func TestBothAtOnceGoesOnAfterEveryOwnerHasLostRuns(t *testing.T) {
	n := New(*seed)
	n.AddTrusted(1)
	ada, bob := n.Add(Machine{Owner: "ada", Slots: 2}), n.Add(Machine{Owner: "bob", Slots: 2})
	bob.Down()
	both := &pb.BatchOptions{BothAtOnce: true}
	n.Submit(Batch{Name: "a", Jobs: 2, Run: time.Minute, Options: both})
	n.Pass(30 * time.Second)
	ada.Down()
	n.Submit(Batch{Name: "b", Jobs: 2, Run: time.Minute, Options: &pb.BatchOptions{BothAtOnce: true, Priority: 1}})
	bob.Up()
	n.Pass(30 * time.Second)
	bob.Down()
	n.Pass(10 * time.Minute)
	n.Add(Machine{Owner: "ada", Slots: 2})
	n.Add(Machine{Owner: "bob", Slots: 2})
	wantAllAccepted(t, n, 2*time.Hour)
}

func TestAJobThatNobodyCanReplayEndsHoweverOftenItIsGivenBack(t *testing.T) {
	n := New(*seed) // with no trusted worker
	n.AddMany(2, Machine{})
	n.Add(Machine{Behaviour: gang.Named("give-backs").Plot()})
	n.Submit(Batch{Name: "a", Jobs: 6, Run: 10 * time.Second})
	if r, err := n.Finish(3 * time.Hour); err != nil || r.Unresolved == 0 {
		t.Errorf("%d jobs are unresolved, status gives the reasons %q, and the error is %.200v", r.Unresolved, n.waits(), err)
	}
}

func TestALostRunIsReplayedAheadOfAnotherBatchsTrustedShare(t *testing.T) {
	n := New(*seed)
	n.AddTrusted(1)
	fleet := n.AddMany(4, Machine{Slots: 4})
	n.Submit(Batch{Name: "careful", Jobs: 400, Run: 10 * time.Second, Options: &pb.BatchOptions{TrustedShare: 1}})
	n.Pass(15 * time.Minute)
	n.Submit(Batch{Name: "urgent", Jobs: 16, Run: 10 * time.Second, Options: &pb.BatchOptions{Priority: 1}})
	n.Pass(5 * time.Second)
	fleet[0].Down()
	if n.Pass(5 * time.Minute); n.Took("urgent") == Forever {
		t.Errorf("%d of 16 jobs are accepted, and status gives the reasons %q", ledger.ReadBatch(n.Store, "urgent").Accepted, n.waits())
	}
}

// Two owners each lose a long run, and a third repeats both. No replay can be made before those runs have ended.
func TestOwnersGoOnWhileAnotherRepeatsTheirLostRuns(t *testing.T) {
	n := New(*seed)
	n.AddTrusted(1)
	id := ledger.JobID{Batch: n.Submit(Batch{Name: "large", Jobs: 2, Run: time.Hour, Steps: 50_000})}
	tooLittle := resources.ToRun(ledger.ReadJob(n.Store, id).Spec, &pb.Capacity{DiskBytes: 1}).DiskBytes - 1
	var large []*Worker
	for _, owner := range []string{"ada", "bob"} {
		large = append(large, n.Add(Machine{Owner: owner, Slots: 1}))
		n.AddLimited(Machine{Owner: owner, Slots: 1}, Limits{DiskBytes: tooLittle})
		n.Declare(owner, 4)
	}
	n.Pass(time.Minute)
	for _, w := range large {
		w.Down()
	}
	n.Add(Machine{Owner: "cyd", Slots: 2})
	n.Declare("cyd", 2)
	n.Pass(40 * time.Minute)
	if running := n.Ledger().WorkerNamed("cyd", n.Fleet[len(n.Fleet)-1].name).Queue(); len(running) != 2 {
		t.Fatalf("%d runs are being repeated", len(running))
	}
	n.Submit(Batch{Name: "small", Jobs: 4, Run: time.Second, Steps: 255})
	if n.Pass(15 * time.Second); ledger.ReadBatch(n.Store, "small").Started == 0 {
		t.Errorf("the second batch has started no job, and status gives the reasons %q", n.waits())
	}
	if n.Pass(4 * time.Minute); n.Took("small") == Forever {
		t.Errorf("the second batch has not ended, and status gives the reasons %q", n.waits())
	}
}

// Here the lost runs have been repeated, and the one trusted slot needs hours for the replays.
func TestOwnersThatCostReplaysStartJobsThatNobodyElseWill(t *testing.T) {
	n := New(*seed)
	n.AddTrusted(1)
	id := ledger.JobID{Batch: n.Submit(Batch{Name: "large", Jobs: 4, Run: time.Hour, Steps: 50_000})}
	tooLittle := resources.ToRun(ledger.ReadJob(n.Store, id).Spec, &pb.Capacity{DiskBytes: 1}).DiskBytes - 1
	var large []*Worker
	for _, owner := range []string{"ada", "bob"} {
		large = append(large, n.Add(Machine{Owner: owner, Slots: 2}))
		n.AddLimited(Machine{Owner: owner, Slots: 1}, Limits{DiskBytes: tooLittle})
		n.Declare(owner, 8)
	}
	n.Pass(time.Minute)
	for _, w := range large {
		w.Down()
	}
	third := n.Add(Machine{Owner: "cyd", Slots: 4})
	n.Declare("cyd", 4)
	n.Pass(110 * time.Minute)
	third.Down()
	n.Pass(2 * time.Minute)
	n.Submit(Batch{Name: "small", Jobs: 4, Run: time.Second, Steps: 255})
	if n.Pass(4 * time.Minute); n.Took("small") == Forever {
		t.Errorf("the second batch has started %d jobs, and status gives the reasons %q", ledger.ReadBatch(n.Store, "small").Started, n.waits())
	}
}

func TestABatchThatWaitsBesideAnotherIsToldWhy(t *testing.T) {
	n := New(*seed)
	n.AddMany(2, Machine{})
	n.Submit(Batch{Name: "long", Jobs: 2, Run: time.Hour})
	n.Pass(time.Minute)
	n.Submit(Batch{Name: "next", Jobs: 200, Run: time.Minute})
	n.Pass(10 * time.Minute)
	if got := n.Scheduler().Waits(n.Store)["next"]; !strings.Contains(got, "with other work") {
		t.Errorf("it has started %d jobs, and the reason is %q", ledger.ReadBatch(n.Store, "next").Started, got)
	}
}
