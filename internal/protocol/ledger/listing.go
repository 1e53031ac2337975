package ledger

import (
	"bytes"
	"iter"

	ledgerpb "github.com/twinstep/twinstep/proto/twinstep/ledger"
)

// ReadJobsAt is [ReadJobs] for only the jobs with some indexes, which must ascend.
func ReadJobsAt(r Reader, b *ledgerpb.Batch, indexes []uint32, page []byte) iter.Seq2[[]byte, *ledgerpb.Job] {
	return func(yield func([]byte, *ledgerpb.Job) bool) {
		for _, index := range indexes {
			at := encodeID(index)
			if index >= b.Jobs || bytes.Compare(at, page) >= 0 && !yield(at, withResult(b, ReadJob(r, JobID{b.Id, index}))) {
				return
			}
		}
	}
}
