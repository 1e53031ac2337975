package report

import (
	"fmt"
	"iter"

	"github.com/twinstep/twinstep/internal/parallel"
	"github.com/twinstep/twinstep/internal/protocol/ledger"
	ledgerpb "github.com/twinstep/twinstep/proto/twinstep/ledger"
)

// allJobs yields the jobs of a batch in order, and decodes them on all cores.
func allJobs(r ledger.Reader, b *ledgerpb.Batch) iter.Seq[*ledgerpb.Job] {
	const jobsAtOnce, leastEach = 2048, 128
	return func(yield func(*ledgerpb.Job) bool) {
		var block []func() *ledgerpb.Job
		yieldBlock := func() bool {
			jobs := make([]*ledgerpb.Job, len(block))
			damage := parallel.Ranges(len(block), leastEach, func(from, to int) (err error) {
				defer func() {
					if reason := recover(); reason != nil {
						err = fmt.Errorf("%v", reason)
					}
				}()
				for i := from; i < to; i++ {
					jobs[i] = block[i]()
				}
				return nil
			})
			if damage != nil {
				panic(damage) // in the caller's goroutine, as every reader of the ledger does
			}
			block = block[:0]
			for _, job := range jobs {
				if !yield(job) {
					return false
				}
			}
			return true
		}
		for undecoded := range ledger.ReadUndecoded(r, b) {
			if block = append(block, undecoded); len(block) == jobsAtOnce && !yieldBlock() {
				return
			}
		}
		yieldBlock()
	}
}
