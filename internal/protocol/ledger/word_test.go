package ledger_test

import (
	"testing"

	"github.com/twinstep/twinstep/internal/coordinator/report"
	"github.com/twinstep/twinstep/internal/protocol/game"
	"github.com/twinstep/twinstep/internal/protocol/ledger"
	. "github.com/twinstep/twinstep/internal/testbed/ledgertest"
	ledgerpb "github.com/twinstep/twinstep/proto/twinstep/ledger"
	pb "github.com/twinstep/twinstep/proto/twinstep/v1"
)

// confirmByAccomplice has a third colluder end the recall of the plot's first wrong result.
func confirmByAccomplice(t *testing.T) (p plot, cyd *ledger.Worker) {
	p = newPlot(t, Lasting)
	p.catchBonnie()
	cyd = p.join("cyd", "c", colluder)
	if job := p.again(1, cyd); job.Recall != pb.Recall_RECALL_CONFIRMED {
		t.Fatal(Describe(job))
	}
	return p, cyd
}

func TestWhatAnExposedWorkerConfirmedIsRecalledAgain(t *testing.T) {
	for _, kind := range []string{Mute, Drift} {
		p, cyd := confirmByAccomplice(t)
		p.Cast(p.Horizon(), Player{Kind: kind, Step: 100})
		p.play(Lasting, cyd, p.north, p.pool)
		if cyd.Barred() || !game.Recalled(p.job(1)) || !p.replayForAlarm(p.again(1, p.north), p.pool).Alarm {
			t.Error(kind, Describe(p.job(1)))
		}
	}
}

func TestAWorkerThatEscapedAVerdictEndsNoRecallUntilItIsReinstated(t *testing.T) {
	for _, reinstated := range []bool{false, true} {
		p := newPlot(t, Lasting)
		p.catchBonnie()
		cyd := p.join("cyd", "c", colluder)
		p.Cast(p.Horizon(), Player{Kind: Mute, Step: 100})
		if p.play(Lasting, cyd, p.north, p.pool); reinstated {
			p.measure(cyd, pb.Action_ACTION_REINSTATE)
		}
		if job := p.again(1, cyd); len(job.Attempts) != 3 || game.Recalled(job) == reinstated {
			t.Error(reinstated, Describe(job))
		}
	}
}

func TestAReportDoubtsAResultWhoseConfirmerIsNoLongerBelieved(t *testing.T) {
	p, cyd := confirmByAccomplice(t)
	doubtful := func() uint32 { return report.Gather(p.Store, ledger.ReadBatchByID(p.Store, 1)).Doubtful }
	if doubtful() != 0 {
		t.Error("a confirmed result is doubtful")
	}
	if p.measure(cyd, pb.Action_ACTION_QUARANTINE); doubtful() != 1 {
		t.Error("its confirmer is quarantined, and it is not doubtful")
	}
}

func TestAnAuditDoesNotTakeTheOldWordOfATrustedWorkerThatHasBeenBarred(t *testing.T) {
	again := func(p plot, w *ledger.Worker) {
		p.measure(w, pb.Action_ACTION_QUARANTINE)
		p.measure(w, pb.Action_ACTION_REINSTATE)
		p.measure(w, pb.Action_ACTION_TRUST)
	}
	for name, c := range map[string]struct {
		owner string
		bar   func(plot, *ledger.Worker)
	}{
		"suspended":     {"lab", func(p plot, w *ledger.Worker) { p.do(&ledgerpb.SetOwner{Name: "lab", Suspended: new(true)}) }},
		"revoked":       {"lab", func(p plot, w *ledger.Worker) { p.do(&ledgerpb.RevokeTokens{Owner: "lab"}) }},
		"trusted again": {"lab", again},
		"a node's pool": {game.Referee, again},
	} {
		p := newPlot(t, Lasting)
		mole := p.join(c.owner, "mole", colluder)
		p.measure(mole, pb.Action_ACTION_TRUST)
		if job := p.again(p.audit(1), mole); !report.Replayed(p.Store, job) {
			t.Fatal(name, Describe(job))
		}
		if c.bar(p, mole); report.Replayed(p.Store, p.job(1)) {
			t.Error(name, "it still counts as replayed")
		}
		if p.audit(1); !game.Recalled(p.job(1)) || !p.again(1, p.pool).Alarm {
			t.Error(name, Describe(p.job(1)))
		}
	}
}

func TestAThiefsRootDoesNotCountAgainOnceTheRealMachineIsBack(t *testing.T) {
	for name, recover := range map[string]func(*yard, *ledger.Worker){
		"a stolen token": func(y *yard, w *ledger.Worker) {
			y.do(&ledgerpb.RevokeTokens{Owner: "north"})
			y.enrol("north", "n", "the real key", y.token(pb.Role_ROLE_JOIN, "north", "new", 0))
		},
		"back before the revocation": func(y *yard, w *ledger.Worker) {
			y.enrol("north", "n", "the real key", w.Token)
			y.do(&ledgerpb.RevokeTokens{Owner: "north"})
			y.enrol("north", "n", "the real key", y.token(pb.Role_ROLE_JOIN, "north", "new", 0))
		},
		"a stolen key": func(y *yard, w *ledger.Worker) {
			y.measure(w, pb.Action_ACTION_QUARANTINE)
			y.enrol("north", "n", "a new key", w.Token)
			y.measure(w, pb.Action_ACTION_REINSTATE)
		},
	} {
		y := newYard(t)
		thief := y.join("north", "n", colluder)
		job := y.finish(y.open(nil, Spec(Lasting, 1, 400)), thief)
		recover(y, thief)
		if y.finish(job, y.join("south", "s", colluder)); thief.Barred() || job.Result != nil {
			t.Error(name, Describe(job))
		}
	}
}

func TestAReportDoubtsTheResultsOfAnOwnerThatTheOperatorHasSuspended(t *testing.T) {
	p := newPlot(t, Lasting)
	p.do(&ledgerpb.SetOwner{Name: "bonnie", Suspended: new(true)})
	if r := report.Gather(p.Store, ledger.ReadBatchByID(p.Store, 1)); r.Doubtful != 1 {
		t.Error(r)
	}
}

func TestReplaysThatNeverAnswerRefuteNoAcceptedRoot(t *testing.T) {
	for silent := 1; silent <= 4; silent++ {
		y := newYard(t)
		bad, pool := y.join(game.Referee, "bad", Player{Kind: Mute, Step: 200}), y.join(game.Referee, "pool", truthful)
		y.play(Lasting, y.join("ada", "a", truthful), y.join("bob", "b", truthful))
		y.audit(1)
		for range silent {
			if job := y.Job(theJob); job != nil && y.Needs(job).Replay {
				y.finish(job, bad)
			}
		}
		if job := y.job(1); job.Attempts[0].Refuted != nil || job.Recall != pb.Recall_RECALL_OPEN && job.Recall != pb.Recall_RECALL_BLOCKED {
			t.Fatal(silent, Describe(job))
		}
		y.audit(1)
		if y.drain(pool); y.job(1).Recall != pb.Recall_RECALL_CONFIRMED || y.Owner("ada").WrongResults > 0 {
			t.Error(silent, Describe(y.job(1)))
		}
	}
}
