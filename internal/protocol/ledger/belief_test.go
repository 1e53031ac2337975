package ledger_test

import (
	"testing"
	"time"

	"github.com/twinstep/twinstep/internal/coordinator/report"
	"github.com/twinstep/twinstep/internal/protocol/game"
	"github.com/twinstep/twinstep/internal/protocol/ledger"
	. "github.com/twinstep/twinstep/internal/testbed/ledgertest"
	"github.com/twinstep/twinstep/internal/testbed/long"
	ledgerpb "github.com/twinstep/twinstep/proto/twinstep/ledger"
	pb "github.com/twinstep/twinstep/proto/twinstep/v1"
)

// dropAll takes the drop of a batch to its end.
func (y *yard) dropAll(batch uint32) {
	y.do(&ledgerpb.Drop{Batch: batch})
	y.pass(24 * time.Hour)
	if y.do(&ledgerpb.Drop{Batch: batch}); ledger.ReadBatchByID(y.Store, batch).PrunedInputs == 0 {
		y.t.Fatal("the drop has not ended")
	}
}

func TestOneBadReplayRefutesNoTrueResultOfADroppedBatch(t *testing.T) {
	y := newYard(t)
	pool := y.join(game.Referee, "pool", truthful)
	y.play(Lasting, y.join("north", "n", truthful), y.join("south", "s", truthful))
	y.dropAll(1)
	y.Cast(y.Horizon(), Player{Kind: Flip, Step: 200})
	y.again(y.audit(1), pool)
	if y.drain(pool); y.job(1).Recall != pb.Recall_RECALL_CONFIRMED || y.Owner("north").WrongResults > 0 {
		t.Error(Describe(y.job(1)))
	}
}

func TestAnAuditStillFindsAWrongResultOfADroppedBatch(t *testing.T) {
	p := newPlot(t, Lasting)
	if p.dropAll(1); !p.again(p.audit(1), p.pool).Alarm {
		t.Error(Describe(p.job(1)))
	}
}

func TestAPoolsReplayStopsCountingOnceItHasBeenBarred(t *testing.T) {
	for _, reinstated := range []bool{false, true} {
		y := newYard(t)
		mole, pool := y.join(game.Referee, "mole", colluder), y.join(game.Referee, "pool", truthful)
		job := y.open(&pb.BatchOptions{TrustedShare: 1}, Spec(Lasting, 99, 400))
		y.finish(y.finish(job, y.join("bonnie", "b", colluder)), y.join("clyde", "c", colluder))
		y.Do(y.Run(y.give(job, mole)))
		if y.measure(mole, pb.Action_ACTION_QUARANTINE); reinstated {
			y.measure(mole, pb.Action_ACTION_REINSTATE)
		}
		if y.finish(job).Result != nil || !y.Needs(job).Replay {
			t.Error(reinstated, Describe(job))
			continue
		}
		if y.drain(pool, y.join("north", "n", truthful)); !game.Agreed(job) { // the auditor checks the root
			t.Error(reinstated, Describe(job))
		}
	}
}

func TestAReinstatedPoolMakesItsOwnReplayAgain(t *testing.T) {
	y := newYard(t)
	pool := y.join(game.Referee, "pool", truthful)
	job := y.open(&pb.BatchOptions{TrustedShare: 1}, Spec(Lasting, 99, 400))
	y.finish(y.finish(job, y.join("north", "n", truthful)), y.join("south", "s", truthful))
	y.Do(y.Run(y.give(job, pool)))
	y.measure(pool, pb.Action_ACTION_QUARANTINE)
	y.measure(pool, pb.Action_ACTION_REINSTATE)
	if y.finish(y.finish(job), pool); !game.Agreed(job) || len(job.Attempts) != 4 {
		t.Error(Describe(job))
	}
}

// Such a run belongs to no party, so nobody can stake anything on it.
func TestAPoolThatIsBarredAndThenCannotAnswerStopsNoNode(t *testing.T) {
	y := newYard(t)
	pool := y.join(game.Referee, "pool", truthful)
	job := y.open(&pb.BatchOptions{TrustedShare: 1}, Spec(Lasting, 99, 400))
	y.finish(y.finish(job, y.join("north", "n", truthful)), y.join("south", "s", truthful))
	replay := y.give(job, pool)
	y.Do(y.Run(replay))
	y.measure(pool, pb.Action_ACTION_QUARANTINE)
	y.do(&ledgerpb.Answered{Attempt: replay.Id, Serial: replay.Serial, Finding: &pb.Finding{Excuse: "the program failed"}})
	if y.drain(y.join(game.Referee, "second", truthful)); !replay.Unanswerable || replay.Staked || !game.Agreed(job) {
		t.Error(Describe(job))
	}
}

