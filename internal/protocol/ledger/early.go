package ledger

import (
	"iter"
	"slices"

	"google.golang.org/protobuf/encoding/protowire"

	"github.com/twinstep/twinstep/internal/protocol/game"
	ledgerpb "github.com/twinstep/twinstep/proto/twinstep/ledger"
)

// ReadEarlyResults yields the jobs that have ended in the ledger of a build from before the first release, each with
// its batch. They have only the fields that mean the same today: the names, the result, the recall, the alarm and the drop.
func ReadEarlyResults(r Reader) iter.Seq2[*ledgerpb.Batch, *ledgerpb.Job] {
	return func(yield func(*ledgerpb.Batch, *ledgerpb.Job) bool) {
		for k, data := range r.Scan(batches.key(), batches.key().end()) {
			b := decode[ledgerpb.Batch](k, onlyFields(data, 1, 2, 18))
			for k, data := range r.Scan(jobs.key().u32(b.Id), jobs.key().u32(b.Id).end()) {
				job := decode[ledgerpb.Job](k, onlyFields(data, 1, 2, 3, 8, 60))
				if job.Result != nil && !yield(b, game.Salvaged(job, Alarmed(r, IDOf(job)))) {
					return
				}
			}
		}
	}
}

func onlyFields(record []byte, numbers ...protowire.Number) (kept []byte) {
	for len(record) > 0 {
		number, _, size := protowire.ConsumeField(record)
		if size < 0 {
			return record // for decode to refuse
		}
		if slices.Contains(numbers, number) {
			kept = append(kept, record[:size]...)
		}
		record = record[size:]
	}
	return kept
}
