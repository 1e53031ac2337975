package sim

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/twinstep/twinstep/internal/protocol/game"
	"github.com/twinstep/twinstep/internal/protocol/ledger"
	"github.com/twinstep/twinstep/internal/testbed/gang"
	"github.com/twinstep/twinstep/internal/testbed/ledgertest"
	"github.com/twinstep/twinstep/internal/testbed/long"
	ledgerpb "github.com/twinstep/twinstep/proto/twinstep/ledger"
	pb "github.com/twinstep/twinstep/proto/twinstep/v1"
)

// declared returns a batch of an executable whose jobs say how long they take.
func declared(jobs int, runOf func(int) time.Duration) Batch {
	return Batch{Name: "a", Jobs: jobs, Executable: true, Trial: 20 * time.Second, StepTime: 2 * time.Second, RunOf: runOf, DeclaredOf: runOf}
}

func always(run time.Duration) func(int) time.Duration { return func(int) time.Duration { return run } }

func addClouds(n *Night, clouds, machines, slots int) {
	for i := range clouds {
		for _, w := range n.AddMany(machines, Machine{Owner: fmt.Sprint("cloud", i), Slots: slots}) {
			w.Shares, w.Link = true, rentedLink
		}
		n.Interchange(fmt.Sprint("cloud", i))
	}
}

func TestAJobThatDeclaresItsLengthIsRunOnlyTwice(t *testing.T) {
	n := New(1)
	n.AddTrusted(1)
	n.AddMany(4, Machine{})
	n.DeclareAll()
	n.Submit(declared(12, func(i int) time.Duration { return []time.Duration{time.Minute, time.Hour}[i/11] }))
	if r := finish(t, n, 3*time.Hour); r.ExtraRuns > 0 || r.Took > 2*time.Hour+time.Minute {
		t.Error("want the long job to start first, and to be waited for")
	}
}

func TestAnOwnerThatMakesNoRunsIsGivenFewLongOnes(t *testing.T) {
	for _, attack := range []string{"silence", "creeping", "preparing"} {
		t.Run(attack, func(t *testing.T) {
			n := New(1)
			n.AddTrusted(4)
			n.AddMany(4, Machine{Slots: 16})
			n.Add(Machine{Slots: 16, Behaviour: gang.Named(attack).Plot()})
			n.DeclareAll()
			n.Submit(declared(100, always(time.Hour)))
			if n.Pass(3 * time.Minute); len(n.Fleet[0].runs) != 16 || len(n.Fleet[4].Record().Held) != 1 {
				t.Fatalf("an honest owner has %d runs, and the other %d", len(n.Fleet[0].runs), len(n.Fleet[4].Record().Held))
			}
			if stalled := n.Fleet[4].Record().Held[0]; !n.Until(10*time.Minute, stalled.GetLate) {
				t.Error("the job that it stalls has no time to lose:", ledgertest.Describe(stalled.Job))
			}
		})
	}
}

func TestTheLongestRunsGoToOwnersWithHeirs(t *testing.T) {
	n := New(1)
	n.AddTrusted(1)
	homes := n.AddMany(10, Machine{})
	addClouds(n, 4, 2, 4)
	n.DeclareAll()
	n.Pass(time.Second)
	n.Submit(declared(90, func(i int) time.Duration { return []time.Duration{4 * time.Minute, 30 * time.Second}[min(i/20, 1)] }))
	finish(t, n, time.Hour)
	for _, job := range ledger.ReadJobs(n.Store, ledger.ReadBatch(n.Store, "a"), nil) {
		for _, a := range job.Attempts {
			if job.RunMs > 60_000 && slices.Contains(homes, n.worker(a.Worker)) {
				t.Error(ledgertest.Describe(job))
			}
		}
	}
	if homes[0].Finished == 0 {
		t.Error("the others got no short runs")
	}
}

func TestTheHeirOfAMachineThatHungUpStartsWithinSeconds(t *testing.T) {
	n := New(1)
	n.AddTrusted(1)
	addClouds(n, 3, 2, 2)
	n.DeclareAll()
	n.Submit(Batch{Name: "a", Jobs: 200, Run: time.Minute})
	n.Pass(20 * time.Second)
	lost := n.Fleet[0].Record().Held[0]
	n.Fleet[0].HangUp()
	n.Add(n.Fleet[0].Machine)
	if n.Pass(8 * time.Second); len(lost.Job.Attempts) != 2 || lost.Job.Attempts[1].Owner != lost.Owner {
		t.Error(ledgertest.Describe(lost.Job))
	}
}

