package mark

import (
	"bytes"
	"cmp"
	"context"

	"github.com/twinstep/twinstep/internal/protocol/ledger"
	"github.com/twinstep/twinstep/internal/storage/replica"
	ledgerpb "github.com/twinstep/twinstep/proto/twinstep/ledger"
	pb "github.com/twinstep/twinstep/proto/twinstep/v1"
)

// checkInCluster stops the node if the whole cluster lacks what a claim shows. Nothing is
// noted on the disk, since the cure may be another node's disk.
func (k *Keeper) checkInCluster(ctx context.Context, c claim) error {
	if c.History == "" || k.ledger.Ready() && k.clusterLacks(c) == "" {
		return nil
	}
	// This node may only lag. Once it has caught up, it has all that was committed when the mark was made.
	if err := k.ledger.CatchUp(ctx); err != nil {
		return err
	}
	if c.Era != "" {
		if e := k.lastGivenUp(); e != nil && e.Subject != c.Era && c.BeganMs <= e.AtMs {
			return nil // it is from before the cluster grew, and the operator gave that era up
		}
	}
	why := k.clusterLacks(c)
	k.mu.Lock()
	k.era.Behind = cmp.Or(k.era.Behind, why)
	k.mu.Unlock()
	return k.Err()
}

// clusterLacks is [Keeper.refutedBy] for a cluster of several nodes.
func (k *Keeper) clusterLacks(c claim) (why string) {
	overrides, history := k.ledger.Status().Overrides, k.ledger.History()
	k.ledger.View(func(_ *ledger.Ledger, r ledger.Reader) {
		if c.History == history {
			if overrides <= c.Overrides && !bytes.Equal(ledger.ReadDigestAt(r, c.At), c.Digest) {
				why = "it and the others are old copies, without all that a caller has seen"
			}
			return
		}
		if overrides > 0 || replica.WasRestored(history) {
			return // the operator has chosen this ledger
		}
		// Of two ledgers, the one whose first record is later is from a start on the wrong directories.
		if firstMs := ledger.ReadFirstMs(r); c.FirstMs != 0 && (firstMs == 0 || c.FirstMs < firstMs) {
			why = "it and the others were empty when the nodes started, but a caller has seen an earlier ledger"
		}
	})
	return why
}

const gaveUp = "give up lost data"

// NoteGivenUp is for a start with --lost, before the node serves. A lone node's log does not count those, so
// it puts the new era in the ledger's history. Nodes that join it later then know which marks are void.
func (k *Keeper) NoteGivenUp(ctx context.Context) error {
	if !k.lone() {
		return nil
	}
	// The history takes only commands that write something. A pin that ends at once does, and leaves nothing.
	return k.ledger.ProposeNow(ctx, &ledgerpb.Command{
		Asked: &pb.HistoryEntry{Holder: "--lost", Action: gaveUp, Subject: k.era.ID},
		Kind:  &ledgerpb.Command_Pin{Pin: &ledgerpb.Pin{Node: 1}},
	})
}

// findGivenUp returns the last such entry, or nil. A cluster that has grown adds none.
func (k *Keeper) findGivenUp() (last *pb.HistoryEntry) {
	k.ledger.View(func(_ *ledger.Ledger, r ledger.Reader) {
		for _, e := range ledger.ReadHistory(r, nil) {
			if e.Action == gaveUp {
				last = e
			}
		}
	})
	return last
}
