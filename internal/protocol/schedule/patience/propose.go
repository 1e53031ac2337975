package patience

import (
	"slices"
	"time"

	ledgerpb "github.com/twinstep/twinstep/proto/twinstep/ledger"
)

// Tick puts the cluster's clock at the head of a plan, for the ledger to date the plan's
// grants and draws by. While jobs are open it is also logged by itself, at intervals that
// start short, so that deadlines come nearer even if no leader lasts for long.
func (s *Supervisor) Tick() {
	due := len(s.Queues) > 0 && s.Now-s.tickedAt >= min(max(s.tickedAt, ShortestTick), longestTick)
	if len(s.Commands) > 0 || due || s.Now-s.tickedAt >= time.Hour { // a drop waits for this clock, even in an idle cluster
		s.tickedAt = s.Now
		tick := &ledgerpb.Tick{ClockMs: (s.Epoch + s.Now).Milliseconds()}
		s.Commands = slices.Insert(s.Commands, 0, &ledgerpb.Command{Kind: &ledgerpb.Command_Tick{Tick: tick}})
	}
}

func (s *Supervisor) Propose(c *ledgerpb.Command) { s.Commands = append(s.Commands, c) }

func (s *Supervisor) Full() bool { return len(s.Commands) >= MaxCommands }
