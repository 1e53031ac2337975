package ensemble

import (
	"cmp"
	"fmt"
	"io/fs"
	"maps"
	"os"
	"path"
	"path/filepath"
	"slices"
	"strconv"
	"strings"

	"github.com/twinstep/twinstep/cmd/twinstep/internal/cli"
	"github.com/twinstep/twinstep/cmd/twinstep/internal/show"
	"github.com/twinstep/twinstep/internal/protocol/chunk/folder"
	"github.com/twinstep/twinstep/internal/sandbox/jail/home"
	"github.com/twinstep/twinstep/internal/storage/batchfile"
	"github.com/twinstep/twinstep/internal/storage/digests"
	"github.com/twinstep/twinstep/internal/storage/hostpath"
)

// An age says what the lab has done to a name in its own folder since last night began.
type age int

const (
	untouched age = iota
	// handled is a file that only its ctime tells from last night's. `cp -p` leaves that, but so do `chmod` and `ln`. Only the lab knows which it was.
	handled
	renewed
)

// A namesake is what the lab's folder has under the name of an item.
type namesake struct {
	fs.FileInfo
	age age
}

// meetLabsFolder goes through the names that both a member's start and the lab's folder may have.
func (e *execution) meetLabsFolder(m *Member, dir string) error {
	namesakes, implied := e.namesakesOf(m.start, dir)
	var start folder.Record
	var disputed, restaged []string
	for _, i := range append(m.start, implied...) {
		local, saved := filepath.Join(e.Recorder.Folder, i.Name), hostpath.Join(dir, i.Target)
		if i.Kind == folder.Earlier {
			saved = e.findEarlier(m.Name, i)
		}
		labs, isThere := namesakes[i.Name]
		if i.Kind == folder.File || i.Kind == folder.Earlier {
			i, labs.age = labs.meetFile(i, local, saved, i.Kind == folder.Earlier && e.isAsSaved(m.Name, i))
		}
		switch {
		case i.Kind == folder.Removed && labs.age == renewed: // the new file may yet be given with the job, as a large one is
			i.Kind, i.Time, i.GivenTime = folder.Withdrawn, 0, folder.NoTime
		case i.Kind == folder.Removed && !isThere:
			i.Kind, i.Time = folder.Withdrawn, 0
		case i.Kind == folder.Removed && labs.age == handled && !e.Recorder.Hides(local):
			restaged = append(restaged, i.Name)
		case i.Kind == folder.Removed:
			i.Time, i.Size = folder.StoredTime(labs.ModTime()), uint64(labs.Size())
		case (i.Kind == folder.Dropped || i.Kind == folder.Earlier && saved == "") && e.Recorder.Hides(local):
			continue
		case labs.age == untouched || i.MeetsEdit() == folder.Stands || labs.IsDir() && (i.Kind == folder.Directory || i.Kind == folder.ModeOnly):
		case i.Kind == folder.ModeOnly && labs.age == handled && uint32(labs.Mode().Perm()) != i.Mode&0o777:
			return cli.Exit(fmt.Errorf("--after: you have changed your %s since the jobs of %s began, and %s has given it another mode", i.Name, e.after.dir, m.Name), cli.ExitBadInput,
				fmt.Sprintf("To use yours, add `--file %s`. For the job's, run `chmod %o -- %s`.", show.ShellWord(ownNameFlag(i.Name, labs)), i.Mode&0o777, show.ShellWord(i.Name)))
		case i.Kind == folder.ModeOnly || i.MeetsEdit() == folder.GivesWay && labs.age == renewed:
			continue
		case !m.takes(i.Name) && !isSameLink(local, i):
			disputed = append(disputed, i.Name)
		}
		start = append(start, i)
	}
	m.start = start.Sorted()
	flags := func(names []string) (file, hide string) {
		for _, name := range names {
			file, hide = file+" --file "+show.ShellWord(ownNameFlag(name, namesakes[name])), hide+" --hide "+show.ShellWord(name)
		}
		return file[1:], hide[1:]
	}
	if names := disputed[:min(len(disputed), folder.MaxMounts)]; len(names) > 0 {
		file, hide := flags(names)
		advice := fmt.Sprintf("To use yours, add `%s`. To go on with each member's own, add `%s`.", file, hide)
		if !slices.ContainsFunc(names, func(name string) bool { return namesakes[name].age == renewed }) {
			advice = fmt.Sprintf("Yours has an old time. If it was only a `chmod`, a new link or a copy of your folder, add `%s` to go on with each member's own. To use yours, add `%s`.", hide, file)
		}
		return cli.Exit(fmt.Errorf("--after: you have changed your %s since the jobs of %s began, and %s has left one of its own", strings.Join(names, ", "), e.after.dir, m.Name), cli.ExitBadInput, advice)
	} else if names := restaged[:min(len(restaged), folder.MaxMounts)]; len(names) > 0 {
		file, _ := flags(names)
		return cli.Exit(fmt.Errorf("--after: %s has removed %s, which you may have put back with an old time since the jobs of %s began", m.Name, strings.Join(names, ", "), e.after.dir), cli.ExitBadInput,
			fmt.Sprintf("If tonight's jobs are to have such a file, `touch` it, or add `%s`. If not, move it out of your folder.", file))
	}
	return nil
}

