package sim

import (
	"fmt"
	"testing"
	"time"

	"github.com/twinstep/twinstep/internal/protocol/game"
	"github.com/twinstep/twinstep/internal/protocol/ledger"
	"github.com/twinstep/twinstep/internal/testbed/gang"
	"github.com/twinstep/twinstep/internal/testbed/long"
)

// smallBatch submits so many of the lab's jobs to an idle fleet of machines with 8 slots, and returns the time of a bare run.
func smallBatch(n *Night, jobs, machines int, link Link) time.Duration {
	n.Connect(Network{NodeMbit: 10_000, LabMbit: 1000})
	n.Add(Machine{Owner: game.Referee, Slots: 29, Speed: meanSpeed})
	for i := range machines {
		n.Add(Machine{Owner: fmt.Sprint("owner", i%20), Slots: 8, Speed: meanSpeed}).Link = link
	}
	n.DeclareAll()
	n.Submit(Batch{Name: "small", Jobs: jobs, Run: LabRun, Trial: LabRun, StepTime: LabRun / 1000, Executable: true, Jail: jailShare})
	return time.Duration(float64(LabRun) / meanSpeed)
}

// The target is 1.4 run times. A sampled delivery that is far from a checkpoint takes up to 1.5, and no other job may.
func TestASmallBatchOnAnIdleFleetTakesLittleMoreThanOneRun(t *testing.T) {
	long.Test(t)
	t.Parallel()
	const jobs = 100
	n := New(*seed)
	run := smallBatch(n, jobs, jobs, volunteerLink)
	r := finish(t, n, 10*run)
	if t.Logf("%.3f run times", float64(r.Took)/float64(run)); r.Took > run*15/10 || r.ExtraRuns+r.Suspected > 0 {
		t.Error("want at most 1.5, with no extra run and no suspicion")
	}
	b := ledger.ReadBatch(n.Store, "small")
	for i := range b.Jobs {
		if job := ledger.ReadJob(n.Store, ledger.JobID{Batch: b.Id, Index: i}); !job.Sampled && job.Result.EndedMs-b.SubmittedMs > run.Milliseconds()*14/10 {
			t.Errorf("job %d ended after %d ms", i, job.Result.EndedMs-b.SubmittedMs)
		}
	}
}

func TestAnOutputIsUploadedWhileItsCheckRuns(t *testing.T) {
	const run = 100 * time.Second
	n := New(*seed)
	n.AddTrusted(1)
	n.AddMany(2, Machine{})
	n.Submit(Batch{Name: "a", Jobs: 1, Run: run, Executable: true, SizesOf: func(int) (int64, int64) { return 0, 100 * megabyte }})
	if r := finish(t, n, time.Hour); r.Took > 2*run+time.Second {
		t.Errorf("it took %v", r.Took)
	}
}

func TestFalseHintsCostTheirCheckersOnlyTime(t *testing.T) {
	const run = 100 * time.Second
	n := New(*seed)
	n.AddTrusted(4)
	n.AddMany(6, Machine{Slots: 8})
	n.AddMany(6, Machine{Slots: 8, Behaviour: new(gang.Behaviour)}) // they are honest but for their hints
	n.DeclareAll()
	n.Submit(Batch{Name: "a", Jobs: 12, Run: run, Trial: run, StepTime: run / 1000})
	if r := finish(t, n, time.Hour); r.Took > 2*run+5*time.Second || r.ExtraRuns+r.Suspected+r.Unresolved > 0 || n.tally["false hints"] == 0 || n.tally["pieces joined"] == 0 {
		t.Errorf("%v, with %v", r, n.tally)
	}
}

func TestThePromisesHoldThroughASiegeOfExecutables(t *testing.T) {
	runSeeds(t, "SiegeOfExecutables", SiegeOfExecutables, *sieges/3)
}

func TestTheChecksOfASmallBatchDoNotCrowdOntoTheQuickestMachines(t *testing.T) {
	const run = 100 * time.Second
	for i := range uint64(5) {
		n := New(*seed + i)
		n.AddTrusted(4)
		for j := range 16 {
			n.Add(Machine{Slots: 8, Speed: 1 + float64(j)/100})
			n.Add(Machine{Slots: 1, Speed: 1.5})
		}
		n.DeclareAll()
		n.Pass(5 * time.Second)
		n.Submit(Batch{Name: "a", Jobs: 16, Run: run, Trial: run, StepTime: run / 1000})
		if r := finish(t, n, time.Hour); r.Took > run*13/10 {
			t.Errorf("it took %v", r.Took)
		}
	}
}
