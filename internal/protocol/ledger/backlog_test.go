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
	"github.com/twinstep/twinstep/internal/testbed/long"
	ledgerpb "github.com/twinstep/twinstep/proto/twinstep/ledger"
	pb "github.com/twinstep/twinstep/proto/twinstep/v1"
)

// buryALie has eve win a gamble in batch 2, do more honest work than one entry recalls, and be convicted.
func buryALie(t *testing.T) (m *mill, eve *ledger.Worker) {
	const honest = 4100
	m = newMill(t, honest+1)
	eve = m.join("eve", "e", truthful)
	m.Cast(m.Horizon(), colluder)
	if won := m.finish(m.commit(m.blind(eve)), m.join("mal", "m", colluder)); !game.Agreed(won) {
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
	long.Test(t)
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
	if m.leaderRecallsMore(); !game.Recalled(m.job(2)) || !m.again(2, m.south).Alarm {
		t.Error(Describe(m.job(2)))
	}
}

func TestABacklogBehindBlockedRecallsIsBlockedUntilTheyCanBeRun(t *testing.T) {
	long.Test(t)
	t.Parallel()
	m, eve := buryALie(t)
	for _, owner := range []string{"south", "mal"} {
		m.do(&ledgerpb.SetOwner{Name: owner, Suspended: new(true)})
	}
	if m.leaderRecallsMore(); m.holds(2, report.Open) != 0 || m.holds(2, report.Blocked) != 1 {
		t.Errorf("it has %d open recalls, and %d blocked ones", m.holds(2, report.Open), m.holds(2, report.Blocked))
	}
	if m.measure(eve, pb.Action_ACTION_REINSTATE); m.holds(2, report.Blocked) != 1 {
		t.Error("the lie passes for usable")
	}
	m.do(&ledgerpb.SetOwner{Name: "south", Suspended: new(false)})
	if m.holds(2, report.Open) != 1 || m.holds(2, report.Blocked) != 0 {
		t.Error("the batch is still blocked")
	}
}

func TestAReinstatedConvictsResultsAreStillRecalled(t *testing.T) {
	m := newMill(t, 3)
	eve := m.join("eve", "e", colluder)
	won := ledger.IDOf(m.finish(m.begin(eve), m.join("mal", "m", colluder)))
	m.finish(m.work(m.join("cloud", "bad", colluder), 1), m.south)
	m.finish(m.finish(m.work(m.join("cloud", "good", truthful), 1), eve), m.south)
	m.want(eve, "convicted")
	eve.Drifts = 1 // so that it could be let off as a drifter
	for _, action := range []pb.Action{pb.Action_ACTION_REINSTATE, pb.Action_ACTION_QUARANTINE, pb.Action_ACTION_REINSTATE} {
		if m.measure(eve, action); report.NewRecalls(m.Store).In(ledger.ReadBatchByID(m.Store, won.Batch)).Of(ledger.ReadJob(m.Store, won)) != report.Open {
			t.Fatal("its lie passes for usable after", action)
		}
	}
	m.leaderRecallsMore()
	if job := m.finish(m.Job(won), m.south); !job.Alarm {
		t.Error(Describe(job))
	}
}

func TestAReinstatedConvictsEarlierWordEndsNoRecall(t *testing.T) {
	long.Test(t)
	t.Parallel()
	const honest = 4100
	m := newMill(t, honest+1)
	eve, mal := m.join("eve", "e", truthful), m.join("mal", "m", colluder)
	won := m.finish(m.commit(m.blind(mal)), m.join("cyd", "c", colluder))
	m.finish(m.finish(m.commit(m.blind(mal)), m.north), m.south)
	m.Cast(m.Horizon(), colluder)
	if m.again(won.Batch, eve).Recall != pb.Recall_RECALL_CONFIRMED {
		t.Fatal(Describe(m.job(won.Batch)))
	}
	m.work(eve, honest)
	m.Cast(m.Horizon(), colluder)
	m.work(eve, 1)
	m.measure(eve, pb.Action_ACTION_REINSTATE)
	m.finish(m.Job(ledger.JobID{Batch: 1, Index: 4000}), m.south)
	if m.leaderRecallsMore(); !game.Recalled(m.job(won.Batch)) {
		t.Error(Describe(m.job(won.Batch)))
	}
}

// Downloads and receipts go by the hold on each job, and not by the batch's counts.
func TestAResultInABacklogIsNotFinal(t *testing.T) {
	m := newMill(t, 3)
	eve := m.join("eve", "e", colluder)
	won := ledger.IDOf(m.finish(m.begin(eve), m.join("mal", "m", colluder)))
	others := ledger.IDOf(m.finish(m.work(m.join("cloud", "bad", colluder), 1), m.south))
	m.finish(m.finish(m.work(m.join("cloud", "good", truthful), 1), eve), m.south)
	m.want(eve, "convicted")
	holdOn := func(id ledger.JobID) report.Hold {
		return report.NewRecalls(m.Store).In(ledger.ReadBatchByID(m.Store, id.Batch)).Of(ledger.ReadJob(m.Store, id))
	}
	if game.Recalled(ledger.ReadJob(m.Store, won)) {
		t.Fatal("the lie is in no backlog")
	}
	if holdOn(won) != report.Open || holdOn(others) != report.Free {
		t.Errorf("the lie has the hold %d, and a result of other workers %d", holdOn(won), holdOn(others))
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
	if m.leaderRecallsMore(); !game.Recalled(ledger.ReadJob(m.Store, won)) {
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
		if m.leaderRecallsMore(); game.Recalled(ledger.ReadJob(m.Store, won)) != want {
			t.Error(want, Describe(ledger.ReadJob(m.Store, won)))
		}
		m.pass(time.Hour)
	}
}

func TestNoBatchIsWholeWhileItsRefutedVoucherIsAway(t *testing.T) {
	const honest = 300
	m := newMill(t, honest)
	eve := m.join("eve", "e", truthful)
	m.Cast(m.Horizon(), colluder)
	won := m.finish(m.commit(m.blind(eve)), m.join("mal", "m", colluder))
	m.work(eve, honest)
	m.Cast(m.Horizon(), colluder)
	lost := m.commit(m.blind(eve))
	liar, witness := lost.Attempts[0], m.give(lost, m.north)
	m.commit(lost)
	m.do(&ledgerpb.Bypass{Attempt: liar.Id, Serial: liar.Serial})
	if m.Do(m.Answer(witness)); !liar.Exposed || m.holds(won.Batch, report.Open) == 0 {
		t.Error("nothing holds back its older lie, after", Describe(lost))
	}
	third := m.give(lost, m.join(game.Referee, "pool", truthful))
	m.Do(m.Run(third))
	m.Do(m.Answer(third))
	if !game.Agreed(lost) || !game.Awaited(liar) || !game.Recalled(m.job(won.Batch)) {
		t.Error(Describe(lost), Describe(m.job(won.Batch)))
	}
}

func TestAWorkerThatItsProgramHasFramedHoldsUpNoOldBatchAfterwards(t *testing.T) {
	m, _, pool, job := frame(t)
	m.leaderRecallsMore()
	held := m.holds(1, report.Open)
	for _, w := range []*ledger.Worker{m.south, pool} {
		m.Do(m.Grant(ledger.IDOf(job), w.Id))
		m.do(BlameProgram(m.Horizon() - 1))
	}
	if held != 1 || m.holds(1, report.Open) != 0 {
		t.Errorf("it had %d open recalls, and now has %d", held, m.holds(1, report.Open))
	}
}

func TestBlockedRecallsOpenWhenTheirVouchersAreFoundToHaveHeldAWrongResult(t *testing.T) {
	y := newYard(t)
	a, b, pool := y.join("bonnie", "b", colluder), y.join("clyde", "c", colluder), y.join(game.Referee, "pool", truthful)
	y.play(Lasting, a, b)
	y.play(Lasting, a, b)
	y.Cast(y.Horizon(), Player{Kind: Mute, Step: 200})
	y.Cast(y.Horizon()+1, truthful)
	y.play(Lasting, a, b, pool)
	if y.do(&ledgerpb.GiveUp{Batch: 2, After: 2}); y.job(2).Recall != pb.Recall_RECALL_BLOCKED { // as when no trusted worker is online
		t.Fatal(Describe(y.job(2)))
	}
	if !y.again(y.audit(1), pool).Alarm || !game.Recalled(y.job(2)) || !y.again(2, pool).Alarm {
		t.Error(Describe(y.job(1)), Describe(y.job(2)))
	}
}

func TestAConvictionReachesTheNamesThatItsKeyHadBefore(t *testing.T) {
	m := newMill(t, 2)
	day := m.join("eve", "day", truthful)
	m.work(day, 1)
	night := m.join("eve", "night", truthful)
	m.enrol("eve", "night", "day", night.Token)
	m.do(&ledgerpb.Tested{Worker: night.Id, Program: []byte("toy"), Passed: true})
	m.Cast(m.Horizon(), Player{Kind: Flip, Step: 200})
	m.finish(m.work(night, 1), m.south)
	m.want(night, "convicted")
	m.want(m.enrol("eve", "day", "day", day.Token), "quarantined")
	if m.leaderRecallsMore(); m.Batch(1).GetOpenRecalls() != 1 || m.PartyOf("eve").Weight() != 0 {
		t.Errorf("its owner has the weight %d, and its earlier result is %s", m.PartyOf("eve").Weight(), Describe(m.job(1)))
	}
}

func TestAnAuditEndsIfItsJobInheritsAnAlarmAndIsWrongItself(t *testing.T) {
	p := newPlot(t, Lasting)
	p.jobs++
	spec := Spec(Lasting, 99, 400)
	stage := Stage("tue", nil, spec)
	stage.Jobs[0].Copied = []*pb.Mount{{OutputOf: "batch1/batch10"}}
	p.do(stage)
	id := ledger.JobID{Batch: p.jobs}
	p.Do(p.Grant(id, 0))
	p.finish(p.Job(id), p.join("ada", "a", colluder), p.join("cyd", "c", colluder))
	p.audit(id.Batch)
	if p.again(p.audit(1), p.pool); !p.job(id.Batch).Alarm || !game.Recalled(p.job(id.Batch)) {
		t.Fatal(Describe(p.job(id.Batch)))
	}
	if job := p.again(id.Batch, p.pool); job.Recall != pb.Recall_RECALL_REFUTED {
		t.Error(Describe(job))
	}
}

func TestALargeAuditHoldsUpNoBacklog(t *testing.T) {
	long.Test(t)
	t.Parallel()
	const audited = 4096
	m := newMill(t, audited+3)
	m.work(m.south, audited)
	audit := &ledgerpb.Audit{Batch: 1}
	for index := range uint32(audited) {
		audit.Jobs = append(audit.Jobs, index)
	}
	m.do(audit)
	eve := m.join("eve", "e", colluder)
	won := ledger.IDOf(m.finish(m.begin(eve), m.join("mal", "m", colluder)))
	m.finish(m.work(m.join("cloud", "bad", colluder), 1), m.south)
	m.finish(m.finish(m.work(m.join("cloud", "good", truthful), 1), eve), m.south) // it is convicted in a recall
	m.pass(time.Hour)
	if m.leaderRecallsMore(); m.Batch(1).OpenRecalls < audited || !game.Recalled(ledger.ReadJob(m.Store, won)) {
		t.Error(m.Batch(1).OpenRecalls, Describe(ledger.ReadJob(m.Store, won)))
	}
}

func TestAPausedBatchHoldsUpNoBacklog(t *testing.T) {
	m := newMill(t, 4)
	eve := m.join("eve", "e", colluder)
	won := ledger.IDOf(m.finish(m.begin(eve), m.join("mal", "m", colluder)))
	m.finish(m.work(m.join("cloud", "bad", colluder), 1), m.south)
	m.finish(m.finish(m.work(m.join("cloud", "good", truthful), 1), eve), m.south)
	for _, want := range []bool{false, true} {
		if m.leaderRecallsMore(); game.Recalled(ledger.ReadJob(m.Store, won)) != want {
			t.Error(want, Describe(ledger.ReadJob(m.Store, won)))
		}
		m.do(&ledgerpb.Pause{Batch: 1, Reason: "ada asked for it"})
	}
}

func TestAConvictionReachesAKeyUnderItsEarlierOwnerButNotThatOwnersWeight(t *testing.T) {
	y := newYard(t)
	lent := y.join("north", "machine", truthful) // its key is its name
	y.convict("south", "machine")
	if y.want(lent, "quarantined"); y.PartyOf("north").Weight() == 0 {
		t.Error("its earlier owner has lost its weight")
	}
}
