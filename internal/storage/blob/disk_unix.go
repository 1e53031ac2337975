//go:build !windows

package blob

import (
	"errors"
	"os"
	"syscall"
)

// SyncDir makes the names in a directory durable, which syncing its files does not.
func SyncDir(path string) error {
	dir, err := os.Open(path)
	if err != nil {
		return err
	}
	defer dir.Close()
	return dir.Sync()
}

func isFull(err error) bool {
	return errors.Is(err, syscall.ENOSPC) || errors.Is(err, syscall.EDQUOT)
}
