package kernel

import (
	"fmt"
	"path"
	"slices"
	"strings"

	"github.com/twinstep/twinstep/internal/sandbox/jail/home"
)

// A directory can be removed while it is open, or is a working directory. It then stays empty, whatever takes its name,
// and ".." still leads to its parent. Its path gets a mark at the end, which no name of the program's can have.
// Between two such marks, it keeps its inode and its mode.
const removedMark = "\x00"

func isRemoved(dir string) bool { return strings.HasSuffix(dir, removedMark) }

// wasDirectory returns what the path of a removed directory keeps.
func wasDirectory(dir string) (inode uint64, mode uint32, ok bool) {
	if !isRemoved(dir) {
		return 0, 0, false
	}
	_, kept, _ := strings.Cut(path.Base(dir), removedMark)
	_, err := fmt.Sscanf(kept, "%x %o", &inode, &mode)
	return inode, mode & permissions, err == nil
}

// directoriesInUse yields the path of each working directory, and of each that is open.
func (fs *fileSystem) directoriesInUse(yield func(*[]byte) bool) {
	for p := range fs.processes {
		if !yield(&p.paths.Directory) {
			return
		}
	}
	for _, f := range fs.opened.Files {
		if f != nil && f.Kind == directory && !yield(&f.Name) {
			return
		}
	}
}

// isInUse reports whether a directory, or one below it, is among those.
func (fs *fileSystem) isInUse(abs string) bool {
	for dir := range fs.directoriesInUse {
		if home.Within(abs, string(*dir)) {
			return true
		}
	}
	return false
}

// markRemoved comes just before a directory is removed.
func (fs *fileSystem) markRemoved(abs string) error {
	mark := fmt.Sprintf("%s%x %o%[1]s", removedMark, fs.inodeOf(abs), fs.permissionsOf(directoryAt(abs)))
	for dir := range fs.directoriesInUse {
		if !home.Within(abs, string(*dir)) {
			continue
		} else if len(*dir)+len(mark) > maxPathBytes {
			return unanswered("rmdir of %.100q, which is in use and has too long a path", abs)
		}
		*dir = []byte(abs + mark + string((*dir)[len(abs):]))
	}
	return nil
}

// leaveRemoved follows the start of a relative path, for as long as that is in a removed directory. It returns where that leads, and the rest.
func (fs *fileSystem) leaveRemoved(dir, name string) (string, string, error) {
	for isRemoved(dir) && name != "" {
		first, rest, _ := strings.Cut(name, "/")
		if name = rest; first != "" && !fs.permits(directoryAt(dir), toExecute) {
			return "", "", denied
		} else if first == ".." {
			dir = path.Dir(dir)
		} else if first != "." && first != "" {
			return "", "", noSuchFile
		}
	}
	return dir, name, nil
}

// asInProc spells the path of a directory as a link in /proc does.
func asInProc(dir string) (spelled string) {
	if !isRemoved(dir) {
		return dir
	}
	for parts := range slices.Chunk(strings.Split(dir, removedMark), 2) {
		spelled += parts[0]
	}
	return spelled + " (deleted)"
}
