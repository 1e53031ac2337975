package schedule_test

import (
	"testing"
	"time"

	"github.com/twinstep/twinstep/internal/protocol/schedule"
	pb "github.com/twinstep/twinstep/proto/twinstep/v1"
)

func TestADeadlineHeedsNoWallClockAndOutlastsLeaders(t *testing.T) {
	night := manyJobs("night", 10)
	night.Batch.Options = &pb.BatchOptions{DeadlineAfterMs: time.Minute.Milliseconds()}
	s := newShift(t, night)
	batch := s.Batches()[0]
	for i, step := range []time.Duration{72 * time.Hour, time.Hour, -200 * time.Hour, 0, 0} {
		s.NowMs += step.Milliseconds()
		s.scheduler = schedule.New(s.Ledger, timeouts, [32]byte{})
		if s.pass(11 * time.Second); batch.Stopped != "" {
			t.Fatalf("under leader %d it was stopped after %d ms: %s", i+1, batch.AgeMs, batch.Stopped)
		}
	}
	if s.pass(10 * time.Second); batch.Unresolved != 10 {
		t.Errorf("after 65 s the batch is %v", batch.Batch)
	}
}
