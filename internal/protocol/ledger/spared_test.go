package ledger_test

import (
	"testing"
	"time"

	"github.com/twinstep/twinstep/internal/coordinator/report"
	"github.com/twinstep/twinstep/internal/protocol/game"
	"github.com/twinstep/twinstep/internal/protocol/ledger"
	"github.com/twinstep/twinstep/internal/testbed/known"
	. "github.com/twinstep/twinstep/internal/testbed/ledgertest"
	ledgerpb "github.com/twinstep/twinstep/proto/twinstep/ledger"
	pb "github.com/twinstep/twinstep/proto/twinstep/v1"
)

func TestAReportDoubtsWhatTheOtherMachinesOfAnExposedOwnerVouchedFor(t *testing.T) {
	m := newMill(t, 1)
	old := m.finish(m.begin(m.join("eve", "e1", colluder)), m.join("mal", "m1", colluder))
	m.pass(25 * time.Hour)
	found := m.finish(m.commit(m.blind(m.join("eve", "e2", colluder))), m.join("mal", "m2", colluder))
	if job := m.again(m.audit(found.Batch), m.join(game.Referee, "pool", truthful)); !job.Alarm || !game.Agreed(old) {
		t.Fatal(Describe(old), Describe(job))
	}
	doubtful := func() uint32 { return report.Gather(m.Store, ledger.ReadBatchByID(m.Store, 1)).Doubtful }
	if doubtful() != 1 {
		t.Error("nothing is said of", Describe(m.job(1)))
	}
	later := m.finish(m.commit(m.blind(m.north)), m.join("eve", "sound", truthful))
	if !game.Agreed(later) || report.Gather(m.Store, ledger.ReadBatchByID(m.Store, later.Batch)).Doubtful != 0 {
		t.Error("a later night is held against it:", Describe(later))
	}
	for _, owner := range []string{"eve", "mal"} {
		m.do(&ledgerpb.SetOwner{Name: owner, Suspended: new(false)})
	}
	if doubtful() != 0 {
		t.Error("the operator has resumed both owners, and it is still doubtful")
	}
}

// frame has a program refute a root of ada's, which she cannot then defend. She has a result from two days before.
func frame(t *testing.T) (m *mill, ada, pool *ledger.Worker, job *ledgerpb.Job) {
	m = newMill(t, 1)
	ada, pool = m.join("ada", "a", truthful), m.join(game.Referee, "pool", truthful)
	m.work(ada, 1)
	m.pass(48 * time.Hour)
	m.Cast(m.Horizon(), Player{Kind: Mute, Step: 200})
	job = m.commit(m.blind(ada))
	m.Do(m.Grant(ledger.IDOf(job), m.north.Id))
	m.commit(job)
	m.excuse(job.Attempts[0])
	m.Do(m.Answer(ledger.Held{Attempt: job.Attempts[1], Job: job})) // as the witness
	if !job.Attempts[0].Exposed {
		t.Fatal(Describe(job))
	}
	return m, ada, pool, job
}

func (m *mill) excuse(a *ledgerpb.Attempt) {
	m.do(&ledgerpb.Answered{Attempt: a.Id, Serial: a.Serial, Finding: &pb.Finding{Excuse: "the program is not deterministic"}})
}

func (m *mill) wantUnharmed(w *ledger.Worker, job *ledgerpb.Job) {
	m.t.Helper()
	if job.Result == nil || m.Job(ledger.IDOf(job)) != nil {
		m.t.Fatal(Describe(job))
	}
	if m.job(1).Recall != pb.Recall_RECALL_UNSPECIFIED || w.ConfirmsFrom > m.Horizon() {
		m.t.Errorf("its old result is %s, and it confirms from attempt %d", Describe(m.job(1)), w.ConfirmsFrom)
	}
}

func TestAJobThatNoMachineCanFinishRecallsNoOldResults(t *testing.T) {
	m, ada, pool, job := frame(t)
	for _, w := range []*ledger.Worker{m.south, pool} {
		m.Do(m.Grant(ledger.IDOf(job), w.Id))
		m.do(BlameProgram(m.Horizon() - 1))
	}
	m.wantUnharmed(ada, job)
}

// A program that only sometimes misbehaves leaves the same record as a liar that keeps silent.
func TestKnownBugAHostileStepFunctionHasAnHonestWorkersWholePastRecalled(t *testing.T) {
	known.Failing(t, "break-ledger2-1", "its old result is")
	m, ada, pool, job := frame(t)
	m.finish(job, pool)
	m.wantUnharmed(ada, job)
}

func TestAJobOfDriftersGetsAnotherReplayWhenItsPoolIsBarred(t *testing.T) {
	s := newSlope(t)
	s.seeDrift(s.ada)
	s.seeDrift(s.bob)
	job := s.open(&pb.BatchOptions{}, Spec(Lasting, 99, 100))
	for _, w := range []*ledger.Worker{s.ada, s.bob} {
		s.Cast(s.Horizon(), truthful)
		s.finish(job, w)
	}
	s.Do(s.Run(s.give(job, s.pool)))
	s.measure(s.pool, pb.Action_ACTION_QUARANTINE)
	s.finish(job)
	if s.drain(s.join(game.Referee, "second", truthful), s.north); job.Result == nil {
		t.Errorf("it needs %+v: %s", s.Needs(job), Describe(job))
	}
}

func TestTheOldReplayOfAPoolThatWasBarredCountsForNothingInARecall(t *testing.T) {
	p := newPlot(t, Lasting)
	mole := p.join(game.Referee, "mole", colluder)
	p.again(p.audit(1), mole)
	p.measure(mole, pb.Action_ACTION_QUARANTINE)
	if p.play(Lasting, p.bonnie, p.join("south", "s", truthful)); !game.Recalled(p.job(1)) || !ledger.MayStandIn(p.job(1), nil) {
		t.Error("no other pool may stand in for weight that is away:", Describe(p.job(1)))
	}
	if job := p.replayForAlarm(p.again(1, p.north), p.pool); !job.Alarm {
		t.Error("it has overruled an honest run:", Describe(job))
	}
}
