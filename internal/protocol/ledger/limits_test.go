package ledger_test

import (
	"slices"
	"strings"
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
	result := ledger.ReadJob(table.Store, theJob).Result
	if result.GetOutcome() != pb.Outcome_OUTCOME_UNRESOLVED || table.Worker(staller).Faults != 0 {
		t.Errorf("got %v, and %v", result, table.Worker(staller).Worker)
	}
}

func TestABatchStopsWhenItsFirstJobsAllFail(t *testing.T) {
	table := NewTable(func(err error) { t.Fatal(err) })
	ada, referee := table.Seat("ada", "ada", honest), table.Seat(ledger.Referee, "node-1", honest)
	table.Do(Command(Stage("a", nil, slices.Repeat([]*pb.Spec{Spec(Failing, 0, 5)}, 1000)...)))
	for index := uint32(0); table.Batch(1) != nil; index++ {
		runOn(table, ledger.JobID{Batch: 1, Index: index}, ada)
		runOn(table, ledger.JobID{Batch: 1, Index: index}, referee)
	}
	if b := ledger.ReadBatch(table.Store, "a"); b.Started != 10 || !strings.Contains(b.Stopped, "failed") {
		t.Errorf("got %v", b)
	}
	if err := table.Auditor.Close(table.Ledger, table.Store); err != nil {
		t.Error(err)
	}
}
