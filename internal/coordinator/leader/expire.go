package leader

import (
	"context"

	"github.com/twinstep/twinstep/internal/notify"
	"github.com/twinstep/twinstep/internal/protocol/ledger"
	"github.com/twinstep/twinstep/internal/protocol/schedule"
	ledgerpb "github.com/twinstep/twinstep/proto/twinstep/ledger"
)

// A worker expires when it was offline at this many looks in a row.
const looksUntilExpiry = 12

// ExpireWorkers removes the workers that have been offline for the cluster's expiry
// time, until ctx ends. A new leader starts to count afresh.
func (l *Leadership) ExpireWorkers(ctx context.Context) {
	var missed map[uint32]int // looks in a row, by worker
	for notify.Sleep(ctx, l.cfg.WorkerExpiry()/looksUntilExpiry) {
		var present map[uint32]uint32
		term, err := l.leading(func(d *schedule.Scheduler, _ ledger.Reader) { present = d.Present() })
		if err != nil {
			missed = nil
			continue
		}
		before, gone := missed, new(ledgerpb.Remove)
		missed = map[uint32]int{}
		l.ledger.ViewInParts(func(state *ledger.Ledger, _ ledger.Reader, pause func()) {
			for _, w := range state.Workers() {
				pause()
				if _, online := present[w.Id]; online || !w.Expires() {
					continue
				}
				if missed[w.Id] = before[w.Id] + 1; missed[w.Id] > looksUntilExpiry {
					gone.Workers = append(gone.Workers, w.Id)
				}
			}
		})
		// If this fails, the next look finds the same workers.
		if len(gone.Workers) > 0 && l.ledger.ProposeIn(ctx, term, &ledgerpb.Command{Kind: &ledgerpb.Command_Remove{Remove: gone}}) == nil {
			l.log.Info("removed workers that had gone", "workers", len(gone.Workers), "offline_for", l.cfg.WorkerExpiry())
		}
	}
}
