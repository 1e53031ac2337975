package blobsync

import (
	"context"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/twinstep/twinstep/internal/notify"
	"github.com/twinstep/twinstep/internal/protocol/ledger"
	ledgerpb "github.com/twinstep/twinstep/proto/twinstep/ledger"
)

const (
	// A pin runs out by itself only if its holder is gone. Until then it outlasts a long election, and
	// clocks that differ by minutes. If it ends too soon after all, the backup may miss a blob, and then fails.
	pinLifetime = 15 * time.Minute
	pinRenewal  = time.Minute

	pinCheckGap = time.Second
)

// A pinName is the node that holds a pin, or [ledger.HeldByCaller], and its backup's number.
type pinName struct {
	holder uint32
	backup uint64
}

// pinsSeen is how the ledger's pins stood at the latest look, and since when.
type pinsSeen struct {
	sync.Mutex
	endsMs []int64
	since  time.Time
}

// pinned reports whether any pin lasts. The date of a pin's end is by the leader's clock, and
// this node's may be ahead. So it must also have seen for itself that nobody renews the pin.
func (d *Syncer) pinned(r ledger.Reader) bool {
	seen := &d.pinsSeen
	seen.Lock()
	defer seen.Unlock()
	if endsMs := ledger.ReadPinEnds(r); !slices.Equal(endsMs, seen.endsMs) {
		seen.endsMs, seen.since = endsMs, time.Now()
	}
	return len(seen.endsMs) > 0 && time.Since(seen.since) < pinLifetime || ledger.Pinned(r, time.Now().UnixMilli())
}

// Pin keeps every node from deleting any blob, until unpin is called. If the caller has given
// its backup an id, the pin outlasts unpin, until [Syncer.EndPin] or until it runs out.
func (d *Syncer) Pin(ctx context.Context, id uint64) (unpin func(), err error) {
	pin := &pinName{ledger.HeldByCaller, id}
	if id == 0 {
		pin = &pinName{d.node, rand.Uint64()}
	}
	d.backups.Store(pin, true) // by address, since two tries of one backup may overlap
	unpin = func() { d.backups.Delete(pin) }
	if err := d.proposePin(ctx, *pin, pinLifetime); err != nil {
		unpin()
		return nil, err
	}
	return unpin, nil
}

// EndPin ends a caller's pin for good.
func (d *Syncer) EndPin(ctx context.Context, id uint64) error {
	return d.proposePin(ctx, pinName{ledger.HeldByCaller, id}, 0)
}

func (d *Syncer) proposePin(ctx context.Context, name pinName, lifetime time.Duration) error {
	pin := &ledgerpb.Pin{Node: name.holder, Backup: name.backup, ForMs: lifetime.Milliseconds()}
	return d.ledger.ProposeNow(ctx, &ledgerpb.Command{Kind: &ledgerpb.Command_Pin{Pin: pin}})
}

func (d *Syncer) isWriting(name pinName) bool {
	for pin := range d.backups.Range {
		if *pin.(*pinName) == name {
			return true
		}
	}
	return false
}

// TendPins renews the pins of the backups that this node is writing, until ctx ends. It
// ends the others that this node holds, such as one from before a crash.
func (d *Syncer) TendPins(ctx context.Context) {
	for notify.Sleep(ctx, pinCheckGap) {
		d.ledger.View(func(_ *ledger.Ledger, r ledger.Reader) { d.pinned(r) }) // its time counts from the first look
		for _, holder := range []uint32{d.node, ledger.HeldByCaller} {
			var pins map[uint64]int64
			d.ledger.View(func(_ *ledger.Ledger, r ledger.Reader) { pins = ledger.ReadPins(r, holder) })
			for backup, endMs := range pins {
				// Whatever fails here is tried again at the next check.
				name := pinName{holder, backup}
				switch writing := d.isWriting(name); {
				case !writing && holder == d.node:
					_ = d.proposePin(ctx, name, 0)
				case writing && endMs != 0 && time.Until(time.UnixMilli(endMs)) < pinLifetime-pinRenewal:
					_ = d.proposePin(ctx, name, pinLifetime)
				}
			}
		}
	}
}
