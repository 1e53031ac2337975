package ledger

import (
	"slices"

	"github.com/twinstep/twinstep/internal/protocol/game"
	ledgerpb "github.com/twinstep/twinstep/proto/twinstep/ledger"
)

// A run that misses its deadline goes on. No job is accepted and no doubt is cleared without its root (heard.go).
// But a recall can be blocked, or can end because a lost output has come back, while such a run goes on.

// wantsLateRuns reports whether a run that ends after a job has ended could still matter.
func (t *tx) wantsLateRuns(job *ledgerpb.Job) bool {
	return game.Agreed(job) && !job.Alarm && !game.Replayed(job) && !t.Parked(job.Spec)
}

// hearLateRoots recalls an accepted job for which a late run has given another root, and reports whether the job
// is now recalled. So nobody is told that all is well while that root stands.
func (t *tx) hearLateRoots(job *ledgerpb.Job) bool {
	if !game.Agreed(job) || !hasLateChallenger(job) {
		return false
	}
	t.judgeInAbsence(job)
	t.recall(job)
	return Recalled(job)
}

func hasLateChallenger(job *ledgerpb.Job) bool {
	return slices.ContainsFunc(job.Attempts, func(a *ledgerpb.Attempt) bool { return a.Late && game.Stands(job, a) && !game.HoldsAccepted(job, a) })
}

// stopLateRuns lets a batch's accepted jobs close, so that a worker which never finishes
// cannot keep the batch from being cancelled or dropped.
func (t *tx) stopLateRuns(batch uint32) {
	for _, id := range t.OpenJobs() {
		if job := t.jobs[id]; id.Batch == batch && job != nil && !Undecided(job) && game.Agreed(job) {
			for _, a := range job.Attempts {
				if game.Granted(a) {
					t.takeBack(Held{a, job}, cancelled)
				}
			}
		}
	}
}
