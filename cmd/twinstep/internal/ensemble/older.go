package ensemble

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"os"
	"path"
	"path/filepath"
	"slices"
	"strings"

	"github.com/twinstep/twinstep/cmd/twinstep/internal/cli"
	"github.com/twinstep/twinstep/cmd/twinstep/internal/outside"
	"github.com/twinstep/twinstep/cmd/twinstep/internal/show"
	"github.com/twinstep/twinstep/internal/protocol/chunk/folder"
	"github.com/twinstep/twinstep/internal/sandbox/jail/home"
	"github.com/twinstep/twinstep/internal/storage/batchfile"
	"github.com/twinstep/twinstep/internal/storage/hostpath"
)

// A job knows the name, size, mode and time of every file that the nights before the last have left. It is given their contents only if a
// trial needs those, as with the lab's own files. Otherwise each night would send the workers the history of all the others.

// earlierOutput returns the folder of a member's output of so many nights before the last, unless another has taken its place.
func (e *execution) earlierOutput(member string, nights uint32) (dir string, saved savedOutput) {
	s := &e.after
	if s.older == nil {
		s.older = []olderNight{{dir: resolved(s.dir), memo: s.last}}
	}
	for uint32(len(s.older)) <= nights {
		next := s.older[len(s.older)-1]
		if next.memo == nil || next.Night.After == "" {
			return "", saved
		}
		before := olderNight{dir: filepath.Join(next.dir, next.Night.After), listings: map[string]string{}}
		if !slices.ContainsFunc(s.older, func(n olderNight) bool { return n.dir == before.dir }) {
			before.memo = readSaved(before.dir)
		}
		s.older = append(s.older, before)
	}
	later := e.night
	for _, n := range s.older[:nights] {
		member, later = later.ownerOf(member), n.Night
	}
	if n := s.older[nights]; nights > 0 && member != "" && (n.memo == nil || n.Folders[member].Batch == later.Sources[member] || n.listingOf(member) == later.Listings[member]) {
		if dir = filepath.Join(n.dir, member); n.memo != nil {
			saved = n.Folders[member]
		}
	}
	return dir, saved
}

// An olderNight has no memo if no command has saved it.
type olderNight struct {
	dir string
	*memo
	listings map[string]string // by member
}

func (n olderNight) listingOf(member string) string {
	if n.listings[member] == "" {
		n.listings[member] = n.Folders[member].Files.Listing()
	}
	return n.listings[member]
}

// findEarlier returns the path of an inherited file, or "". Workers write the record, so it counts only if some job has had that file.
func (e *execution) findEarlier(member string, i folder.Item) string {
	dir, saved := e.earlierOutput(member, i.Nights)
	local := filepath.Join(dir, i.Target)
	if info, err := os.Stat(local); dir == "" || err != nil || !info.Mode().IsRegular() || saved.Files[i.Target] == "" && folder.StoredTime(info.ModTime()) != i.Time && !e.wasAdded(member, i) {
		return ""
	}
	return local
}

// meetOlderFolders settles what the lab has removed in the folders of older nights, or made executable there. Last night's output is in dir.
// A folder that has gone whole, or has no file left, was only put away. It counts as it was when this night last saw it.
func (e *execution) meetOlderFolders(m *Member, dir string) {
	isKept, gone, needed := map[string]bool{}, map[string]bool{}, map[string]bool{}
	wasGone, edited := e.after.lastSeen(m.Name)
	for at, i := range m.start {
		if i.Kind != folder.Earlier && i.Kind != folder.File {
			continue
		}
		from, key := dir, m.Name+"/"+i.Name
		var saved savedOutput
		if i.Kind == folder.Earlier {
			from, saved = e.earlierOutput(m.Name, i.Nights)
		}
		if _, looked := isKept[from]; !looked {
			isKept[from] = holdsFiles(from)
		}
		isPutAway := !isKept[from] || i.Kind == folder.Earlier && saved.Files == nil
		if isPutAway {
			if was, isEdited := edited[i.Name]; isEdited {
				m.start[at].Mode, m.start[at].Size, m.start[at].Time = was.Mode, was.Size, was.Time
			}
			if e.after.tonight.Executable[key] {
				e.night.Executable[key] = true
			}
		} else if info, err := os.Stat(hostpath.Join(from, i.Target)); err == nil {
			if info.Mode()&0o100 != 0 {
				e.night.Executable[key] = true
			}
			if i.Kind == folder.Earlier && e.night.Executable[key] != e.after.last.Night.Executable[key] {
				m.start[at].Mode = cmp.Or(i.Mode, folder.HasMode|0o644)&^0o111 | uint32(info.Mode()&0o111)
			}
			continue
		}
		for name, target := i.Name, i.Target; name != "." && !m.takes(name); name, target = path.Dir(name), path.Dir(target) {
			if _, err := os.Lstat(filepath.Join(from, target)); isPutAway && wasGone[name] || !isPutAway && errors.Is(err, fs.ErrNotExist) {
				gone[name] = true
			}
		}
	}
	var start folder.Record
	for _, i := range slices.Backward(m.start.Sorted()) { // a directory's files come first
		if !gone[i.Name] || needed[i.Name] || i.Kind != folder.Earlier && i.Kind != folder.Directory {
			if start = append(start, i); i.Kind != folder.Removed {
				needed[path.Dir(i.Name)] = true
			}
		}
	}
	slices.Reverse(start)
	if m.start = start; len(gone) > 0 {
		e.night.Gone[m.Name] = slices.Sorted(maps.Keys(gone))
	}
}

