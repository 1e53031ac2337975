package home

import (
	"fmt"
	"io/fs"
	"maps"
	"path"
	"path/filepath"
	"slices"

	"github.com/twinstep/twinstep/internal/protocol/chunk/folder"
)

// EditsSince returns what the lab has done in its folder between an earlier program and this one, as the input [folder.EditedName] has it.
func (t *Tree) EditsSince(earlier *Tree) (edits folder.Record) {
	for _, abs := range slices.Sorted(maps.Keys(t.Entries)) {
		name, is := t.NameOf(abs), t.Entries[abs]
		if is.Kind != File || !folder.ValidName(name) {
			continue
		}
		theirs := path.Join(earlier.Folder, name)
		switch was := earlier.Entries[theirs]; {
		case was != nil && was.Sent && is.Sent && was.contents() != is.contents():
			edits = append(edits, folder.Item{Kind: folder.File, Name: name})
		case earlier.HasOther(theirs, is.Size, is.Time):
			edits = append(edits, folder.Item{Kind: folder.Withdrawn, Name: name})
		}
	}
	return edits
}

// HasOther is for a path with no entry. It reports whether the lab is known to have a plain file there, of another size or time.
func (t *Tree) HasOther(name string, size uint64, changed int64) bool {
	hasAllStamps := len(t.Stamps) > 0 && len(t.Stamps) < maxBelow && len(t.Below) < maxBelow
	return hasAllStamps && t.Entries[name] == nil && t.hasChecksum(name) && !t.hasStamp(stamp(name, size, changed))
}

// HasSame reports whether the lab's file at a path travels, and has the contents of a given one.
func (t *Tree) HasSame(name string, given folder.Info) bool {
	e := t.At(name)
	return e != nil && e.Sent && e.contents() == given.Contents
}

// hiddenMark is among [Tree.Stamps] for a path in the folder that the lab hides. Only a job that knows its time, to the nanosecond, can test for it.
func hiddenMark(name string, changed int64) uint32 {
	return checksum(fmt.Sprint(name, "//hidden/", changed))
}

// manyHidden is there in place of the marks for which there was no room.
const manyHidden, maxHidden = "//hidden", 1 << 14

// marksOfHidden returns those of some paths, and of all that is below them.
func marksOfHidden(paths []string) (marks []uint32) {
	for _, top := range paths {
		filepath.WalkDir(top, func(name string, entry fs.DirEntry, err error) error {
			if len(marks) >= maxHidden {
				return fs.SkipAll
			} else if err != nil {
				return nil
			} else if info, err := entry.Info(); err == nil {
				marks = append(marks, hiddenMark(name, folder.Nanoseconds(info.ModTime())))
			}
			return nil
		})
	}
	if len(marks) >= maxHidden {
		return []uint32{checksum(manyHidden)}
	}
	return marks
}

// OnlyHides reports whether the lab may still have something with this time at a path, though the program finds nothing there.
func (t *Tree) OnlyHides(name string, changed int64) bool {
	return t.hasStamp(hiddenMark(name, changed)) || t.hasStamp(checksum(manyHidden))
}