// meetFile dates an inherited file as its saved copy is. If the lab has put the same contents in its own folder, there is nothing
// to choose between, and the file gets the time and mode of that one. It also returns the age that is left to settle.
// An older night's file keepsTime unless the lab has chosen another, since that night may have been fetched again after later ones.
func (labs namesake) meetFile(i folder.Item, local, saved string, keepsTime bool) (folder.Item, age) {
	info, err := os.Stat(saved)
	if err != nil {
		return i, labs.age
	}
	savedTime := folder.StoredTime(info.ModTime())
	if labs.FileInfo != nil && labs.Mode().IsRegular() {
		switch labsTime := folder.StoredTime(labs.ModTime()); {
		case labs.age == untouched && labsTime == i.Time && labsTime != savedTime && haveSameContents(local, saved): // an earlier night has done so
			return i, untouched
		case (labs.age == renewed || labs.age == handled && (labsTime == savedTime || labsTime == i.Time)) && haveSameContents(local, saved):
			i.Size, i.Time, i.Mode = uint64(info.Size()), labsTime, folder.HasMode|uint32(labs.Mode().Perm())
			return i, untouched
		}
	}
	if i.Time != 0 && keepsTime {
		i.Size = uint64(info.Size())
	} else if i.Time != 0 {
		i.Size, i.Time = uint64(info.Size()), savedTime
	}
	return i, labs.age
}

// namesakesOf returns them by name. A removal outlasts a --hide, so it has one even then. A directory is renewed if anything below it is.
// The removal of such a directory no longer hides its old files, so it also returns a removal for each of those that has no item.
func (e *execution) namesakesOf(start folder.Record, dir string) (namesakes map[string]namesake, implied folder.Record) {
	namesakes, hasItem, all := map[string]namesake{}, map[string]bool{}, slices.Clone(start)
	for _, i := range start {
		hasItem[i.Name] = true
	}
	for at := 0; at < len(all); at++ {
		i, local := all[at], filepath.Join(e.Recorder.Folder, all[at].Name)
		info, err := os.Lstat(local)
		isHidden := e.Recorder.Hides(local)
		if err != nil || isHidden && (i.Kind != folder.Removed || at >= len(start)) || resolved(filepath.Dir(local)) != filepath.Dir(local) {
			continue
		}
		labs := namesake{info, namesakes[i.Name].age}
		if !e.isOurs(local) && !hostpath.IsLog(info) {
			labs.age = max(labs.age, e.ageOf(local, info, i, dir))
		}
		if at >= len(start) && labs.age == handled && namesakes[path.Dir(i.Name)].age == renewed { // it was moved in
			labs.age = renewed
		}
		if namesakes[i.Name] = labs; i.Kind == folder.Removed && info.IsDir() && !isHidden {
			inside, _ := os.ReadDir(local)
			for _, entry := range inside {
				if name := path.Join(i.Name, entry.Name()); !hasItem[name] && folder.ValidName(name) {
					all = append(all, folder.Item{Kind: folder.Removed, Name: name, GivenTime: folder.NoTime})
				}
			}
		}
	}
	for _, i := range all {
		for above := path.Dir(i.Name); above != "." && namesakes[i.Name].age == renewed; above = path.Dir(above) {
			if labs, isThere := namesakes[above]; isThere {
				namesakes[above] = namesake{labs.FileInfo, renewed}
			}
		}
	}
	return namesakes, slices.DeleteFunc(all[len(start):], func(i folder.Item) bool {
		labs, isThere := namesakes[i.Name]
		return !isThere || labs.age == renewed || labs.age == untouched && namesakes[path.Dir(i.Name)].age != renewed
	})
}

