package ledger_test

import (
	"slices"
	"testing"
	"time"

	"github.com/twinstep/twinstep/internal/coordinator/report"
	"github.com/twinstep/twinstep/internal/protocol/game"
	"github.com/twinstep/twinstep/internal/protocol/ledger"
	"github.com/twinstep/twinstep/internal/protocol/schedule"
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
	if !game.Agreed(won) || m.allClear() || !m.again(1, m.south).Alarm {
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
	pool := m.join(game.Referee, "pool", truthful)
	m.signedRun(m.join("east", "lent", colluder)) // its key is its name, and its fault repeats
	job := m.signedRun(m.join("west", "lent", colluder))
	if job.Result != nil || !m.Needs(job).Replay {
		t.Fatal(Describe(job))
	}
	if m.finish(job, pool); game.Agreed(job) && len(game.TakersOfResult(job)) > 1 {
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

func TestARecallThatWasGivenUpOpensWhenAWorkerIsTrusted(t *testing.T) {
	p := newPlot(t, Lasting)
	p.catchBonnie()
	p.Do(p.Grant(monday, p.north.Id))
	p.do(TimeOut(p.Horizon() - 1))
	p.again(1, p.join("buck", "third", colluder))
	p.do(&ledgerpb.GiveUp{Batch: 1, After: uint32(len(p.job(1).Attempts))})
	if p.measure(p.join("lab", "new", truthful), pb.Action_ACTION_TRUST); !game.Recalled(p.job(1)) {
		t.Error(Describe(p.job(1)))
	}
}

// lead has a leader plan for some time, while these workers are online and do all that they are asked.
func (y *yard) lead(leader *schedule.Scheduler, d time.Duration, online ...*ledger.Worker) {
	y.Applied = func(_ ledger.Entry, changes ledger.Changes) { leader.Notice(changes) }
	var heartbeats []*ledgerpb.Heartbeat
	for _, w := range online {
		heartbeats = append(heartbeats, &ledgerpb.Heartbeat{Worker: w.Id, Capacity: y.capacity})
	}
	for range d / schedule.MaxTick {
		leader.Hear(1, heartbeats)
		if plan := leader.Plan(y.Store, schedule.MaxTick, y.NowMs); len(plan) > 0 {
			y.Do(plan...)
		}
		for _, w := range online {
			if queue := w.Queue(); len(queue) > 0 {
				y.Do(y.Run(queue[0]))
			} else if i := slices.IndexFunc(w.Held, func(h ledger.Held) bool { return game.Awaited(h.Attempt) }); i >= 0 {
				y.Do(y.Answer(w.Held[i]))
			}
		}
	}
}

func TestARecallThatWasGivenUpEndsWhenATrustedWorkerComesBack(t *testing.T) {
	p := newPlot(t, Lasting)
	p.catchBonnie()
	p.Do(p.Grant(monday, p.north.Id))
	p.do(TimeOut(p.Horizon() - 1))
	p.again(1, p.join("buck", "third", colluder))
	p.do(&ledgerpb.GiveUp{Batch: 1, After: uint32(len(p.job(1).Attempts))})
	p.Ledger = ledger.Load(p.Store)
	leader := schedule.New(p.Ledger, schedule.DefaultTimeouts, [32]byte{})
	if p.lead(leader, 2*time.Minute); p.job(1).Recall != pb.Recall_RECALL_BLOCKED {
		t.Fatal(Describe(p.job(1)))
	}
	if p.lead(leader, 2*time.Minute, p.Worker(p.pool.Id)); !p.job(1).Alarm {
		t.Error(Describe(p.job(1)))
	}
}
