// Package blob keeps the inputs, programs, states and outputs that are too
// large for the Raft log. The log names each by its SHA-256; the bytes travel
// beside it, always streamed, and are checked against that name at every hop.
//
// There are three layers:
//
//   - A [Store] is one node's directory of blobs.
//   - A [Server] offers a store over HTTP, to [transfer.Upload] and [transfer.Download].
//   - A [Cluster] puts a blob on a majority of nodes before the log may name
//     it, and afterwards fetches whatever the log names and this node lacks.
//     Given a [Bucket], it puts blobs there instead, and the stores are caches.
//
// Nothing records who holds what, because such a record would outlive the disk
// it describes. A node is asked each time, and reads its copy before it answers.
package blob

import (
	"context"
	"crypto/sha256"
	"encoding/hex"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"iter"
	"os"
	"path/filepath"
	"regexp"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/twinstep/twinstep/internal/network/transfer"
	"github.com/twinstep/twinstep/internal/storage/durable"
	"github.com/twinstep/twinstep/internal/storage/piece"
)

// A Digest is the SHA-256 of a blob, and its only name.
type Digest = [32]byte

var (
	// ErrDisk means that this machine's disk failed to store a blob.
	ErrDisk = errors.New("cannot store a blob")
	// ErrFull is the [ErrDisk] of a disk with no room; it matches both.
	ErrFull = fmt.Errorf("%w: the disk is full", ErrDisk)
	// ErrUnreadable means that a copy is there, but cannot be opened, as if it has the wrong owner. A sound copy replaces it. But it
	// is never set aside or taken for lost: its bytes may be the last ones, and one wrong chown would lose every blob.
	ErrUnreadable = errors.New("this node's copy cannot be opened")
)

const (
	draftsDir     = "drafts"
	partsDir      = "parts"
	listsDir      = "lists"
	corruptSuffix = ".corrupt"
)

// A Store is a directory of blobs. It is safe for concurrent use.
//
// A blob lies at ab/abcdef..., and gets that name only once its bytes are
// checked and synced. Its modification time is when it was last acknowledged.
type Store struct {
	// OriginOf, if set before serving, says whose account an uploader's blobs go on.
	OriginOf func(uploader string) Origin
	// Named, if set before serving, asks the ledger.
	Named func(Digest) bool
	// Elsewhere, if set before serving, opens a blob of which there is no copy here, to take pieces from.
	Elsewhere func(Digest) (piece.Blob, error)

	dir     string
	names   [256]sync.Mutex  // by first byte: orders an acknowledgement against a removal
	shelved [256]atomic.Bool // by first byte: the subdirectory's own name is durable
	lists   *piece.Shelf
	uploads uploads
	room    room
	dates   dates
	// unconfirmed has a mark for each copy that a sweep is about to delete. See [Store.watch].
	unconfirmed sync.Map

	// After a failed fsync the kernel may drop the data and report success the
	// next time, so the first failure ends all acknowledgements.
	healthy context.Context
	fail    context.CancelCauseFunc

	onCorrupt atomic.Pointer[func(Digest)]
	cluster   atomic.Pointer[Cluster] // nil if it is in none

	checks checks
}

// Open opens the store in dir, creating it if need be. Only one process may
// use dir at a time.
func Open(dir string) (*Store, error) {
	s := &Store{dir: dir, OriginOf: func(string) Origin { return Origin{} }, Named: func(Digest) bool { return false }}
	s.lists = piece.OpenShelf(filepath.Join(dir, listsDir))
	s.room.init(dir)
	s.healthy, s.fail = context.WithCancelCause(context.Background())
	drafts := filepath.Join(dir, draftsDir)
	entries, _ := os.ReadDir(drafts)
	for _, entry := range entries {
		removeLeftover(drafts, entry)
	}
	if err := os.MkdirAll(drafts, 0o700); err != nil {
		return nil, diskError(err)
	}
	if err := errors.Join(durable.SyncDir(dir), durable.SyncDir(filepath.Dir(filepath.Clean(dir)))); err != nil {
		return nil, diskError(err)
	}
	s.findParts()
	return s, nil
}

