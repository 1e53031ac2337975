package outside

import (
	"encoding/binary"
	"io/fs"
	"maps"
	"path/filepath"
	"slices"
	"strings"
	"sync"

	"golang.org/x/sys/unix"
)

// litter is what a job has made in /tmp and /dev/shm, path by path. The lab may save files of its own in a directory that the job made.
type litter struct {
	mu sync.Mutex
	// paths is false for those that the job has tried to remove or to move. That may have failed, as for a directory that is not empty.
	paths map[string]bool
}

// note is for a call that is about to be made, with its first and its last target.
func (g guard) note(c watched, held heldCall, from, to string) {
	g.litter.mu.Lock()
	defer g.litter.mu.Unlock()
	paths := g.litter.paths
	_, isShared := atScratchTop(to)
	_, exists := whereIs(to, false)
	isNew := isShared && !g.inFolders(to) && (!exists || paths[to])
	switch c.number {
	case unix.SYS_RENAME, unix.SYS_RENAMEAT, unix.SYS_RENAMEAT2:
		if !isNew && !paths[from] {
			return
		}
		filepath.WalkDir(from, func(path string, _ fs.DirEntry, err error) error {
			wasLitter := paths[path]
			if wasLitter {
				paths[path] = false
			}
			if err == nil && isNew && (wasLitter || g.inFolders(path)) {
				paths[to+strings.TrimPrefix(path, from)] = true
			}
			return nil
		})
	case unix.SYS_UNLINK, unix.SYS_UNLINKAT, unix.SYS_RMDIR:
		if paths[from] {
			paths[from] = false
		}
	case unix.SYS_OPENAT2:
		if flags := held.read(3, 8); isNew && len(flags) == 8 && binary.LittleEndian.Uint64(flags)&unix.O_CREAT != 0 {
			paths[to] = true
		}
	default:
		if isNew && c.makes(held) {
			paths[to] = true
		}
	}
}

// remove leaves a directory that holds anything else.
func (l *litter) remove() {
	l.mu.Lock()
	defer l.mu.Unlock()
	for _, path := range slices.Backward(slices.Sorted(maps.Keys(l.paths))) {
		if dir, _ := whereIs(filepath.Dir(path), true); dir == filepath.Dir(path) && unix.Rmdir(path) != nil && l.paths[path] {
			unix.Unlink(path)
		}
	}
}
