package ensemble

import (
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"github.com/twinstep/twinstep/cmd/twinstep/internal/cli"
	"github.com/twinstep/twinstep/cmd/twinstep/internal/show"
	"github.com/twinstep/twinstep/internal/protocol/chunk/folder"
	"github.com/twinstep/twinstep/internal/sandbox/jail/home"
	"github.com/twinstep/twinstep/internal/storage/digests"
	"github.com/twinstep/twinstep/internal/storage/hostpath"
	"github.com/twinstep/twinstep/internal/storage/spool"
	"github.com/twinstep/twinstep/internal/storage/workspace"
)

// This file keeps a member to the older files that are its own, whatever the lab has done to the saved folders.

// whoseOutput returns the member that has left what is in dir, since the lab may have copied one in the place of another. It returns "" if that is in doubt.
func (s *sequel) whoseOutput(member, dir string) string {
	if s.withRecord == nil {
		s.withRecord = map[string][]string{}
		for name, saved := range s.last.Folders {
			digest := saved.Files[folder.RecordName]
			s.withRecord[digest] = append(s.withRecord[digest], name)
		}
	}
	local := hostpath.Join(dir, folder.RecordName)
	digest, err := digests.OfFile(local)
	if err != nil || len(s.withRecord[digest]) == 0 {
		return member
	}
	isOwn := s.last.Folders[member].Files[folder.RecordName] == digest
	record, _ := os.Stat(local)
	if memo, _ := os.Stat(hostpath.Join(s.dir, memoName)); isOwn && (memo == nil || record == nil || home.StatusTime(record) < home.StatusTime(memo)) {
		return member
	}
	// Members that were saved in one instant can have the same record. Their other files tell them apart.
	owners := slices.Clone(s.withRecord[digest])
	for _, name := range slices.Sorted(maps.Keys(s.last.Folders[slices.Min(owners)].Files)) {
		if len(owners) == 1 {
			break
		}
		digest, _ := digests.OfFile(hostpath.Join(dir, name))
		if left := slices.DeleteFunc(slices.Clone(owners), func(o string) bool { return s.last.Folders[o].Files[name] != digest }); len(left) > 0 {
			owners = left
		}
	}
	if slices.Contains(owners, member) {
		return member
	} else if len(owners) > 1 {
		return ""
	}
	return owners[0]
}

// isAsSaved reports whether the times in the folder of an older file are those of a download, and not the lab's.
func (e *execution) isAsSaved(member string, i folder.Item) bool {
	dir, saved := e.earlierOutput(member, i.Nights)
	if e.wasAdded(member, i) {
		return false
	} else if _, looked := e.after.asSaved[dir]; !looked {
		e.after.asSaved[dir] = len(spool.DatesIn(dir, slices.Collect(maps.Keys(saved.Files))).OfMount) > 0
		for name := range saved.Files {
			if _, err := os.Lstat(hostpath.Join(dir, name)); err != nil || e.after.asSaved[dir] {
				e.after.isTidied[dir] = err != nil
				break
			}
		}
	}
	return e.after.asSaved[dir] || e.after.isTidied[dir] && isUntouched(dir, i.Target)
}

// isUntouched is for a folder that lacks a file, so that its seal cannot be checked. A download writes its record after it has dated the files.
func isUntouched(dir, name string) bool {
	file, _ := os.Stat(hostpath.Join(dir, name))
	record, _ := os.Stat(hostpath.Join(filepath.Dir(dir), workspace.RecordName))
	return file != nil && record != nil && home.StatusTime(file) <= record.ModTime().UnixNano()
}

