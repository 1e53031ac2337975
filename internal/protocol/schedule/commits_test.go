package schedule_test

import (
	"testing"
	"time"

	ledgerpb "github.com/twinstep/twinstep/proto/twinstep/ledger"
)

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
