package kernel

import (
	"cmp"
	"maps"
	"path"
	"slices"
	"strings"

	"github.com/twinstep/twinstep/internal/protocol/chunk/folder"
	"github.com/twinstep/twinstep/internal/sandbox/jail/home"
)

// A job that goes on from another's output first makes its folder what that job left. record.go writes down what this file reads.

// unlistedMark is the scratch file that keeps last night's "stdout" or "stderr" out of listings. At home there is no such file.
const unlistedMark = "/unlisted/"

// resume comes before the program's first call.
func (fs *fileSystem) resume() error {
	if fs.Home.HasNoRecords {
		return nil
	}
	var times []int64
	for _, e := range fs.Home.Entries {
		if e.Kind == home.File {
			times = append(times, e.Time)
		}
	}
	start, err := fs.Files.Start(times...)
	_, unsettled := fs.Files.Stat(folder.StartName) // whoever states a start has looked at the lab's folder
	edits, editsErr := fs.Files.Edits()
	err = cmp.Or(err, editsErr, fs.Files.Conceal(folder.StartName), fs.Files.Conceal(folder.EarlierName), fs.Files.Conceal(folder.EditedName))
	renewed := map[string]bool{}
	for _, i := range slices.Backward(start) { // a directory's files come first
		if (i.Kind == folder.Removed || i.Kind == folder.Withdrawn) && err == nil {
			err = fs.removeAgain(i, edits, renewed)
		}
	}
	for _, i := range start {
		switch isEdited := edits[i.Name] == folder.File; {
		case err != nil, isEdited && i.MeetsEdit() == folder.GivesWay:
			continue
		case i.Kind == folder.Link && unsettled != nil:
			err = fs.linkAgain(i, start, edits)
		case isEdited && i.MeetsEdit() == folder.Disputed && !fs.isAsTheLabs(i):
			err = hidesEdit(i.Name, "one of its own")
		default:
			err = fs.restore(i)
		}
		if i.Mode&folder.PipeMode != 0 && err == nil {
			err = fs.inheritFifo(i.Name)
		}
	}
	err = cmp.Or(err, fs.rejoinTwins(start))
	if refusal, refused := err.(folder.Error); refused {
		return failure("it cannot go on from the earlier output that it was given: %v", refusal)
	}
	return answerForHome(err)
}

// rejoinTwins makes last night's hard links again.
func (fs *fileSystem) rejoinTwins(start folder.Record) (err error) {
	names := map[uint32][]string{}
	for _, i := range start {
		if i.Twin != 0 && i.Mode&folder.PipeMode == 0 {
			names[i.Twin] = append(names[i.Twin], i.Name)
		}
	}
	for _, twin := range slices.Sorted(maps.Keys(names)) {
		fs.Made++
		err = cmp.Or(err, fs.Files.Rejoin(names[twin], 2*fs.Made))
	}
	return err
}

// isAsTheLabs reports whether an inherited file has the contents of the lab's, so that there is nothing to choose.
func (fs *fileSystem) isAsTheLabs(i folder.Item) bool {
	own, _ := fs.Files.Stat(folder.AsGiven + i.Name)
	return fs.Home.HasSame(fs.pathOf(i.Name), own)
}

func hidesEdit(name, left string) error {
	return failure("you have changed your %.200q, and last night has left %s there: to use yours, give it with --file; to go on with last night's, repeat `program add` with it as a --file", name, left)
}

// removeAgain adds to renewed the directories in which the lab has made something again. To write over a file leaves their own times as they were.
func (fs *fileSystem) removeAgain(i folder.Item, edits map[string]folder.ItemKind, renewed map[string]bool) error {
	given, err := fs.Files.Stat(i.Name)
	if err == nil && given.Given && (given.Dir || i.Hides(given.Time)) {
		err = fs.Files.Remove(i.Name)
	}
	if _, refused := err.(folder.Error); err != nil && !refused {
		return err
	} else if i.Kind == folder.Withdrawn || i.Time == folder.NoTime && !fs.Home.Lacks(fs.pathOf(i.Name)) {
		return nil
	}
	abs := fs.pathOf(i.Name)
	isOther := i.Time != 0 && fs.Home.HasOther(abs, i.Size, folder.RealTime(i.Time)) // and the job fails if it asks for that
	if isOther || renewed[i.Name] || edits[i.Name] != "" || isMadeAgain(fs.Home.At(abs), i) {
		for dir := path.Dir(i.Name); dir != "."; dir = path.Dir(dir) {
			renewed[dir] = true
		}
		return nil // the lab has made it again
	}
	return fs.mark(hidingMark(abs), abs, i.Time)
}

