package schedule

import (
	"cmp"
	"crypto/sha256"
	"math/rand/v2"
	"slices"

	"github.com/twinstep/twinstep/internal/protocol/ledger"
	"github.com/twinstep/twinstep/internal/protocol/resources"
	"github.com/twinstep/twinstep/internal/protocol/schedule/estimate"
	ledgerpb "github.com/twinstep/twinstep/proto/twinstep/ledger"
)

// PutInOrder sorts jobs as they will start. A large batch begins with the random sample by
// which the ledger judges it. The rest go longest first, so that the night ends on short ones.
//
// The batch's digest seeds the sample, so that another node can complete a submission.
func PutInOrder(jobs []*ledgerpb.StagedJob, digest []byte) {
	if len(jobs) >= ledger.MinJobsToSample {
		random := rand.New(rand.NewChaCha8([sha256.Size]byte(digest)))
		for range ledger.SampleJobs {
			i := random.IntN(len(jobs))
			drawn := jobs[i]
			copy(jobs[1:], jobs[:i])
			jobs[0], jobs = drawn, jobs[1:]
		}
	}
	slices.SortStableFunc(jobs, func(a, b *ledgerpb.StagedJob) int {
		return cmp.Or(cmp.Compare(timeToAllow(b), timeToAllow(a)), cmp.Compare(estimate.GuessedWork(b.Spec), estimate.GuessedWork(a.Spec)), cmp.Compare(b.Spec.Steps, a.Spec.Steps))
	})
}

// timeToAllow is twice the declared length of a wide job, which waits for its slots, and may get too few of them.
func timeToAllow(job *ledgerpb.StagedJob) int64 {
	return min(job.RunMs, estimate.Longest.Milliseconds()) * int64(min(resources.Cores(job.Spec), 2))
}
