package schedule_test

import (
	"testing"
	"time"

	"github.com/twinstep/twinstep/internal/protocol/game"
	"github.com/twinstep/twinstep/internal/protocol/ledger"
	"github.com/twinstep/twinstep/internal/testbed/ledgertest"
	pb "github.com/twinstep/twinstep/proto/twinstep/v1"
)

func TestARecallWithNoThirdPartyIsBlockedOnlyWhileNoTrustedWorkerIsThere(t *testing.T) {
	s := newShift(t, manyJobs("mon", 1))
	ada, bob := s.hire(1), s.hire(1)
	s.pass(10 * time.Second)
	s.withoutReplays()
	s.Do(ledgertest.Command(manyJobs("tue", 1)))
	s.Cast(s.Horizon(), ledgertest.Player{Kind: ledgertest.Lie, Step: 200})
	for _, w := range []uint32{ada, bob} {
		s.Do(s.Grant(ledger.JobID{Batch: 2}, w))
		s.pass(beat)
	}
	monday := func() pb.Recall { return ledger.ReadJob(s.Store, ledger.JobID{Batch: 1}).Recall }
	if s.pass(2 * time.Minute); monday() != pb.Recall_RECALL_BLOCKED {
		t.Fatal("with no trusted worker, the recall is", monday())
	}
	clear(s.stalling)
	if s.pass(2 * time.Minute); monday() != pb.Recall_RECALL_CONFIRMED {
		t.Error("once that is back, it is", monday())
	}
}

func TestALateRootIsJudgedThoughItsWorkerHasLeftAgain(t *testing.T) {
	s := newShift(t, manyJobs("mon", 1))
	monday, ada, north := ledger.JobID{Batch: 1}, s.hire(1), s.hire(1)
	s.Do(s.Grant(monday, ada))
	s.work(s.Worker(ada))
	s.Do(s.Grant(monday, north))
	lost := s.Worker(north).Held[0].Id
	s.stalling[north] = gone
	s.Do(ledgertest.Command(ledgertest.TimeOut(lost)))
	s.pass(10 * time.Minute)
	accepted := ledger.ReadJob(s.Store, monday)
	if accepted.Result == nil {
		t.Fatal(ledgertest.Describe(accepted))
	}
	s.Do(ledgertest.Command(ledgertest.LateRoot(north, lost, accepted.Spec, ledgertest.Player{Kind: ledgertest.Lie, Step: 1})))
	if job := ledger.ReadJob(s.Store, monday); !game.Recalled(job) {
		t.Fatal(ledgertest.Describe(job))
	}
	s.pass(time.Minute)
	if job := ledger.ReadJob(s.Store, monday); len(job.Attempts) != len(accepted.Attempts)+1 || job.Recall != pb.Recall_RECALL_CONFIRMED {
		t.Error(ledgertest.Describe(job))
	}
}