func TestAnOutputIsNotAwaitedForHoursFromAMachineThatHasLeft(t *testing.T) {
	n := New(1)
	n.AddTrusted(1)
	n.AddMany(2, Machine{})
	n.Submit(Batch{Name: "a", Jobs: 50, Run: time.Hour, Executable: true})
	n.Until(4*time.Hour, func() bool { return n.Fleet[0].Finished == 2 })
	job := n.Fleet[0].Record().Queue()[0].Job
	n.Pass(time.Second)
	n.Fleet[0].Down()
	if n.Pass(2 * time.Minute); ledger.Commitments(job) != 2 || job.Result == nil {
		t.Error(ledgertest.Describe(job))
	}
}

func TestNoRunIsQueuedBehindALongExecutable(t *testing.T) {
	n := New(1)
	n.AddTrusted(1)
	n.AddMany(2, Machine{})
	b := declared(8, always(12*time.Minute))
	b.DeclaredOf = always(10 * time.Minute)
	n.Submit(b)
	if n.Until(time.Hour, func() bool { return len(n.Fleet[0].Record().Queue()) > 1 }) {
		t.Error("one was at", n.Now())
	}
}

func TestAWideJobWaitsForAMachineThatHasItsSlotsFree(t *testing.T) {
	long.Test(t)
	n := New(1)
	n.AddTrusted(1)
	addClouds(n, 2, 8, 4)
	n.DeclareAll()
	b := declared(300, func(i int) time.Duration { return time.Duration(20+i*37%100) * time.Second })
	b.CoresOf = func(i int) int { return []int{4, 1}[min(i%10, 1)] }
	n.Submit(b)
	wantUnharmed(t, finish(t, n, time.Hour), 1.1)
}

func TestANodeTakesNoMoreReplaysThanItCanStart(t *testing.T) {
	n := New(1)
	pool := n.AddTrusted(1)
	n.AddMany(4, Machine{Slots: 4})
	n.DeclareAll()
	b := Batch{Name: "a", Jobs: 16, Run: time.Minute, SharedBytes: 2 * megabyte, Options: drawOptions()}
	b.Options.TrustedShare = 1
	n.Submit(b)
	if n.Pass(150 * time.Second); len(pool.Record().Queue()) != 1 {
		t.Errorf("it has %d", len(pool.Record().Queue()))
	}
}

func TestADriftInTheLastCheckIsReplayedBesideIt(t *testing.T) {
	n := New(1)
	n.AddTrusted(2)
	n.AddMany(5, Machine{Slots: 32})
	n.DeclareAll()
	n.Submit(Batch{Name: "a", Jobs: 100, Run: 4 * time.Minute})
	n.Pass(4*time.Minute + 5*time.Second)
	check := n.Fleet[0].runs[0]
	check.Player = ledgertest.Player{Kind: ledgertest.Drift, Step: 1}
	held, _ := n.Ledger().Attempt(check.Task.Attempt)
	job := held.Job
	n.Until(time.Hour, func() bool { return ledger.Commitments(job) == 2 })
	if n.Pass(time.Minute); !game.Agreed(job) || !game.Refuted(held.Attempt) {
		t.Error(ledgertest.Describe(job), n.err)
	}
}

func TestOneStallerDoesNotTakeAllOfItsPartysTurnsAtAJob(t *testing.T) {
	n := New(1)
	n.AddTrusted(1)
	for _, owner := range []string{"ada", "bob"} {
		n.Add(Machine{Owner: owner, Speed: 0.001})
	}
	n.Submit(Batch{Name: "while they are slow", Jobs: 8, Run: time.Second / 2})
	n.Pass(time.Second)
	usual := n.AddMany(3, Machine{})
	finish(t, n, 10*time.Hour)
	for _, w := range usual {
		w.HangUp()
		n.Declare(w.Owner, 0)
	}
	for _, w := range n.Fleet[:2] {
		w.Speed, w.host.Speed = 1, 1
		n.Add(Machine{Owner: w.Owner, Slots: 4, Behaviour: gang.Named("stalling").Plot()})
	}
	n.Pass(time.Minute)
	n.Submit(Batch{Name: "a", Jobs: 1, Run: time.Second / 2})
	if r := finish(t, n, 10*time.Hour); r.Unresolved > 0 || r.ExtraRuns > 24 {
		t.Error("a job nearly ran out of attempts")
	}
}

