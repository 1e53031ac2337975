package schedule_test

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/twinstep/twinstep/internal/protocol/ledger"
	"github.com/twinstep/twinstep/internal/testbed/ledgertest"
)

func (f *fleet) hasEnded(name string) bool {
	for _, b := range f.Batches() {
		if b.Name == name {
			return !ledger.Running(b.Batch)
		}
	}
	return true
}

func TestManySmallBatchesRunAsFastAsOneLargeOne(t *testing.T) {
	runsIn := func(batches int) (runs, timed int) {
		f := newFleet(100, 1, 10, time.Second, beat)
		f.submit(batches, 3000/batches)
		f.pass(30 * time.Second)
		return f.commits, f.timed
	}
	one, _ := runsIn(1)
	if many, timed := runsIn(1000); many < one*9/10 || timed > 200 {
		t.Errorf("the fleet made %d runs of many batches, and %d of one. The referee timed %d jobs", many, one, timed)
	}
}

func TestNoBatchWaitsBehindManyThatCannotRunOrAreLessUrgent(t *testing.T) {
	f := newFleet(20, 1, 5, time.Second, beat)
	for i := range 500 {
		stage := blind(manyJobs(fmt.Sprint("unfit", i), 2))
		stage.Batch.Options.Priority = 2
		for _, job := range stage.Jobs {
			job.Spec.Program = []byte("untested")
		}
		f.log(ledgertest.Command(stage))
	}
	f.pass(5 * time.Second)
	f.submit(500, 4)
	f.pass(5 * time.Second)
	urgent := blind(manyJobs("urgent", 4))
	urgent.Batch.Options.Priority = 1
	f.log(ledgertest.Command(urgent))
	if f.pass(7 * time.Second); !f.hasEnded("urgent") || f.commits < 150 {
		t.Errorf("after %d runs, the urgent batch waits because %q", f.commits, f.scheduler.Waits(f.store)["urgent"])
	}
	for range 100 {
		f.scheduler.Waits(f.store)
		f.step()
	}
	if reason := f.scheduler.Waits(f.store)["unfit499"]; !strings.Contains(reason, "admission test") {
		t.Errorf("a batch that cannot run waits because %q", reason)
	}
	if f.pass(5 * time.Minute); len(f.Batches()) != 500 {
		t.Errorf("%d batches are left", len(f.Batches()))
	}
}

func TestManyLargeBatchesShareTheFleet(t *testing.T) {
	f := newFleet(50, 1, 5, time.Second, beat)
	f.submit(40, 200)
	f.pass(3 * time.Minute)
	for _, b := range f.Batches() {
		if b.Accepted < 80 {
			t.Errorf("%s has %d results, of about 110 each", b.Name, b.Accepted)
		}
	}
}
