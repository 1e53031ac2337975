package schedule_test

import (
	"testing"
	"time"

	"github.com/twinstep/twinstep/internal/protocol/ledger"
	"github.com/twinstep/twinstep/internal/protocol/schedule"
)

// The other tests bring a shorter timeout of their own. This one holds what a
// cluster gets by default to the times in docs/protocol.md.
func TestAClusterWaitsAsLongAsTheProtocolSays(t *testing.T) {
	s, question, run := owing(t)
	s.scheduler = schedule.New(s.Ledger, schedule.DefaultTimeouts, [32]byte{})
	for _, stage := range []struct {
		after           time.Duration
		running, silent bool
	}{{9 * time.Second, true, false}, {11 * time.Second, false, false}, {29 * time.Second, false, false}, {31 * time.Second, false, true}} {
		s.pass(stage.after - time.Duration(s.beats)*beat)
		if (run.State == ledger.Granted) != stage.running || question.Silent != stage.silent {
			t.Fatalf("after %v: %v and %v", stage.after, question.Attempt, run.Attempt)
		}
	}
}
