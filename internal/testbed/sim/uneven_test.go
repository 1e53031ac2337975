package sim

import (
	"testing"
	"time"

	"github.com/twinstep/twinstep/internal/testbed/known"
	"github.com/twinstep/twinstep/internal/testbed/ledgertest"
	"github.com/twinstep/twinstep/internal/testbed/long"
	ledgerpb "github.com/twinstep/twinstep/proto/twinstep/ledger"
	pb "github.com/twinstep/twinstep/proto/twinstep/v1"
)

func TestEveryJobWithRoomEndsInAnUnevenNight(t *testing.T) {
	long.Test(t)
	runSeeds(t, "UnevenNight", Uneven, min(*seeds/10, 1000))
}

// sized returns a batch of an executable of its own, whose limits are in MiB.
func sized(name string, jobs int, memory, disk uint64) Batch {
	return Batch{Name: name, Jobs: jobs, Run: 3 * time.Second, Trial: 3 * time.Second, StepTime: time.Second, Shape: func(_ int, spec *pb.Spec) {
		spec.Program, spec.Bundle.MemoryBytes, spec.Bundle.DiskBytes = []byte(name), memory<<20, disk<<20
	}}
}

func addPair(n *Night, slots int, limits Limits) {
	for _, owner := range []string{"ada", "bob"} {
		n.AddLimited(Machine{Owner: owner, Slots: slots}, limits)
	}
}

func wantEnd(t *testing.T, n *Night, batch string, within time.Duration) {
	t.Helper()
	if !n.Until(within, func() bool { return n.Took(batch) != Forever }) {
		t.Errorf("%s has not ended, status gives the reasons %q, and the error is %v", batch, n.waits(), n.err)
	}
}

func TestALargeMachineGetsATurnToStageForTheLastJob(t *testing.T) {
	n := New(*seed)
	addPair(n, 4, Limits{DiskBytes: 100 << 20})
	n.Submit(Batch{Name: "a", Jobs: 3, Run: time.Second, SharedBytes: 2 << 20, Shape: func(i int, spec *pb.Spec) {
		if i == 2 {
			spec.Files = append(spec.Files, ledgertest.Ballast("forcing", 60<<20)...)
		}
	}})
	n.Pass(time.Minute)
	addPair(n, 1, Limits{DiskBytes: 1 << 30})
	wantEnd(t, n, "a", 30*time.Second)
}

func TestAStagedBatchThatStandsStillLeavesTheDiskToAnother(t *testing.T) {
	n := New(*seed)
	addPair(n, 4, Limits{DiskBytes: 500 << 20})
	big, small := sized("big", 1, 1, 1), sized("small", 20, 1, 1)
	big.SharedBytes, small.SharedBytes = 345<<20, 185<<20
	n.Submit(big)
	n.Pass(time.Minute)
	n.Submit(small)
	if wantEnd(t, n, "small", 2*time.Minute); n.Took("big") != Forever {
		t.Error("the big batch was meant to leave no room for a first run")
	}
}

func TestSmallJobsDoNotStarveALargeOne(t *testing.T) {
	for _, large := range []Batch{sized("tall", 2, 500, 1), sized("fat", 2, 1, 285)} {
		for _, priority := range []int32{0, 5} {
			n := New(*seed)
			addPair(n, 3, Limits{MemoryBytes: 1020 << 20, DiskBytes: 2000 << 20})
			night := sized("night", 1000, 50, 30)
			night.RunOf = func(i int) time.Duration { return time.Duration(3+i%7) * time.Second }
			n.Submit(night)
			n.Pass(time.Minute)
			large.Options = &pb.BatchOptions{Priority: priority}
			n.Submit(large)
			wantEnd(t, n, large.Name, 5*time.Minute)
		}
	}
}

func TestABatchWithBothAtOnceThatFitsOnePartyHoldsUpNoOther(t *testing.T) {
	n := New(*seed)
	n.Add(Machine{Owner: "ada"})
	n.Declare("ada", 1)
	n.Invite("crowd", 1)
	n.AddLimited(Machine{Invited: "crowd"}, Limits{MemoryBytes: 100 << 20})
	large := sized("large", 80, 200, 1)
	large.Options = &pb.BatchOptions{BothAtOnce: true}
	n.Submit(large)
	n.Pass(time.Minute)
	n.Submit(sized("small", 1, 1, 1))
	wantEnd(t, n, "small", time.Minute)
}

func TestIdleWorkersDoNotStayForATurnToStageAPausedBatch(t *testing.T) {
	n := New(*seed)
	n.Do(&ledgerpb.Pause{Batch: n.Submit(Batch{Name: "a", Jobs: 1, Run: time.Second, SharedBytes: 2 << 20}), Reason: "asked for"})
	for range 6 {
		n.AddLimited(Machine{Owner: "ada"}, Limits{IdleExit: 10 * time.Second})
	}
	n.Pass(20 * time.Second)
	for _, w := range n.Fleet {
		if w.up {
			t.Errorf("%s has stayed", w.name)
		}
	}
}