// isMadeAgain reports whether the lab has something else than what an item has removed or replaced.
func isMadeAgain(e *home.Entry, i folder.Item) bool {
	return e != nil && e.Kind != home.Missing && i.Time != 0 && (e.Time != folder.RealTime(i.Time) || e.Kind == home.File && e.Size != i.Size)
}

// linkAgain gives way to a file or directory that the lab has added since. Between the link and an edit of what it has replaced, only the lab can choose.
func (fs *fileSystem) linkAgain(i folder.Item, start folder.Record, edits map[string]folder.ItemKind) error {
	isEdited := func(i folder.Item) bool {
		e := fs.Home.At(fs.pathOf(i.Name))
		return edits[i.Name] == folder.File || i.Time != folder.NoTime && isMadeAgain(e, i) && e.Sent
	}
	isEditBelow := func(other folder.Item) bool {
		return other.Kind == folder.Removed && strings.HasPrefix(other.Name, i.Name+"/") && isEdited(other)
	}
	abs := fs.pathOf(i.Name)
	switch e := fs.Home.At(abs); {
	case e == nil || e.Kind != home.File && e.Kind != home.Directory || fs.Home.Lacks(abs):
	case i.Time == 0:
		return nil
	case isEdited(i) || e.Kind == home.Directory && slices.ContainsFunc(start, isEditBelow):
		return hidesEdit(i.Name, "a link")
	}
	return fs.restore(i)
}

func (fs *fileSystem) restore(i folder.Item) error {
	abs := fs.pathOf(i.Name)
	var status folder.Status
	if i.Mode != 0 {
		status.Mode = hasMode | i.Mode&permissions
	}
	switch {
	case i.Kind == folder.Withdrawn:
		return nil
	case fs.isStream(i.Name):
		return fs.Files.Create(unlistedMark + i.Name)
	case i.Kind == folder.Removed: // a listing heeds the mark only in a directory of the job's
		if parent, err := fs.captured(path.Dir(abs)); err != nil || parent.Kind != home.Directory {
			return withoutUnasked(err)
		}
		return fs.makeParents(abs)
	case i.Kind == folder.ModeOnly:
		return fs.chmod(&openFile{Kind: library, Name: []byte(abs)}, uint64(i.Mode))
	}
	if err := fs.makeParents(abs); err != nil {
		return err
	}
	info, err := fs.Files.Stat(i.Name)
	if i.IsOriginal && !info.Dir {
		info, err = fs.Files.Stat(folder.AsGiven + i.Target)
	}
	switch isFree := err == folder.ErrNotExist; {
	case err != nil && !isFree:
		return err
	case i.Kind == folder.Directory && isFree:
		if err := fs.Files.Mkdir(i.Name); err != nil {
			return err
		}
		return cmp.Or(fs.Files.SetTime(i.Name, fs.Home.Began), fs.Files.SetID(i.Name, inodeAt(abs)), fs.Files.SetStatus(i.Name, status))
	case info.Dir != (i.Kind == folder.Directory): // it is given something else there
		return nil
	case info.Dir:
		return cmp.Or(fs.keepTime(i.Name), fs.Files.SetID(i.Name, inodeAt(abs)), fs.Files.SetStatus(i.Name, cmp.Or(status, info.Status)))
	case i.Kind == folder.Link && path.Clean(i.Target) == abs: // it was taken under the name to which it led. So the job fails if it reads it.
		return fs.Files.Inherit(folder.Item{Kind: folder.Earlier, Name: i.Name, Target: i.Name, Size: 1}, fs.Home.Began, status)
	case i.IsLink():
		return cmp.Or(fs.Files.Symlink(i.Name, i.Target), fs.Files.SetTime(i.Name, fs.Home.Began))
	case i.Kind != folder.File:
		return fs.Files.Inherit(i, folder.RealTime(cmp.Or(i.Time, fs.Home.Began)), status)
	case isFree || !info.Given:
		return nil
	}
	changed := folder.RealTime(i.Time)
	if i.Time == 0 {
		info.IsOutput = true // though it may be the lab's copy of one
		changed, _ = fs.Home.TimeOf(abs, info)
	}
	return fs.Files.Inherit(i, changed, cmp.Or(status, info.Status))
}

func withoutUnasked(err error) error {
	if _, unasked := err.(home.Unasked); unasked {
		return nil
	}
	return err
}

// isUnlisted reports whether a name at the top of the folder is only that of last night's stream.
func (fs *fileSystem) isUnlisted(name string) bool {
	if !fs.isStream(name) {
		return false
	}
	_, err := fs.Files.Stat(unlistedMark + name)
	return err == nil
}
