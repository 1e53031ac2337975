package ledger_test

import (
	"strings"
	"testing"

	"github.com/twinstep/twinstep/internal/protocol/ledger"
	. "github.com/twinstep/twinstep/internal/testbed/ledgertest"
	ledgerpb "github.com/twinstep/twinstep/proto/twinstep/ledger"
	pb "github.com/twinstep/twinstep/proto/twinstep/v1"
)

// A crashingBatch is 100 jobs, of which some fail on every machine.
type crashingBatch struct {
	*Table
	ada, bob, referee uint32
}

func newCrashingBatch(t *testing.T, fails func(index int) bool) crashingBatch {
	table := NewTable(func(err error) { t.Fatal(err) })
	c := crashingBatch{table, table.Seat("ada", "ada", honest), table.Seat("bob", "bob", honest), table.Seat(ledger.Referee, "node-1", honest)}
	specs := make([]*pb.Spec, 100)
	for i := range specs {
		if specs[i] = Spec(Lasting, 0, 5); fails(i) {
			specs[i] = Spec(Failing, 0, 5)
		}
	}
	table.Do(Command(Stage("a", nil, specs...)))
	return c
}

func (c crashingBatch) job(index int) ledger.JobID {
	return ledger.JobID{Batch: 1, Index: uint32(index)}
}

func (c crashingBatch) stopped() string { return ledger.ReadBatch(c.Store, "a").Stopped }

// crash has a job fail on a worker, and then on a trusted replay.
func (c crashingBatch) crash(index int) {
	runOn(c.Table, c.job(index), c.ada)
	runOn(c.Table, c.job(index), c.referee)
}

// start leaves a job running on a worker.
func (c crashingBatch) start(index int) ledger.Held {
	c.Do(c.Grant(c.job(index), c.bob))
	h, _ := c.Attempt(c.Horizon() - 1)
	return h
}

func TestABatchStopsWhenItsFirstJobsAllFail(t *testing.T) {
	c := newCrashingBatch(t, func(int) bool { return true })
	for index := 0; c.stopped() == ""; index++ {
		c.crash(index)
	}
	if !strings.Contains(c.stopped(), "first 10 jobs all failed") {
		t.Errorf("got %q", c.stopped())
	}
	if err := c.Auditor.Close(c.Ledger, c.Store); err != nil {
		t.Error(err)
	}
}

func TestJobsThatCrashEarlyDoNotStopOneThatIsStillRunning(t *testing.T) {
	c := newCrashingBatch(t, func(index int) bool { return index != 3 })
	var slow ledger.Held
	for index := range 50 {
		switch index {
		case 3:
			slow = c.start(index)
		case 30:
			c.Do(c.Run(slow))
			fallthrough
		default:
			c.crash(index)
		}
	}
	if c.stopped() != "" {
		t.Fatal(c.stopped())
	}

	// Once one is accepted, no number of failures stops the batch.
	runOn(c.Table, c.job(3), c.ada)
	for _, a := range slow.Job.Attempts {
		if h, _ := c.Attempt(a.Id); ledger.Awaited(a) {
			c.Do(c.Answer(h))
		}
	}
	for index := 50; index < 100; index++ {
		c.crash(index)
	}
	if b := ledger.ReadBatch(c.Store, "a"); b.Stopped != "" || b.Accepted != 1 || b.Failed != 99 {
		t.Errorf("got %v", b)
	}
}

func TestABatchThatAlwaysFailsStopsThoughNewJobsKeepStarting(t *testing.T) {
	c := newCrashingBatch(t, func(int) bool { return true })
	const underWay = 20
	var running []ledger.Held
	for index := 0; c.stopped() == ""; index++ {
		if running = append(running, c.start(index)); index >= underWay {
			c.Do(c.Run(running[index-underWay]))
			runOn(c.Table, c.job(index-underWay), c.referee)
		}
	}
	if !strings.Contains(c.stopped(), "first 30 jobs all failed") {
		t.Errorf("got %q", c.stopped())
	}
}

func TestJobsThatWorkersSawFailNeedNoReplayBeforeTheirBatchStops(t *testing.T) {
	c := newCrashingBatch(t, func(int) bool { return true })
	c.Do(c.Run(c.start(0)))
	for index := 1; index <= 10; index++ {
		c.crash(index)
	}
	if !strings.Contains(c.stopped(), "first 11 jobs all failed") {
		t.Errorf("got %q", c.stopped())
	}
}

func TestAnotherBatchsRunsDoNotKeepAHopelessOneGoing(t *testing.T) {
	c := newCrashingBatch(t, func(int) bool { return true })
	c.Do(Command(Stage("b", nil, Spec(Lasting, 0, 5))))
	c.Do(c.Grant(ledger.JobID{Batch: 2}, c.bob))
	for index := range 10 {
		c.crash(index)
	}
	if c.stopped() == "" || ledger.ReadBatch(c.Store, "b").Stopped != "" {
		t.Errorf("got %q", c.stopped())
	}
}

func TestOneWorkersClaimOfAFailureDoesNotOutweighAFinishedRun(t *testing.T) {
	c := newCrashingBatch(t, func(index int) bool { return index > 0 })
	c.Do(Command(&ledgerpb.Fail{Attempt: c.start(0).Id, InProgram: true}))
	runOn(c.Table, c.job(0), c.ada)
	for index := 1; index <= 20; index++ {
		c.crash(index)
	}
	if c.stopped() != "" {
		t.Error(c.stopped())
	}
}
