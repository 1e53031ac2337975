package store

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"iter"
	"sync"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/bloom"
)

// The state machine's keys start with a printable byte. Ours sort before them.
const (
	appliedKey    = "\x01applied"
	restorePrefix = "\x01restore/"
)

var machineStart, machineEnd = []byte{' '}, []byte{'~' + 1}

// State is the state machine's keys and the position that they stand at.
type State struct {
	disk    *Disk
	db      *pebble.DB
	options *pebble.Options
	applied atomic.Pointer[Position]
	images  sync.WaitGroup
}

func openState(d *Disk) (*State, error) {
	options := d.options()
	options.DisableWAL = true
	options.CacheSize = 128 << 20
	options.CompactionConcurrencyRange = func() (int, int) { return 1, 3 }
	options.Levels[0].FilterPolicy = bloom.FilterPolicy(10)
	options.Levels[0].BlockSize = 16 << 10
	options.EnsureDefaults()
	db, err := d.openDatabase(stateDir, options)
	if err != nil {
		return nil, err
	}
	s := &State{disk: d, db: db, options: options}
	applied, err := readApplied(db)
	if err = errors.Join(err, d.fs.RemoveAll(s.stagingDir())); err != nil {
		return nil, errors.Join(err, db.Close())
	}
	s.applied.Store(&applied)
	return s, nil
}

func readApplied(db pebble.Reader) (applied Position, err error) {
	err = lookUp(db, appliedKey, func(value []byte) error {
		_, err := binary.Decode(value, binary.BigEndian, &applied)
		return err
	})
	return applied, err
}

// Applied is the position of the last entry whose writes are visible.
func (s *State) Applied() Position { return *s.applied.Load() }

// Reader reads the latest state.
func (s *State) Reader() *Reader { return &Reader{s.disk, s.db} }

// Update commits what f writes together with the position that it leads to.
func (s *State) Update(applied Position, f func(*Writer)) error {
	batch := s.db.NewIndexedBatch()
	defer batch.Close()
	w := &Writer{Reader{s.disk, batch}, batch}
	if err := Catch(func() error { f(w); return nil }); err != nil {
		return err
	}
	value := binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(nil, applied.Term), applied.Index)
	if err := errors.Join(batch.Set([]byte(appliedKey), value, nil), batch.Commit(pebble.NoSync)); err != nil {
		return s.disk.fail(err)
	}
	s.applied.Store(&applied)
	return nil
}

// Flush makes everything that has been applied durable.
func (s *State) Flush() error {
	if err := s.disk.Guard(s.db.Flush); err != nil {
		return s.disk.fail(err)
	}
	return nil
}

func (s *State) close() error {
	s.images.Wait()
	return errors.Join(s.db.Flush(), s.db.Close())
}

// failure is what a Reader or Writer panics with when the disk fails under it.
// It has no error to return, and must not pass off a failure as an absent key.
type failure struct{ error }

// Catch runs f, and turns the panic of a Reader or Writer into an error.
func Catch(f func() error) (err error) {
	defer func() {
		switch reason := recover().(type) {
		case nil:
		case failure:
			err = reason.error
		default:
			panic(reason)
		}
	}()
	return f()
}

// Reader reads the state machine's keys.
type Reader struct {
	disk *Disk
	from pebble.Reader
}

func (r *Reader) check(err error) {
	if err != nil {
		panic(failure{r.disk.fail(err)})
	}
}

// Get returns a copy of the key's value.
func (r *Reader) Get(key []byte) ([]byte, bool) {
	value, closer, err := r.from.Get(key)
	if errors.Is(err, pebble.ErrNotFound) {
		return nil, false
	}
	r.check(err)
	value = bytes.Clone(value)
	r.check(closer.Close())
	return value, true
}

// HasRestore reports whether the state has been through the restore that began a history.
func (r *Reader) HasRestore(history string) bool {
	_, found := r.Get([]byte(restorePrefix + history))
	return found
}

// Sources returns the source of each restore that the state has been through.
func (r *Reader) Sources() (sources [][]byte) {
	keys, err := r.from.NewIter(&pebble.IterOptions{LowerBound: []byte(restorePrefix), UpperBound: []byte(restorePrefix + "\xff")})
	r.check(err)
	defer func() { r.check(keys.Close()) }()
	for keys.First(); keys.Valid(); keys.Next() {
		value, err := keys.ValueAndErr()
		r.check(err)
		sources = append(sources, bytes.Clone(value))
	}
	return sources
}

// Scan yields the keys from from up to but excluding to, in order. An empty to
// means no limit.
func (r *Reader) Scan(from, to []byte) iter.Seq2[[]byte, []byte] {
	return func(yield func(key, value []byte) bool) {
		from, to, ok := clamp(from, to)
		if !ok {
			return
		}
		keys, err := r.from.NewIter(&pebble.IterOptions{LowerBound: from, UpperBound: to})
		r.check(err)
		defer func() { r.check(keys.Close()) }()
		for keys.First(); keys.Valid(); keys.Next() {
			value, err := keys.ValueAndErr()
			r.check(err)
			if !yield(keys.Key(), value) {
				return
			}
		}
	}
}

// clamp narrows a range to the state machine's keys, and reports whether any are left.
func clamp(from, to []byte) (_, _ []byte, ok bool) {
	if bytes.Compare(from, machineStart) < 0 {
		from = machineStart
	}
	if len(to) == 0 || bytes.Compare(to, machineEnd) > 0 {
		to = machineEnd
	}
	return from, to, bytes.Compare(from, to) < 0
}

// Writer collects writes, and reads them back over the state beneath.
type Writer struct {
	Reader
	batch *pebble.Batch
}

// Set gives key a value.
func (w *Writer) Set(key, value []byte) { w.check(w.batch.Set(machineKey(key), value, nil)) }

// AddRestore records the history that a restore begins, and what is known of its backup, or one that it replaces. Snapshots and backups hand that on.
func (w *Writer) AddRestore(history string, source []byte) {
	w.check(w.batch.Set([]byte(restorePrefix+history), source, nil))
}

// Delete removes key.
func (w *Writer) Delete(key []byte) { w.check(w.batch.Delete(machineKey(key), nil)) }

// DeleteRange removes the keys that Scan would yield.
func (w *Writer) DeleteRange(from, to []byte) {
	if from, to, ok := clamp(from, to); ok {
		w.check(w.batch.DeleteRange(from, to, nil))
	}
}

func machineKey(key []byte) []byte {
	if len(key) == 0 || key[0] < machineStart[0] || key[0] >= machineEnd[0] {
		panic(fmt.Sprintf("key %q does not start with a printable byte", key))
	}
	return key
}