func TestStatusDoesNotAskForABarredMachineToBeStarted(t *testing.T) {
	n := New(1)
	n.AddTrusted(1)
	n.AddMany(2, Machine{})
	firm := n.AddMany(2, Machine{Owner: "firm", Slots: 8})
	n.DeclareAll()
	firm[0].Down()
	n.Do(&ledgerpb.TakeAction{Worker: firm[1].Record().Id, Action: pb.Action_ACTION_QUARANTINE})
	n.Submit(Batch{Name: "a", Jobs: 20, Run: time.Minute})
	if n.Pass(30 * time.Second); !strings.Contains(fmt.Sprint(n.waits()), "are barred or away") || !strings.Contains(fmt.Sprint(n.waits()), "owner add firm --slots 0") {
		t.Errorf("the operator is told %q", n.waits())
	}
}

func TestAJobEndsWithItsFinishThoughItsOpenerHasLeft(t *testing.T) {
	n := New(1)
	n.AddTrusted(1)
	n.AddMany(4, Machine{})
	runUntilLoss(n, Batch{}, 1).Down()
	n.Until(time.Hour, func() bool { return game.Replaying(theJob(n)) })
	n.After(time.Minute, n.worker(theJob(n).Attempts[1].Worker).Down)
	if r := finish(t, n, time.Hour); r.ExtraRuns != 1 {
		t.Error(ledgertest.Describe(theJob(n)))
	}
}

func TestAQuietNodeIsNoticedInSecondsThoughRunsTakeHours(t *testing.T) {
	n := New(1)
	n.AddTrusted(1)
	away := n.AddMany(3, Machine{})[0]
	n.Submit(Batch{Name: "a", Jobs: 20, Run: 3 * time.Hour})
	n.Pass(4 * time.Hour)
	away.Down()
	for range 10 {
		n.Pass(time.Second)
		n.Scheduler().Hear(2, []*ledgerpb.Heartbeat{{Worker: away.Record().Id}})
		if n.Pass(6 * time.Second); n.Scheduler().Present()[away.Record().Id] != 0 {
			t.Fatal("the worker of a node that has been quiet for 6 s still counts as present")
		}
	}
}

func TestARunOutlastsThreeHeirsThatAreLostWhileTheyCatchUp(t *testing.T) {
	for lost, wantsTrusted := range map[int]bool{3: false, 6: true} {
		n := New(1)
		n.AddTrusted(1)
		addClouds(n, 2, 8, 1)
		n.DeclareAll()
		n.Submit(Batch{Name: "a", Jobs: 1, Run: time.Hour})
		for _, w := range n.Fleet {
			w.Shares = false
		}
		n.Pass(20 * time.Minute)
		job := n.Ledger().Job(n.Ledger().OpenJobs()[0])
		for range 1 + lost {
			n.worker(job.Attempts[len(job.Attempts)-1].Worker).Down()
			n.Pass(10 * time.Minute)
		}
		if finish(t, n, 8*time.Hour); slices.ContainsFunc(job.Attempts, game.Trusted) != wantsTrusted {
			t.Errorf("with %d heirs lost: %s", lost, ledgertest.Describe(job))
		}
	}
}

func TestAWideJobStartsBeforeNarrowOnesThatAreALittleLonger(t *testing.T) {
	n := New(1)
	length := func(i int) time.Duration { return []time.Duration{3, 2, 5}[i] * time.Hour }
	n.Submit(Batch{Name: "a", Jobs: 3, RunOf: length, DeclaredOf: length, CoresOf: func(i int) int { return []int{1, 4, 1}[i] }})
	for i, want := range []string{"a2", "a1", "a0"} {
		if job := ledger.ReadJob(n.Store, ledger.JobID{Batch: n.batches[0].id, Index: uint32(i)}); job.Name != want {
			t.Errorf("job %d is %s, want %s", i, job.Name, want)
		}
	}
}
