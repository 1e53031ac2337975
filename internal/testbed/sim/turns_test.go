package sim

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/twinstep/twinstep/internal/protocol/ledger"
	"github.com/twinstep/twinstep/internal/protocol/trace"
	"github.com/twinstep/twinstep/internal/testbed/ledgertest"
	ledgerpb "github.com/twinstep/twinstep/proto/twinstep/ledger"
	pb "github.com/twinstep/twinstep/proto/twinstep/v1"
)

func TestALargeMachineGetsATurnToStageBesideALongSmallJob(t *testing.T) {
	n := New(*seed)
	addPair(n, 1, Limits{DiskBytes: 100 << 20})
	addPair(n, 1, Limits{DiskBytes: 100 << 20})
	runs := []time.Duration{time.Hour, time.Second}
	id := n.Submit(Batch{Name: "a", Jobs: 2, RunOf: func(i int) time.Duration { return runs[i] }, SharedBytes: 2 << 20, Shape: func(i int, spec *pb.Spec) {
		if i == 1 {
			spec.Files = append(spec.Files, ledgertest.Ballast("forcing", 200<<20)...)
		}
	}})
	n.Pass(10 * time.Second)
	addPair(n, 1, Limits{DiskBytes: 1 << 30})
	if !n.Until(45*time.Minute, func() bool { return len(ledger.ReadJob(n.Store, ledger.JobID{Batch: id, Index: 1}).Attempts) > 0 }) {
		t.Errorf("the large job has no run, and status gives the reasons %q", n.waits())
	}
}

func TestABusyMachineDoesNotKeepItsPartysOnlyTurnToStage(t *testing.T) {
	n := New(*seed)
	addPair(n, 1, Limits{})
	long := sized("long", 1, 1, 1)
	long.Run, long.Options = 5*time.Hour, &pb.BatchOptions{BothAtOnce: true, RunMs: 5 * 3600e3}
	n.Submit(long)
	n.Pass(time.Minute)
	n.Submit(Batch{Name: "urgent", Jobs: 1, Run: time.Second, SharedBytes: 2 << 20, Options: &pb.BatchOptions{Priority: 5}})
	n.Pass(5 * time.Second)
	addPair(n, 1, Limits{})
	wantEnd(t, n, "urgent", 3*time.Minute)
}

func TestAJobThatRunsIsStagedOnNoMoreWorkers(t *testing.T) {
	n := New(*seed)
	for range 4 {
		addPair(n, 1, Limits{})
	}
	b := sized("a", 1, 1, 1)
	b.Run, b.SharedBytes = 10*time.Minute, 2<<20
	n.Submit(b)
	if n.Pass(9 * time.Minute); fetchedBytes(n) >= 3*b.SharedBytes {
		t.Errorf("two parties have fetched %d bytes", fetchedBytes(n))
	}
}

func fetchedBytes(n *Night) (bytes int64) {
	for _, w := range n.Fleet {
		bytes += int64(w.inputs.arrivedBytes)
	}
	return bytes
}

func TestANightWithASharedInputDoesNotStarveAnUrgentJob(t *testing.T) {
	n := New(*seed)
	addPair(n, 3, Limits{DiskBytes: 3000 << 20})
	night, urgent := sized("night", 1000, 1, 30), sized("urgent", 1, 1, 300)
	night.SharedBytes, night.RunOf = 1000<<20, func(i int) time.Duration { return time.Duration(3+i%7) * time.Second }
	n.Submit(night)
	n.Pass(time.Minute)
	urgent.Options = &pb.BatchOptions{Priority: 5}
	n.Submit(urgent)
	wantEnd(t, n, "urgent", 5*time.Minute)
}

func TestAShelvedBatchComesForwardForItsAdmissionTest(t *testing.T) {
	for _, paused := range []bool{false, true} {
		n := New(*seed)
		old, urgent := sized("old", 1, 1, 1), sized("urgent", 1, 1, 1)
		old.SharedBytes, urgent.SharedBytes, urgent.Options = 345<<20, 185<<20, &pb.BatchOptions{Priority: 5}
		if id := n.Submit(old); paused {
			n.Do(&ledgerpb.Pause{Batch: id, Reason: "asked for"})
		}
		early := len(n.tests)
		n.Submit(urgent)
		all := n.tests
		n.tests = all[:early]
		addPair(n, 4, Limits{DiskBytes: 500 << 20})
		n.Pass(2 * time.Minute)
		n.tests = all
		wantEnd(t, n, "urgent", 3*time.Minute)
	}
}

