package ledger_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/twinstep/twinstep/internal/protocol/game"
	"github.com/twinstep/twinstep/internal/protocol/ledger"
	"github.com/twinstep/twinstep/internal/protocol/program"
	. "github.com/twinstep/twinstep/internal/testbed/ledgertest"
	ledgerpb "github.com/twinstep/twinstep/proto/twinstep/ledger"
	pb "github.com/twinstep/twinstep/proto/twinstep/v1"
)

// gambler is the toy with a hidden draw, as the referee has it. Runs that drew otherwise look like lies.
type gambler struct{ Toy }

func (g gambler) Start(job program.Job) (program.Instance, error) {
	if job.Checking {
		return nil, fmt.Errorf("it ran rdrand, so %w", program.ErrUnrepeatable)
	}
	return g.Toy.Start(job)
}

var unlucky = Player{Kind: Lie, Step: 20}

func (y *yard) gamble(workers ...*ledger.Worker) *ledgerpb.Job {
	y.Program = gambler{}
	return y.finish(y.open(nil, AsExecutable(Spec(Lasting, uint16(y.jobs), 70), nearBound, 70)), workers...)
}

func (y *yard) wantNothingAgainst(workers ...*ledger.Worker) {
	y.t.Helper()
	for _, w := range workers {
		if o := y.Owner(w.Owner); !y.MayWork(w) || w.SharesDrift || w.SuspicionMilli+o.WrongResults+o.SharedWrongRoots > 0 {
			y.t.Errorf("the record of %v is %v", o, w.Worker)
		}
	}
}

func TestAnExecutableWithNoOneRightResultGetsAnAlarmAndSuspendsNobody(t *testing.T) {
	y := newYard(t)
	a, b := y.join("ada", "a", unlucky), y.join("bob", "b", unlucky)
	y.gamble(a, b)
	y.again(y.audit(1), y.join(game.Referee, "pool", truthful))
	var reasons string
	for _, alarm := range ledger.ReadAlarms(y.Store, nil, nil) {
		reasons += alarm.Reason
	}
	if !strings.Contains(reasons, "it ran rdrand") {
		t.Errorf("the alarms are %q, for %s", reasons, Describe(y.job(1)))
	}
	y.wantNothingAgainst(a, b)
}

func TestOwnersThatShareSuchARootBeforeAcceptanceAreNotTakenForColluders(t *testing.T) {
	y := newYard(t)
	a, b, pool := y.join("ada", "a", unlucky), y.join("bob", "b", unlucky), y.join(game.Referee, "pool", truthful)
	y.Program = gambler{}
	job := y.open(nil, AsExecutable(Spec(Lasting, 1, 70), nearBound, 70))
	for _, w := range []*ledger.Worker{a, b, pool} {
		y.give(job, w)
	}
	y.commit(job)
	if y.drain(y.join("north", "n", truthful), y.join("south", "s", truthful), pool); job.Result == nil || job.Attempts[0].Refuted == nil {
		t.Fatal(Describe(job))
	}
	y.wantNothingAgainst(a, b)
}

// Nobody can tell them from those honest owners.
func TestColludersWhoLieWhereTheCheckStopsAreStillRecalledAndDoubted(t *testing.T) {
	y := newYard(t)
	a, b, pool := y.join("bonnie", "b", unlucky), y.join("clyde", "c", unlucky), y.join(game.Referee, "pool", truthful)
	y.gamble(a, b)
	y.gamble(a, b)
	if y.again(y.audit(1), pool); !y.job(1).Alarm || !y.again(2, pool).Alarm {
		t.Error(Describe(y.job(1)), Describe(y.job(2)))
	}
	if job := y.gamble(a, b); job.Result != nil || !y.Needs(job).Replay {
		t.Error("their word is still enough:", Describe(job))
	}
}

func TestAWorkerThatCannotRepeatSuchAJobKeepsNoSuspicion(t *testing.T) {
	y := newYard(t)
	y.Program = gambler{}
	a, north, south := y.join("ada", "a", unlucky), y.join("north", "n", truthful), y.join("south", "s", truthful)
	job := y.open(nil, AsExecutable(Spec(Lasting, 1, 70), nearBound, 70))
	first := y.give(job, a)
	y.give(job, north)
	y.commit(job)
	y.do(&ledgerpb.Answered{Attempt: first.Id, Serial: first.Serial, Finding: &pb.Finding{Unavailable: true, Excuse: "it gave other states"}})
	if y.finish(y.finish(job), south); !game.Agreed(job) {
		t.Fatal(Describe(job))
	}
	y.wantNothingAgainst(a)
}

