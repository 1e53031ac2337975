package mark

import (
	"context"
	"slices"

	"github.com/twinstep/twinstep/internal/protocol/ledger"
	"github.com/twinstep/twinstep/internal/storage/backup"
)

// The mark of another history may be a rehearsal's, and must not stop the real cluster. But a rehearsal has none of the real nodes' notes.
// So a ledger that was restored where a node of its backup's cluster had run, and has confirmed something, has taken its place.

const (
	whyReplaced = "it is from before a restore, and the restored cluster has confirmed more"
	// A mark has to stay short.
	maxReplaced = 10
)

// Begin is for a node that is about to serve. Both arguments are from [replica.Replica].
func (k *Keeper) Begin(sources [][]byte, hasRun func(history string) bool) {
	k.mu.Lock()
	defer k.mu.Unlock()
	for i, p := range backup.ParsePoints(sources) {
		if i == 0 {
			k.restoredAt = ledger.Progress{Asked: p.Commands, Statements: p.Statements}
		}
		for _, address := range k.cfg.Nodes {
			if seat := backup.Seat(p.History, address); hasRun(p.History) && slices.Contains(p.Seats, seat) && len(k.replaced) < maxReplaced {
				k.replaced = append(k.replaced, seat)
			}
		}
	}
}

// Replacing returns the latest mark if it shows that this ledger has taken another's place, and otherwise "".
func (k *Keeper) Replacing() string {
	mark := k.Latest()
	if c, _ := k.open(mark); c.Replaces == nil {
		return ""
	}
	return mark
}

// CheckReplaced is [Keeper.Check] for what another cluster's [Keeper.Replacing] has returned. [Keeper.Err] has the result.
func (k *Keeper) CheckReplaced(ctx context.Context, mark string) {
	if c, signed := k.open(mark); signed && k.isReplaced(c) {
		_ = k.Check(ctx, mark)
	}
}

// isReplaced reports whether a claim's ledger has taken this one's place, at an address that this one still has.
func (k *Keeper) isReplaced(c claim) bool {
	return slices.ContainsFunc(k.cfg.Nodes, func(address string) bool {
		return slices.Contains(c.Replaces, backup.Seat(k.ledger.History(), address))
	})
}
