package ensemble

import (
	"io/fs"
	"os"
	"slices"

	"github.com/twinstep/twinstep/internal/protocol/chunk/folder"
	"github.com/twinstep/twinstep/internal/storage/digests"
	"github.com/twinstep/twinstep/internal/storage/workspace"
)

// findAdded returns the files that the lab has put into a member's older folders since last night looked at those. One that last night
// saw is in its record, unless a job has removed it. A job that has been submitted keeps its start, and the next night finds what is newer.
func (e *execution) findAdded(member string) (added folder.Record) {
	s := &e.after
	before, submitted := s.last.Night.Added[e.night.ownerOf(member)], s.tonight.Added[member]
	if s.tonight.Sources[member] != s.last.Folders[member].Batch {
		submitted = nil
	}
	seen := make([][]string, len(before)+1)
	for nights := range seen {
		dir, saved := s.dir+"/"+member, s.last.Folders[member]
		if nights > 0 {
			dir, saved = e.earlierOutput(member, uint32(nights))
			seen[nights] = before[nights-1]
		}
		if nights > 0 && nights < len(submitted) {
			seen[nights] = submitted[nights]
		} else if saved.Files != nil && holdsFiles(dir) {
			seen[nights] = namesBeside(saved.Files, dir)
		}
		if nights == 0 { // a job is given all of that folder
			continue
		}
		for _, name := range seen[nights] {
			if _, wasSeen := slices.BinarySearch(before[nights-1], name); wasSeen {
				continue
			} else if info, err := fs.Stat(os.DirFS(dir), name); err == nil && info.Mode().IsRegular() {
				added = append(added, folder.Item{Kind: folder.Earlier, Name: name, Target: name, Nights: uint32(nights),
					Mode: folder.HasMode | uint32(info.Mode().Perm()), Size: uint64(info.Size()), Time: folder.StoredTime(info.ModTime())})
			} else if at := slices.IndexFunc(s.tonight.Edited[member], func(i folder.Item) bool { return i.Name == name }); at >= 0 && !holdsFiles(dir) {
				added = append(added, s.tonight.Edited[member][at]) // its folder has been put away since
			}
		}
	}
	e.night.Added[member] = seen
	return added
}

// namesBeside returns, in order, the files in the folder of an output that are no part of it.
func namesBeside(output digests.Files, dir string) (names []string) {
	fs.WalkDir(os.DirFS(dir), ".", func(name string, entry fs.DirEntry, err error) error {
		switch {
		case err != nil || name == ".":
		case workspace.IsBookkeeping(entry.Name()):
			if entry.IsDir() {
				return fs.SkipDir
			}
		case !entry.IsDir() && output[name] == "" && folder.ValidName(name) && !isLog(dir+"/"+name):
			names = append(names, name)
		}
		return nil
	})
	slices.Sort(names)
	return names
}
