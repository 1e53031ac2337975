package ledger

import (
	ledgerpb "github.com/twinstep/twinstep/proto/twinstep/ledger"
)

// The ledger keeps package timeline's sheets, so that they outlive a node and are in every backup. No rule reads them.

func (t *tx) keepSheet(s *ledgerpb.Sheet) {
	k := sheets.key().u32(s.Batch).u32(s.Node)
	if _, exists := t.store.Get(batches.key().u32(s.Batch)); exists && !get[ledgerpb.Sheet](t.store, k).GetClosed() {
		put(t.store, k, s)
	}
}

// ReadSheets returns a batch's sheets, by node.
func ReadSheets(r Reader, batch uint32) (all []*ledgerpb.Sheet) {
	for _, s := range scan[ledgerpb.Sheet](r, sheets.key().u32(batch), nil) {
		all = append(all, s)
	}
	return all
}
