package timeline

import (
	"cmp"
	"slices"

	"github.com/twinstep/twinstep/internal/protocol/ledger"
	ledgerpb "github.com/twinstep/twinstep/proto/twinstep/ledger"
	pb "github.com/twinstep/twinstep/proto/twinstep/v1"
)

// RankedJobs is how many jobs of a batch can be listed in an order. Nobody reads further, and so sorting takes the same room for any batch.
const RankedJobs = 1000

// A ranking holds the [RankedJobs] jobs that have the most of something, among up to as many others.
type ranking []ranked

type ranked struct {
	index  uint32
	amount int64
}

func (r ranking) with(index uint32, amount int64) ranking {
	if len(r) == 2*RankedJobs {
		r = r.first(RankedJobs)
	}
	return append(r, ranked{index, amount})
}

func (r ranking) first(n int) ranking {
	slices.SortFunc(r, func(a, b ranked) int { return cmp.Or(cmp.Compare(b.amount, a.amount), cmp.Compare(a.index, b.index)) })
	return r[:min(len(r), n)]
}

func (s *sums) rank(order pb.JobOrder, job *ledgerpb.Job, amount int64) {
	if s.ranked == nil {
		s.ranked = map[pb.JobOrder]ranking{}
	}
	s.ranked[order] = s.ranked[order].with(job.Index, amount)
}

// Sorted returns the indexes of a batch's first jobs in an order. It reads on from an earlier call, as [Of] does.
func (j *Jobs) Sorted(r ledger.Reader, b *ledgerpb.Batch, order pb.JobOrder, nowMs int64) (indexes []uint32) {
	for _, job := range j.read(r, b, nowMs).ranked[order].first(RankedJobs) {
		indexes = append(indexes, job.index)
	}
	return indexes
}

// TimeMs returns the time from a job's first grant, in any leg, to its outcome or the present. It is zero if there has been no grant.
func TimeMs(r ledger.Reader, job *ledgerpb.Job, nowMs int64) int64 {
	beganMs := startedMs(ledger.ReadFirstLeg(r, job))
	if beganMs == 0 {
		return 0
	}
	return max(cmp.Or(job.GetResult().GetEndedMs(), nowMs)-beganMs, 1)
}
