package sim

import (
	"strings"
	"testing"
	"time"

	"github.com/twinstep/twinstep/internal/protocol/ledger"
	"github.com/twinstep/twinstep/internal/protocol/resources"
	"github.com/twinstep/twinstep/internal/testbed/known"
	"github.com/twinstep/twinstep/internal/testbed/long"
	pb "github.com/twinstep/twinstep/proto/twinstep/v1"
)

// besideStranded runs a batch after one that cannot be checked, on workers that have the disk for so many traces.
// No trusted worker stands in.
func besideStranded(traces uint64, moreStranded ...string) *Night {
	n := New(*seed)
	careful := n.Submit(Batch{Name: "careful", Jobs: 40, Run: time.Second, Options: &pb.BatchOptions{DrawShare: 1}})
	for _, name := range moreStranded {
		n.Submit(Batch{Name: name, Jobs: 40, Run: time.Second, Options: &pb.BatchOptions{DrawShare: 1}})
	}
	limits := Limits{DiskBytes: traces * resources.ToRun(ledger.ReadJob(n.Store, ledger.JobID{Batch: careful}).Spec, &pb.Capacity{DiskBytes: 1}).DiskBytes}
	n.AddLimited(Machine{Slots: 2}, limits)
	n.AddLimited(Machine{Slots: 2}, limits)
	n.AddLimited(Machine{Slots: 2}, limits).Down()
	n.DeclareAll()
	n.Pass(time.Minute)
	n.Submit(Batch{Name: "after", Jobs: 20, Run: time.Second})
	n.Pass(5 * time.Minute)
	return n
}

func TestABatchThatCannotBeCheckedLeavesDiskForOthers(t *testing.T) {
	long.Test(t)
	for _, traces := range []uint64{4, 8} {
		if n := besideStranded(traces); n.Took("after") == Forever {
			t.Errorf("with the disk for %d traces, status gives the reasons %q", traces, n.waits())
		}
	}
}

func TestABatchIsToldThatTracesFillTheDisks(t *testing.T) {
	n := besideStranded(2, "second")
	if got := n.Scheduler().Waits(n.Store)["after"]; n.Took("after") == Forever && !strings.Contains(got, "traces") {
		t.Errorf("the reason is %q", got)
	}
}

func TestABatchThatCannotBeCheckedFillsOnlyOneTinyDisk(t *testing.T) {
	if n := besideStranded(2); n.Took("after") == Forever {
		t.Errorf("status gives the reasons %q", n.waits())
	}
}

func TestSeveralStrandedBatchesDoNotFillEveryTinyDisk(t *testing.T) {
	if n := besideStranded(2, "second"); n.Took("after") == Forever {
		t.Errorf("the next batch never ends, and status gives the reasons %q", n.waits())
	}
}

// The only party that could check the first batch goes for good, once the other has filled its disk. No trusted worker stands in.
func TestKnownBugTracesStayWhenTheirOnlyCheckerHasLeft(t *testing.T) {
	known.Failing(t, "b2-known-44", "the next batch never ends")
	n := New(*seed)
	n.AddLimited(Machine{Owner: "ada", Slots: 8}, Limits{DiskBytes: 2000 << 20})
	n.AddLimited(Machine{Owner: "bob"}, Limits{MemoryBytes: 100 << 20})
	leaver := n.AddLimited(Machine{Owner: "bob"}, Limits{DiskBytes: 400 << 20})
	n.Submit(sized("tall", 40, 100, 1))
	n.Pass(10 * time.Second)
	leaver.Down()
	n.Submit(sized("after", 1, 1, 200))
	if n.Pass(20 * time.Minute); n.Took("after") == Forever {
		t.Errorf("the next batch never ends, and status gives the reasons %q", n.waits())
	}
}
