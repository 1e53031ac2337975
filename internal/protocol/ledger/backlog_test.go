package ledger_test

import (
	"slices"
	"testing"
	"time"

	"github.com/twinstep/twinstep/internal/coordinator/report"
	"github.com/twinstep/twinstep/internal/protocol/ledger"
	"github.com/twinstep/twinstep/internal/protocol/schedule"
	. "github.com/twinstep/twinstep/internal/testbed/ledgertest"
	ledgerpb "github.com/twinstep/twinstep/proto/twinstep/ledger"
	pb "github.com/twinstep/twinstep/proto/twinstep/v1"
)

// buryALie has eve win a gamble in batch 2, do more honest work than one entry recalls, and be convicted.
func buryALie(t *testing.T) (m *mill, eve *ledger.Worker) {
	const honest = 4100
	m = newMill(t, honest+1)
	eve = m.join("eve", "e", truthful)
	m.Cast(m.Horizon(), colluder)
	if won := m.finish(m.commit(m.blind(eve)), m.join("mal", "m", colluder)); !ledger.Agreed(won) {
		t.Fatal(Describe(won))
	}
	m.work(eve, honest)
	m.Cast(m.Horizon(), colluder)
	m.work(eve, 1)
	m.want(eve, "convicted")
	return m, eve
}

func (m *mill) holds(batch uint32, hold report.Hold) uint32 {
	return report.NewRecalls(m.Store).In(ledger.ReadBatchByID(m.Store, batch)).Count(hold)
}

// leaderRecallsMore logs what a new leader would do about the backlog.
func (m *mill) leaderRecallsMore() {
	leader := schedule.New(m.Ledger, schedule.Timeouts{}, [32]byte{})
	for range time.Second / schedule.MaxTick {
		m.Do(slices.DeleteFunc(leader.Plan(m.Store, schedule.MaxTick, m.NowMs), func(c *ledgerpb.Command) bool { return c.GetRecallMore() == nil })...)
	}
}

func TestAConvictionRecallsALieBehindAnyNumberOfHonestResults(t *testing.T) {
	t.Parallel()
	m, _ := buryALie(t)
	if m.leaderRecallsMore(); m.Batch(1).OpenRecalls != 4096 || m.holds(2, report.Open) == 0 {
		t.Fatalf("%d recalls are open, and the batch with the lie has %d", m.Batch(1).OpenRecalls, m.holds(2, report.Open))
	}
	later := m.finish(m.commit(m.blind(m.north)), m.south)
	if m.holds(later.Batch, report.Open) > 0 {
		t.Error("a later batch waits for the backlog")
	}
	m.finish(m.Job(ledger.JobID{Batch: 1, Index: 4000}), m.south)
	m.Ledger = ledger.Load(m.Store)
	if m.leaderRecallsMore(); !ledger.Recalled(m.job(2)) || !m.again(2, m.south).Alarm {
		t.Error(Describe(m.job(2)))
	}
}

func TestABacklogBehindBlockedRecallsIsBlockedUntilItsWorkerIsReinstated(t *testing.T) {
	t.Parallel()
	m, eve := buryALie(t)
	for _, owner := range []string{"south", "mal"} {
		m.do(&ledgerpb.SetOwner{Name: owner, Suspended: new(true)})
	}
	if m.leaderRecallsMore(); m.holds(2, report.Open) != 0 || m.holds(2, report.Blocked) != 1 {
		t.Errorf("it has %d open recalls, and %d blocked ones", m.holds(2, report.Open), m.holds(2, report.Blocked))
	}
	if m.measure(eve, pb.Action_ACTION_REINSTATE); m.holds(2, report.Open)+m.holds(2, report.Blocked) != 0 {
		t.Error("the batch is still held")
	}
}

func TestAConvictionInARecallRecallsItsWorkersResults(t *testing.T) {
	m := newMill(t, 3)
	eve := m.join("eve", "e", colluder)
	won := ledger.IDOf(m.finish(m.begin(eve), m.join("mal", "m", colluder)))
	m.finish(m.work(m.join("cloud", "bad", colluder), 1), m.south)
	recalled := m.work(m.join("cloud", "good", truthful), 1)
	m.finish(m.finish(recalled, eve), m.south)
	if m.want(eve, "convicted"); m.holds(1, report.Open) == 0 {
		t.Error("the batch does not wait for the recall")
	}
	if m.leaderRecallsMore(); !ledger.Recalled(ledger.ReadJob(m.Store, won)) {
		t.Fatal(Describe(ledger.ReadJob(m.Store, won)))
	}

	// Its party gets no third turn at that while others can make the run.
	m.join("east", "e", truthful)
	second := m.join("eve", "second", colluder)
	m.join("eve", "spare", colluder)
	m.do(&ledgerpb.SetOwner{Name: "eve", Slots: new(uint32(1))})
	doubted := func() *ledgerpb.Job { return m.finish(m.commit(m.blind(m.WorkerNamed("cloud", "good"))), m.north) }
	m.finish(m.finish(doubted(), second), m.south)
	job := doubted()
	list, ok := m.Shortlist(job, nil, m.Ranks([]string{"eve", "south", "east", "mal"}))
	if !ok || m.PartyOf("eve").Weight() == 0 || m.Parties()[list.Pick(0)].Name == "eve" {
		t.Error("it still ranks first for", Describe(job))
	}
}

func TestOtherWorkHoldsUpABacklogOnlyForAnHour(t *testing.T) {
	m := newMill(t, 4)
	eve := m.join("eve", "e", colluder)
	won := ledger.IDOf(m.finish(m.begin(eve), m.join("mal", "m", colluder)))
	m.expose("cloud", Lie)
	good := m.join("cloud", "good", truthful)
	m.work(good, 1)
	m.finish(m.finish(m.work(good, 1), eve), m.south)
	for _, want := range []bool{false, true} {
		if m.leaderRecallsMore(); ledger.Recalled(ledger.ReadJob(m.Store, won)) != want {
			t.Error(want, Describe(ledger.ReadJob(m.Store, won)))
		}
		m.pass(time.Hour)
	}
}
