package ledger_test

import (
	"testing"

	"github.com/twinstep/twinstep/internal/coordinator/report"
	"github.com/twinstep/twinstep/internal/protocol/ledger"
	"github.com/twinstep/twinstep/internal/testbed/known"
	. "github.com/twinstep/twinstep/internal/testbed/ledgertest"
	ledgerpb "github.com/twinstep/twinstep/proto/twinstep/ledger"
	pb "github.com/twinstep/twinstep/proto/twinstep/v1"
)

// exposeAsChecker has a colluder's check of north refuted. It puts off its verdict, so it may still work.
func (m *mill) exposeAsChecker(w *ledger.Worker) {
	job := m.commit(m.blind(m.north))
	witness, liar := ledger.Held{Attempt: job.Attempts[0], Job: job}, m.give(job, w)
	m.commit(job)
	m.do(&ledgerpb.Bypass{Attempt: liar.Id, Serial: liar.Serial})
	if m.Do(m.Answer(witness)); !liar.Exposed || liar.Verdict != 0 || !m.MayWork(w) {
		m.t.Fatal(Describe(job))
	}
}

func TestAResultIsRecalledIfItsCheckerIsExposedAndHasNoVerdictYet(t *testing.T) {
	m := newMill(t, 1)
	eve, mal := m.join("eve", "e", colluder), m.join("mal", "m", colluder)
	m.exposeAsChecker(eve)
	won := m.finish(m.begin(mal), eve)
	if !ledger.Agreed(won) || m.allClear() || !m.again(1, m.south).Alarm {
		t.Error(Describe(m.job(1)))
	}
}

func TestAnExposedWorkerEndsNoRecallBeforeItsVerdict(t *testing.T) {
	m := newMill(t, 1)
	eve, mal := m.join("eve", "e", colluder), m.join("mal", "m", colluder)
	m.finish(m.begin(m.join("bob", "b", colluder)), mal)
	m.exposeAsChecker(mal)
	m.exposeAsChecker(eve)
	if m.again(1, eve); len(m.job(1).Attempts) != 3 || m.allClear() {
		t.Error(Describe(m.job(1)))
	}
}

// signedRun has a worker run the first job, and sign its root as a real one does.
func (m *mill) signedRun(w *ledger.Worker) *ledgerpb.Job {
	m.Do(m.Grant(monday, w.Id))
	job := m.Job(monday)
	c := m.Run(ledger.Held{Attempt: job.Attempts[len(job.Attempts)-1], Job: job})
	c.GetCommit().Key = w.Key
	m.Do(c)
	return m.finish(job)
}

func TestOneMachineIsNotBothVouchersOfAJob(t *testing.T) {
	m := newMill(t, 1)
	pool := m.join(ledger.Referee, "pool", truthful)
	m.signedRun(m.join("east", "lent", colluder)) // its key is its name, and its fault repeats
	job := m.signedRun(m.join("west", "lent", colluder))
	if job.Result != nil || !m.Needs(job).Replay {
		t.Fatal(Describe(job))
	}
	if m.finish(job, pool); ledger.Agreed(job) && len(ledger.Vouchers(job)) > 1 {
		t.Error(Describe(job))
	}
}

func TestAVoucherEndsNoRecallUnderAnotherOwner(t *testing.T) {
	m := newMill(t, 1)
	mal := m.join("mal", "m", colluder)
	m.signedRun(m.join("east", "lent", colluder))
	m.signedRun(mal)
	m.exposeAsChecker(mal)
	if job := m.signedRun(m.join("west", "lent", colluder)); len(job.Attempts) != 3 || m.allClear() {
		t.Fatal(Describe(job))
	}
	if !m.again(1, m.south).Alarm {
		t.Error(Describe(m.job(1)))
	}
}

func TestAWorkerWhoseCheckEndedWithALostInputHasItsResultsAudited(t *testing.T) {
	for _, lostFirst := range []bool{false, true} {
		c := chain{yard: unaudited(t)}
		north, south := c.join("north", "n", truthful), c.join("south", "s", truthful)
		second := Spec(Lasting, 2, 400)
		second.Files = []*pb.Mount{{Pack: blobNamed("forcing")}}
		c.do(Stage("mon", &pb.BatchOptions{}, Spec(Lasting, 1, 400), second))
		c.Do(c.Grant(monday, north.Id))
		c.finish(c.commit(c.Job(monday)), south)
		id := ledger.JobID{Batch: 1, Index: 1}
		c.Do(c.Grant(id, north.Id))
		c.Draw(c.commit(c.Job(id)), "south")
		c.setLost("forcing", lostFirst)
		c.do(&ledgerpb.CancelJob{Batch: 1, Index: 1})
		c.setLost("forcing", true)
		r := report.Gather(c.Store, ledger.ReadBatch(c.Store, "mon"))
		r.Batch = &pb.Batch{Name: "mon", Jobs: 2, Accepted: 1, Unresolved: 1}
		if s := report.Explain(r); c.Job(id) != nil || s.Answer != report.CheckFirst {
			t.Errorf("got %v", s)
		}
	}
}

func TestKnownBugARecallThatWasGivenUpOpensWhenAWorkerIsTrusted(t *testing.T) {
	known.Failing(t, "leads6-5")
	p := newPlot(t, Lasting)
	p.catchBonnie()
	p.Do(p.Grant(monday, p.north.Id))
	p.do(&ledgerpb.Revoke{Attempt: p.Horizon() - 1})
	p.again(1, p.join("buck", "third", colluder))
	p.do(&ledgerpb.GiveUp{Batch: 1, After: uint32(len(p.job(1).Attempts))})
	if p.measure(p.join("lab", "new", truthful), pb.Action_ACTION_TRUST); !ledger.Recalled(p.job(1)) {
		t.Error(Describe(p.job(1)))
	}
}
