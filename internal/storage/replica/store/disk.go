// Package store is a node's disk: the Raft log in one Pebble database and the
// state machine's state in another.
//
// The log is synced before anything is acknowledged. The state has no
// write-ahead log of its own: after a crash it falls back to its last flush,
// which records how far it had applied, and the Raft log replays the rest.
// One invariant ties the two together: the log always holds the entry at which
// the flushed state stands.
package store

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"sync"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
)

// The folders of the two databases.
const logDir, stateDir = "log", "state"

// Position names a log entry.
type Position struct{ Term, Index uint64 }

// Compare orders positions as Raft does when it asks whose log is more recent.
func (p Position) Compare(q Position) int {
	return cmp.Or(cmp.Compare(p.Term, q.Term), cmp.Compare(p.Index, q.Index))
}

// Reaches reports whether p is at least as recent as q.
func (p Position) Reaches(q Position) bool { return p.Compare(q) >= 0 }

// Max returns the more recent of two positions.
func (p Position) Max(q Position) Position {
	if p.Reaches(q) {
		return p
	}
	return q
}

// Disk is everything that a node keeps.
type Disk struct {
	Log   *Log
	State *State

	fs       vfs.FS
	dir      string
	lock     io.Closer
	logger   *slog.Logger
	onDamage func(error)

	failOnce sync.Once
	failed   chan struct{}
	err      error
}

// Open opens the disk in dir, creating it if need be. When the disk is found to be
// damaged, now or later, it is marked as such, and then onDamage is called before any
// reader learns of it. onDamage may be nil.
func Open(fs vfs.FS, dir string, logger *slog.Logger, onDamage func(error)) (*Disk, error) {
	d := &Disk{fs: fs, dir: dir, logger: logger, onDamage: onDamage, failed: make(chan struct{})}
	err := makeDir(fs, dir)
	if err == nil {
		// Pebble has locks too, but a refusal from there could not be told from damage.
		d.lock, err = fs.Lock(fs.PathJoin(dir, "LOCK"))
	}
	if err != nil {
		return nil, fmt.Errorf("open %s: %w", dir, err)
	}
	if err := d.refuseIfMarked(); err != nil {
		return nil, errors.Join(err, d.lock.Close())
	}
	if err := d.Guard(d.open); err != nil {
		if err = readFailure(err); errors.Is(err, ErrDamaged) {
			return nil, errors.Join(d.fail(err), d.lock.Close())
		}
		return nil, fmt.Errorf("open %s: %w", dir, err) // with the lock held, as Pebble may hold its own
	}
	return d, nil
}

// PeekIdentity reads whose disk is in dir, and changes nothing there. If it cannot, it returns the zero Identity, and [Open] will say why.
func PeekIdentity(fs vfs.FS, dir string) (identity Identity) {
	if _, err := fs.Stat(fs.PathJoin(dir, logDir)); err != nil {
		return identity
	}
	lock, err := fs.Lock(fs.PathJoin(dir, "LOCK"))
	if err != nil {
		return identity
	}
	defer lock.Close()
	defer func() { _ = recover() }() // from peekLogger
	quiet := &pebble.EventListener{BackgroundError: func(error) {}, DataCorruption: func(pebble.DataCorruptionInfo) {}}
	db, err := pebble.Open(fs.PathJoin(dir, logDir), &pebble.Options{FS: fs, ReadOnly: true, Logger: peekLogger{}, EventListener: quiet})
	if err != nil {
		return identity
	}
	defer db.Close()
	if lookUp(db, identityKey, func(value []byte) error { return json.Unmarshal(value, &identity) }) != nil {
		return Identity{}
	}
	return identity
}

type peekLogger struct{}

func (peekLogger) Infof(string, ...any)           {}
func (peekLogger) Errorf(string, ...any)          {}
func (peekLogger) Fatalf(format string, _ ...any) { panic(format) }

// makeDir creates dir and its parents, so that they survive a loss of power.
func makeDir(fs vfs.FS, dir string) error {
	parent := fs.PathDir(dir)
	if _, err := fs.Stat(dir); err == nil || parent == dir {
		return nil
	}
	if err := makeDir(fs, parent); err != nil {
		return err
	}
	if err := fs.MkdirAll(dir, 0o700); err != nil {
		return err
	}
	return syncDir(fs, parent)
}

