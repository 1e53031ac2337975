package sim

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/twinstep/twinstep/internal/protocol/game"
	"github.com/twinstep/twinstep/internal/protocol/ledger"
	"github.com/twinstep/twinstep/internal/testbed/gang"
	"github.com/twinstep/twinstep/internal/testbed/ledgertest"
	ledgerpb "github.com/twinstep/twinstep/proto/twinstep/ledger"
	pb "github.com/twinstep/twinstep/proto/twinstep/v1"
)

const lostRun = 10 * time.Minute

func theJob(n *Night) *ledgerpb.Job { return ledger.ReadJob(n.Store, ledger.JobID{Batch: 1}) }

// runUntilLoss starts one job, and returns the worker of one of its attempts when that is three quarters done.
func runUntilLoss(n *Night, b Batch, attempt uint64) *Worker {
	n.DeclareAll()
	b.Name, b.Jobs, b.Run = "a", 1, lostRun
	n.Submit(b)
	n.Until(time.Hour, func() bool { return n.Ledger().Horizon() > attempt })
	n.Pass(lostRun * 3 / 4)
	return n.worker(theJob(n).Attempts[attempt-1].Worker)
}

func TestALostRunCostsOnlyItsRemainingSteps(t *testing.T) {
	for name, b := range map[string]Batch{"step function": {}, "executable": {Trial: lostRun, StepTime: time.Second / 2, Executable: true}} {
		for attempt := uint64(1); attempt <= 2; attempt++ {
			t.Run(fmt.Sprint(name, ", attempt ", attempt), func(t *testing.T) {
				n := New(1)
				n.AddTrusted(1)
				n.AddMany(4, Machine{})
				runUntilLoss(n, b, attempt).Down()
				n.Until(time.Hour, func() bool { return game.Replaying(theJob(n)) })
				if n.Pass(10 * time.Second); n.Scheduler().TrustedHoursOwed()["a"] < 0.2*lostRun.Hours() || n.Scheduler().TrustedHoursOwed()["a"] > 0.4*lostRun.Hours() {
					t.Errorf("the hours owed are %v", n.Scheduler().TrustedHoursOwed())
				}
				r := finish(t, n, time.Hour)
				if runs := 2 * r.ReplayShare; runs < 0.25 || runs > 0.31 || r.ExtraRuns != 1 || r.Took > lostRun*14/5 || game.Replayed(theJob(n)) {
					t.Errorf("it cost %.2f trusted runs", runs)
				}
			})
		}
	}
}

func TestALostRunIsReplayedIfItsStateWouldTakeLongerToArrive(t *testing.T) {
	for mbit, replayed := range map[float64]bool{100: false, 0.5: true} {
		n := New(1)
		n.Connect(Network{NodeMbit: 1000, LabMbit: 1000})
		n.AddTrusted(1)
		for _, w := range n.AddMany(4, Machine{}) {
			w.UpMbit = mbit
		}
		lost := runUntilLoss(n, Batch{
			Trial: lostRun, StepTime: time.Second / 2, Executable: true, DeclaredOf: always(lostRun),
			SizesOf: func(int) (int64, int64) { return 100 * megabyte, 10 * megabyte },
		}, 2)
		lost.Down()
		if r := finish(t, n, 2*time.Hour); game.Replayed(theJob(n)) != replayed || replayed && theJob(n).Attempts[1].Opener != 0 || r.Took > 3*lostRun {
			t.Errorf("at %v Mbit/s it took %v: %s", mbit, r.Took, ledgertest.Describe(theJob(n)))
		}
	}
}

func TestANewLeaderLearnsThePrefixesOfThoseThatAreStillThere(t *testing.T) {
	for _, stays := range []time.Duration{0, 70 * time.Second} {
		n := New(1)
		n.AddTrusted(1)
		n.AddMany(4, Machine{})
		lost := runUntilLoss(n, Batch{}, 2)
		n.After(stays, lost.HangUp)
		n.ChangeLeader(5 * time.Second)
		if r := finish(t, n, time.Hour); r.Unresolved > 0 || game.Replayed(theJob(n)) != (stays == 0) {
			t.Error(ledgertest.Describe(theJob(n)))
		}
	}
}

func TestARunThatNoTrustedWorkerCouldFinishIsLeftToItsWorker(t *testing.T) {
	n := New(1)
	n.AddMany(4, Machine{})
	runUntilLoss(n, Batch{}, 2).cutUntil = n.Now() + 3*time.Minute
	if r := finish(t, n, time.Hour); r.Unresolved+r.ExtraRuns > 0 {
		t.Error(ledgertest.Describe(theJob(n)))
	}
}

func TestAFinishThatNeverEndsIsGivenUpForAReplay(t *testing.T) {
	n := New(1)
	n.Add(Machine{Owner: game.Referee, Behaviour: &gang.Behaviour{
		Granted: func(r *gang.Run) {
			if r.Task.Finish != nil {
				r.Takes = Forever
			}
		},
		Reporting: func(h *gang.Host, report *pb.Report) {
			for _, p := range report.Held {
				p.Step = uint64(h.Now() / time.Second)
			}
		},
	}})
	n.AddMany(4, Machine{})
	runUntilLoss(n, Batch{Trial: lostRun, StepTime: time.Second / 4}, 2).Down()
	if r := finish(t, n, 4*lostRun); r.ExtraRuns != 2 || !game.Replayed(theJob(n)) || n.Ledger().Worker(1).SuspicionMilli > 0 {
		t.Error(ledgertest.Describe(theJob(n)))
	}
}

