package ensemble

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"

	"github.com/twinstep/twinstep/cmd/twinstep/internal/cli"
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
			} else if e.isInLabsFolder(name) { // so it is no new name, but a copy that was filed with the outputs
				continue
			} else if info, err := fs.Stat(os.DirFS(dir), name); err == nil && info.IsDir() {
				added = append(added, e.addedLink(dir, name))
			} else if err == nil && info.Mode().IsRegular() {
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

func (e *execution) isInLabsFolder(name string) bool {
	local := filepath.Join(e.Recorder.Folder, name)
	_, err := os.Lstat(local)
	return err == nil && !e.Recorder.Hides(local)
}

// addedLink describes the lab's link to a directory, in the folder of an output. It is no worker's, so a trial may read through it.
func (e *execution) addedLink(dir, name string) folder.Item {
	local, last := filepath.Join(dir, name), &e.after.last.Night
	target, _ := os.Readlink(local)
	if filepath.IsAbs(target) || !filepath.IsLocal(filepath.Join(filepath.Dir(name), target)) {
		target = resolved(local)
	}
	if last.Links == nil {
		last.Links = map[string]bool{}
	}
	last.Links[leadsTo(name, target)] = true
	return folder.Item{Kind: folder.Link, Name: name, Target: target}
}

// wasAdded reports whether an older file is one that the lab had put into its folder before last night.
func (e *execution) wasAdded(member string, i folder.Item) bool {
	before := e.after.last.Night.Added[e.night.ownerOf(member)]
	if i.Nights == 0 || int(i.Nights) > len(before) {
		return false
	}
	_, found := slices.BinarySearch(before[i.Nights-1], i.Target)
	return found
}

// startAnew follows [execution.recall]. A member that runs again after all does not keep its start, and so has what the lab has added since.
func (e *execution) startAnew(typed []Member) error {
	s := &e.after
	s.runsAgain = map[string]bool{}
	for _, m := range e.unassigned() {
		if s.tonight.Added[m.Name] != nil {
			s.runsAgain[m.Name] = true
		}
	}
	if len(s.runsAgain) == 0 {
		return nil
	}
	e.members, s.leftOut = typed, nil
	if err := e.inherit(); err != nil {
		return err
	} else if err := e.takeLineup(); err != nil {
		return err
	}
	e.memo.Command = e.digest()
	e.regroup(e.memo.Command)
	return nil
}

// refuseRedrawn stops the repeat of a finished night if the lab has changed or removed a file of its own in an older night's folder, and no job has read that.
// A job may have gone by its size or time. So only the lab knows whether it was a plot, or is a reason to replace the outputs.
func (e *execution) refuseRedrawn(old *memo) error {
	for _, m := range e.members {
		if batch := old.Batches[m.Name]; old.Lineup.Common != e.lineup.Common || batch == "" || len(e.night.Edited[m.Name])+len(old.Night.Edited[m.Name]) == 0 || old.Folders[m.Name].Batch != batch || old.Night.Sources[m.Name] != e.night.Sources[m.Name] {
			continue
		}
		for _, i := range old.Night.Edited[m.Name] {
			dir, saved := e.earlierOutput(m.Name, i.Nights)
			local := filepath.Join(dir, i.Target)
			if _, err := os.Lstat(local); errors.Is(err, fs.ErrNotExist) && saved.Files != nil && saved.Files[i.Target] == "" && old.Night.Given[local] == "" && holdsFiles(dir) {
				return e.tidied(m, local)
			}
		}
		_, then := e.after.lastSeen(m.Name)
		for _, i := range e.night.Edited[m.Name] {
			dir, saved := e.earlierOutput(m.Name, i.Nights)
			local, was := filepath.Join(dir, i.Target), cmp.Or(then[i.Name], e.after.asLeft[m.Name+"/"+i.Name])
			if was.Size > 0 && (was.Size != i.Size || was.Time != i.Time) && saved.Files != nil && saved.Files[i.Target] == "" && old.Night.Given[local] == "" {
				return cli.Exit(fmt.Errorf("--after: you have changed %s since the job %s was submitted with its size and time", local, m.Name), cli.ExitBadInput,
					fmt.Sprintf("The outputs in %s stay as they are, and the next night can go on from them. To run those jobs again, move %[1]s away.", e.dir))
			}
		}
	}
	return nil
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
