package store

import (
	"encoding/binary"
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/hashicorp/raft"
)

// Keys in the log's database. Entries sort last.
const (
	identityKey  = "a"
	termKey      = "b"
	seatsKey     = "c"
	serialPrefix = 'd'
	entryPrefix  = 'e'
)

// An entry is stored as term, time, type and the length of its extensions,
// then the extensions and the data.
const entryHeaderBytes = 8 + 8 + 1 + 1

// Log is the Raft log, without gaps, and the node's term and identity. Every
// write is synced. It implements raft.LogStore and raft.StableStore.
type Log struct {
	disk *Disk
	db   *pebble.DB

	writing  sync.Mutex
	serial   uint64 // of the last write
	timing   timing
	tail     tail
	first    atomic.Uint64 // 0 while the log is empty
	last     atomic.Pointer[Position]
	term     atomic.Uint64
	identity atomic.Pointer[Identity]
	seats    atomic.Pointer[Seats]
	vote     vote

	highWater vfs.File // nil until it is first written
}

func openLog(d *Disk) (*Log, error) {
	options := d.options()
	// Entries are short-lived and rarely read back from a table.
	options.ApplyCompressionSettings(func() pebble.DBCompressionSettings { return pebble.DBCompressionNone })
	options.CacheSize = 64 << 20 // the memtables count against it
	db, err := d.openDatabase(logDir, options)
	if err != nil {
		return nil, err
	}
	l := &Log{disk: d, db: db}
	if err = errors.Join(l.loadBounds(), l.loadIdentity(), l.loadSeats()); err == nil {
		err = l.loadSerial()
	}
	if err != nil {
		return nil, errors.Join(err, db.Close())
	}
	return l, nil
}

func (l *Log) close() error {
	if l.highWater != nil {
		_ = l.highWater.Close() // as with its writes, a failure only leaves the note behind
	}
	return l.db.Close()
}

func (l *Log) loadBounds() error {
	entries, err := l.db.NewIter(&pebble.IterOptions{LowerBound: entryKey(0)})
	if err != nil {
		return err
	}
	var last Position
	if entries.First() {
		l.first.Store(binary.BigEndian.Uint64(entries.Key()[1:]))
	}
	if entries.Last() {
		last = Position{binary.BigEndian.Uint64(entries.Value()), binary.BigEndian.Uint64(entries.Key()[1:])}
	}
	l.last.Store(&last)
	return entries.Close()
}

func entryKey(index uint64) []byte {
	return binary.BigEndian.AppendUint64([]byte{entryPrefix}, index)
}

// Last is the position of the last durable entry.
func (l *Log) Last() Position { return *l.last.Load() }

// FirstIndex is the index of the oldest entry, or 0.
func (l *Log) FirstIndex() (uint64, error) { return l.first.Load(), nil }

// LastIndex is the index of the newest entry, or 0.
func (l *Log) LastIndex() (uint64, error) { return l.Last().Index, nil }

// GetLog reads one entry. Its bytes must not be changed.
func (l *Log) GetLog(index uint64, entry *raft.Log) error {
	if index < l.first.Load() || index > l.Last().Index {
		return raft.ErrLogNotFound
	}
	value := l.tail.get(index)
	if value == nil {
		stored, closer, err := l.db.Get(entryKey(index))
		if errors.Is(err, pebble.ErrNotFound) {
			return raft.ErrLogNotFound
		} else if err != nil {
			l.disk.halt(err)
		}
		value = slices.Clone(stored)
		if err := closer.Close(); err != nil {
			return err
		}
	}
	body, extensionBytes := value[entryHeaderBytes:], int(value[17])
	*entry = raft.Log{
		Index:      index,
		Term:       binary.BigEndian.Uint64(value),
		AppendedAt: time.Unix(0, int64(binary.BigEndian.Uint64(value[8:]))),
		Type:       raft.LogType(value[16]),
		Extensions: body[:extensionBytes:extensionBytes],
		Data:       body[extensionBytes:],
	}
	return nil
}

