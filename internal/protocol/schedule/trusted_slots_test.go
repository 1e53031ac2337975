package schedule_test

import (
	"strings"
	"testing"
	"time"

	"github.com/twinstep/twinstep/internal/protocol/game"
	"github.com/twinstep/twinstep/internal/protocol/ledger"
	ledgerpb "github.com/twinstep/twinstep/proto/twinstep/ledger"
)

// behindThePool returns a batch in which five jobs have lost a run. The node's one slot is busy with the first, and others have yet to start.
func behindThePool(t *testing.T) *shift {
	s := newShift(t, manyJobs("night", 1000))
	leaver := s.hire(3)
	for index := range uint32(5) {
		s.timeOut(ledger.JobID{Batch: 1, Index: index}, leaver)
	}
	s.stalling[leaver] = func(p *ledgerpb.Heartbeat, _ []ledger.Held) { p.Gone = true }
	pool := s.WorkerNamed(game.Referee, "pool")
	s.plod(pool.Id)
	for len(pool.Held) == 0 && s.beats < 600 {
		s.pass(beat)
	}
	if s.pass(2 * time.Second); len(pool.Held) == 0 || s.owedReplays("night") <= len(pool.Held) {
		t.Fatalf("the pool holds %d of %d replays", len(pool.Held), s.owedReplays("night"))
	}
	return s
}

func TestABatchThatStillRunsSaysThatItsLostRunsWait(t *testing.T) {
	s := behindThePool(t)
	if reason := s.scheduler.Waits(s.Store)["night"]; !strings.Contains(reason, "trusted") {
		t.Errorf("nothing tells of the wait of %d jobs for a trusted slot: %q", s.owedReplays("night"), reason)
	}
}