func TestAPausedBatchIsNotFetchedBetweenTheLegsOfAnother(t *testing.T) {
	n := New(*seed)
	n.Do(&ledgerpb.Pause{Batch: n.Submit(Batch{Name: "old", Jobs: 1, Run: time.Second, SharedBytes: 400 << 20}), Reason: "asked for"})
	b := Batch{Name: "new", Jobs: 1, Run: 10 * time.Minute, Steps: 200_000, SharedBytes: 200 << 20, Options: &pb.BatchOptions{LegSteps: 40_000}}
	n.Submit(b)
	addPair(n, 4, Limits{DiskBytes: 500 << 20})
	if wantEnd(t, n, "new", time.Hour); fetchedBytes(n) >= 3*b.SharedBytes {
		t.Errorf("two workers have fetched %d MiB", fetchedBytes(n)>>20)
	}
}

func TestABatchInLegsStartsThoughEveryPartyHasLostItsRuns(t *testing.T) {
	n := New(*seed)
	addPair(n, 1, Limits{DiskBytes: 1 << 30})
	n.Declare("ada", 4)
	n.Declare("bob", 4)
	first := n.Submit(Batch{Name: "first", Jobs: 1, Run: time.Minute, Steps: 100_000, Options: &pb.BatchOptions{BothAtOnce: true}})
	if !n.Until(time.Minute, func() bool { return len(ledger.ReadJob(n.Store, ledger.JobID{Batch: first}).Attempts) == 2 }) {
		t.Fatal("the first job has not had its runs")
	}
	n.Pass(time.Second)
	for _, w := range n.Fleet {
		w.Down()
	}
	n.Pass(3 * time.Minute)
	n.Do(&ledgerpb.Stop{Batch: first, Reason: "cancelled"})
	addPair(n, 1, Limits{DiskBytes: 1 << 30})
	n.Pass(10 * time.Second)
	n.Submit(Batch{Name: "again", Jobs: 1, Run: 4 * time.Second, Steps: 2000, Options: &pb.BatchOptions{BothAtOnce: true, LegSteps: 500}})
	wantEnd(t, n, "again", 3*time.Minute)
}

func TestAPartyStartsTheRunWhoseLengthAnotherWaitsToSee(t *testing.T) {
	n := New(*seed)
	n.AddLimited(Machine{Owner: "ada"}, Limits{DiskBytes: 10 << 30})
	n.AddLimited(Machine{Owner: "bob"}, Limits{DiskBytes: 10 << 30, Time: 20 * time.Minute})
	b := sized("a", 1, 1, 1)
	b.Trial, b.Options = time.Hour, &pb.BatchOptions{BothAtOnce: true}
	n.Submit(b)
	wantEnd(t, n, "a", 5*time.Minute)
}

func TestStatusDoesNotBlameStepsForTheDiskThatStatesTake(t *testing.T) {
	n := New(*seed)
	addPair(n, 1, Limits{DiskBytes: 50 << 20})
	n.Submit(Batch{Name: "a", Jobs: 1, Run: time.Minute, Steps: 2_000_000, Shape: func(_ int, spec *pb.Spec) {
		spec.StateBytes, spec.SpareSumsBytes = 6<<20, trace.MaxSumsBytes-16
	}})
	n.Pass(time.Minute)
	if got := fmt.Sprint(n.waits()); !strings.Contains(got, "of disk") || strings.Contains(got, "mostly for") {
		t.Error(got)
	}
}

func TestAPauseLetsAStartedJobRunAllItsLegs(t *testing.T) {
	n := New(*seed)
	addPair(n, 1, Limits{})
	batch := n.Submit(Batch{Name: "night", Jobs: 40, Run: 10 * time.Minute, Steps: 200_000, Options: &pb.BatchOptions{LegSteps: 40_000}})
	n.Pass(time.Minute)
	n.Do(&ledgerpb.Pause{Batch: batch, Reason: "asked for"})
	started := uint32(0)
	for _, job := range ledger.ReadJobs(n.Store, ledger.ReadBatchByID(n.Store, batch), nil) {
		if len(job.Attempts) > 0 {
			started++
		}
	}
	n.Pass(3 * time.Hour)
	if b := ledger.ReadBatchByID(n.Store, batch); started == 0 || b.Accepted != started || b.Paused == "" {
		t.Errorf("%d jobs had started, and the batch is %v", started, b)
	}
}
