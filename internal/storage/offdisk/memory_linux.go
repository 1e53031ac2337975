package offdisk

import (
	"path/filepath"

	"golang.org/x/sys/unix"
)

// inMemory reports whether a reboot empties the folder, which need not exist yet.
func inMemory(folder string) bool {
	var fs unix.Statfs_t
	for unix.Statfs(folder, &fs) != nil {
		if folder == filepath.Dir(folder) {
			return false
		}
		folder = filepath.Dir(folder)
	}
	return uint32(fs.Type) == unix.TMPFS_MAGIC || uint32(fs.Type) == unix.RAMFS_MAGIC
}
