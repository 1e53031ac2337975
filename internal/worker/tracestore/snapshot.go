package tracestore

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"strings"

	"github.com/twinstep/twinstep/internal/storage/durable"
)

// A saved trace file may have a snapshot beside it, of a later state than its last checkpoint. The run checks it.
const snapshotSuffix, temporaryPrefix = ".snapshot", "temporary-"

// Temporary returns an empty file, which [Open] deletes if [Store.CloseTemporary] has not.
func (s *Store) Temporary() (*os.File, error) { return os.CreateTemp(s.dir, temporaryPrefix) }

// CloseTemporary closes a file, and deletes it if it is still temporary.
func (s *Store) CloseTemporary(f *os.File) {
	if f.Close(); strings.HasPrefix(filepath.Base(f.Name()), temporaryPrefix) {
		os.Remove(f.Name())
	}
}

// SetSnapshot makes a temporary file the snapshot of a trace file that has been saved. It goes when the trace is freed.
func (t *File) SetSnapshot(f *os.File) error {
	if err := f.Sync(); err != nil {
		return err
	}
	return errors.Join(os.Rename(f.Name(), t.traceStore.path(t.name)+snapshotSuffix), durable.SyncDirIfAble(t.traceStore.dir))
}

// DropSnapshot deletes the snapshot, if there is one. A finished run has no use for it.
func (t *File) DropSnapshot() {
	if t.saved {
		os.Remove(t.traceStore.path(t.name) + snapshotSuffix)
	}
}

// Snapshot opens the last that was set.
func (t *File) Snapshot() (*os.File, error) {
	if !t.saved {
		return nil, fs.ErrNotExist
	}
	return os.Open(t.traceStore.path(t.name) + snapshotSuffix)
}
