package blob

import (
	"crypto/rand"
	"crypto/sha256"
	"errors"
	"fmt"
	"hash"
	"io"
	"os"
	"path/filepath"
	"sync"
	"time"

	"github.com/twinstep/twinstep/internal/network/transfer"
	"github.com/twinstep/twinstep/internal/storage/piece"
)

// A draft is a blob being written. A crash can tear one, but never a blob.
type draft struct {
	store *Store
	hash  hash.Hash
	size  int64
	from  Origin
	stake *stake // nil if it is the cluster's own

	// A list that a node gave is kept as it is. Otherwise the draft makes its own.
	offered piece.List
	cutter  *piece.Cutter // nil if a node gave the list, or none is needed
	hashes  io.Writer     // the hash, and the cutter
	reuse   *piece.Reuse
	// The file is from before a restart, and has not been hashed yet.
	unread bool

	// Only the draft's writer changes file. But whoever needs room may evict it, until it is sealed.
	mu              sync.Mutex
	file            *os.File // nil once committed or discarded
	evicted, sealed bool
}

func (s *Store) newDraft() (*draft, error) {
	file, err := os.CreateTemp(filepath.Join(s.dir, draftsDir), "")
	if err != nil {
		return nil, diskError(err)
	}
	return s.draftIn(file), nil
}

func (s *Store) draftIn(file *os.File) *draft {
	hash := sha256.New()
	return &draft{store: s, file: file, hash: hash, hashes: hash}
}

func (w *draft) Write(p []byte) (int, error) {
	n, err := w.write(p)
	w.hashes.Write(p[:n])
	w.size += int64(n)
	if err == nil {
		return n, nil
	}
	if isFull(err) {
		w.store.uploads.expire(0) // what was abandoned makes room for the next try
	}
	if errors.Is(err, ErrDisk) {
		return n, err
	}
	return n, diskError(err)
}

// list is for a draft that is whole and has the right digest.
func (w *draft) list() piece.List {
	if w.cutter == nil {
		return w.offered
	}
	return w.cutter.List()
}

func (w *draft) write(p []byte) (int, error) {
	w.store.room.grow(w.stake, int64(len(p)))
	done, err := w.store.allow(w.from, len(p))
	if err != nil {
		return 0, err
	}
	defer done()
	w.mu.Lock()
	defer w.mu.Unlock()
	if w.evicted {
		return 0, errEvicted
	}
	return w.file.Write(p)
}

// evict frees the room of an upload that is under way, which then fails.
func (w *draft) evict() {
	w.mu.Lock()
	defer w.mu.Unlock()
	if !w.sealed {
		w.evicted = true
		_ = w.file.Truncate(0) // or else its writer discards it
	}
	w.store.room.end(w.stake)
}

// seal reports whether the draft still has its bytes, which it then keeps.
func (w *draft) seal() bool {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.sealed = true
	return !w.evicted
}

// fill appends r to the draft, and stops as soon as it is longer than limit.
func (w *draft) fill(r io.Reader, limit int64) error {
	if limit > piece.WholeBytes {
		r = patient{r}
	}
	if _, err := transfer.Copy(w, io.LimitReader(r, limit-w.size)); err != nil {
		return err
	}
	if w.size < limit {
		return nil
	}
	// An error here is no matter: the digest decides whether all has arrived.
	if n, _ := io.ReadFull(r, make([]byte, 1)); n > 0 {
		return fmt.Errorf("%w: more than %d bytes", transfer.ErrMismatch, limit)
	}
	return nil
}

// A patient reader fills its buffer. TLS gives 16 KiB at a time, and each write to a draft measures the disk.
type patient struct{ io.Reader }

func (r patient) Read(p []byte) (n int, err error) {
	for n < len(p) && err == nil {
		var more int
		more, err = r.Reader.Read(p[n:])
		n += more
	}
	return n, err
}

func (w *draft) digest() Digest { return Digest(w.hash.Sum(nil)) }

// commit makes the draft the durable blob d, if that is what it holds.
func (w *draft) commit(d Digest, size int64) error {
	if got := w.digest(); got != d || w.size != size {
		return fmt.Errorf("%w: want %d bytes with digest %x, got %d with %x", transfer.ErrMismatch, size, d, w.size, got)
	}
	s := w.store
	defer s.KeepList(d, w.list()) // afterwards, since the sweep removes a list that has no blob
	if err := s.confirmTo(w.from, d, size); !NeedsCopy(err) {
		return err
	}
	if !w.seal() {
		return errEvicted
	}
	// The bytes are synced before they get the name. The other way round, a
	// power loss could leave the name on a hole.
	if err := s.synced(w.file.Sync()); err != nil {
		return err
	}
	name := w.file.Name()
	if err := errors.Join(w.file.Close(), os.Chtimes(name, time.Time{}, time.Now()), os.MkdirAll(s.subdirectory(d), 0o700)); err != nil {
		return diskError(err)
	}
	s.names[d[0]].Lock()
	isNew := !s.Has(d) // or else a node may already count on it
	if info, err := os.Lstat(s.path(d)); err == nil && info.IsDir() {
		_ = os.Rename(s.path(d), s.path(d)+".in-the-way-"+rand.Text()) // or else the next line fails
	}
	err := os.Rename(name, s.path(d))
	if err == nil && isNew {
		s.room.complete(w.stake, d)
	} else {
		s.room.end(w.stake)
	}
	s.names[d[0]].Unlock()
	if err != nil {
		return diskError(err)
	}
	w.file = nil
	if w.stake != nil && s.Named(d) {
		s.claim(d)
	}
	// A power loss here may take the name back, and nobody has been told otherwise.
	err = s.acknowledge(w.from, d)
	if errors.Is(err, transfer.ErrMissing) && w.stake != nil {
		return errEvicted // it has been evicted already
	}
	return err
}

// discard frees whatever commit has not kept.
func (w *draft) discard() {
	if w.seal(); w.file != nil {
		w.store.room.end(w.stake)
		w.file.Close()
		os.Remove(w.file.Name()) // or else the next start does
		w.file = nil
	}
}

// DraftsDir returns a directory for temporary files, which is emptied at each start.
func (s *Store) DraftsDir() string { return filepath.Join(s.dir, draftsDir) }