// The program's only admission test is that of a run which no worker could make in one piece.
func TestAnIdleWorkerStaysForACheckWhateverItWasTestedOn(t *testing.T) {
	for _, inLegs := range []bool{false, true} {
		n := New(*seed)
		addPair(n, 1, Limits{DiskBytes: 8 << 20, IdleExit: 10 * time.Second})
		if inLegs {
			n.Submit(Batch{Name: "mon", Jobs: 1, Run: 10 * time.Minute, Steps: 200_000, Options: &pb.BatchOptions{LegSteps: 40_000}})
		} else {
			n.Submit(Batch{Name: "long", Jobs: 1, Run: time.Hour, Steps: 200_000})
			n.Submit(Batch{Name: "mon", Jobs: 1, Run: time.Minute})
			n.tests = n.tests[:1]
		}
		wantEnd(t, n, "mon", time.Hour)
	}
}

// In these nights a stream of small jobs keeps a worker from staging, from a draw, or from passing over jobs.
func TestEveryJobWithRoomEndsBesideAStream(t *testing.T) {
	long.Test(t)
	for _, seed := range []uint64{108, 165, 242, 448, 545} {
		if _, err := hardNights[seed].play(seed, nil); err != nil {
			t.Errorf("seed %d: %v", seed, err)
		}
	}
}

// One slot makes all the checks. Each large job waits until that has cleared a disk of the stream's traces.
func TestKnownBugLargeJobsCrawlBehindOneSlowChecker(t *testing.T) {
	known.Failing(t, "b2-stress-3", "two parties have room")
	if _, err := hardNights[559].play(559, nil); err != nil {
		t.Error(err)
	}
}

// hardNights once held a job up, by the seed that they were drawn from then.
var hardNights = map[uint64]unevenNight{
	108: {
		stream:   true,
		machines: []unevenMachine{{0, "lab0", 4, 300, 1100}, {0, "lab1", 4, 100, 4000}, {7394, "lab0", 1, 300, 4000}, {97267, "lab0", 4, 100, 1100}},
		batches: []unevenBatch{
			{27762, 1, 1, 149, 80, 350, [2]uint64{200, 0}, 0, 0, false},
			{56909, 1, 1, 1, 80, 180, [2]uint64{0, 0}, 0, 5, false},
			{62803, 12, 1, 400, 20, 350, [2]uint64{0, 500}, 6, 0, false},
			{75358, 12, 1, 149, 80, 2, [2]uint64{0, 500}, 2, 5, false},
			{98060, 3, 1, 149, 20, 0, [2]uint64{0, 100}, 1, 0, false},
		},
	},
	165: {
		stream:   true,
		machines: []unevenMachine{{0, "lab0", 3, 300, 600}, {0, "lab1", 1, 100, 4000}, {24333, "lab1", 1, 300, 600}},
		batches: []unevenBatch{
			{41232, 12, 1, 1, 1, 350, [2]uint64{0, 0}, 9, 0, true},
		},
	},
	242: {
		stream:   true,
		machines: []unevenMachine{{0, "lab0", 4, 300, 600}, {0, "lab1", 1, 1000, 4000}, {71006, "lab0", 4, 300, 4000}},
		batches: []unevenBatch{
			{3000, 3, 1, 149, 1, 350, [2]uint64{0, 100}, 1, 0, false},
			{79676, 1, 3, 1, 1, 2, [2]uint64{200, 0}, 0, 0, false},
			{100341, 30, 1, 400, 80, 350, [2]uint64{200, 500}, 20, 0, false},
		},
	},
	448: {
		stream:   true,
		machines: []unevenMachine{{0, "lab0", 4, 300, 600}, {0, "lab1", 3, 100, 4000}, {41964, "lab1", 3, 100, 300}},
		batches: []unevenBatch{
			{41420, 12, 1, 400, 1, 0, [2]uint64{0, 0}, 9, 0, true},
			{49851, 30, 1, 40, 1, 350, [2]uint64{200, 0}, 29, 5, false},
			{70063, 1, 3, 400, 1, 0, [2]uint64{0, 0}, 0, 5, false},
		},
	},
	545: {
		stream:   true,
		machines: []unevenMachine{{0, "lab0", 1, 1000, 300}, {0, "lab1", 1, 300, 4000}, {32602, "lab1", 4, 1000, 1100}, {58082, "lab1", 1, 300, 300}},
		batches: []unevenBatch{
			{9819, 12, 1, 1, 20, 2, [2]uint64{0, 0}, 1, 0, false},
			{67010, 12, 1, 1, 1, 2, [2]uint64{200, 0}, 1, 5, false},
		},
	},
	559: {
		stream:   true,
		machines: []unevenMachine{{0, "lab0", 1, 100, 600}, {0, "lab1", 4, 300, 1100}, {18828, "lab1", 4, 300, 1100}},
		batches: []unevenBatch{
			{33501, 1, 1, 400, 1, 2, [2]uint64{0, 100}, 0, 5, false},
			{33655, 12, 1, 1, 80, 180, [2]uint64{0, 0}, 4, 0, false},
			{77596, 1, 1, 400, 1, 0, [2]uint64{0, 100}, 0, 5, false},
			{98598, 3, 3, 149, 20, 180, [2]uint64{0, 0}, 0, 0, false},
			{117724, 30, 1, 149, 1, 350, [2]uint64{200, 500}, 21, 0, false},
		},
	},
}
