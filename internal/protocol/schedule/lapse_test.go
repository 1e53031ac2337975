package schedule_test

import (
	"testing"
	"time"

	"github.com/twinstep/twinstep/internal/protocol/ledger"
	"github.com/twinstep/twinstep/internal/testbed/ledgertest"
	ledgerpb "github.com/twinstep/twinstep/proto/twinstep/ledger"
)

// Draws that are held while the runs are thought to be very short all lapse together. These have no time at all.
func TestAPartyThatIsWorkingThroughLapsedDrawsCostsNoReplay(t *testing.T) {
	const drawn, run = 12, 4 * time.Second
	s := newShift(t, blind(manyJobs("night", 200)))
	s.refereeRun = run
	first, checker := s.Worker(s.hire(1)), s.Worker(s.hire(1))
	for index := range uint32(drawn) {
		id := ledger.JobID{Batch: 1, Index: index}
		s.Do(s.Grant(id, first.Id))
		s.Do(s.Run(first.Queue()[0]))
		s.Draw(s.Job(id), checker.Party())
	}
	s.slowly(first.Id, run, run)
	s.slowly(checker.Id, run, run)
	s.pass(drawn * run * 3 / 2)
	for index := range uint32(drawn) {
		if job := ledger.ReadJob(s.Store, ledger.JobID{Batch: 1, Index: index}); job.Result == nil || replays(job) > 0 {
			t.Error(ledgertest.Describe(job))
		}
	}
}

func TestAWorkerThatLeavesDuringAnOutageIsNotWaitedForForEver(t *testing.T) {
	s := newShift(t, manyJobs("night", 1))
	ada, bob := s.hire(1), s.hire(1)
	job := s.commitOn(time.Millisecond, ada, bob)
	s.stalling[bob] = func(p *ledgerpb.Heartbeat, held []ledger.Held) { p.HeldUp = []uint64{held[0].Id} }
	s.pass(time.Minute)
	s.stalling[bob] = gone
	if s.pass(2 * time.Minute); len(s.OpenJobs()) > 0 {
		t.Error(ledgertest.Describe(job))
	}
}

func TestAPartyWhoseWorkersCannotRunAJobIsNotWaitedFor(t *testing.T) {
	s := newShift(t, blind(manyJobs("night", 1)))
	first, checker, id := s.Worker(s.hire(1)), s.Worker(s.hire(1)), ledger.JobID{Batch: 1}
	s.Do(s.Grant(id, first.Id))
	s.Do(s.Run(first.Queue()[0]))
	job := s.Job(id)
	draw := ledgertest.RiggedDraw(s.Ledger, job, job.Attempts[0], checker.Party())
	draw.Jobs[0].AllowedMs = 3_600_000
	s.Do(ledgertest.Command(draw))
	s.stalling[checker.Id] = func(p *ledgerpb.Heartbeat, _ []ledger.Held) { p.Capacity.MemoryBytes = 1 }
	if s.pass(2 * time.Minute); job.Draws[0].Party != checker.Party() || job.Result == nil {
		t.Error(ledgertest.Describe(job))
	}
}
