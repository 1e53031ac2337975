package home

import (
	"maps"
	"path"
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

// hiddenMark is among [Tree.Stamps] for a name in the folder that the lab has, and hides.
func hiddenMark(name string) uint32 { return checksum(name + "//hidden") }

// OnlyHides reports whether the lab may have something at a path of the folder, though the program is told that nothing is there.
func (t *Tree) OnlyHides(name string) bool {
	for ; name != t.Folder && Within(t.Folder, name); name = path.Dir(name) {
		if t.hasStamp(hiddenMark(name)) {
			return true
		}
	}
	return false
}
