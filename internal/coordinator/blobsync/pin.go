package blobsync

import (
	"context"
	"math/rand/v2"
	"time"

	"github.com/twinstep/twinstep/internal/notify"
	"github.com/twinstep/twinstep/internal/protocol/ledger"
	ledgerpb "github.com/twinstep/twinstep/proto/twinstep/ledger"
)

const (
	// A pin runs out by itself only if its node is gone. Until then it outlasts a long election, and
	// clocks that differ by minutes. If it ends too soon after all, the backup may miss a blob, and then fails.
	pinLifetime = 15 * time.Minute
	pinRenewal  = time.Minute

	pinCheckGap = time.Second
)

// Pin keeps every node from deleting any blob, until unpin is called.
func (d *Syncer) Pin(ctx context.Context) (unpin func(), err error) {
	backup := rand.Uint64()
	d.backups.Store(backup, true)
	unpin = func() { d.backups.Delete(backup) }
	if err := d.proposePin(ctx, backup, pinLifetime); err != nil {
		unpin()
		return nil, err
	}
	return unpin, nil
}

func (d *Syncer) proposePin(ctx context.Context, backup uint64, lifetime time.Duration) error {
	pin := &ledgerpb.Pin{Node: d.node, Backup: backup, ForMs: lifetime.Milliseconds()}
	return d.ledger.ProposeNow(ctx, &ledgerpb.Command{Kind: &ledgerpb.Command_Pin{Pin: pin}})
}

// TendPins renews the pins of this node's backups, and ends its others, until ctx ends. Those
// include a pin from before a crash, and the one that every restored backup has in it.
func (d *Syncer) TendPins(ctx context.Context) {
	for notify.Sleep(ctx, pinCheckGap) {
		var pins map[uint64]int64
		d.ledger.View(func(_ *ledger.Ledger, r ledger.Reader) { pins = ledger.ReadPins(r, d.node) })
		for backup, endMs := range pins {
			// Whatever fails here is tried again at the next check.
			if _, running := d.backups.Load(backup); !running {
				_ = d.proposePin(ctx, backup, 0)
			} else if time.Until(time.UnixMilli(endMs)) < pinLifetime-pinRenewal {
				_ = d.proposePin(ctx, backup, pinLifetime)
			}
		}
	}
}
