package patience

import (
	"slices"
	"time"

	"github.com/twinstep/twinstep/internal/protocol/schedule/estimate"
)

// An outage may be one node's alone. Workers then move to another node, but the node's own replays cannot. So those are
// taken back, and the node gets no others for a while. A job moves only once, since every node may have the same outage.

const moveReplayAfter, restAfterOutage = time.Minute, 5 * time.Minute

// mustMove reports whether a node's own replay should go to another trusted worker.
func (s *Supervisor) mustMove(w *estimate.Worker, a *estimate.Attempt) bool {
	isStuck := func(b *estimate.Attempt) bool { return b.HeldUp && s.Now-b.HeldUpSince > moveReplayAfter }
	wasTakenBack := func(b *estimate.Attempt) bool {
		return b.Trusted && !b.Granted() && !b.Committed
	}
	return w.IsNode && isStuck(a) && !slices.ContainsFunc(a.Job.Attempts, wasTakenBack) && len(s.StandIns(w, a.Job)) > 0
}

func (s *Supervisor) StandIns(w *estimate.Worker, job *estimate.Job) []*estimate.Worker {
	return slices.DeleteFunc(slices.Clone(s.Trusted), func(other *estimate.Worker) bool { return !s.StandsInFor(other, w) || !s.CanRun(other, job) })
}

func (s *Supervisor) StandsInFor(other, w *estimate.Worker) bool {
	return other != w && other.Trusted && s.Working(other) && s.Now >= other.RestsUntil && !slices.ContainsFunc(other.Attempts, func(a *estimate.Attempt) bool { return a.HeldUp })
}
