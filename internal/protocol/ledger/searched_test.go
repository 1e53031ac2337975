package ledger_test

import (
	"testing"
	"time"

	"github.com/twinstep/twinstep/internal/coordinator/report"
	"github.com/twinstep/twinstep/internal/protocol/game"
	"github.com/twinstep/twinstep/internal/protocol/ledger"
	. "github.com/twinstep/twinstep/internal/testbed/ledgertest"
	ledgerpb "github.com/twinstep/twinstep/proto/twinstep/ledger"
	pb "github.com/twinstep/twinstep/proto/twinstep/v1"
)

// lieOnNewMachines has Bonnie and Clyde get an executable's job wrong on machines of this name, and returns its batch.
func (y *yard) lieOnNewMachines(name string) uint32 {
	b, c := y.join("bonnie", "b"+name, colluder), y.join("clyde", "c"+name, colluder)
	job := y.finish(y.open(nil, AsExecutable(Spec(Lasting, uint16(y.jobs), 400), 400, 400)), b, c)
	if !game.Agreed(job) || game.Recalled(job) {
		y.t.Fatal(Describe(job))
	}
	return job.Batch
}

func TestAnOwnerThatTheOperatorHasSuspendedIsStillSearchedWhenItsResultIsRefuted(t *testing.T) {
	y := newYard(t)
	pool := y.join(game.Referee, "pool", truthful)
	suspendBoth := func(suspended bool) {
		for _, name := range []string{"bonnie", "clyde"} {
			y.do(&ledgerpb.SetOwner{Name: name, Suspended: &suspended})
		}
	}
	y.again(y.audit(y.lieOnNewMachines("first")), pool)
	suspendBoth(false)
	second, third := y.lieOnNewMachines("second"), y.lieOnNewMachines("third")
	suspendBoth(true)
	if y.again(y.audit(second), pool); !game.Recalled(y.job(third)) || !y.again(third, pool).Alarm {
		t.Error(Describe(y.job(third)))
	}
}

func TestAnOlderWrongResultOfASuspendedOwnerHasItsOwnDaySearched(t *testing.T) {
	y := newYard(t)
	pool := y.join(game.Referee, "pool", truthful)
	first, second := y.lieOnNewMachines("first"), y.lieOnNewMachines("second")
	y.pass(72 * time.Hour)
	if y.again(y.audit(y.lieOnNewMachines("third")), pool); game.Recalled(y.job(second)) {
		t.Fatal("the first search has reached it")
	}
	if y.again(y.audit(first), pool); !game.Recalled(y.job(second)) || !y.again(second, pool).Alarm {
		t.Error(Describe(y.job(second)))
	}
}

func TestASilentLiarsResultsUnderAnEarlierNameAreRecalled(t *testing.T) {
	m := newMill(t, 3)
	mal := m.join("mal", "m", colluder)
	won := ledger.IDOf(m.finish(m.begin(mal), m.join("eve", "e", colluder)))
	m.Seat("mal", "later", colluder)
	later := m.enrol("mal", "later", string(mal.Key), mal.Token)
	lost := m.begin(later)
	m.Do(m.Run(m.give(lost, m.north)))
	m.do(&ledgerpb.Silence{Attempt: lost.Attempts[0].Id, Serial: lost.Attempts[0].Serial})
	if m.finish(lost); lost.Attempts[0].Refuted == nil || later.Faults > 0 || m.allClear() {
		t.Fatal(Describe(lost))
	}
	m.pass(time.Hour)
	if m.leaderRecallsMore(); !game.Recalled(ledger.ReadJob(m.Store, won)) {
		t.Error(Describe(ledger.ReadJob(m.Store, won)))
	}
}

func TestAColludersResultsUnderAnEarlierNameAreRecalled(t *testing.T) {
	y := newYard(t)
	first := y.lieOnNewMachines("first")
	y.pass(72 * time.Hour) // so that the search of its party does not reach it
	was := y.WorkerNamed("bonnie", "bfirst")
	y.Seat("bonnie", "later", colluder)
	job := y.open(nil, AsExecutable(Spec(Lasting, 9, 400), 400, 400))
	y.finish(job, y.enrol("bonnie", "later", string(was.Key), was.Token), y.join("clyde", "other", colluder))
	y.again(y.audit(job.Batch), y.join(game.Referee, "pool", truthful))
	if y.do(&ledgerpb.RecallMore{}); !game.Recalled(y.job(first)) {
		t.Error(Describe(y.job(first)))
	}
}

func TestAReplayCountsForAnAuditThoughAnotherHolderOfItsRootGaveTheOutput(t *testing.T) {
	p := newPlot(t, Forgetful)
	p.catchBonnie()
	job := p.again(1, p.north, p.pool)
	if job.Recall != pb.Recall_RECALL_REFUTED || game.RepeatedOutput(job.Attempts[len(job.Attempts)-1]) || !report.Replayed(p.Store, job) {
		t.Error(Describe(job))
	}
}

func TestALiarsEarlierNameIsRecalledThoughEitherNameHasANewKey(t *testing.T) {
	for _, wiped := range []string{"m", "later"} {
		m := newMill(t, 3)
		mal := m.join("mal", "m", colluder)
		won := ledger.IDOf(m.finish(m.begin(mal), m.join("eve", "e", colluder)))
		m.Seat("mal", "later", colluder)
		lost := m.begin(m.enrol("mal", "later", string(mal.Key), mal.Token))
		m.enrol("mal", wiped, "a new key", mal.Token)
		m.finish(lost, m.north)
		m.pass(time.Hour)
		if m.leaderRecallsMore(); !game.Recalled(ledger.ReadJob(m.Store, won)) {
			t.Error(wiped, Describe(lost), Describe(ledger.ReadJob(m.Store, won)))
		}
	}
}
