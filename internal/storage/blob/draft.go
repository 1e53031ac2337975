package blob

import (
	"crypto/sha256"
	"errors"
	"fmt"
	"hash"
	"io"
	"os"
	"path/filepath"
	"time"

	"github.com/twinstep/twinstep/internal/network/transfer"
)

// A draft is a blob being written. Drafts do not outlive the process, so a
// crash can tear one but never a blob.
type draft struct {
	store *Store
	file  *os.File // nil once committed or discarded
	hash  hash.Hash
	size  int64
}

func (s *Store) newDraft() (*draft, error) {
	file, err := os.CreateTemp(filepath.Join(s.dir, draftsDir), "")
	if err != nil {
		return nil, diskError(err)
	}
	return &draft{store: s, file: file, hash: sha256.New()}, nil
}

func (w *draft) Write(p []byte) (int, error) {
	n, err := w.file.Write(p)
	w.hash.Write(p[:n])
	w.size += int64(n)
	if err == nil {
		return n, nil
	}
	if isFull(err) {
		w.store.uploads.expire(0) // what was abandoned makes room for the next try
	}
	return n, diskError(err)
}

// fill appends r to the draft, and stops as soon as it is longer than limit.
func (w *draft) fill(r io.Reader, limit int64) error {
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

func (w *draft) digest() Digest { return Digest(w.hash.Sum(nil)) }

// commit makes the draft the durable blob d, if that is what it holds.
func (w *draft) commit(d Digest, size int64) error {
	if got := w.digest(); got != d || w.size != size {
		return fmt.Errorf("%w: want %d bytes with digest %x, got %d with %x", transfer.ErrMismatch, size, d, w.size, got)
	}
	s := w.store
	if err := s.confirm(d, size); !errors.Is(err, transfer.ErrMissing) {
		return err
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
	err := os.Rename(name, s.path(d))
	s.names[d[0]].Unlock()
	if err != nil {
		return diskError(err)
	}
	w.file = nil
	// A power loss here may take the name back, and nobody has been told otherwise.
	return s.acknowledge(d)
}

// discard frees whatever commit has not kept.
func (w *draft) discard() {
	if w.file != nil {
		w.file.Close()
		os.Remove(w.file.Name()) // or else the next start does
		w.file = nil
	}
}

// DraftsDir returns a directory for temporary files, which is emptied at each start.
func (s *Store) DraftsDir() string { return filepath.Join(s.dir, draftsDir) }
