package schedule_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/twinstep/twinstep/internal/protocol/ledger"
	"github.com/twinstep/twinstep/internal/protocol/schedule"
	"github.com/twinstep/twinstep/internal/testbed/ledgertest"
	ledgerpb "github.com/twinstep/twinstep/proto/twinstep/ledger"
	pb "github.com/twinstep/twinstep/proto/twinstep/v1"
)

// enrolFleet returns a heartbeat for each of so many new workers.
func enrolFleet(table *ledgertest.Table, workers, owners uint32) (heartbeats []*ledgerpb.Heartbeat) {
	var enrolments []*ledgerpb.Command // in one entry, since the auditor reads every worker after each
	for i := range workers {
		owner := fmt.Sprint("owner", i%owners)
		enrolments = append(enrolments,
			ledgertest.Command(&ledgerpb.Enrol{Owner: owner, Name: fmt.Sprint("w", i)}),
			ledgertest.Command(&ledgerpb.Tested{Worker: i + 1, Program: []byte("toy"), Passed: true}),
			ledgertest.Command(&ledgerpb.SetOwner{Name: owner, Slots: new(workers / owners)}))
		heartbeats = append(heartbeats, &ledgerpb.Heartbeat{Worker: i + 1, Capacity: &pb.Capacity{Slots: 1}})
	}
	table.Do(enrolments...)
	return heartbeats
}

// Hardly any time passes once the job has started, so no sweep makes up for a worker that was not woken.
func TestBetweenSweepsAPlanVisitsOnlyWhatHasChanged(t *testing.T) {
	table := ledgertest.NewTable(func(err error) { t.Fatal(err) })
	s := schedule.New(table.Ledger, schedule.DefaultTimeouts, [32]byte{})
	table.Applied = func(_ ledger.Entry, changes ledger.Changes) { s.Notice(changes) }
	const machines = 2000
	s.Hear(1, enrolFleet(table, machines, 100))
	table.Do(ledgertest.Command(blind(manyJobs("batch", 2))))
	plan := func(elapsed time.Duration) (visits int) {
		before := s.Visits()
		table.Do(s.Plan(table.Store, elapsed, table.NowMs)...)
		return s.Visits() - before
	}
	plan(beat)
	for index := range uint32(2) {
		job := table.Job(ledger.JobID{Batch: 1, Index: index})
		first, _ := table.Attempt(job.Attempts[0].Id)
		table.Cast(first.Id, ledgertest.Player{Kind: ledgertest.Honest})
		table.Do(table.Run(first))
		visits := plan(20*time.Millisecond) + plan(0)
		if len(job.Attempts) != 2 {
			t.Fatalf("the check was not granted: %v", job)
		}
		if index > 0 && visits > machines/8 { // the idle workers doze off during the first check's draw
			t.Errorf("the check took %d visits", visits)
		}
	}
}
