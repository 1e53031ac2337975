package ledger

import (
	"fmt"
	"slices"

	ledgerpb "github.com/twinstep/twinstep/proto/twinstep/ledger"
)

// hopelessFailures is how many jobs must fail on a trusted replay before their
// batch may be stopped. Workers' word alone never stops a batch.
const hopelessFailures = 10

// stopIfHopeless stops a batch whose program always fails, which would otherwise
// need a trusted replay for every job.
//
// Counting failures is not enough, because a job that crashes ends long before one
// that succeeds. So the tenth failure only marks the jobs that have started, and the
// batch stops once every one of those has failed too.
func (t *tx) stopIfHopeless(b *Batch) {
	if b.Failed < hopelessFailures || b.Accepted > 0 || b.Stopped != "" {
		return
	}
	if b.FirstWave == 0 {
		b.FirstWave = b.Started
	}
	for id, job := range t.jobs {
		if id.Batch == b.Id && id.Index < b.FirstWave && mayYetSucceed(job) {
			return
		}
	}
	t.stop(b, fmt.Sprintf("the batch was stopped because its first %d jobs all failed", b.FirstWave))
}

// mayYetSucceed reports whether a job has no outcome, and either somebody has run it
// to its end or nobody has seen it fail.
func mayYetSucceed(job *ledgerpb.Job) bool {
	crashed := slices.ContainsFunc(job.Attempts, func(a *ledgerpb.Attempt) bool { return a.State == failed })
	return job.Result == nil && (!crashed || slices.ContainsFunc(job.Attempts, committed))
}
