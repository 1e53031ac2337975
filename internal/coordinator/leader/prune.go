package leader

import (
	"context"
	"time"

	"github.com/twinstep/twinstep/internal/notify"
	"github.com/twinstep/twinstep/internal/protocol/ledger"
	"github.com/twinstep/twinstep/internal/storage/replica"
	ledgerpb "github.com/twinstep/twinstep/proto/twinstep/ledger"
)

const pruneEvery = time.Second

// PruneDropped takes each drop to its end while this node leads, until ctx ends. A drop
// takes many short entries, and the last of them are due a day after the batch ended.
func (l *Leadership) PruneDropped(ctx context.Context) {
	for notify.Sleep(ctx, pruneEvery) {
		for status := l.ledger.Status(); status.State == replica.Leader; status = l.ledger.Status() {
			drop := new(ledgerpb.Drop)
			l.ledger.View(func(_ *ledger.Ledger, r ledger.Reader) { drop.Batch = ledger.NextDrop(r, time.Now().UnixMilli()) })
			if drop.Batch == 0 || l.ledger.ProposeIn(ctx, status.Term, &ledgerpb.Command{Kind: &ledgerpb.Command_Drop{Drop: drop}}) != nil {
				break
			}
		}
	}
}
