package ledger

import (
	"slices"

	ledgerpb "github.com/twinstep/twinstep/proto/twinstep/ledger"
)

// A run that misses its deadline goes on, also after its job is accepted on the word of
// others. It may be the job's only honest run. If it ends with another root, that root is
// heard, so a lie that an honest party was drawn for is found out however slow that party is.

// wantsLateRuns reports whether a run that ends after a job has ended could still matter.
func (t *tx) wantsLateRuns(job *ledgerpb.Job) bool {
	return Agreed(job) && !job.Alarm && !replayed(job) && !t.Parked(job.Spec)
}

// hearLateRoots settles a root that came after its job was accepted with another, and reports whether the job is
// now recalled.
//
// The holders of both roots are usually still there, so the referee can tell them apart with no further run. Only
// if it cannot, or if the accepted root loses, is the job recalled. A recall holds up its batch, so a cheat must
// not be able to cause one just by committing another root late.
func (t *tx) hearLateRoots(job *ledgerpb.Job) bool {
	if job.Result.Root == nil || !hasLateChallenger(job) {
		return false
	}
	if t.judgeInAbsence(job); !slices.ContainsFunc(job.Attempts, questioned) {
		t.recall(job)
	}
	return Recalled(job)
}

func hasLateChallenger(job *ledgerpb.Job) bool {
	return slices.ContainsFunc(job.Attempts, func(a *ledgerpb.Attempt) bool { return a.Late && stands(job, a) && !holdsAccepted(job, a) })
}

// stopLateRuns lets a batch's accepted jobs close, so that a worker which never finishes
// cannot keep the batch from being cancelled or dropped.
func (t *tx) stopLateRuns(batch uint32) {
	for _, id := range t.OpenJobs() {
		if job := t.jobs[id]; id.Batch == batch && job != nil && !Undecided(job) {
			for _, a := range job.Attempts {
				if granted(a) {
					t.takeBack(Held{a, job}, cancelled)
				}
			}
		}
	}
}
