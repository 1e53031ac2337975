// Package durable writes small files and their names so that a crash cannot tear them.
package durable

import (
	"crypto/rand"
	"errors"
	"io/fs"
	"os"
	"runtime"
	"syscall"
)

// Create writes and syncs a file that must not exist yet. Its name is durable only after [SyncDir].
func Create(path string, data []byte, mode fs.FileMode) error {
	f, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE|os.O_EXCL, mode)
	if err != nil {
		return err
	}
	_, err = f.Write(data)
	return errors.Join(err, f.Sync(), f.Close())
}

// Replace writes a file so that a reader, or a crash, finds either the old contents or the new.
// Several processes may do so at once. Until [SyncDir], a power loss may bring the old contents back.
func Replace(path string, data []byte, mode fs.FileMode) error {
	draft := path + ".new-" + rand.Text()
	defer os.Remove(draft)
	if err := Create(draft, data, mode); err != nil {
		return err
	}
	return os.Rename(draft, path)
}

// SyncDir makes the names in a directory durable, which syncing its files does not.
func SyncDir(path string) error {
	if runtime.GOOS == "windows" {
		return nil // it cannot sync a directory, and NTFS journals names
	}
	dir, err := os.Open(path)
	if err != nil {
		return err
	}
	defer dir.Close()
	return dir.Sync()
}

// SyncDirIfAble is SyncDir for a caller that would rather go on than stop on a file system that has no such call.
func SyncDirIfAble(path string) error {
	if err := SyncDir(path); !errors.Is(err, syscall.EINVAL) && !errors.Is(err, errors.ErrUnsupported) {
		return err
	}
	return nil
}