func TestAReportStillDoubtsWhatAWorkerDidBeforeItWasReinstated(t *testing.T) {
	for name, interrupt := range map[string]func(*yard, *ledger.Worker){
		"quarantined": func(y *yard, w *ledger.Worker) {
			y.measure(w, pb.Action_ACTION_QUARANTINE)
			y.measure(w, pb.Action_ACTION_REINSTATE)
		},
		"suspended": func(y *yard, w *ledger.Worker) {
			y.do(&ledgerpb.SetOwner{Name: w.Owner, Suspended: new(true)})
			y.do(&ledgerpb.SetOwner{Name: w.Owner, Suspended: new(false)})
		},
	} {
		y := newYard(t)
		gather := func(batch uint32) *pb.BatchReport {
			return report.Gather(y.Store, ledger.ReadBatchByID(y.Store, batch))
		}
		north, south := y.join("north", "n", truthful), y.join("south", "s", truthful)
		y.play(Lasting, north, south)
		interrupt(y, north)
		if r := gather(1); r.Doubtful != 1 || len(r.Workers) != 1 || r.Workers[0].Standing != "reinstated" {
			t.Error(name, r)
		}
		if y.play(Lasting, north, south); gather(2).Doubtful != 0 || len(gather(2).Workers) != 0 {
			t.Error(name, "a later result is doubted:", gather(2))
		}
		if y.again(y.audit(1), y.join(game.Referee, "pool", truthful)); gather(1).Doubtful != 0 {
			t.Error(name, "an audit does not clear it:", gather(1))
		}
	}
}

func TestADriftVerdictThatIsStagedOnTheTrueRootMarksNobodyElse(t *testing.T) {
	const step = 10
	y := newYard(t)
	eve, mal, lab := y.join("eve", "e", truthful), y.join("mal", "m", earlyDrift(step)), y.join("lab", "l", truthful)
	y.measure(lab, pb.Action_ACTION_TRUST)
	spec := Spec(Lasting, 1, 400)
	spec.Layout = &pb.Layout{StretchStates: 16, FingerprintBytes: 1} // so that a short search can forge them
	job := y.open(nil, spec)
	staged, other := y.give(job, eve), y.give(job, mal)
	y.Do(y.Run(staged), y.Run(other))
	y.Do(y.Run(y.give(job, lab)))
	for staged.Question.GetKind() != pb.QuestionKind_QUESTION_KIND_STEP {
		y.Do(y.Answer(staged), y.Answer(other))
	}
	state := stateThatMakesDrift(spec, step)
	y.Auditor.Confess(staged.Id, Deed{Kind: Drift, Step: step})
	y.Auditor.Confess(other.Id, Deed{Kind: Lie, Step: step})
	y.Do(openInstead(t, other, earlyDrift(step), state), openInstead(t, staged, truthful, state))
	if y.drain(y.join("north", "n", truthful)); eve.Drifts != 1 || !game.Agreed(job) || lab.SharesDrift {
		t.Error(lab.SharesDrift, Describe(job))
	}
}

func TestAWorkerThatSharesADriftersRootIsMarkedThoughItNeverAnswers(t *testing.T) {
	s := newSlope(t)
	job := s.open(nil, Spec(Lasting, 1, 400))
	first, second := s.give(job, s.ada), s.give(job, s.bob)
	s.Do(s.Run(first), s.Run(s.give(job, s.pool)), s.Run(second))
	s.LoseTrace(second.Id)
	if s.drain(s.north); s.ada.Drifts != 1 || s.bob.Drifts != 0 || !s.bob.SharesDrift {
		t.Error(Describe(job))
	}
}

func TestNoReinstatementGivesUpADriftersBacklog(t *testing.T) {
	long.Test(t)
	m := newMill(t, 4101)
	w := m.join("cloud", "c", truthful)
	m.work(w, 4100)
	m.Cast(m.Horizon(), drifter)
	m.work(w, 1)
	for _, hold := range []pb.Action{pb.Action_ACTION_DRAIN, pb.Action_ACTION_QUARANTINE} {
		m.measure(w, hold)
		m.measure(w, pb.Action_ACTION_REINSTATE)
		if left, _ := ledger.ReadBacklog(m.Store, ledger.ReadBatchByID(m.Store, 1)); !left {
			t.Errorf("there is no backlog after %v", hold)
		}
	}
}
