package ledger_test

import (
	"fmt"
	"slices"
	"testing"

	"github.com/twinstep/twinstep/internal/protocol/game"
	"github.com/twinstep/twinstep/internal/protocol/ledger"
	. "github.com/twinstep/twinstep/internal/testbed/ledgertest"
	ledgerpb "github.com/twinstep/twinstep/proto/twinstep/ledger"
	pb "github.com/twinstep/twinstep/proto/twinstep/v1"
)

// runOn grants a job to a worker, and logs what comes of the run.
func runOn(table *Table, job ledger.JobID, worker uint32) {
	table.Do(table.Grant(job, worker))
	if h, ok := table.Attempt(table.Horizon() - 1); ok {
		table.Do(table.Run(h))
	}
}

func TestAJobThatKeepsLosingItsWorkersIsGivenUp(t *testing.T) {
	table := NewTable(func(err error) { t.Fatal(err) })
	staller := table.Seat("eve", "eve", Player{Kind: Stall})
	table.Do(Command(Stage("a", nil, Spec(Lasting, 0, 5))))
	for range game.MaxAttempts {
		runOn(table, theJob, staller)
	}
	if job := table.Job(theJob); job == nil || len(job.Attempts) != game.MaxAttempts/2 {
		t.Fatalf("one owner has had more than half of the attempts: %v", ledger.ReadJob(table.Store, theJob))
	}
	other := table.Seat("mal", "mal", Player{Kind: Stall})
	for range game.MaxAttempts / 2 {
		runOn(table, theJob, other)
	}
	result := ledger.ReadJob(table.Store, theJob).Result
	if result.GetOutcome() != pb.Outcome_OUTCOME_UNRESOLVED || table.Worker(staller).Faults != 0 {
		t.Errorf("got %v, and %v", result, table.Worker(staller).Worker)
	}
}

func TestAnOwnerWhoseRootStandsIsNotGivenTheJobAgain(t *testing.T) {
	y := newYard(t)
	job := y.commit(y.start(y.join("north", "first", truthful)))
	if y.finish(job, y.join("north", "second", truthful)); len(job.Attempts) != 1 {
		t.Error(Describe(job))
	}
}

func TestAJobsLastAttemptsMayStillAnswerAndNoMoreAreGranted(t *testing.T) {
	y := newYard(t)
	job := y.start()
	for i := range game.MaxAttempts - 3 {
		y.Do(y.Grant(ledger.IDOf(job), y.join(fmt.Sprint("owner", i), "w", truthful).Id))
		y.do(GiveBack(y.Horizon() - 1))
	}
	for _, w := range []*ledger.Worker{y.join("north", "n", truthful), y.join("rogue", "r", liar)} {
		y.Do(y.Grant(ledger.IDOf(job), w.Id))
	}
	y.Do(y.Grant(ledger.IDOf(y.commit(job)), y.join("east", "e", truthful).Id))
	y.do(GiveBack(y.Horizon() - 1))
	if y.Do(y.Grant(ledger.IDOf(job), y.join("south", "s", truthful).Id)); job.Result != nil || len(job.Attempts) != game.MaxAttempts {
		t.Fatalf("in its dispute: %s", Describe(job))
	}
	if y.finish(job); job.Result.GetOutcome() != pb.Outcome_OUTCOME_UNRESOLVED {
		t.Errorf("after it: %s", Describe(job))
	}
}

func TestAJobThatNeedsAReplayEndsOnceItsAttemptsAreUsedUp(t *testing.T) {
	y := newYard(t)
	y.do(Stage("night", &pb.BatchOptions{TrustedShare: 1}, Spec(Lasting, 0, 20)))
	y.again(1, y.join("north", "n", truthful), y.join("south", "s", truthful))
	pool := y.join(game.Referee, "pool", truthful)
	for range game.MaxAttempts - 2 {
		y.Do(y.Grant(ledger.JobID{Batch: 1}, pool.Id))
		y.do(TimeOut(y.Horizon() - 1))
	}
	if job := y.job(1); job.Result == nil || ledger.ReadBatchByID(y.Store, 1).Failed != 0 {
		t.Errorf("it should end, and not as a failure of its program: %s", Describe(job))
	}
}

func TestAWorkerHearsOfEachChangeToItsQueueWithUrgentRunsFirst(t *testing.T) {
	y := newYard(t)
	w := y.join("north", "n", truthful)
	y.commit(y.start(w))
	y.start(w)
	job := y.start()
	grant := y.Grant(ledger.IDOf(job), w.Id)
	grant.GetGrant().Urgent = true
	told := y.Do(grant).Workers
	if q := w.Queue(); len(q) != 2 || q[0].Id != 3 || q[1].Id != 2 || !slices.Contains(told, w.Id) {
		t.Fatalf("its queue is %v, and %v were told", q, told)
	}
	if told := y.Do(Command(&ledgerpb.Stop{Batch: job.Batch})).Workers; !slices.Contains(told, w.Id) {
		t.Error("it was not told that a run is cancelled")
	}
}

func TestOnlyTheSecondRootDrawsForATrustedReplay(t *testing.T) {
	y := newYard(t)
	y.do(Stage("night", &pb.BatchOptions{TrustedShare: 1}, Spec(Lasting, 0, 20)))
	if job := y.again(1, y.join("north", "n", truthful)); game.NeedsReplay(job) {
		t.Error("the second worker could learn of the draw, and be honest only then")
	}
}

func TestATrustedReplayThatIsRefutedDoesNotCountAsOne(t *testing.T) {
	y := newYard(t)
	y.do(Stage("night", &pb.BatchOptions{TrustedShare: 1}, Spec(Lasting, 0, 20)))
	y.again(1, y.join("north", "n", truthful), y.join("south", "s", truthful))
	job := y.again(1, y.join(game.Referee, "broken", Player{Kind: Flip, Step: 5}))
	if job.Result != nil || !y.Needs(y.Job(ledger.IDOf(job))).Replay {
		t.Error(Describe(job))
	}
}