// leftoverName matches the names of drafts, of a spool's packs, and of parts.
var leftoverName = regexp.MustCompile(`^((\.pack-)?\d+|of-[0-9a-f]{64}-.*)$`)

// removeLeftover deletes a file that an earlier process has left. Anything else may be the operator's own.
func removeLeftover(dir string, entry fs.DirEntry) {
	if entry.Type().IsRegular() && leftoverName.MatchString(entry.Name()) {
		os.Remove(filepath.Join(dir, entry.Name())) // or the next start will
	}
}

// List returns the pieces of a blob, or nil if they are not known here.
func (s *Store) List(d Digest) piece.List { return s.lists.List(d) }

// KeepList is for a list that a node has made from the blob's bytes. It lasts as long as the blob does, here or in the bucket.
func (s *Store) KeepList(d Digest, l piece.List) {
	if len(l) > 1 && s.List(d).IsFixed() { // so that a lab's upload has the same list, whether or not it is also an output
		s.lists.Put(d, l)
	}
}

func (s *Store) subdirectory(d Digest) string { return filepath.Join(s.dir, hex.EncodeToString(d[:1])) }
func (s *Store) path(d Digest) string {
	return filepath.Join(s.subdirectory(d), hex.EncodeToString(d[:]))
}

// ParseDigest takes one in hex.
func ParseDigest(s string) (Digest, bool) {
	b, err := hex.DecodeString(s)
	if err != nil || len(b) != len(Digest{}) {
		return Digest{}, false
	}
	return Digest(b), true
}

// all yields the digest of every copy. It begins with those whose first byte is first.
func (s *Store) all(first byte) iter.Seq[Digest] {
	return func(yield func(Digest) bool) {
		for i := range s.names {
			entries, _ := os.ReadDir(s.subdirectory(Digest{first + byte(i)}))
			for _, entry := range entries {
				if d, ok := ParseDigest(entry.Name()); ok && !yield(d) {
					return
				}
			}
		}
	}
}

// Put stores what r holds, which must be size bytes with digest d. When it
// returns nil, the blob survives a power loss and its age is zero.
func (s *Store) Put(d Digest, size int64, r io.Reader) error {
	draft, err := s.newDraft()
	if err != nil {
		return err
	}
	defer draft.discard()
	draft.expect(size, nil, false)
	if err := draft.fill(r, size); err != nil {
		return err
	}
	return draft.commit(d, size)
}

// Has reports whether there is a copy of d, without reading it.
func (s *Store) Has(d Digest) bool {
	_, err := os.Stat(s.path(d))
	return err == nil
}

// isNoFile reports whether something else has a blob's name, such as a directory.
func (s *Store) isNoFile(d Digest) bool {
	info, err := os.Stat(s.path(d))
	return err == nil && !info.Mode().IsRegular()
}

// Open returns the blob d, after reading it once to check its digest: a referee
// that replayed a rotten input would blame an honest worker. A corrupt copy is
// set aside and reported as [transfer.ErrMissing].
func (s *Store) Open(d Digest) (*os.File, error) {
	f, err := s.OpenUnchecked(d)
	if err != nil {
		return nil, err
	}
	hash := sha256.New()
	_, err = transfer.Copy(hash, f)
	if errors.Is(err, syscall.EIO) || err == nil && Digest(hash.Sum(nil)) != d {
		s.setAside(d, f)
		return nil, fmt.Errorf("%x: the copy was corrupt: %w", d, transfer.ErrMissing)
	}
	if err == nil {
		_, err = f.Seek(0, io.SeekStart)
	}
	if err != nil {
		f.Close()
		return nil, err
	}
	return f, nil
}

// OpenUnchecked is [Store.Open] for a caller who checks the parts that it reads.
func (s *Store) OpenUnchecked(d Digest) (*os.File, error) {
	if s.isNoFile(d) {
		return nil, fmt.Errorf("%w: %s is not a regular file", ErrUnreadable, s.path(d))
	}
	f, err := os.Open(s.path(d))
	if errors.Is(err, fs.ErrNotExist) {
		return nil, fmt.Errorf("%x: %w", d, transfer.ErrMissing)
	}
	if err != nil && !errors.Is(err, syscall.EMFILE) && !errors.Is(err, syscall.ENFILE) && s.Has(d) {
		return nil, fmt.Errorf("%w: %w", ErrUnreadable, err)
	}
	return f, err
}