// A cheat can lose on purpose with any root, such as one that a hostile step function gives every honest worker.
func TestAWrongStepInAnAcceptedRootSuspendsOnlyTheOwnerThatWasConvictedForIt(t *testing.T) {
	s := newSlope(t)
	eve, ada, bob := s.join("eve", "e", colluder), s.join("ann", "a", colluder), s.join("ben", "b", colluder)
	s.seeDrift(eve) // so that a fault in another job would not do
	job := s.open(nil, Spec(Lasting, 99, 400))
	s.give(job, ada)
	convicted := s.give(job, eve)
	s.Do(s.Run(convicted))
	s.do(&ledgerpb.Miss{Attempt: job.Attempts[0].Id})
	s.Do(s.Run(s.give(job, s.join("mal", "m", Player{Kind: Lie, Step: colluder.Step, Seed: 7}))))
	s.answerAll(job)
	if s.finish(s.finish(job), bob); convicted.Verdict == 0 || !s.again(s.audit(job.Batch), s.pool).Alarm {
		t.Fatal(Describe(s.job(job.Batch)))
	}
	for owner, want := range map[string]bool{"eve": true, "ann": false, "ben": false} {
		if s.Owner(owner).Suspended != want || !s.PartyOf(owner).InDoubt() {
			t.Errorf("%v, after %s", s.Owner(owner), Describe(s.job(job.Batch)))
		}
	}
}

func TestOwnersWhoseRootIsOverruledAfterAStepsCheckStopsAreNotTakenForColluders(t *testing.T) {
	y := newYard(t)
	a, b, pool := y.join("ada", "a", unlucky), y.join("bob", "b", unlucky), y.join(game.Referee, "pool", truthful)
	y.Program = gambler{}
	job := y.open(&pb.BatchOptions{}, AsExecutable(Spec(Lasting, 1, 70), nearBound, 70))
	y.finish(y.finish(job, a), b, pool)
	y.do(&ledgerpb.Stop{Batch: job.Batch})
	if y.finish(job); y.Owner("ada").SharedWrongRoots+y.Owner("bob").SharedWrongRoots > 0 {
		t.Error("they are counted as wrong in a pair:", Describe(job))
	}
	y.wantNothingAgainst(a, b)
}

// cannotRepeat has a worker say, to each question about a job, that its run now gives other states.
func (y *yard) cannotRepeat(job *ledgerpb.Job, workers ...*ledger.Worker) {
	for i := 0; i < len(job.Attempts); i++ {
		a := job.Attempts[i]
		if game.Awaited(a) && slices.Contains(workers, y.Worker(a.Worker)) {
			y.do(&ledgerpb.Answered{Attempt: a.Id, Serial: a.Serial, Finding: &pb.Finding{Unavailable: true, Excuse: "it gave other states"}})
			i = -1
		}
	}
}

// No step is ever checked here, so nothing can mark the job as unsure.
func TestOwnersThatCannotRepeatARootWhichAReplayOverrulesInARecallAreNotTakenForColluders(t *testing.T) {
	y := newYard(t)
	north, south := y.join("north", "n", truthful), y.join("south", "s", truthful)
	a, b, pool := y.join("ada", "a", unlucky), y.join("bob", "b", unlucky), y.join(game.Referee, "pool", truthful)
	y.gamble(north, south)
	y.Program = Toy{}
	y.Cast(y.Horizon(), liar)
	y.play(Lasting, north, y.join("east", "e", truthful), y.join("west", "w", truthful))
	y.Program = gambler{}
	job := y.Job(ledger.JobID{Batch: 1})
	for _, w := range []*ledger.Worker{a, b} {
		y.Do(y.Run(y.give(job, w)))
		y.cannotRepeat(job, w)
	}
	if y.finish(job, pool); job.Recall != pb.Recall_RECALL_CONFIRMED || y.Owner("ada").SharedWrongRoots+y.Owner("bob").SharedWrongRoots > 0 {
		t.Error(y.Owner("ada"), Describe(job))
	}
}

func TestOwnersThatShareARootWhichTheRefereeHasCheckedAreStillCounted(t *testing.T) {
	y := newYard(t)
	a, b, pool := y.join("bonnie", "b", unlucky), y.join("clyde", "c", unlucky), y.join(game.Referee, "pool", truthful)
	job := y.open(nil, AsExecutable(Spec(Lasting, 1, 70), nearBound, 70))
	for _, w := range []*ledger.Worker{a, b, pool} {
		y.give(job, w)
	}
	y.cannotRepeat(y.commit(job), a, b)
	if y.drain(y.join("north", "n", truthful), pool); y.Owner("bonnie").SharedWrongRoots+y.Owner("clyde").SharedWrongRoots != 2 {
		t.Error(y.Owner("bonnie"), Describe(job))
	}
}
