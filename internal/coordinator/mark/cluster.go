package mark

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"os"
	"path/filepath"

	"github.com/twinstep/twinstep/internal/protocol/ledger"
	"github.com/twinstep/twinstep/internal/storage/durable"
	"github.com/twinstep/twinstep/internal/storage/replica"
	ledgerpb "github.com/twinstep/twinstep/proto/twinstep/ledger"
	pb "github.com/twinstep/twinstep/proto/twinstep/v1"
)

// doubtFile has a claim that the ledger did not bear out. The cure may be another node's disk,
// so the file does not stop the node. Each start judges the claim again.
const doubtFile = "doubt"

// checkInCluster stops the node if the whole cluster lacks what a claim shows.
func (k *Keeper) checkInCluster(ctx context.Context, c claim) error {
	if c.History == "" || k.ledger.Ready() && k.clusterLacks(c) == "" {
		return nil
	}
	// This node may only lag. Once it has caught up, it has all that was committed when the mark was made.
	if err := k.ledger.CatchUp(ctx); err != nil {
		if k.ledger.Ready() { // perhaps the others have just stopped for this very claim
			k.doubted.Do(func() { k.keepDoubt(c) })
		}
		return err
	}
	return k.judge(c)
}

// judge needs a ledger that has caught up since the claim was made.
func (k *Keeper) judge(c claim) error {
	if c.Era != "" {
		if e := k.lastGivenUp(); e != nil && e.Subject != c.Era && c.BeganMs <= e.AtMs {
			return nil // it is from before the cluster grew, and the operator gave that era up
		}
	}
	if why := k.clusterLacks(c); why != "" {
		k.proven.Do(func() {
			k.doubted.Do(func() {}) // so that no mere doubt replaces the proof
			k.keepDoubt(c)
		})
		k.mu.Lock()
		k.era.Behind = cmp.Or(k.era.Behind, why)
		k.mu.Unlock()
	}
	return k.Err()
}

func (k *Keeper) doubtPath() string { return filepath.Join(filepath.Dir(k.path), doubtFile) }

// keepDoubt may fail. Callers then show the claim again at the next start.
func (k *Keeper) keepDoubt(c claim) {
	text, _ := json.Marshal(c) // it has only plain fields
	_ = errors.Join(durable.Replace(k.doubtPath(), text, 0o600), durable.SyncDir(filepath.Dir(k.path)))
}

// SeenOverrides returns how often the operator had given data up, by the claim that an earlier start has kept.
// Old disks may count fewer, and then --lost alone would not make that claim void.
func (k *Keeper) SeenOverrides() uint64 {
	var c claim
	if text, err := os.ReadFile(k.doubtPath()); err != nil || k.lone() || json.Unmarshal(text, &c) != nil {
		return 0
	}
	return c.Overrides
}

// CheckDoubt is for a node that has caught up, before it serves. It fails if the cluster still lacks what an earlier start was shown.
func (k *Keeper) CheckDoubt() error {
	text, err := os.ReadFile(k.doubtPath())
	if err != nil || k.lone() {
		return nil
	}
	var c claim
	if json.Unmarshal(text, &c) == nil && k.judge(c) != nil {
		return k.Err()
	}
	_ = os.Remove(k.doubtPath()) // if it stays, it is judged again
	return nil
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
		if overrides <= c.Overrides && k.isReplaced(c) {
			why = whyReplaced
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
