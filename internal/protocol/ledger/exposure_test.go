package ledger_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/twinstep/twinstep/internal/protocol/game"
	"github.com/twinstep/twinstep/internal/protocol/ledger"
	. "github.com/twinstep/twinstep/internal/testbed/ledgertest"
	"github.com/twinstep/twinstep/internal/testbed/long"
	ledgerpb "github.com/twinstep/twinstep/proto/twinstep/ledger"
	pb "github.com/twinstep/twinstep/proto/twinstep/v1"
)

// A mill has one long batch, whose jobs one owner's workers share with north's.
type mill struct {
	*yard
	north, south *ledger.Worker
	next         uint32
}

func newMill(t *testing.T, jobs int) *mill {
	m := &mill{yard: newYard(t)}
	m.north, m.south = m.join("north", "n", truthful), m.join("south", "s", truthful)
	stage := Stage("night", &pb.BatchOptions{})
	for i := range jobs {
		stage.Jobs = append(stage.Jobs, &ledgerpb.StagedJob{Name: fmt.Sprint(i), Spec: Spec(Lasting, uint16(i), 400)})
	}
	stage.Batch.Jobs = uint32(jobs)
	m.do(stage)
	return m
}

// work has w and north run so many jobs, one after another.
func (m *mill) work(w *ledger.Worker, jobs int) (last *ledgerpb.Job) {
	for range jobs {
		last = m.finish(m.begin(w), m.north)
	}
	return last
}

// check has w confirm so many jobs that north started.
func (m *mill) check(w *ledger.Worker, jobs int) (last *ledgerpb.Job) {
	for range jobs {
		last = m.finish(m.begin(m.north), w)
	}
	return last
}

// begin has w commit the first root of the next job.
func (m *mill) begin(w *ledger.Worker) *ledgerpb.Job {
	id := ledger.JobID{Batch: 1, Index: m.next}
	m.next++
	m.NowMs++
	m.Do(m.Grant(id, w.Id))
	return m.commit(m.Job(id))
}

// expose has a new worker of the owner lose a gamble.
func (m *mill) expose(owner, kind string) {
	m.work(m.join(owner, fmt.Sprint("liar", m.next), Player{Kind: kind, Step: 200}), 1)
}

func (m *mill) wantRecalls(want uint32, why string) {
	m.t.Helper()
	if got := m.Batch(1).Recalls; got != want {
		m.t.Fatalf("%s, there have been %d recalls and not %d", why, got, want)
	}
}

// flaky has a new worker do three jobs well, and flip a bit in the fourth. work
// starts so many runs of a job before the worker's.
func (m *mill) flaky(owner string, work func(*ledger.Worker, int) *ledgerpb.Job, runsBefore uint64) {
	w := m.join(owner, "flaky", truthful)
	work(w, 3)
	m.Cast(m.Horizon()+runsBefore, Player{Kind: Flip, Step: 200})
	if work(w, 1); w.Faults == 0 {
		m.t.Fatal("it was not convicted")
	}
}

func TestAnExposureRecallsItsWorkersResultsAndNotItsPartysEarlierOnes(t *testing.T) {
	m := newMill(t, 60)
	m.work(m.join("cloud", "good", truthful), 20)
	m.flaky("cloud", m.work, 0)
	m.wantRecalls(3, "for one flaky machine")
}

func TestAnExposureWithNoVerdictYetRecallsOnlyAWorkersLatestResults(t *testing.T) {
	m := newMill(t, 301)
	w := m.join("cloud", "c", truthful)
	m.work(w, 300)
	m.Cast(m.Horizon(), Player{Kind: Mute, Step: 200})
	job := m.commit(m.blind(w))
	m.Do(m.Grant(ledger.IDOf(job), m.north.Id))
	m.commit(job)
	m.excuse(job.Attempts[0])
	m.Do(m.Answer(ledger.Held{Attempt: job.Attempts[1], Job: job})) // as the witness
	m.wantRecalls(256, "before its trace has gone")
}

func TestAnExposureRecallsAWorkersResultsHoweverOldButOnlySoManyAtOnce(t *testing.T) {
	long.Test(t)
	for _, c := range []struct {
		kind              string
		old, recent, want int
	}{{Drift, 0, 300, 300}, {Drift, 3, 2, 5}, {Lie, 3, 2, 5}, {Lie, 0, 4100, 4096}} {
		m := newMill(t, c.old+c.recent+1)
		w := m.join("cloud", "c", truthful)
		m.work(w, c.old)
		m.pass(24 * time.Hour)
		m.work(w, c.recent)
		m.Cast(m.Horizon(), Player{Kind: c.kind, Step: 200})
		m.work(w, 1)
		m.wantRecalls(uint32(c.want), fmt.Sprint("with ", c))
	}
}