// NeedsCopy reports whether another copy would cure a failure to open a blob.
func NeedsCopy(err error) bool {
	return errors.Is(err, transfer.ErrMissing) || errors.Is(err, ErrUnreadable)
}

// probe is the error of opening a copy.
func (s *Store) probe(d Digest) error {
	f, err := s.OpenUnchecked(d)
	if err == nil {
		f.Close()
	}
	return err
}

// HasReadable is [Store.Has] for a copy that can be opened.
func (s *Store) HasReadable(d Digest) bool { return s.Has(d) && !errors.Is(s.probe(d), ErrUnreadable) }

// checkSize compares what somebody says of a blob's size with a copy that has been checked.
func checkSize(f *os.File, d Digest, size int64) error {
	info, err := f.Stat()
	if err == nil && info.Size() != size {
		err = fmt.Errorf("%w: %x has %d bytes, not %d", transfer.ErrMismatch, d, info.Size(), size)
	}
	return err
}

// setAside closes a corrupt copy and takes its name away. The bytes stay: they
// may be the last ones there are, and the fault may have been in memory.
func (s *Store) setAside(d Digest, f *os.File) {
	corrupt, err := f.Stat()
	f.Close()
	s.names[d[0]].Lock()
	if now, _ := os.Stat(s.path(d)); err == nil && os.SameFile(corrupt, now) {
		// If this fails, the next Open finds the same corruption.
		_ = os.Rename(s.path(d), s.path(d)+corruptSuffix)
	}
	s.names[d[0]].Unlock()
	if report := s.onCorrupt.Load(); report != nil {
		(*report)(d)
	}
}

// confirm does for a copy already here what Put does for a new one.
func (s *Store) confirm(d Digest, size int64) error { return s.confirmTo(Origin{}, d, size) }

func (s *Store) confirmTo(asker Origin, d Digest, size int64) error {
	f, err := s.Open(d)
	if err != nil {
		return err
	}
	defer f.Close()
	if err := checkSize(f, d, size); err != nil {
		return err
	}
	return s.acknowledge(asker, d)
}

// acknowledge resets the age of d and makes its name durable. Even an old name
// needs that: whoever gave it may have been killed before syncing the directory.
// A copy that is acknowledged to a node is no longer loose.
func (s *Store) acknowledge(asker Origin, d Digest) error {
	now := time.Now()
	s.dates.note(now)
	s.names[d[0]].Lock()
	s.unconfirmed.Delete(d)
	err := os.Chtimes(s.path(d), time.Time{}, now)
	if asker == (Origin{}) {
		s.room.end(s.room.stakeOf(d))
	}
	s.names[d[0]].Unlock()
	if errors.Is(err, fs.ErrNotExist) {
		return fmt.Errorf("%x: %w", d, transfer.ErrMissing)
	} else if err != nil {
		return diskError(err)
	}
	if !s.shelved[d[0]].Load() {
		if err := s.synced(durable.SyncDir(s.dir)); err != nil {
			return err
		}
		s.shelved[d[0]].Store(true)
	}
	return s.synced(durable.SyncDir(s.subdirectory(d)))
}

// synced takes the result of a sync, and returns nil if it may be believed.
func (s *Store) synced(err error) error {
	if err == nil {
		return context.Cause(s.healthy)
	}
	// A directory that could not be opened, for want of descriptors say, lost nothing.
	if path, ok := errors.AsType[*fs.PathError](err); !ok || path.Op != "open" {
		s.fail(diskError(err))
	}
	return diskError(err)
}

func diskError(err error) error {
	if isFull(err) {
		return fmt.Errorf("%w: %w", ErrFull, err)
	}
	return fmt.Errorf("%w: %w", ErrDisk, err)
}