func (d *Disk) open() (err error) {
	if d.Log, err = openLog(d); err != nil {
		return err
	}
	if d.State, err = openState(d); err != nil {
		return errors.Join(err, d.Log.close())
	}
	applied, last := d.State.Applied(), d.Log.Last()
	first, _ := d.Log.FirstIndex()
	switch highWater := d.readHighWater(); {
	case first > max(applied.Index, 1):
		err = damaged("the state ends at entry %d but the log begins at %d", applied.Index, first)
	case highWater > max(applied.Index, last.Index):
		err = damaged("the log had reached entry %d, but now ends at %d", highWater, last.Index)
	case d.Log.Identity().History == "" && max(applied.Index, last.Index) > 0:
		err = damaged("it has entries but does not say whose they are, as after an interrupted restore")
	default:
		// A crash may have come between installing a snapshot and aligning the log.
		err = d.Log.Align(applied)
	}
	if err != nil {
		return errors.Join(err, d.State.db.Close(), d.Log.close())
	}
	return nil
}

// Failed is closed once the disk has failed. A failed disk is never written to
// again: after a failed fsync, a retry can report success for data that is gone.
func (d *Disk) Failed() <-chan struct{} { return d.failed }

// Err says why the disk failed, or is nil.
func (d *Disk) Err() error {
	select {
	case <-d.failed:
		return d.err
	default:
		return nil
	}
}

func (d *Disk) fail(err error) error {
	d.failOnce.Do(func() {
		if pebble.IsCorruptionError(err) {
			err = readFailure(err)
		}
		switch {
		case errors.Is(err, errDiverged):
			d.err = fmt.Errorf("%s %w", d.dir, err)
		case errors.Is(err, ErrDamaged):
			d.err = fmt.Errorf("%s is %w", d.dir, err)
			if d.markDamaged(err) && d.onDamage != nil {
				d.onDamage(d.err)
			}
		default:
			d.err = fmt.Errorf("storage in %s failed (is the disk full or broken?): %w", d.dir, err)
		}
		close(d.failed)
	})
	return d.err
}

// halt fails the disk and never returns. It serves callers, inside Raft and
// Pebble, that would answer an error with a panic or carry on regardless.
func (d *Disk) halt(err error) {
	d.fail(err)
	select {}
}

// Guard runs f, but stops waiting for it if the disk fails, since a goroutine
// that meets the failure may never come back.
func (d *Disk) Guard(f func() error) error {
	if err := d.Err(); err != nil {
		return err
	}
	done := make(chan error, 1)
	go func() { done <- f() }()
	select {
	case err := <-done:
		return err
	case <-d.failed:
		return d.err
	}
}

// Close flushes the state, so that the next start has nothing to replay. A
// failed disk is left as it is.
func (d *Disk) Close() error {
	return d.Guard(func() error {
		return errors.Join(d.State.close(), d.Log.close(), d.lock.Close())
	})
}

func (d *Disk) options() *pebble.Options {
	return &pebble.Options{
		FS:                 d.fs,
		FormatMajorVersion: pebble.FormatTableFormatV6,
		Logger:             pebbleLogger{d},
		MemTableSize:       16 << 20,
		// Ride out a slow flush, and a burst of them, without stalling writes.
		MemTableStopWritesThreshold: 4,
		L0StopWritesThreshold:       64,
		// Left alone, Pebble retries a flush to a full disk for ever.
		EventListener: &pebble.EventListener{
			BackgroundError: func(err error) { d.fail(err) },
			DataCorruption:  func(info pebble.DataCorruptionInfo) { d.fail(damaged("%w, in %s", info.Details, info.Path)) },
		},
	}
}

type pebbleLogger struct{ disk *Disk }

func (pebbleLogger) Infof(string, ...any) {}

func (l pebbleLogger) Errorf(format string, args ...any) {
	l.disk.logger.Warn("storage: " + fmt.Sprintf(format, args...))
}

func (l pebbleLogger) Fatalf(format string, args ...any) {
	l.disk.halt(fmt.Errorf(format, args...))
}
