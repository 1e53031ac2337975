package blob

import (
	"errors"

	"golang.org/x/sys/windows"
)

// SyncDir does nothing: Windows cannot sync a directory, and NTFS journals names.
func SyncDir(string) error { return nil }

func isFull(err error) bool {
	return errors.Is(err, windows.ERROR_DISK_FULL) || errors.Is(err, windows.ERROR_HANDLE_DISK_FULL)
}
