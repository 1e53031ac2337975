package ledger_test

import (
	"testing"

	"github.com/twinstep/twinstep/internal/protocol/ledger"
	. "github.com/twinstep/twinstep/internal/testbed/ledgertest"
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
	for range ledger.MaxAttempts {
		runOn(table, theJob, staller)
	}
	if job := table.Job(theJob); job == nil || len(job.Attempts) != ledger.MaxAttempts/2 {
		t.Fatalf("one owner has had more than half of the attempts: %v", ledger.ReadJob(table.Store, theJob))
	}
	other := table.Seat("mal", "mal", Player{Kind: Stall})
	for range ledger.MaxAttempts / 2 {
		runOn(table, theJob, other)
	}
	result := ledger.ReadJob(table.Store, theJob).Result
	if result.GetOutcome() != pb.Outcome_OUTCOME_UNRESOLVED || table.Worker(staller).Faults != 0 {
		t.Errorf("got %v, and %v", result, table.Worker(staller).Worker)
	}
}