func TestAWrongCheckIsNoGamble(t *testing.T) {
	m := newMill(t, 60)
	if m.flaky("cloud", m.check, 1); m.PartyOf("cloud").InDoubt() {
		t.Error("its party is in doubt")
	}
}

func TestOnlyTheResultsThatAPartyInDoubtStartsAreRecalled(t *testing.T) {
	long.Test(t)
	m := newMill(t, 2510)
	good := m.join("cloud", "good", truthful)
	m.expose("cloud", Flip)
	m.work(good, 3)
	m.check(good, 2496)
	m.wantRecalls(3, "while it is in doubt")
	heldBack := m.begin(good)
	m.work(good, 1)
	m.work(good, 2)
	m.wantRecalls(4, "once it has worked off its doubt")
	m.finish(heldBack, m.north)
	m.wantRecalls(5, "for a job that it began in doubt")
}

func TestDoubtReachesBackToTheStartOfTheGambleThatWasLost(t *testing.T) {
	m := newMill(t, 20)
	good, accomplice := m.join("cloud", "good", truthful), m.join("east", "e", colluder)
	m.work(good, 2)
	var lost, won []*ledgerpb.Job
	for i := range 2 { // each gamble under a name of its own
		lost = append(lost, m.begin(m.join("cloud", fmt.Sprint("loser", i), colluder)))
		won = append(won, m.finish(m.begin(m.join("cloud", fmt.Sprint("winner", i), colluder)), accomplice))
		m.check(good, 2)
	}
	m.finish(lost[1], m.north)
	m.wantRecalls(1, "after the later gamble was lost")
	m.finish(lost[0], m.north)
	if m.wantRecalls(2, "after the earlier one was"); !game.Recalled(m.Job(ledger.IDOf(won[0]))) {
		t.Error(Describe(won[0]))
	}
}

func TestAConvictionElsewhereDoesNotExcuseALostGamble(t *testing.T) {
	m := newMill(t, 10)
	w := m.join("cloud", "c", colluder)
	gamble := m.begin(w)
	m.check(w, 1)
	if m.finish(gamble, m.north); !m.PartyOf("cloud").InDoubt() {
		t.Error("its party is not in doubt")
	}
}

func TestACheckBecomesAGambleWhenTheFirstRootIsThrownAway(t *testing.T) {
	m := newMill(t, 10)
	job := m.finish(m.begin(m.join("pawn", "p", Player{Kind: Throw})), m.join("cloud", "c", colluder))
	if m.finish(job, m.north); !m.PartyOf("cloud").InDoubt() {
		t.Error(Describe(job))
	}
}

func TestPartiesThatShareAWrongRootAreBothInDoubt(t *testing.T) {
	m := newMill(t, 10)
	job := m.begin(m.join("cloud", "bad", colluder))
	m.Do(m.Grant(ledger.IDOf(job), m.join("east", "bad", colluder).Id))
	m.Do(m.Grant(ledger.IDOf(job), m.join(game.Referee, "pool", truthful).Id))
	if m.finish(m.finish(job), m.south); !m.PartyOf("cloud").InDoubt() || !m.PartyOf("east").InDoubt() || m.Owner("east").SharedWrongRoots != 1 {
		t.Error(Describe(job))
	}
}

func TestTheOperatorCanEndAnOwnersDoubt(t *testing.T) {
	m := newMill(t, 10)
	good := m.join("cloud", "good", truthful)
	m.expose("cloud", Lie)
	m.work(good, 2)
	m.do(&ledgerpb.SetOwner{Name: "cloud", Suspended: new(false)})
	m.work(good, 2)
	m.wantRecalls(2, "after the owner was resumed")
}

func TestAHostileOwnerCannotUseUpARecall(t *testing.T) {
	m := newMill(t, 10)
	m.expose("cloud", Lie)
	job := m.work(m.join("cloud", "good", truthful), 1)
	for i := 0; m.Needs(job).Runs > 0; i++ {
		m.Do(m.Grant(ledger.IDOf(job), m.join(fmt.Sprint("rogue", i), "r", truthful).Id))
		m.do(GiveBack(m.Horizon() - 1))
	}
	if !m.Needs(job).Replay || game.Recalled(m.finish(job, m.join(game.Referee, "pool", truthful))) {
		t.Fatalf("want a trusted replay to end the recall of %s", Describe(job))
	}
}

// blind returns a job of a new batch that pairs by the draw, once the workers have been granted it.
func (m *mill) blind(workers ...*ledger.Worker) *ledgerpb.Job {
	m.jobs = max(m.jobs, 1) + 1
	m.do(Stage(fmt.Sprint("blind", m.jobs), &pb.BatchOptions{}, Spec(Lasting, uint16(m.jobs), 400)))
	id := ledger.JobID{Batch: m.jobs}
	for _, w := range workers {
		m.Do(m.Grant(id, w.Id))
	}
	return m.Job(id)
}

