package kernel

import (
	"cmp"
	"path"
	"strings"

	"github.com/twinstep/twinstep/internal/protocol/chunk/folder"
	"github.com/twinstep/twinstep/internal/sandbox/jail/home"
)

// A file has the time of its last change, and perhaps a later ctime (modes.go).
// The lab's files and a job's inputs have their own, and the program's clock begins
// after those. So a program that picks the newest file, or rebuilds a stale one, chooses as it would at home.

// timeOfChange moves the clock on a little, so that of two changes the second is always the later one.
func (fs *fileSystem) timeOfChange() int64 {
	if !fs.HasOutputs { // they are there before the program starts
		return fs.clock.dateOfFiles(0)
	}
	return fs.clock.dateOfFiles(fs.clock.pass(changeTime))
}

// touchParent is for a path that has been made or removed. Python lists a directory again only if its time has changed.
func (fs *fileSystem) touchParent(abs string) error {
	switch name, ok := fs.folderName(path.Dir(abs)); {
	case name == ".":
		fs.FolderTime = fs.timeOfChange()
	case ok:
		return fs.Files.SetTime(name, fs.timeOfChange())
	}
	return nil
}

// timeOf gives a device, a pipe or a file of the system the time at which the job began.
func (fs *fileSystem) timeOf(f *openFile, byName bool) int64 {
	abs, name, mayBeOwn := fs.pathOf(string(f.Name)), string(f.Name), f.Kind == regular
	if f.Kind == directory {
		name, mayBeOwn = fs.folderName(name)
	}
	changed, isLabs := fs.Home.Began, f.Kind == library || f.Kind == directory
	if e := fs.Home.At(string(f.Name)); e != nil {
		changed = e.Time
		if home.HasOwnTime(string(f.Name), e) {
			fs.Asked.AddTime(fs.Home.NameOf(string(f.Name)))
		}
	}
	if name == "." && fs.FolderTime != 0 {
		changed = fs.FolderTime
	} else if mayBeOwn {
		labs := changed
		if info, err := fs.Files.Stat(name); err == nil {
			changed = fs.timeOfOwn(name, info)
		}
		isLabs = isLabs && changed == labs // a directory of the job's may lie over the lab's, and have its time
	}
	if isLabs && fs.Home.MayBeCompared(abs, byName) {
		fs.Looks.Add(home.Look{Path: []byte(abs), Time: changed, Role: home.Labs})
	}
	return changed
}

// timeOfOwn is for what the job's folder holds.
func (fs *fileSystem) timeOfOwn(name string, info folder.Info) int64 {
	if !info.Given {
		return info.Time
	}
	l := home.Look{Path: []byte(fs.pathOf(strings.TrimPrefix(name, folder.AsGiven))), Mount: info.Mount}
	if l.Time, l.Role = fs.Home.TimeOf(string(l.Path), info); fs.Again != nil {
		l.Time = fs.Again.TimeOf(l)
	}
	fs.Looks.Add(l)
	return l.Time
}

// keepTime is for a file that is about to be renamed. One that the job was given has a time that can depend on its name.
func (fs *fileSystem) keepTime(name string) error {
	info, err := fs.Files.Stat(name)
	if err != nil || !info.Given {
		return err
	}
	return fs.Files.SetTime(name, fs.timeOfOwn(name, info))
}

// directoryDates are the times of the last changes to a directory's contents and to its status. The second is zero unless it differs.
type directoryDates struct {
	contents, status int64
	given            folder.Dates
}

func (fs *fileSystem) datesOf(abs string) directoryDates {
	f := directoryAt(abs)
	t := fs.timeOf(f, true)
	_, info, _ := fs.changedByJob(f)
	return directoryDates{t, info.Status.Time, fs.givenDates(f)}
}

func (fs *fileSystem) setDates(abs string, dates directoryDates) error {
	name, _ := fs.folderName(abs)
	info, err := fs.Files.Stat(name)
	if dates.given.IsSet {
		err = cmp.Or(err, fs.giveDates(directoryAt(abs), dates.given))
	}
	return cmp.Or(err, fs.Files.SetTime(name, dates.contents), fs.Files.SetStatus(name, folder.Status{Time: dates.status, Mode: info.Status.Mode}))
}
