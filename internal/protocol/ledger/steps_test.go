package ledger_test

import (
	"testing"
	"time"

	"github.com/twinstep/twinstep/internal/protocol/game"
	"github.com/twinstep/twinstep/internal/protocol/ledger"
	"github.com/twinstep/twinstep/internal/protocol/trust"
	. "github.com/twinstep/twinstep/internal/testbed/ledgertest"
	ledgerpb "github.com/twinstep/twinstep/proto/twinstep/ledger"
	pb "github.com/twinstep/twinstep/proto/twinstep/v1"
)

// newEstate returns a job whose first run has been left by a machine of an interchangeable owner, past the colluders' step.
func newEstate(t *testing.T, leaver Player, executable bool) *echo {
	e := newEcho(t, "cloud", executable)
	e.job = e.another()
	e.grantTo(e.machine("cloud", leaver), 0)
	e.leaves()
	return e
}

func (e *echo) wantNoBlameOnItsHeir(checker *ledger.Worker) {
	e.t.Helper()
	heir := e.Worker(e.run.Worker)
	before := heir.SuspicionMilli
	e.commits()
	if e.finish(e.job, checker); e.run.Refuted == nil || heir.SuspicionMilli > before || e.run.Exposed {
		e.t.Errorf("its suspicion went from %d to %d, in %s", before, heir.SuspicionMilli, Describe(e.job))
	}
}

func TestAnHeirDoesNotAnswerForACheckpointThatIsOlderThanThePrefix(t *testing.T) {
	e := newEstate(t, Player{Kind: Lazy, Step: 100}, false)
	e.grantTo(e.machine("cloud", truthful), 0)
	e.Bequeath(e.run, e.pastTheLie()-1)
	e.wantNoBlameOnItsHeir(e.machine("", truthful))
}

func TestAnHeirThatIsRestartedDoesNotAnswerForWhatItFirstInherited(t *testing.T) {
	e := newEstate(t, colluder, false)
	e.heirStarts()
	e.leaves()
	e.grantTo(e.Worker(e.run.Worker), 0)
	e.Bequeath(e.run, e.pastTheLie()+1)
	e.wantNoBlameOnItsHeir(e.machine("", truthful))
}

func TestASilentHeirIsNamedForAStepThatItHasTakenAgain(t *testing.T) {
	e := newEstate(t, truthful, true)
	heir := e.machine("cloud", Player{Kind: Mute, Step: 100})
	e.grantTo(heir, 0)
	e.commits()
	if e.drain(e.machine("", truthful), e.machine("", truthful), e.machine(game.Referee, truthful)); heir.Faults != 1 { // the auditor checks the step
		t.Error(Describe(e.job))
	}
}

func TestAnHeirIsNoOpponentForALiarThatIsWrongInInheritedSteps(t *testing.T) {
	e := newEcho(t, "cloud", false)
	e.grantTo(e.machine("cloud", truthful), 0)
	e.play(moves((*echo).leaves, (*echo).heirStarts, (*echo).commits, (*echo).delivers))
	e.grantTo(e.machine(game.Referee, truthful), 0)
	e.commits()
	e.LoseTrace(e.run.Id)
	if e.drain(e.Worker(e.run.Worker)); e.first.Faults != 1 {
		t.Error(Describe(e.job))
	}
}

func TestAGambleThatIsLostToTheRefereePutsItsPartyInDoubt(t *testing.T) {
	for _, standsIn := range []bool{true, false} {
		e := newEcho(t, "cloud", false)
		if standsIn {
			e.do(&ledgerpb.HoldDraws{StandIn: true, Jobs: []*ledgerpb.DrawFor{{Batch: 1, Checks: e.job.Attempts[0].Id}}})
		}
		e.grantTo(e.machine(game.Referee, truthful), 0)
		e.commits()
		e.grantTo(e.machine("", truthful), 0) // it is drawn to check the replay
		if e.finish(e.job); game.StoodIn(e.job) != standsIn || e.first.Faults != 1 || !e.PartyOf("south").InDoubt() {
			t.Error(standsIn, Describe(e.job))
		}
	}
}

func TestALeaversDriftMarkCountsForItsHeir(t *testing.T) {
	e := newEcho(t, "cloud", false)
	a, b := e.machine("", truthful), e.machine("cloud", truthful)
	for _, w := range []*ledger.Worker{a, b} {
		e.losesTo(e.finish(e.another(), e.machine("", truthful)), w, Drift)
	}
	e.job = e.finish(e.another(), a)
	e.grantTo(b, 0)
	if e.play(moves((*echo).leaves, (*echo).heirStarts, (*echo).commits, (*echo).delivers)); game.Agreed(e.job) || !e.Needs(e.job).Replay {
		t.Error(Describe(e.job))
	}
}

