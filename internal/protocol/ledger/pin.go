package ledger

import (
	"bytes"
	"encoding/binary"
	"slices"

	ledgerpb "github.com/twinstep/twinstep/proto/twinstep/ledger"
)

// A backup copies the ledger as it is at one instant, and then the blobs that this copy
// names, which can take hours. A batch may be dropped meanwhile. So the backup logs a pin
// first, and no node deletes a blob while there is a pin.
//
// The pin is in the log before the copy is taken, and a drop that the copy lacks is in the
// log after that. So a node that has applied the drop has applied the pin too. A pin in the
// memory of one node would not do: that node may need another's copy of a blob, or the bucket's.

// If that node fails, the caller tries another, which copies the ledger at a later instant. So a caller
// may hold one pin for all its tries. A drop that comes meanwhile shows at once, but destroys nothing until
// that pin has ended. Every copy then still has the outputs, and [Restored] takes the drop back.

// HeldByCaller stands in for the node of a pin that a caller holds.
const HeldByCaller = 0

// An ended pin of a caller's is remembered for so long, lest a try that was held up start it again.
const endedPinMs = 60 * 60 * 1000

// Pinned reports whether a backup may still need blobs that the ledger no longer names.
func Pinned(r Reader, nowMs int64) bool {
	return slices.ContainsFunc(ReadPinEnds(r), func(endMs int64) bool { return nowMs < endMs })
}

// ReadPinEnds returns when each pin ends, unless its holder has ended it.
func ReadPinEnds(r Reader) (endsMs []int64) {
	for _, end := range r.Scan(pins.key(), pins.key().end()) {
		if pinEndMs(end) != 0 {
			endsMs = append(endsMs, pinEndMs(end))
		}
	}
	return endsMs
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
	k, end := pins.key().u32(c.Node).u64(c.Backup), key(nil).u64(uint64(t.nowMs+c.ForMs))
	if c.Node == HeldByCaller && c.ForMs == 0 {
		end = key(nil).u64(0).u64(uint64(t.nowMs + endedPinMs))
	}
	if before, ok := t.store.Get(k); !ok || pinEndMs(before) != 0 {
		t.store.Set(k, end)
	}
	var ended [][]byte // the store cannot be written while it is scanned
	for k, end := range t.store.Scan(pins.key(), pins.key().end()) {
		if t.nowMs >= pinEndMs(end[len(end)-8:]) {
			ended = append(ended, bytes.Clone(k))
		}
	}
	for _, k := range ended {
		t.store.Delete(k)
	}
}

// callersBackups returns the numbers of the backups whose callers hold a pin, as a drop records them.
func callersBackups(r Reader, nowMs int64) (backups []byte) {
	for backup, end := range scanIndex(r, pins.key().u32(HeldByCaller), nil) {
		if nowMs < pinEndMs(end) {
			backups = append(backups, backup...)
		}
	}
	return backups
}

// dropWaits reports whether a batch was dropped during a backup whose pin lasts beyond nowMs.
func dropWaits(r Reader, batch uint32, nowMs int64) bool {
	backups, _ := r.Get(dropping.key().u32(batch))
	for backup := range slices.Chunk(backups, 8) {
		if end, ok := r.Get(pins.key().u32(HeldByCaller).bytes(backup)); ok && nowMs < pinEndMs(end) {
			return true
		}
	}
	return false
}

// DropWaitsFor reports whether a batch was dropped during one backup, and has lost nothing yet.
func DropWaitsFor(r Reader, batch uint32, backup uint64) bool {
	backups, _ := r.Get(dropping.key().u32(batch))
	return dropWaits(r, batch, 0) && slices.ContainsFunc(slices.Collect(slices.Chunk(backups, 8)), func(other []byte) bool {
		return binary.BigEndian.Uint64(other) == backup
	})
}

// Restored prepares the ledger of a backup for a new cluster. It takes back the drops that were
// waiting for this backup, and ends the pins, whose backups will never go on. Earlier
// releases did not record the number, so with 0 it takes back those that wait for any.
func Restored(w Writer, backup uint64) {
	var waiting []uint32
	for id := range scanIndex(w, dropping.key(), nil) {
		if backup == 0 && dropWaits(w, decodeID(id), 0) || DropWaitsFor(w, decodeID(id), backup) {
			waiting = append(waiting, decodeID(id))
		}
	}
	for _, id := range waiting {
		b := ReadBatchByID(w, id)
		b.DroppedMs = 0
		put(w, batches.key().u32(id), b)
		w.Delete(dropping.key().u32(id))
	}
	w.DeleteRange(pins.key(), pins.key().end())
}
