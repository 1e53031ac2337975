package fleet

import (
	"context"
	"time"

	"github.com/twinstep/twinstep/internal/notify"
	"github.com/twinstep/twinstep/internal/protocol/ledger"
)

// GiveTurns has this node's workers stage the running batches, until ctx ends.
func (f *Fleet) GiveTurns(ctx context.Context) {
	for notify.Sleep(ctx, f.waves.Rest()) && f.newBatch.Wait(ctx, f.waves.Interval(time.Now())) {
		if !f.ledger.Ready() {
			continue
		}
		var workers []uint32
		var all bool
		f.ledger.View(func(l *ledger.Ledger, r ledger.Reader) { workers, all = f.waves.Advance(l, r, time.Now()) })
		if f.Wake(workers); all {
			f.WakeAll()
		}
	}
}

// NoticeBatch says that there may be another batch to stage.
func (f *Fleet) NoticeBatch() { f.newBatch.Notify() }