func TestAMarkedMachineDoesNotEndTheRecallOfADrift(t *testing.T) {
	e := newEcho(t, "cloud", false)
	a, b := e.machine("", truthful), e.machine("", truthful)
	id := ledger.IDOf(e.finish(e.finish(e.another(), e.machine("", truthful)), a))
	for _, w := range []*ledger.Worker{b, a} {
		e.losesTo(e.finish(e.another(), e.machine("", truthful)), w, Drift)
	}
	if job := e.finish(e.Job(id), b); !game.Doubted(job) || game.Doubted(e.finish(job, e.machine("", truthful))) {
		t.Error(Describe(job))
	}
}

func TestAReportDoubtsARecalledResultOnceItsOnlyRecheckerCountsForNothing(t *testing.T) {
	for name, undo := range map[string]func(e *echo, rechecker *ledger.Worker){
		"a quarantine": func(e *echo, w *ledger.Worker) { e.measure(w, pb.Action_ACTION_QUARANTINE) },
		"a merger":     func(e *echo, w *ledger.Worker) { e.move(w, "south") },
	} {
		t.Run(name, func(t *testing.T) {
			e := newEcho(t, "cloud", false)
			e.finish(e.job, e.culprit)
			undoings["refuted"](e)
			rechecker := e.machine("", colluder)
			if job := e.again(1, rechecker); job.Recall != pb.Recall_RECALL_CONFIRMED {
				t.Fatal(Describe(job))
			}
			undo(e, rechecker)
			e.wantNoYes()
		})
	}
}

func TestARefutedTrustedWorkerCannotReplayItsOwnResultAgain(t *testing.T) {
	for _, how := range []string{"refuted", "refuted in a recall", "refuted as a finisher"} {
		e := newEcho(t, "lab", false)
		e.play(moves((*echo).checkerIsLost, (*echo).culpritStarts, (*echo).commits, (*echo).delivers))
		undoings[how](e)
		e.pass(time.Hour)
		e.do(&ledgerpb.RecallMore{})
		if e.drain(e.culprit, e.machine(game.Referee, truthful)); !e.yard.job(1).Alarm {
			t.Error(how, Describe(e.yard.job(1)))
		}
	}
}

func TestAnUpgradeFindsWhoTookTheStepsOfEarlierResults(t *testing.T) {
	for _, part := range parts {
		e := newEcho(t, part.owner, false)
		e.play(part.before, part.after, theEnd)
		amend(e.Store, 'j', func(job *ledgerpb.Job) {
			for _, a := range job.Attempts {
				a.InheritedSections, a.Listed = 0, a.Listed && e.Worker(a.Worker).Owner != game.Referee
			}
		})
		amend(e.Store, 'w', func(w *ledgerpb.Worker) {
			if w.SoundFrom = 0; w.Owner == game.Referee {
				w.Latest = nil
			}
		})
		e.upgradeFromData(5)
		e.culprit = e.Worker(e.culprit.Id)
		if undoings["convicted"](e); !game.Doubted(e.yard.job(1)) {
			t.Error(part.name, Describe(e.yard.job(1)))
		}
	}
}

func TestAWrongResultRecallsThoseOfItsHeirToo(t *testing.T) {
	e := newEcho(t, "cloud", false)
	heir := e.machine("cloud", truthful)
	earlier := e.finish(e.finish(e.another(), e.machine("", truthful)), heir)
	e.pass(25 * time.Hour) // which is beyond the search of its party
	e.play(moves((*echo).culpritStarts, (*echo).leaves))
	e.grantTo(heir, 0)
	e.Bequeath(e.run, e.pastTheLie())
	e.play(theEnd)
	if job := e.again(e.audit(1), e.machine(game.Referee, truthful)); !job.Alarm || !game.Doubted(e.yard.job(earlier.Batch)) {
		t.Error(Describe(job), Describe(e.yard.job(earlier.Batch)))
	}
}

func TestASilentLiarIsNamedThoughAnHeirHadItsRootFirst(t *testing.T) {
	e := newEstate(t, colluder, true)
	e.heirStarts()
	e.commits()
	liar := e.machine("", colluder)
	e.grantTo(liar, 0)
	whole, pool := e.run, e.machine(game.Referee, truthful)
	e.Do(e.Run(e.give(e.job, pool)), e.Run(whole))
	e.LoseTrace(whole.Id)
	if e.drain(e.machine("", truthful), pool); liar.Faults != 1 {
		t.Error(Describe(e.job))
	}
}

