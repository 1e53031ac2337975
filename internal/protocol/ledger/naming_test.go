package ledger_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/twinstep/twinstep/internal/protocol/game"
	"github.com/twinstep/twinstep/internal/protocol/ledger"
	"github.com/twinstep/twinstep/internal/protocol/schedule"
	. "github.com/twinstep/twinstep/internal/testbed/ledgertest"
	ledgerpb "github.com/twinstep/twinstep/proto/twinstep/ledger"
	pb "github.com/twinstep/twinstep/proto/twinstep/v1"
)

// The table's auditor checks that each verdict of these tests names the exact step, and that its evidence bears it out.

type inquest struct {
	*yard
	north, south, pool *ledger.Worker
}

func newInquest(t *testing.T) inquest {
	y := newYard(t)
	return inquest{y, y.join("north", "n", truthful), y.join("south", "s", truthful), y.join(game.Referee, "pool", truthful)}
}

func (q inquest) executable() *ledgerpb.Job {
	return q.open(nil, AsExecutable(Spec(Lasting, uint16(q.jobs), 3000), 10_000, 3000))
}

// wiped has a job accepted in spite of a worker that commits a root and then loses its disk.
func (q inquest) wiped(w *ledger.Worker) *ledgerpb.Job {
	job := q.executable()
	h := q.give(job, w)
	q.Do(q.Run(h))
	q.LoseTrace(h.Id)
	if q.finish(q.finish(job, q.north), q.south); !game.Agreed(job) || h.Refuted == nil {
		q.t.Fatal(Describe(job))
	}
	return job
}

// auditWithNoVerdict has a replay audit a job, and lose its trace before it can be the witness against those who held a wrong root.
func (y *yard) auditWithNoVerdict(batch uint32, pool *ledger.Worker) *ledgerpb.Job {
	replay := y.give(y.Job(ledger.JobID{Batch: y.audit(batch)}), pool)
	for y.Do(y.Run(replay)); game.Awaited(replay.Attempt); y.Do(y.Answer(replay)) {
		if replay.Purpose == game.Naming {
			y.LoseTrace(replay.Id)
		}
	}
	return y.job(batch)
}

func TestALiarThatLosesItsDiskIsNamedAtItsExactStep(t *testing.T) {
	for _, kind := range []string{Flip, Lie, Mute, Lazy, Early, Fail} {
		for _, step := range []int{1, 7, 8, 200, 2111, 2112, 2999} {
			t.Run(fmt.Sprint(kind, step), func(t *testing.T) {
				q := newInquest(t)
				eve := q.join("eve", "e", Player{Kind: kind, Step: step})
				job := q.wiped(eve)
				if eve.Faults != 0 || !q.Needs(job).Background {
					t.Fatal("it must wait for a trusted witness:", Describe(job))
				}
				if q.finish(job, q.pool); eve.Faults != 1 || q.Job(monday) != nil || !q.allClear() {
					t.Error(Describe(job))
				}
			})
		}
	}
}

func TestALiarIsNamedWhileItsAnswerIsStillOverdue(t *testing.T) {
	for _, againstReplay := range []bool{false, true} {
		q := newInquest(t)
		eve, job := q.join("eve", "e", liar), q.executable()
		lie := q.give(job, eve)
		q.Do(q.Run(lie))
		others := []*ledger.Worker{q.north, q.south, q.pool}
		if againstReplay { // which then has to put its dispute aside
			others = []*ledger.Worker{q.pool, q.north}
		}
		for _, w := range others {
			q.Do(q.Run(q.give(job, w)))
			q.answerAllBut(lie)
			if game.Agreed(job) && eve.Faults == 0 && q.allClear() {
				t.Fatal("its batch is whole before the verdict:", Describe(job))
			}
		}
		if eve.Faults != 1 || q.Job(monday) != nil {
			t.Error(Describe(job))
		}
	}
}

func TestATrustedWitnessThatIsLostIsReplacedThreeTimes(t *testing.T) {
	for lost, faults := range []uint32{1, 1, 1, 1, 0} {
		q := newInquest(t)
		eve := q.join("eve", "e", liar)
		job := q.wiped(eve)
		for range lost {
			replay := q.give(job, q.pool)
			q.Do(q.Run(replay))
			q.do(&ledgerpb.Silence{Attempt: replay.Id, Serial: replay.Serial})
		}
		if q.drain(q.pool); eve.Faults != faults || q.Job(monday) != nil || !q.allClear() {
			t.Error(lost, Describe(job))
		}
	}
}

func TestARecallOnlyPutsOffTheNamingOfALiar(t *testing.T) {
	q := newInquest(t)
	eve := q.join("eve", "e", liar)
	job := q.wiped(eve)
	east, west := q.join("east", "e2", truthful), q.join("west", "w", truthful)
	q.Cast(q.Horizon(), Player{Kind: Flip, Step: 200})
	if q.finish(q.finish(q.executable(), q.south, east), west); !game.Doubted(job) {
		t.Fatal(Describe(job))
	}
	if q.drain(east, q.pool); eve.Faults != 1 || !q.allClear() {
		t.Error(Describe(job))
	}
}

