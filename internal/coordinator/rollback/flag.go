package rollback

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"sync"

	"github.com/twinstep/twinstep/internal/storage/durable"
)

// A flag is an empty file in the data directory, so that it outlasts a crash. It is safe for concurrent use.
type flag struct {
	mu   sync.Mutex
	path string
	on   bool
}

func (f *flag) open(dir, name string) error {
	f.path = filepath.Join(dir, name)
	_, err := os.Stat(f.path)
	if f.on = err == nil; errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	return err
}

func (f *flag) isSet() bool {
	f.mu.Lock()
	defer f.mu.Unlock()
	return f.on
}

func (f *flag) set(on bool) (err error) {
	f.mu.Lock()
	defer f.mu.Unlock()
	switch {
	case on == f.on:
		return nil
	case on:
		err = durable.Replace(f.path, nil, 0o600)
	default:
		err = os.RemoveAll(f.path) // which may be gone already
	}
	if err = errors.Join(err, durable.SyncDir(filepath.Dir(f.path))); err == nil {
		f.on = on
	}
	return err
}
