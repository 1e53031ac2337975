package ledger_test

import (
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/twinstep/twinstep/internal/protocol/game"
	"github.com/twinstep/twinstep/internal/protocol/ledger"
	"github.com/twinstep/twinstep/internal/protocol/trace"
	"github.com/twinstep/twinstep/internal/testbed/known"
	. "github.com/twinstep/twinstep/internal/testbed/ledgertest"
	ledgerpb "github.com/twinstep/twinstep/proto/twinstep/ledger"
	pb "github.com/twinstep/twinstep/proto/twinstep/v1"
)

func TestKnownBugAnOverdueLiarIsNamedAfterTheLabWasToldThatAllIsClear(t *testing.T) {
	known.Failing(t, "b2-known-7", "the verdict came after the batch was whole")
	q := newInquest(t)
	eve, job := q.join("eve", "e", liar), q.open(nil, Spec(Lasting, 1, 400))
	lie := q.give(job, eve)
	q.Do(q.Run(lie))
	for _, w := range []*ledger.Worker{q.north, q.south, q.pool} {
		q.Do(q.Run(q.give(job, w)))
		q.answerAllBut(lie)
	}
	if !game.Agreed(job) {
		t.Fatal(Describe(job))
	}
	toldEarly := eve.Faults == 0 && q.allClear()
	if q.answerAll(job); toldEarly && eve.Faults > 0 {
		t.Error("the verdict came after the batch was whole:", Describe(job))
	}
}

func TestKnownBugAWrongResultFromBeforeAnUpgradeGetsNoAlarm(t *testing.T) {
	known.Failing(t, "b2-known-11", "the lie has no alarm")
	y := unaudited(t)
	y.play(Lasting, y.join("bonnie", "b", colluder), y.join("clyde", "c", colluder))
	pool := y.upgrade(y.join(game.Referee, "pool", truthful))[0]
	if job := y.replayOlder(y.audit(1), y.jail(pool), truthful); !job.Alarm {
		t.Error("the lie has no alarm:", Describe(job))
	}
}

func TestKnownBugAnUpgradeEndsADisputeWithNoVerdict(t *testing.T) {
	known.Failing(t, "b2-known-11", "the liar has no verdict")
	y := unaudited(t)
	eve, north := y.join("eve", "e", liar), y.join("north", "n", truthful)
	if job := y.commit(y.start(north, eve)); len(job.Disputes) != 1 {
		t.Fatal(Describe(job))
	}
	y.drain(y.upgrade(north, y.join("south", "s", truthful), y.join(game.Referee, "pool", truthful))...)
	if job := y.job(1); !game.Agreed(job) {
		t.Fatal(Describe(job))
	} else if y.Worker(eve.Id).Faults == 0 {
		t.Error("the liar has no verdict:", Describe(job))
	}
}

func TestKnownBugACancelledJobRunsOnPastAFalsePrefix(t *testing.T) {
	known.Failing(t, "b2-known-47", "the replay goes on")
	l := &loss{yard: newYard(t)}
	l.Keyed = true
	job := l.open(&pb.BatchOptions{}, Spec(Lasting, 1, 400))
	l.do(l.Leave(l.give(job, l.seat("south", liar)), earlySections))
	l.do(TimeOut(l.give(job, l.seat("north", truthful)).Id))
	l.do(&ledgerpb.CancelJob{Batch: 1})
	replay := l.give(job, l.seat(game.Referee, truthful))
	layout, _ := trace.LayoutOf(job.Spec)
	if far := len(layout.Sections()) - 1; !game.HasCheckedEnough(job, replay.Attempt, l.Leave(replay, far).Prefix.Outline) {
		t.Errorf("the replay goes on after %d sections, though only %d were signed", far, earlySections)
	}
}

func TestKnownBugASilentLiarIsNotNamedLateInALongRun(t *testing.T) {
	known.Failing(t, "b2-known-61", "the lie at step 90000 has no verdict")
	for _, step := range []int{200, 90_000} {
		q := newInquest(t)
		eve, job := q.join("eve", "e", Player{Kind: Lie, Step: step}), q.open(nil, AsExecutable(Spec(Lasting, 1, 100_000), 100_000, 100_000))
		lie := q.give(job, eve)
		q.Do(q.Run(lie))
		q.LoseTrace(lie.Id)
		if q.drain(q.north, q.south, q.pool); !game.Agreed(job) {
			t.Fatal(Describe(job))
		} else if eve.Faults == 0 {
			t.Fatalf("the lie at step %d has no verdict: %s", step, Describe(job))
		}
	}
}

func TestKnownBugALeaderWithAFastClockEndsABackupsPin(t *testing.T) {
	known.Failing(t, "b2-known-5b", "the first backup has lost its pin")
	y := newYard(t)
	if y.do(&ledgerpb.Pin{Node: 1, Backup: 1, ForMs: time.Hour.Milliseconds()}); len(ledger.ReadPins(y.Store, 1)) != 1 {
		t.Fatal("no pin was logged")
	}
	y.NowMs += (24 * time.Hour).Milliseconds() // a new leader is a day ahead
	if y.do(&ledgerpb.Pin{Node: 2, Backup: 2}); len(ledger.ReadPins(y.Store, 1)) == 0 {
		t.Error("the first backup has lost its pin, because another has ended")
	}
}

func TestKnownBugARightOutputGetsAnAlarmIfTheTrueRunEndsInAnEarlierLeg(t *testing.T) {
	known.Failing(t, "b2-known-31", "a right output has an alarm")
	run := func(firstLeg ...Player) *yard {
		y := unaudited(t)
		y.jobs = 1
		y.do(Stage("mon", &pb.BatchOptions{LegSteps: 400}, AsExecutable(Spec(Lasting, 1, 300), 2000, 0)))
		for _, p := range firstLeg {
			y.again(1, y.join("bonnie", "b", p), y.join("clyde", "c", p))
		}
		y.again(1, y.join("ada", "a", truthful), y.join("bob", "o", truthful))
		return y
	}
	y := run(Player{Kind: Unending, Step: 100}) // they stand still, in a true state
	if job := y.job(1); !game.Agreed(job) || job.Spec.Leg.Number != 2 || !proto.Equal(job.Result.Output, run().job(1).Result.Output) {
		t.Fatal("the right output has not come from the second leg:", Describe(job))
	}
	y.do(&ledgerpb.Audit{Batch: 1, Jobs: []uint32{1}})
	if y.drain(y.join(game.Referee, "pool", truthful)); y.job(1).Alarm {
		t.Error("a right output has an alarm:", Describe(y.job(1)))
	}
}

func TestKnownBugAnExposedMachineUsesUpItsPartysRunsOfARecall(t *testing.T) {
	known.Failing(t, "b3-second-2", "the sound machine cannot end it")
	y := newYard(t)
	exposed, sound := y.recheckInVain()
	for range game.MaxAttemptsBeforeReplay / 2 {
		if job := y.Job(theJob); job != nil {
			y.finish(y.give(job, exposed).Job)
		}
	}
	if y.Job(theJob) == nil || y.again(1, sound).Recall != pb.Recall_RECALL_CONFIRMED {
		t.Error("the sound machine cannot end it:", Describe(y.job(1)))
	}
}
