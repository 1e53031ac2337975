package schedule

import (
	"slices"
	"time"

	"github.com/twinstep/twinstep/internal/protocol/game"
	"github.com/twinstep/twinstep/internal/protocol/ledger"
	ledgerpb "github.com/twinstep/twinstep/proto/twinstep/ledger"
)

// An outage may be one node's alone. Workers then move to another node, but the node's own replays cannot. So those are
// taken back, and the node gets no others for a while. A job moves only once, since every node may have the same outage.

const moveReplayAfter, restAfterOutage = time.Minute, 5 * time.Minute

// mustMove reports whether a node's own replay should go to another trusted worker.
func (s *Scheduler) mustMove(w *worker, a *attempt) bool {
	isStuck := func(b *attempt) bool { return b.heldUp && s.now-b.heldUpSince > moveReplayAfter }
	wasTakenBack := func(b *ledgerpb.Attempt) bool {
		return game.Trusted(b) && b.State != ledger.Granted && !game.Committed(b)
	}
	return w.Owner == ledger.Referee && isStuck(a) && !slices.ContainsFunc(a.Job.Attempts, wasTakenBack) && len(s.standIns(w, a.Job)) > 0
}

func (s *Scheduler) standIns(w *worker, job *ledgerpb.Job) []*worker {
	return slices.DeleteFunc(slices.Clone(s.trusted), func(other *worker) bool { return !s.standsInFor(other, w) || !s.canRun(other, job) })
}

// rests reports whether a node that was lately held up should leave the replays to others.
func (s *Scheduler) rests(w *worker) bool {
	return s.now < w.restsUntil && slices.ContainsFunc(s.trusted, func(other *worker) bool { return s.standsInFor(other, w) })
}

func (s *Scheduler) standsInFor(other, w *worker) bool {
	return other != w && other.Trusted && s.working(other) && s.now >= other.restsUntil && !slices.ContainsFunc(other.attempts, func(a *attempt) bool { return a.heldUp })
}