func TestALiarIsNamedInAJobThatHasInheritedAnAlarm(t *testing.T) {
	q := newInquest(t)
	q.finish(q.executable(), q.join("bonnie", "b", colluder), q.join("clyde", "c", colluder))
	q.jobs++
	stage := Stage("tue", nil, AsExecutable(Spec(Lasting, 99, 3000), 10_000, 3000))
	stage.Jobs[0].Copied = []*pb.Mount{{OutputOf: "batch1/batch10"}}
	q.do(stage)
	id, eve := ledger.JobID{Batch: q.jobs}, q.join("eve", "e", liar)
	q.Do(q.Grant(id, 0))
	job := q.Job(id)
	lie := q.give(job, eve)
	q.Do(q.Run(lie))
	q.LoseTrace(lie.Id)
	q.again(q.audit(1), q.pool)
	q.finish(q.finish(job, q.north), q.south)
	if q.drain(q.pool); !job.Alarm || eve.Faults != 1 || q.Job(id) != nil {
		t.Error(Describe(job))
	}
}

func TestAConvictsOtherSilentLiesAreNamedWithNoReplay(t *testing.T) {
	q := newInquest(t)
	eve := q.join("eve", "e", Player{Kind: Flip, Step: 200})
	first, second := q.wiped(eve), q.wiped(eve)
	q.finish(first, q.pool)
	if q.finish(second); eve.Faults != 2 || game.Replayed(second) || len(q.OpenJobs()) > 0 {
		t.Error(Describe(second))
	}
}

func TestLiesThatAnAuditFindsInAnExecutableAreNamed(t *testing.T) {
	q := newInquest(t)
	bonnie, clyde := q.join("bonnie", "b", colluder), q.join("clyde", "c", colluder)
	q.finish(q.executable(), bonnie, clyde)
	if job := q.again(q.audit(1), q.pool); !job.Alarm || bonnie.Faults != 1 || clyde.Faults != 1 {
		t.Error(Describe(job))
	}
}

func TestNobodyIsConvictedInAbsenceWhereTheCheckStops(t *testing.T) {
	q := newInquest(t)
	ada := q.join("ada", "a", unlucky)
	job := q.wiped(ada)
	q.Program = gambler{}
	if q.finish(job, q.pool); ada.Faults != 0 || job.Unsure == "" || q.Job(monday) != nil {
		t.Error(Describe(job))
	}
}

func TestAWitnessThatIsNoLongerTrustedConvictsNobody(t *testing.T) {
	q := newInquest(t)
	eve := q.join("eve", "e", Player{Kind: Flip, Step: 200})
	replay := q.give(q.wiped(eve), q.pool)
	q.Do(q.Run(replay))
	answer := q.Answer(replay)
	q.measure(q.pool, pb.Action_ACTION_QUARANTINE)
	if q.Do(answer); answer.GetAnswered().GetFinding().GetRuling() == nil || eve.Faults != 0 {
		t.Error(Describe(replay.Job))
	}
}

func TestAJobWaitsForAWitnessAgainstASilentLiarOnlyForAWhile(t *testing.T) {
	q := newInquest(t)
	eve := q.join("eve", "e", Player{Kind: Flip, Step: 200})
	q.wiped(eve)
	if q.lead(schedule.New(q.Ledger, schedule.DefaultTimeouts, [32]byte{}), 20*time.Minute, q.north); eve.Faults != 0 || !q.allClear() {
		t.Error(Describe(q.job(1)))
	}
}

func TestAQuestionThatMayNameALiarCountsAsAnOpenDispute(t *testing.T) {
	q := newInquest(t)
	replay := q.give(q.wiped(q.join("eve", "e", liar)), q.pool)
	if q.Do(q.Run(replay)); replay.Purpose != game.Naming || q.Batch(1).OpenDisputes != 1 {
		t.Fatal(Describe(replay.Job))
	}
	if q.answerAll(replay.Job); ledger.ReadBatchByID(q.Store, 1).OpenDisputes != 0 {
		t.Error(Describe(replay.Job))
	}
}

func TestALieThatLeftTheOutputRightIsNamedWhenARecallFindsIt(t *testing.T) {
	q := newInquest(t)
	bonnie, clyde := q.join("bonnie", "b", colluder), q.join("clyde", "c", colluder)
	q.finish(q.open(nil, AsExecutable(Spec(Forgetful, 0, 3000), 10_000, 3000)), bonnie, clyde)
	east, west := q.join("east", "e", truthful), q.join("west", "w", truthful)
	q.finish(q.executable(), bonnie, q.north)
	for _, w := range []*ledger.Worker{q.south, east, west} {
		q.again(1, w)
	}
	if q.drain(q.pool); q.job(1).Alarm || !game.Overturned(q.job(1)) || clyde.Faults != 1 || q.Job(theJob) != nil {
		t.Error(Describe(q.job(1)))
	}
}

func TestTheLabIsToldToWaitUntilASilentLiarsHearingHasEnded(t *testing.T) {
	q := newInquest(t)
	eve := q.join("eve", "e", liar)
	replay := q.give(q.wiped(eve), q.pool)
	if q.Do(q.Run(replay)); eve.Faults != 0 || q.allClear() {
		t.Error("before the verdict:", Describe(replay.Job))
	}
	if q.answerAll(replay.Job); eve.Faults != 1 || !q.allClear() {
		t.Error("after the verdict:", Describe(replay.Job))
	}
}

// answerAllBut lets the answer of a job's first attempt become overdue, and has the others give theirs.
func (q inquest) answerAllBut(lie ledger.Held) {
	job := lie.Job
	q.do(&ledgerpb.Bypass{Attempt: lie.Id, Serial: lie.Serial})
	for i := 1; i < len(job.Attempts); i++ {
		if a := job.Attempts[i]; game.Awaited(a) {
			q.Do(q.Answer(ledger.Held{Attempt: a, Job: job}))
			i = 0
		}
	}
}