func TestAResultIsRecalledIfItsMachineWasRefutedInARunThatItHadLeft(t *testing.T) {
	e := newEcho(t, "cloud", false)
	e.culpritStarts()
	other := e.in(e.finish(e.another(), e.machine("", truthful)))
	other.play(moves((*echo).culpritStarts, (*echo).leaves))
	if e.finish(other.job); !other.run.Exposed || other.run.Released {
		t.Fatal("the prefix does not await a verdict in", Describe(other.job))
	}
	if e.play(theEnd); !game.Doubted(e.job) {
		t.Error(Describe(e.job))
	}
}

func TestAPrefixThatIsRefutedInARecallHoldsTheResultsOfItsMachine(t *testing.T) {
	e := newEcho(t, "cloud", false)
	e.play(moves((*echo).culpritStarts), theEnd)
	job := e.recalled(e.finish(e.another(), e.machine("", truthful)), truthful)
	other := e.in(job)
	other.play(moves((*echo).culpritStarts, (*echo).leaves))
	left := other.run
	other.grantTo(e.machine("", truthful), 0)
	e.machine(game.Referee, truthful)
	e.audit(job.Batch) // which keeps the job open after that run
	e.finish(job)
	if held, _ := ledger.ReadBacklog(e.Store, ledger.ReadBatchByID(e.Store, 1)); !left.Exposed || left.Released || !held {
		t.Error(held, Describe(job))
	}
}

func TestADriftVerdictAfterARefutationMarksTheLeaverAndNotItsHeir(t *testing.T) {
	e := newEstate(t, earlyDrift(1), false)
	leaver := e.Worker(e.run.Worker)
	e.heirStarts()
	heir, checker := e.run, e.machine("", earlyDrift(1))
	e.commits()
	if e.finish(e.job, checker); heir.Refuted == nil || checker.Drifts != 0 {
		t.Fatal(Describe(e.job))
	}
	e.finish(e.job, e.machine("", truthful))
	if checker.Drifts != 1 || trust.HasDrifted(e.Worker(heir.Worker).Worker) || !trust.HasDrifted(leaver.Worker) {
		t.Error(Describe(e.job))
	}
}

// The finding is put into the records of a later job, as a release that did not act on it has left them.
func TestAnUpgradeRecallsTheResultsOfAMachineThatWasFoundWrong(t *testing.T) {
	for _, part := range parts {
		for _, verdict := range []bool{false, true} {
			e := newEcho(t, part.owner, false)
			e.play(part.before, part.after, theEnd)
			later := e.finish(e.finish(e.another(), e.machine("", truthful)), e.machine("", truthful))
			amend(e.Store, 'j', func(job *ledgerpb.Job) {
				if job.Batch == later.Batch {
					a := &ledgerpb.Attempt{Id: e.Horizon(), Worker: e.culprit.Id, State: ledger.TimedOut, Released: true, Refuted: &pb.Steps{First: 150, Last: 150}}
					if job.Attempts = append(job.Attempts, a); verdict {
						a.Verdict, a.VerdictKind = 1, pb.VerdictKind_VERDICT_KIND_WRONG_STEP
					}
				}
			})
			e.upgradeFromData(5)
			pool := part.owner == game.Referee
			held, _ := ledger.ReadBacklog(e.Store, ledger.ReadBatchByID(e.Store, 1))
			e.do(&ledgerpb.RecallMore{})
			if want := verdict || !pool; held != want || game.Doubted(e.yard.job(1)) != want || e.Worker(e.culprit.Id).Trusted != pool {
				t.Error(part.name, verdict, held, Describe(e.yard.job(1)))
			}
		}
	}
}

func TestAnUpgradeLeavesAloneWhatAMachineHasRunSinceItsRepair(t *testing.T) {
	e := newEcho(t, "cloud", false)
	w := e.machine("", truthful)
	e.losesTo(e.finish(e.another(), e.machine("", truthful)), w, Lie)
	e.measure(w, pb.Action_ACTION_REINSTATE)
	since := e.finish(e.finish(e.another(), e.machine("", truthful)), w)
	e.measure(w, pb.Action_ACTION_TRUST)
	e.upgradeFromData(5)
	if e.do(&ledgerpb.RecallMore{}); !game.Agreed(since) || game.Doubted(e.yard.job(since.Batch)) || !e.Worker(w.Id).Trusted {
		t.Error(Describe(e.yard.job(since.Batch)))
	}
}