// lastSeen returns, by name, what an earlier command of this night has found in a member's older folders, if it went on from the same output.
func (s sequel) lastSeen(member string) (gone map[string]bool, edited map[string]folder.Item) {
	if s.tonight.Sources[member] != s.last.Folders[member].Batch {
		return nil, nil
	}
	gone, edited = map[string]bool{}, map[string]folder.Item{}
	for _, name := range s.tonight.Gone[member] {
		gone[name] = true
	}
	for _, i := range s.tonight.Edited[member] {
		edited[i.Name] = i
	}
	return gone, edited
}

// noteEdited keeps those older files of a member's start that are not as last night has left them.
func (e *execution) noteEdited(m Member, left folder.Record) {
	isAsLeft := map[folder.Item]bool{}
	for _, i := range left {
		if isAsLeft[i] = true; i.Kind == folder.Earlier && e.wasAdded(m.Name, i) {
			e.after.asLeft[m.Name+"/"+i.Name] = i
		}
	}
	for _, i := range m.start {
		if i.Kind == folder.Earlier && !isAsLeft[i] {
			e.night.Edited[m.Name] = append(e.night.Edited[m.Name], i)
		}
	}
}

// isPutAway reports whether an input came from an older night's folder that has since gone whole.
func (n night) isPutAway(input string) bool {
	return n.Given[input] != "" && !holdsFiles(n.Given[input])
}

// refuseTidied stops the repeat of a night whose jobs had a file that has since gone from an older night's folder.
// No job reports the names that it has found, so only the lab knows whether that was old history, or a flag such as STOP.
func (e *execution) refuseTidied(old *memo) error {
	for _, m := range e.members {
		if old.Lineup.Common != e.lineup.Common || old.Batches[m.Name] == "" || old.Night.Sources[m.Name] != e.night.Sources[m.Name] {
			continue
		}
		for _, name := range e.night.Gone[m.Name] {
			if _, wasGone := slices.BinarySearch(old.Night.Gone[m.Name], name); !wasGone {
				return e.tidied(m, name)
			}
		}
	}
	return nil
}

func (e *execution) tidied(m Member, name string) error {
	return cli.Exit(fmt.Errorf("--after: you have removed %s from an older night's folder since the job %s was submitted with it", name, m.Name), cli.ExitBadInput,
		fmt.Sprintf("The outputs in %s stay as they are, and the next night can go on from them. To carry on with those jobs, put it back. To run them again without it, move %[1]s away.", e.dir))
}

