package ledger

import (
	"bytes"
	"encoding/binary"

	ledgerpb "github.com/twinstep/twinstep/proto/twinstep/ledger"
)

// A backup copies the ledger as it is at one instant, and then the blobs that this copy
// names, which can take hours. A batch may be dropped meanwhile. So the backup logs a pin
// first, and no node deletes a blob while there is a pin.
//
// The pin is in the log before the copy is taken, and a drop that the copy lacks is in the
// log after that. So a node that has applied the drop has applied the pin too. A pin in the
// memory of one node would not do: that node may need another's copy of a blob, or the bucket's.

// Pinned reports whether a backup may still need blobs that the ledger no longer names.
func Pinned(r Reader, nowMs int64) bool {
	for _, end := range r.Scan(pins.key(), pins.key().end()) {
		if nowMs < pinEndMs(end) {
			return true
		}
	}
	return false
}

// ReadPins returns when each of a node's pins ends, by its backup.
func ReadPins(r Reader, node uint32) map[uint64]int64 {
	ends, prefix := map[uint64]int64{}, pins.key().u32(node)
	for k, end := range r.Scan(prefix, prefix.end()) {
		ends[binary.BigEndian.Uint64(k[len(prefix):])] = pinEndMs(end)
	}
	return ends
}

func pinEndMs(record []byte) int64 { return int64(binary.BigEndian.Uint64(record)) }

// pin starts, renews or ends a pin. It also removes those whose nodes never ended them.
func (t *tx) pin(c *ledgerpb.Pin) {
	t.store.Set(pins.key().u32(c.Node).u64(c.Backup), key(nil).u64(uint64(t.nowMs+c.ForMs)))
	var ended [][]byte // the store cannot be written while it is scanned
	for k, end := range t.store.Scan(pins.key(), pins.key().end()) {
		if t.nowMs >= pinEndMs(end) {
			ended = append(ended, bytes.Clone(k))
		}
	}
	for _, k := range ended {
		t.store.Delete(k)
	}
}
