package schedule_test

import (
	"slices"
	"testing"
	"time"

	"github.com/twinstep/twinstep/internal/protocol/ledger"
	"github.com/twinstep/twinstep/internal/testbed/ledgertest"
	ledgerpb "github.com/twinstep/twinstep/proto/twinstep/ledger"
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

func TestAWorkerWhoseLateRootHasGainsaidAReplayIsAskedBeforeAnother(t *testing.T) {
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
	s.Do(ledgertest.Command(&ledgerpb.LateRoot{Worker: north, Attempt: lost, Root: []byte("another")}))
	s.pass(2 * time.Second) // its heartbeats take a while
	clear(s.stalling)
	s.pass(time.Minute)
	if job := ledger.ReadJob(s.Store, monday); len(job.Attempts) == len(accepted.Attempts) || job.Attempts[len(accepted.Attempts)].Worker != north || ledger.Recalled(job) {
		t.Error(ledgertest.Describe(job))
	}
}

func TestAReplayThatALateRootHasGainsaidIsMadeAgainByAnotherTrustedWorker(t *testing.T) {
	const busyWith = 8
	for _, otherLeaves := range []bool{false, true} {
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
		other := s.Seat(ledger.Referee, "pool-2", ledgertest.Player{Kind: ledgertest.Honest})
		s.pass(time.Minute)
		s.Do(ledgertest.Command(replayedInFull("tue", busyWith)))
		for index := range uint32(busyWith) {
			s.Do(s.Grant(ledger.JobID{Batch: 2, Index: index}, other))
		}
		s.stalling[other] = func(p *ledgerpb.Heartbeat, held []ledger.Held) {
			for _, h := range held {
				p.Progress = append(p.Progress, &pb.Progress{Attempt: h.Id, Started: true, Step: 1, RunUs: uint64(s.beats)})
			}
		}
		s.Do(ledgertest.Command(&ledgerpb.LateRoot{Worker: north, Attempt: lost, Root: []byte("another")}))
		s.pass(time.Minute)
		if delete(s.stalling, other); otherLeaves {
			s.stalling[other] = gone
		}
		s.pass(time.Hour)
		job := ledger.ReadJob(s.Store, monday)
		again := slices.DeleteFunc(slices.Clone(job.Attempts[len(accepted.Attempts):]), func(a *ledgerpb.Attempt) bool { return a.Owner != ledger.Referee })
		if len(again) == 0 || (again[len(again)-1].Worker == other) == otherLeaves || ledger.Recalled(job) {
			t.Errorf("where the other leaves (%v): %s", otherLeaves, ledgertest.Describe(job))
		}
	}
}