func TestAnHeirNeedsNoTrustedWorker(t *testing.T) {
	for attempt := uint64(1); attempt <= 2; attempt++ {
		for shares, most := range map[bool]float64{true: 2.4, false: 3} {
			n := New(1)
			n.AddTrusted(1)
			for i := range 16 {
				w := n.Add(Machine{Owner: fmt.Sprint("cloud", i%8)})
				w.Shares = shares
				n.Interchange(w.Owner)
			}
			lost := runUntilLoss(n, Batch{}, attempt)
			lost.Down()
			r := finish(t, n, time.Hour)
			if job := theJob(n); r.ReplayShare > 0 || r.ExtraRuns != 1 || len(job.Draws) != 1 || r.Took.Minutes() > most*lostRun.Minutes() || !slices.Equal(job.Result.Interchangeable, []string{lost.Owner}) {
				t.Error(ledgertest.Describe(job), job.Result.Interchangeable)
			}
		}
	}
}

func TestHeirsThatAddNothingCannotUseUpAJob(t *testing.T) {
	n := New(1)
	n.AddTrusted(1)
	n.AddMany(16, Machine{Owner: "cloud", Behaviour: gang.Named("give-backs").Plot()})
	n.Interchange("cloud")
	n.Submit(Batch{Name: "a", Jobs: 1, Run: time.Minute})
	n.Until(time.Minute, func() bool { return n.Ledger().Horizon() > 1 })
	n.AddMany(16, Machine{})
	if r := finish(t, n, time.Hour); r.Unresolved > 0 || r.ExtraRuns < 4 || r.ExtraRuns > 8 {
		t.Error(ledgertest.Describe(theJob(n)))
	}
}

func TestAWorkerThatIsStartedAgainKeepsItsRun(t *testing.T) {
	n := New(1)
	n.AddTrusted(1)
	n.AddMany(4, Machine{})
	w := runUntilLoss(n, Batch{Trial: 2 * time.Second, StepTime: time.Second / 2}, 2)
	w.HangUp()
	n.After(10*time.Second, w.Up)
	if r := finish(t, n, time.Hour); r.ExtraRuns > 0 {
		t.Error(ledgertest.Describe(theJob(n)))
	}
}

func TestAnHeirDoesNotAnswerForWhatItInherited(t *testing.T) {
	lie := ledgertest.Player{Kind: ledgertest.Lie, Step: 200}
	for name, c := range map[string]struct {
		leaver, other ledgertest.Player
		lost          uint64
	}{"the first lies, and leaves": {leaver: lie, lost: 1}, "the other lies": {other: lie, lost: 2}} {
		t.Run(name, func(t *testing.T) {
			n := New(1)
			n.AddTrusted(1)
			cast := []Machine{{Owner: "cloud", Player: c.leaver}, {Player: c.other}}
			if c.lost == 2 {
				slices.Reverse(cast)
			}
			n.Do(&ledgerpb.SetOwner{Name: "cloud", Party: new("cloud"), Interchangeable: new(true)})
			n.Add(cast[0]).Shares = true
			n.After(time.Minute, func() { n.Add(cast[1]).Shares = true })
			runUntilLoss(n, Batch{}, c.lost).Down()
			heir := n.Add(Machine{Owner: "cloud"})
			heir.Shares = true
			n.AddMany(3, Machine{})
			r := finish(t, n, 2*time.Hour)
			n.Pass(lostRun)
			if w := heir.Record(); n.tally["runs inherited"] == 0 || w.SuspicionMilli > 0 || w.ConfirmsFrom > 0 || r.WrongUnflagged+r.Unresolved > 0 {
				t.Errorf("the heir is {%v} after %s", w.Worker, ledgertest.Describe(theJob(n)))
			}
			if !slices.ContainsFunc(theJob(n).Attempts, (*ledgerpb.Attempt).GetExposed) || n.Ledger().Party("cloud").InDoubt() != (c.lost == 1) {
				t.Errorf("the liar is not exposed, or the doubt is not that of a lost gamble: %s", ledgertest.Describe(theJob(n)))
			}
		})
	}
}

func TestAnOwnerThatHasLostMostOfItsSlotsStillGetsItsHeirs(t *testing.T) {
	n := New(1)
	n.AddTrusted(4)
	for i := range 8 {
		n.Interchange(n.Add(Machine{Owner: fmt.Sprint("cloud", i), Slots: 4}).Owner)
	}
	n.DeclareAll()
	n.Submit(Batch{Name: "a", Jobs: 32, Run: lostRun})
	n.After(lostRun/2, n.Fleet[0].Down)
	n.After(lostRun/2+time.Minute, func() { n.Add(n.Fleet[0].Machine) })
	if finish(t, n, time.Hour).ReplayShare > 0 {
		t.Error("a trusted worker took their place")
	}
}

func TestALostRunOfUnknownLengthIsFinishedToo(t *testing.T) {
	n := New(1)
	n.AddTrusted(1)
	n.AddMany(4, Machine{})
	runUntilLoss(n, Batch{Trial: 2 * time.Second, StepTime: time.Second / 2, Executable: true}, 2).Down()
	if r := finish(t, n, time.Hour); r.ExtraRuns != 1 || game.Replayed(theJob(n)) {
		t.Error(ledgertest.Describe(theJob(n)))
	}
}