// findPutBack adds to a member's start the files that an earlier night has missed in a saved folder, and that are there again, or are new there.
// It notes those that are missing tonight. left is the start before the older folders were looked at, and held is what last night's has.
func (e *execution) findPutBack(m *Member, left folder.Record, held map[string]folder.Held) {
	if len(m.taken) > 0 {
		return
	}
	hasItem, isNoDirectory := map[string]bool{}, map[string]bool{}
	for _, i := range m.start {
		hasItem[i.Name], isNoDirectory[i.Name] = true, isNoDirectory[i.Name] || i.Kind != folder.Directory && i.Kind != folder.ModeOnly
	}
	var missing folder.Record
	isThere := map[string]bool{}
	for _, i := range e.after.last.Night.Missing[e.night.ownerOf(m.Name)] {
		if i.Nights++; hasItem[i.Name] || folder.IsAtOrBelow(isNoDirectory, i.Name) || !folder.ValidName(i.Name) || !folder.ValidName(i.Target) {
			continue
		}
		if info, err := os.Stat(e.findEarlier(m.Name, i)); err == nil && !m.isGiven(i, e.after.paths) {
			if i.Time == 0 {
				i.Time = folder.StoredTime(info.ModTime())
			}
			m.start, isThere[i.Name] = append(m.start, i), true
		} else {
			missing = append(missing, i)
		}
	}
	for _, i := range e.findAdded(m.Name) {
		if !hasItem[i.Name] && !folder.IsAtOrBelow(isThere, i.Name) && !folder.IsAtOrBelow(isNoDirectory, i.Name) && !m.isGiven(i, e.after.paths) {
			m.start, isThere[i.Name] = append(m.start, i), true
		}
	}
	for _, i := range left {
		if i.Kind == folder.Earlier && !hasItem[i.Name] {
			missing = append(missing, i)
		}
	}
	for name := range e.after.last.Folders[m.Name].Files {
		if _, isHeld := held[name]; !isHeld && name != "stdout" && name != "stderr" && name != folder.RecordName {
			missing = append(missing, folder.Item{Kind: folder.Earlier, Name: name, Target: name})
		}
	}
	if len(missing) > 0 {
		e.night.Missing[m.Name] = missing.Sorted()
	}
}

// noteRenamed takes the start that one --take has made, and the path of what it takes.
func (e *execution) noteRenamed(member string, start folder.Record, name, local string) {
	for _, i := range start {
		if i.Name != name {
			continue
		} else if info, err := os.Stat(local); err == nil && i.Kind == folder.File {
			i.Kind, i.Size, i.Time = folder.Earlier, uint64(info.Size()), folder.StoredTime(info.ModTime())
		}
		if i.Kind == folder.Earlier {
			e.night.Renamed[member] = append(e.night.Renamed[member], i)
		}
	}
}

// withRenamed adds to last night's record the files that it has taken under other names, if what is taken from it tonight is a link.
func (e *execution) withRenamed(record folder.Record, member, from string) folder.Record {
	if !slices.ContainsFunc(record, func(i folder.Item) bool { return i.Kind == folder.Link && i.Name == from }) {
		return record
	}
	for _, i := range e.after.last.Night.Renamed[e.night.ownerOf(member)] {
		if i.Nights++; folder.ValidName(i.Target) && !slices.ContainsFunc(record, func(other folder.Item) bool { return other.Name == i.Name }) {
			record = append(slices.Clip(record), i)
		}
	}
	return record
}

// refuseSearch follows a trial. One that has searched its folder, as find does, has taken the saved outputs of all members for its own files.
func (e *execution) refuseSearch() error {
	if e.after.dir == "" {
		return nil
	}
	for nights := uint32(0); len(e.after.older) >= int(nights); nights++ {
		e.earlierOutput("", nights)
	}
	isListed := func(dir string) bool { return e.Recorder.Entries[dir] != nil && e.Recorder.Entries[dir].Names != nil }
	var found []string
	for _, n := range e.after.older {
		name, _ := filepath.Rel(e.Recorder.Folder, n.dir)
		isSearched := filepath.IsLocal(name) && name != "." && isListed(n.dir) && !e.isNamed(e.members[0], n.dir) &&
			slices.ContainsFunc(e.members, func(m Member) bool { return isListed(filepath.Join(n.dir, m.Name)) })
		for dir := n.dir; isSearched && dir != e.Recorder.Folder; dir = filepath.Dir(dir) {
			isSearched = isListed(filepath.Dir(dir))
		}
		if isSearched {
			found = append(found, show.ShellWord(name))
		}
	}
	if found == nil {
		return nil
	}
	return cli.Exit(fmt.Errorf("the command searches its folder, and so finds the saved outputs of all members in %s", strings.Join(found, ", ")), cli.ExitBadInput,
		fmt.Sprintf("For each member to find only its own files, move the nights together out of this folder, and name that place in --after and --out. If it is meant to look there, add `--include %s`.",
			strings.Join(found, " --include ")))
}