// giveEarlier follows a trial that has lacked a file. Each member gets its own, and those whose names differ from it only in their numbers.
func (e *execution) giveEarlier(tried Member, name string) (Member, error) {
	had, pattern := slices.Clone(tried.Files), outside.Pattern(name)
	if e.memo.Night.Given == nil {
		e.memo.Night.Given = map[string]string{}
	}
	for at, m := range e.members {
		wanted := slices.DeleteFunc(slices.Clone(m.start), func(i folder.Item) bool {
			return i.Kind != folder.Earlier || outside.Pattern(i.Name) != pattern || e.findEarlier(m.Name, i) == ""
		})
		room := func() int { return folder.MaxMounts - 1 - len(e.members[at].Files) }
		isTooMany := len(wanted) > room()/2
		if first := slices.IndexFunc(wanted, func(i folder.Item) bool { return i.Name == name }); first > 0 {
			wanted[0], wanted[first] = wanted[first], wanted[0]
		}
		whole := map[uint32]bool{} // by night
		for _, i := range wanted {
			if whole[i.Nights] || room() <= 0 {
				continue
			}
			source, local := i.Source(), e.findEarlier(m.Name, i)
			dir, saved := e.earlierOutput(m.Name, i.Nights)
			if isTooMany && e.holdsOnly(dir, saved) {
				source, local, whole[i.Nights] = strings.TrimSuffix(source, "/"+i.Target), dir, true
			}
			for on := local; on != filepath.Dir(on) && home.Within(filepath.Dir(dir), on); on = filepath.Dir(on) {
				e.memo.Night.Given[on] = dir
			}
			e.after.paths[local] = true
			e.give(at, batchfile.FileFlag(source, local))
		}
		if m.Name == tried.Name {
			tried = e.members[at]
		}
	}
	if slices.Equal(had, tried.Files) {
		return tried, cli.Exit(fmt.Errorf("the job %s needs %s, which a night before %s has written, but that output is not where it was saved, or the job has too many inputs", tried.Name, name, e.after.dir), cli.ExitBadInput,
			fmt.Sprintf("Put it back, or give each member its own with `--file %s=PATTERN`. To go on without the file, add `--hide-if-there %[1]s`.", show.ShellWord(name)))
	}
	return tried, nil
}

// holdsOnly reports whether the lab has added nothing to a saved output.
func (e *execution) holdsOnly(dir string, saved savedOutput) bool {
	if e.read[dir] == nil {
		e.givenAt(dir)
	}
	for name := range e.read[dir] {
		if saved.Files[name] == "" {
			return false
		}
	}
	return e.read[dir] != nil
}

var errWorkersLink = errors.New("no trial on this machine has made that link")

func leadsTo(link, target string) string { return digestOf(path.Dir(link) + "\x00" + target) }

// checkLinks follows a trial. Two workers who collude could have written any link into last night's record. The trial
// would read through that, and the file would be sent to them. So a link that no trial has made leads only to files that workers have had.
func (e *execution) checkLinks(tried Member) error {
	last, made, links := e.after.last, maps.Clone(e.Seen.Links), map[string]*home.Entry{}
	for _, i := range tried.start {
		if local := path.Join(e.Recorder.Folder, i.Name); i.IsLink() {
			links[local] = &home.Entry{Kind: home.Link, Target: i.Target}
		} else if i.Kind == folder.Directory {
			links[local] = &home.Entry{Kind: home.Directory}
		}
	}
	find := func(local string) (*home.Entry, error) {
		if target, err := os.Readlink(local); err == nil && links[local] == nil {
			return &home.Entry{Kind: home.Link, Target: target}, nil
		}
		return cmp.Or(links[local], &home.Entry{Kind: home.Directory}), nil
	}
	doubted := map[string]bool{}
	for _, i := range tried.start {
		if !i.IsLink() || last.Night.Links[leadsTo(i.Name, i.Target)] {
			continue
		} else if made[i.Name] == i.Target {
			delete(made, i.Name)
		}
		end, _ := home.Follow(path.Join(e.Recorder.Folder, i.Name), true, find)
		doubted[end], doubted["/"] = true, doubted["/"] || end == "/" || home.Within("/proc", end)
	}
	sent := e.Recorder.Sent()
	for _, flag := range e.Paths[len(tried.Files):] {
		sent = append(sent, batchfile.ParseFile(flag).Path)
	}
	for _, local := range sent {
		if (doubted["/"] || folder.IsAtOrBelow(doubted, local)) && last.Manifest.Paths[local].SHA256+last.Manifest.Files[local] == "" && !e.isNamed(tried, local) {
			return cli.Exit(fmt.Errorf("the job %s reads %s, to which a link in last night's output leads, and %w", tried.Name, local, errWorkersLink), cli.ExitBadInput,
				fmt.Sprintf("No file is sent on the word of workers. If they may read it, add `--include %s`.", show.ShellWord(local)))
		}
	}
	for name, target := range made {
		if e.memo.Night.Links == nil {
			e.memo.Night.Links = map[string]bool{}
		}
		e.memo.Night.Links[leadsTo(name, target)] = true
	}
	return nil
}
