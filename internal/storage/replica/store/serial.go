package store

import (
	"encoding/binary"
	"errors"

	"github.com/cockroachdb/pebble/v2"
)

// If the last record of Pebble's manifest is damaged, it silently drops that table, but still replays the later writes from its
// write-ahead log. The log then has a hole, or has entries again that a leader had overruled. Raft compares only the end of a log.
//
// So each write replaces a key that has its serial number. If writes are lost from the middle, the key before them is never deleted,
// and there are two. See journal/bugs/b2-hints-7-overruled-entries-come-back.md.

func serialKey(serial uint64) []byte {
	return binary.BigEndian.AppendUint64([]byte{serialPrefix}, serial)
}

// number needs l.writing to be held.
func (l *Log) number(write *pebble.Batch) error {
	l.serial++
	return errors.Join(write.Delete(serialKey(l.serial-1), nil), write.Set(serialKey(l.serial), nil, nil))
}

func (l *Log) loadSerial() error {
	keys, err := l.db.NewIter(&pebble.IterOptions{LowerBound: []byte{serialPrefix}, UpperBound: []byte{serialPrefix + 1}})
	if err != nil {
		return err
	}
	if keys.First() {
		if l.serial = binary.BigEndian.Uint64(keys.Key()[1:]); keys.Next() {
			err = damaged("the log has lost write %d, but has later ones", l.serial+1)
		}
	}
	// An earlier release left no key. One must be in a table that is not the last.
	for err = errors.Join(err, keys.Close()); err == nil && l.serial < 2 && l.Last().Index > 0; err = l.db.Flush() {
		l.write(func(*pebble.Batch) error { return nil })
	}
	return err
}
