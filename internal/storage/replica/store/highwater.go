package store

import (
	"encoding/binary"
	"io"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// Pebble takes damage near the end of its write-ahead log or its manifest for a
// write that a crash cut short, and silently drops it. Unless later writes remain (serial.go), that makes
// the disk an old one, which the vote gate allows for. A node on its own would forget
// confirmed writes. So it notes the index of its last entry in a file outside Pebble.
//
// The note is written after the entry is durable, so only damage puts it ahead of the log.
// It is synced before the entry is confirmed, so it also covers the last entries before a power cut.

const highWaterFile = "HIGH-WATER"

// noteHighWater needs l.writing to be held. A note that fails is only left behind.
func (l *Log) noteHighWater(index uint64) {
	if l.Identity().Nodes != 1 {
		return
	}
	if l.highWater == nil {
		file, err := l.disk.fs.OpenReadWrite(l.disk.fs.PathJoin(l.disk.dir, highWaterFile), vfs.WriteCategoryUnspecified)
		if err != nil {
			return
		}
		l.highWater = file
		_ = syncDir(l.disk.fs, l.disk.dir)
	}
	// The second copy, inverted, shows damage to the note itself.
	_, _ = l.highWater.WriteAt(binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(nil, index), ^index), 0)
	_ = l.highWater.SyncData()
}

// readHighWater returns 0 if there is no intact note.
func (d *Disk) readHighWater() uint64 {
	file, err := d.fs.Open(d.fs.PathJoin(d.dir, highWaterFile))
	if err != nil {
		return 0
	}
	defer file.Close()
	var note [16]byte
	if _, err := io.ReadFull(file, note[:]); err != nil || binary.BigEndian.Uint64(note[:]) != ^binary.BigEndian.Uint64(note[8:]) {
		return 0
	}
	return binary.BigEndian.Uint64(note[:])
}
