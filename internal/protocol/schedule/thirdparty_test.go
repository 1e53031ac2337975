package schedule_test

import (
	"testing"
	"time"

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
