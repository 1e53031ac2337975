package home

import (
	"os"
	"path"
	"path/filepath"
	"slices"
	"strconv"

	"github.com/twinstep/twinstep/internal/protocol/chunk/folder"
	"github.com/twinstep/twinstep/internal/storage/hostpath"
)

// A job of a batch file may be given any directory. If the lab has one of that name, the job must not be told that it holds only
// what was given. So [Tree.Below] has the checksums of what lies below the folder's directories that have no entry.

// Each directory whose names are all there has two marks: one that says so, and one with their number.
func knownMark(dir string) string            { return dir + "//" }
func countMark(dir string, count int) string { return knownMark(dir) + strconv.Itoa(count) }

const maxBelow = 1 << 16

// NoteBelow fills in [Tree.Below] and [Tree.Stamps], from the top down, for as long as there is room.
func (r *Recorder) NoteBelow() {
	r.Below = []uint32{checksum(r.Folder)}
	var dirs, hidden []string
	var linkStamps []uint32
	for name, e := range r.Entries {
		if e.Kind == Directory && Within(r.Folder, name) {
			dirs = append(dirs, name)
		}
	}
	for slices.Sort(dirs); len(dirs) > 0 && len(r.Below) < maxBelow; dirs = dirs[1:] {
		inside, err := os.ReadDir(dirs[0]) // which follows a link
		inside = slices.DeleteFunc(inside, func(e os.DirEntry) bool {
			name := path.Join(dirs[0], e.Name())
			isHidden := r.Hides(name)
			if isHidden {
				hidden = append(hidden, name)
			}
			return isHidden
		})
		isNew := r.Entries[dirs[0]] == nil
		if isNew && (hidesNames(err) || len(r.Below)+len(inside) > maxBelow) {
			continue
		} else if isNew {
			r.Below = append(r.Below, checksum(knownMark(dirs[0])), checksum(countMark(dirs[0], len(inside))))
		}
		real, _ := filepath.EvalSymlinks(dirs[0])
		for _, entry := range inside {
			name := path.Join(dirs[0], entry.Name())
			if info, err := entry.Info(); err == nil && info.Mode().IsRegular() && !hostpath.IsLog(info) && r.Entries[name] == nil && len(r.Stamps) < maxBelow {
				r.Stamps = append(r.Stamps, stamp(name, uint64(info.Size()), folder.Nanoseconds(info.ModTime())))
				if real != dirs[0] {
					linkStamps = append(linkStamps, linkStamp(name, folder.OriginOf(path.Join(real, entry.Name()))))
				}
			}
			if !entry.Type().IsRegular() && r.Entries[name] == nil {
				dirs, name = append(dirs, name), name+"/"
			}
			if isNew {
				r.Below = append(r.Below, checksum(name))
			}
		}
	}
	r.Stamps = slices.Concat(r.Stamps, linkStamps, marksOfHidden(hidden))
	slices.Sort(r.Below)
	slices.Sort(r.Stamps)
}

func (t *Tree) isBelow(text string) bool {
	_, found := slices.BinarySearch(t.Below, checksum(text))
	return found
}

// MayHide reports whether a directory of the job's may lie over one of the lab's that has no entry.
func (t *Tree) MayHide(dir string) bool {
	if t.Below == nil || t.Entries[dir] != nil || dir == t.Folder || !Within(t.Folder, dir) {
		return false
	}
	return t.hasChecksum(dir+"/") || t.mayBeBelow(dir, "/")
}

// mayBeBelow is for a name in such a directory. The suffix is a slash for all but a plain file.
func (t *Tree) mayBeBelow(name string, suffixes ...string) bool {
	dir := path.Dir(name)
	isThere := slices.ContainsFunc(suffixes, func(suffix string) bool { return t.isBelow(name + suffix) })
	return (isThere || !t.isBelow(knownMark(dir))) && t.MayHide(dir)
}

// HasOnly is for such a directory. It reports whether the lab's has no other names than these.
func (t *Tree) HasOnly(dir string, names []string) bool {
	count := 0
	for _, name := range names {
		if name = path.Join(dir, name); t.isBelow(name) || t.isBelow(name+"/") {
			count++
		}
	}
	return t.isBelow(knownMark(dir)) && t.isBelow(countMark(dir, count))
}