// drawFor has w drawn to check the root of an attempt, and granted the job.
func (m *mill) drawFor(job *ledgerpb.Job, checked *ledgerpb.Attempt, w *ledger.Worker) {
	m.Apply(m.Store, ledger.Entry{NowMs: m.NowMs, Seed: FirstWins(), Proposal: &ledgerpb.Proposal{
		Commands: []*ledgerpb.Command{Command(RiggedDraw(m.Ledger, job, checked, w.Party()))},
	}})
	m.do(&ledgerpb.Grant{Batch: job.Batch, After: uint32(len(job.Attempts)), Worker: w.Id})
	if job.Attempts[len(job.Attempts)-1].Worker != w.Id {
		m.t.Fatalf("%s was not granted %s", w.Name, Describe(job))
	}
}

// An accomplice keeps its root in the job, and would let it fall if the draw were won.
func TestASecondRootGamblesOnceAPartyIsDrawnToCheckIt(t *testing.T) {
	m := newMill(t, 1)
	job := m.commit(m.blind(m.join("front", "f", truthful)))
	m.drawFor(job, job.Attempts[0], m.join("cloud", "c", colluder))
	m.commit(job)
	m.do(&ledgerpb.Silence{Attempt: job.Attempts[0].Id, Serial: job.Attempts[0].Serial})
	m.do(&ledgerpb.Silence{Attempt: job.Attempts[1].Id, Serial: job.Attempts[1].Serial})
	m.drawFor(job, job.Attempts[1], m.north)
	if m.finish(job); job.Attempts[1].Refuted == nil || !m.PartyOf("cloud").InDoubt() {
		t.Error(Describe(job))
	}
}

// A clean party takes the first attempt and lets it go late. It repeats the lie of the
// party that starts the job again, but only where an accomplice has been drawn.
func TestAPartyInDoubtCannotGambleBehindAnEarlierGrant(t *testing.T) {
	m := newMill(t, 1)
	liar := m.join("cloud", "c", colluder)
	m.expose("cloud", Lie)
	job := m.blind(m.join("front", "f", colluder))
	m.do(&ledgerpb.Miss{Attempt: job.Attempts[0].Id})
	m.drawFor(job, nil, liar)
	m.Do(m.Run(ledger.Held{Attempt: job.Attempts[1], Job: job}))
	m.drawFor(job, job.Attempts[1], m.join("east", "e", colluder))
	if m.finish(job); len(job.Result.GetOwners()) != 3 || !game.Recalled(job) {
		t.Error(Describe(job))
	}
}

func TestDraggingOutALostGambleHidesNoneThatWasWonMeanwhile(t *testing.T) {
	long.Test(t)
	const meanwhile = 4100
	m := newMill(t, meanwhile+3)
	first, second := m.join("cloud", "first", colluder), m.join("cloud", "second", colluder)
	earlier := m.begin(first)
	won := m.finish(m.begin(m.join("cloud", "lucky", colluder)), m.join("front", "f", colluder))
	later := m.begin(second)
	m.check(m.join("cloud", "good", truthful), meanwhile)
	m.finish(later, m.north)
	m.wantRecalls(0, "for a gamble that came after the win")
	if m.finish(earlier, m.north); m.Job(ledger.IDOf(won)) == nil {
		t.Error("it is not recalled:", Describe(won))
	}
}

// Every step of these traces is a true drift, so no examination could tell their workers from honest ones.
func TestAGambleWithNothingButADriftIsRecalledWhenAnotherIsLost(t *testing.T) {
	m, reorder := newMill(t, 2), Player{Kind: Drift, Step: 200}
	lost := m.begin(m.join("eve", "loser", reorder))
	won := m.finish(m.begin(m.join("eve", "winner", reorder)), m.join("mal", "m", reorder))
	if m.finish(lost, m.north); !game.Recalled(ledger.ReadJob(m.Store, ledger.IDOf(won))) {
		t.Error("a wrong output stays:", Describe(won))
	}
}

func TestATrustedShareOfOnePaysNoLengthThatIsOnlyClaimed(t *testing.T) {
	const steps = 20
	y, liar := newYard(t), Player{Kind: Unending, Step: steps}
	job := y.open(&pb.BatchOptions{TrustedShare: 1}, AsExecutable(Spec(Lasting, 1, steps), nearBound, steps))
	y.finish(y.finish(job, y.join("bonnie", "b", liar)), y.join("clyde", "c", liar))
	y.drain(y.join(game.Referee, "pool", truthful))
	y.finish(job, y.join("north", "n", truthful))
	for _, a := range job.Attempts {
		if paidMs, _ := ledger.Earned(job, a); !game.Agreed(job) || paidMs != 0 && a.Steps > steps {
			t.Fatal(Describe(job))
		}
	}
}