func (e *execution) ageOf(local string, labs fs.FileInfo, i folder.Item, dir string) age {
	if isMoved := e.isMovedIn(local); isMoved && labs.IsDir() || e.isNewAtHome(local, labs, i, dir) {
		return renewed
	} else if began := e.after.last.Night.Began; isMoved || began != 0 && (!labs.IsDir() || i.Kind == folder.Removed && folder.Nanoseconds(labs.ModTime()) <= began) && home.StatusTime(labs) > began {
		return handled
	}
	return untouched
}

// isMovedIn reports whether a directory at or above a path has come there since last night began. That changes no time of what is inside it.
func (e *execution) isMovedIn(local string) bool {
	last := e.after.last
	for ; home.Within(e.Recorder.Folder, local) && local != filepath.Dir(local); local = filepath.Dir(local) {
		info, err := os.Lstat(local)
		if err != nil || !info.IsDir() || last.Night.Began == 0 || home.StatusTime(info) <= last.Night.Began {
			continue
		}
		if inode, isKnown := last.Night.Inodes[local]; isKnown && inode != inodeOf(info) {
			return true
		} else if beside := last.Manifest.Names[filepath.Dir(local)]; !isKnown && beside != nil && !beside.Has[strconv.Quote(info.Name())] {
			return true
		}
	}
	return false
}

func (e *execution) extendInodes() {
	inodes := map[string]uint64{}
	for dir, entry := range e.Recorder.Entries {
		if entry.Kind != home.Directory || !home.Within(e.Recorder.Folder, dir) {
			continue
		} else if info, err := os.Lstat(dir); err == nil {
			inodes[dir] = inodeOf(info)
		}
	}
	maps.Copy(inodes, e.memo.Night.Inodes)
	e.memo.Night.Inodes = inodes
}

// ownNameFlag returns the value of --file that gives a job something of the lab's folder at its place there.
func ownNameFlag(name string, info fs.FileInfo) string {
	if info.Mode().IsRegular() && name == path.Base(name) {
		return name
	}
	return name + "=" + name
}

// takes reports whether --take asks for this very name.
func (m Member) takes(name string) bool {
	return slices.ContainsFunc(m.taken, func(flag string) bool {
		f := batchfile.ParseFile(flag)
		return path.Clean(cmp.Or(f.Name, f.Path)) == name
	})
}

// isNewAtHome reports whether the lab has changed a file of its folder since last night, whose output is saved in dir.
func (e *execution) isNewAtHome(local string, labs fs.FileInfo, i folder.Item, dir string) bool {
	last, changed := e.after.last, folder.Nanoseconds(labs.ModTime())
	switch then, isKnown := last.Manifest.Paths[local]; {
	case i.Kind == folder.Removed && i.Time != 0 && i.Time != folder.NoTime:
		return changed != folder.RealTime(i.Time)
	case isKnown && then.Kind == home.File:
		return changed != then.Time || i.Kind == folder.ModeOnly && then.Executable != (labs.Mode()&0o111 != 0)
	case isKnown && then.Kind == home.Missing:
		return true
	case last.Night.Began != 0:
		return changed > last.Night.Began
	}
	printed, err := os.Stat(hostpath.Join(dir, "stdout"))
	return err == nil && labs.ModTime().After(printed.ModTime())
}

func isSameLink(local string, i folder.Item) bool {
	target, _ := os.Readlink(local)
	return i.IsLink() && target == i.Target
}

func haveSameContents(local, saved string) bool {
	ours, err := digests.OfFile(local)
	theirs, _ := digests.OfFile(saved)
	return err == nil && ours == theirs
}
