package schedule_test

import (
	"testing"
	"time"

	"github.com/twinstep/twinstep/internal/protocol/schedule"
	ledgerpb "github.com/twinstep/twinstep/proto/twinstep/ledger"
)

func TestTheLogHurriesForAYoungBatchOnlyAsMuchAsItsRunsNeed(t *testing.T) {
	for run, want := range map[time.Duration]time.Duration{
		time.Millisecond: 10 * time.Millisecond, 180 * time.Millisecond: 30 * time.Millisecond, time.Hour: 50 * time.Millisecond,
	} {
		s := newShift(t, manyJobs("small", 50))
		s.hire(2)
		for range 8 {
			s.NowMs += run.Milliseconds()
			for _, job := range s.scheduler.Untimed() {
				s.scheduler.Timed(job, run)
			}
			for _, w := range s.Workers() {
				if queue := w.Queue(); len(queue) > 0 {
					commit := s.Run(queue[0])
					commit.GetCommit().RunUs = uint64(run.Microseconds())
					s.Do(commit)
				}
				s.scheduler.Hear(1, []*ledgerpb.Heartbeat{{Worker: w.Id}})
			}
			s.Do(s.scheduler.Plan(s.Store, schedule.MaxTick, s.NowMs)...)
		}
		if got := s.scheduler.CommitInterval(); got.Round(time.Millisecond) != want {
			t.Errorf("with runs of %v, commits are %v apart, not %v", run, got, want)
		}
	}
}

func TestTheLogEasesInMidBatchUnlessItsRunsAreBrief(t *testing.T) {
	for run, wantEasy := range map[time.Duration]bool{300 * time.Millisecond: true, time.Millisecond: false} {
		s := newShift(t, manyJobs("night", 1000))
		s.hire(4)
		for range 10 * time.Second / beat {
			s.NowMs += run.Milliseconds()
			for _, w := range s.Workers() {
				if queue := w.Queue(); len(queue) > 0 {
					commit := s.Run(queue[0])
					commit.GetCommit().RunUs = uint64(run.Microseconds())
					s.Do(commit)
				}
				s.scheduler.Hear(1, []*ledgerpb.Heartbeat{{Worker: w.Id}})
			}
			s.Do(s.scheduler.Plan(s.Store, beat, s.NowMs)...)
		}
		if tempo := s.scheduler.CommitInterval(); (tempo >= 100*time.Millisecond) != wantEasy {
			t.Errorf("with runs of %v, commits are %v apart", run, tempo)
		}
	}
}
