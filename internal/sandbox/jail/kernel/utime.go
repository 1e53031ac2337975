package kernel

import (
	"cmp"
	"strconv"
	"time"

	"github.com/twinstep/twinstep/internal/protocol/chunk/folder"
)

// This file has the dates that a program gives its files.
//
// A file's time of access is that of its contents until the program dates it. From then on it has its own, which moves
// as on a file system with Linux's default, relatime. A file of the job's keeps that in its entry. To store it for
// any other would make an output of it, so that has a mark by its inode. So has a file with several names.

const dateMarks = "/dates/"

func dateOfFile(nanoseconds int64) timespec {
	t := folder.Date(nanoseconds)
	return timespec{uint64(t.Unix()), uint64(t.Nanosecond())}
}

// ofFile is the reverse of dateOfFile.
func (t timespec) ofFile() int64 {
	return folder.Nanoseconds(time.Unix(int64(t.Seconds), int64(t.Nanoseconds)))
}

func (fs *fileSystem) mayHaveDates(f *openFile) bool {
	return (f.Kind == regular || f.Kind == directory || f.Kind == library) && fs.Files != nil
}

func (fs *fileSystem) dateMark(f *openFile) string {
	return dateMarks + strconv.FormatUint(fs.inodeOf(string(f.Name)), 16)
}

func (fs *fileSystem) givenDates(f *openFile) folder.Dates {
	if !fs.mayHaveDates(f) {
		return folder.Dates{}
	} else if mark, err := fs.Files.Stat(fs.dateMark(f)); err == nil {
		return mark.Dates
	}
	_, info, _ := fs.changedByJob(f)
	return info.Dates
}

func (fs *fileSystem) giveDates(f *openFile, d folder.Dates) error {
	mark := fs.dateMark(f)
	if _, err := fs.Files.Stat(mark); err == nil {
		return fs.Files.SetDates(mark, d)
	} else if name, isOwn := fs.onlyName(f); isOwn {
		return fs.Files.SetDates(name, d)
	}
	return cmp.Or(fs.Files.Create(mark), fs.Files.SetDates(mark, d))
}

// onlyName is [fileSystem.changedByJob] for a file that has no other name.
func (fs *fileSystem) onlyName(f *openFile) (name string, isOwn bool) {
	if name, _, isOwn = fs.changedByJob(f); !isOwn {
		return "", false
	}
	count, err := fs.Files.Names(name)
	return name, err == nil && count == 1
}

// shownDates returns those of stat.
func (fs *fileSystem) shownDates(f *openFile, byName bool) (changed, accessed timespec) {
	kept, d := fs.timeOf(f, byName), fs.givenDates(f)
	if changed = dateOfFile(kept); !d.IsSet {
		return changed, changed
	} else if d.Changed != (folder.Timespec{}) && timespec(d.Changed).ofFile() == kept {
		changed = timespec(d.Changed)
	}
	return changed, timespec(d.Accessed)
}

// noteRead moves a time of access that is no later than the file's last change, or a day old.
func (fs *fileSystem) noteRead(f *openFile) error {
	const noAccessTime, day = 0x4_0000, int64(24 * time.Hour)
	if f.Flags&noAccessTime != 0 {
		return nil
	}
	f = f.inFolder()
	d := fs.givenDates(f)
	if !d.IsSet {
		return nil
	}
	stale := fs.clock.dateOfFiles(fs.clock.now()) - day
	if _, info, isOwn := fs.changedByJob(f); isOwn {
		stale = max(stale, info.Time, info.Status.Time)
	} else if mark, err := fs.Files.Stat(fs.dateMark(f)); err == nil {
		stale = max(stale, mark.Time)
	}
	if timespec(d.Accessed).ofFile() > stale {
		return nil
	}
	d.Accessed = folder.Timespec(dateOfFile(fs.timeOfChange()))
	return fs.giveDates(f, d)
}

// These stand in the place of nanoseconds.
const timeIsNow, timeIsUnchanged = 1<<30 - 1, 1<<30 - 2

// timesAt reads the two of a call, as utimensat has them.
func (fc *fsContext) timesAt(call string, addr uint64) (times [2]timespec, err error) {
	mm, unit := fc.process.mm, uint64(time.Nanosecond)
	switch {
	case addr == 0:
		return [2]timespec{{0, timeIsNow}, {0, timeIsNow}}, nil
	case call == "utime":
		return times, cmp.Or(mm.get(addr, &times[0].Seconds), mm.get(addr+8, &times[1].Seconds))
	case call == "utimes":
		unit = uint64(time.Microsecond)
	}
	err = mm.get(addr, &times)
	for i, t := range times {
		if t.Nanoseconds < uint64(time.Second)/unit {
			times[i].Nanoseconds *= unit
		} else if unit != 1 || t.Nanoseconds != timeIsNow && t.Nanoseconds != timeIsUnchanged {
			err = cmp.Or[error](err, invalid)
		}
	}
	return times, err
}

// setTime answers utime, utimes and utimensat.
func (fc *fsContext) setTime(call string, from, addr, timesAddr uint64, follow bool) error {
	fs := fc.fs
	times, err := fc.timesAt(call, timesAddr)
	accessed, changed := times[0], times[1]
	if err != nil || accessed.Nanoseconds == timeIsUnchanged && changed.Nanoseconds == timeIsUnchanged {
		return err
	}
	f, err := fc.process.fds.file(from) // with no path, this is how glibc does futimens
	if addr != 0 {
		f, err = fc.lookUp(from, addr, follow)
	}
	if f = f.inFolder(); err != nil || f.Kind != regular && f.Kind != directory && f.Kind != library {
		return err
	}
	d := fs.givenDates(f)
	if _, info, isOwn := fs.changedByJob(f); isOwn && !d.IsSet {
		d = folder.Dates{IsSet: true, Accessed: folder.Timespec(dateOfFile(info.Time))}
	}
	now := dateOfFile(fs.timeOfChange())
	if accessed.Nanoseconds == timeIsNow {
		accessed = now
	}
	if changed.Nanoseconds == timeIsNow {
		changed = now
	}
	if changed.Nanoseconds != timeIsUnchanged {
		if f, err = fs.dateContents(f, changed.ofFile()); err != nil {
			return err
		}
		d.Changed = folder.Timespec(changed)
	}
	if accessed.Nanoseconds != timeIsUnchanged {
		d.IsSet, d.Accessed = true, folder.Timespec(accessed)
	} else if !d.IsSet { // it does not know when the lab has read the file
		d.IsSet, d.Accessed = true, d.Changed
	}
	if !fs.mayHaveDates(f) {
		return nil
	} else if err := fs.giveDates(f, d); err != nil {
		return err
	} else if name, isOwn := fs.onlyName(f); isOwn {
		return fs.touchStatus(name)
	}
	return fs.Files.SetTime(fs.dateMark(f), now.ofFile())
}

// dateContents returns the file, which is then the job's own.
func (fs *fileSystem) dateContents(f *openFile, changed int64) (*openFile, error) {
	abs := fs.pathOf(string(f.Name))
	name, _ := fs.folderName(abs)
	if f.Kind == regular {
		name = string(f.Name)
	} else if err := fs.mayChange(abs); err != nil {
		return nil, err
	} else if err := fs.takeOver(abs, edited); err != nil {
		return nil, err
	} else if f.Kind == library {
		f = &openFile{Kind: regular, Name: []byte(name)}
	}
	return f, fs.Files.ForEachName(name, func(name string) error { return fs.Files.SetTime(name, changed) })
}