func encodeEntry(entry *raft.Log) []byte {
	value := make([]byte, 0, entryHeaderBytes+len(entry.Extensions)+len(entry.Data))
	value = binary.BigEndian.AppendUint64(value, entry.Term)
	value = binary.BigEndian.AppendUint64(value, uint64(entry.AppendedAt.UnixNano()))
	value = append(value, byte(entry.Type), byte(len(entry.Extensions)))
	return append(append(value, entry.Extensions...), entry.Data...)
}

// StoreLog appends one entry.
func (l *Log) StoreLog(entry *raft.Log) error { return l.StoreLogs([]*raft.Log{entry}) }

// StoreLogs appends entries with one fsync.
func (l *Log) StoreLogs(entries []*raft.Log) error {
	l.writing.Lock()
	defer l.writing.Unlock()
	values := make([][]byte, len(entries))
	l.write(func(batch *pebble.Batch) (err error) {
		for i, entry := range entries {
			values[i] = encodeEntry(entry)
			err = errors.Join(err, batch.Set(entryKey(entry.Index), values[i], nil))
		}
		return err
	})
	l.tail.add(entries[0].Index, values...)
	last := entries[len(entries)-1]
	l.first.CompareAndSwap(0, entries[0].Index)
	l.last.Store(&Position{last.Term, last.Index})
	l.noteHighWater(last.Index)
	return nil
}

// DeleteRange drops a tail that a new leader has overruled. Raft takes no
// snapshots of its own here, so it never deletes anything else.
func (l *Log) DeleteRange(from, to uint64) error {
	l.writing.Lock()
	defer l.writing.Unlock()
	if from <= l.disk.State.Applied().Index {
		l.disk.halt(errDiverged)
	}
	var before raft.Log
	if from > 1 {
		if err := l.GetLog(from-1, &before); err != nil {
			return err
		}
	}
	l.tail.add(0)
	l.write(func(batch *pebble.Batch) error { return batch.DeleteRange(entryKey(from), entryKey(to+1), nil) })
	l.last.Store(&Position{before.Term, before.Index})
	l.first.CompareAndSwap(from, 0)
	return nil
}

var errDiverged = errors.New("holds entries that the cluster gave up in an override; empty the directory, and the node will catch up")

// DropBefore frees the entries before index. The state must have been flushed
// at or after index.
func (l *Log) DropBefore(index uint64) {
	l.writing.Lock()
	defer l.writing.Unlock()
	first := l.first.Load()
	if index <= first {
		return
	}
	l.first.Store(index)
	l.write(func(batch *pebble.Batch) error { return batch.DeleteRange(entryKey(first), entryKey(index), nil) })
}

// Align makes the log fit a state that stands at applied. A log that passes
// through that position stays whole, since its tail may have been acknowledged.
// Any other log is obsolete, and gives way to one placeholder entry. The
// placeholder is never replicated, because sending an entry takes the one before.
func (l *Log) Align(applied Position) error {
	l.writing.Lock()
	defer l.writing.Unlock()
	var entry raft.Log
	err := l.GetLog(applied.Index, &entry)
	if err != nil && !errors.Is(err, raft.ErrLogNotFound) {
		return err
	}
	if entry.Term == applied.Term {
		return nil
	}
	l.tail.add(0)
	l.write(func(batch *pebble.Batch) error {
		return errors.Join(
			batch.DeleteRange(entryKey(0), []byte{entryPrefix + 1}, nil),
			batch.Set(entryKey(applied.Index), encodeEntry(&raft.Log{Term: applied.Term, Type: raft.LogNoop}), nil))
	})
	l.first.Store(applied.Index)
	l.last.Store(&applied)
	return nil
}

// write returns only if the batch is durable.
func (l *Log) write(fill func(*pebble.Batch) error) {
	defer func() {
		// Pebble panics when it cannot start a new file, as on a full disk.
		if reason := recover(); reason != nil {
			l.disk.halt(fmt.Errorf("%v", reason))
		}
	}()
	l.timing.begin()
	defer l.timing.end()
	batch := l.db.NewBatch()
	err := errors.Join(l.disk.Err(), fill(batch), l.number(batch))
	if err == nil {
		err = errors.Join(batch.Commit(pebble.Sync), batch.Close())
	}
	if err != nil {
		l.disk.halt(err)
	}
}
