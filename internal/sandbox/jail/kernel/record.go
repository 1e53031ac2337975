package kernel

import (
	"cmp"
	"fmt"
	"path"
	"slices"
	"strings"
	"time"

	"github.com/zeebo/xxh3"

	"github.com/twinstep/twinstep/internal/protocol/chunk/folder"
	"github.com/twinstep/twinstep/internal/sandbox/jail/home"
)

// This file writes the [folder.Record] of a job that has ended well.

// A mark is a scratch file that says what the job has done to a path which is not its own.
const hidingMarks, modeMarks = "/hidden/", "/mode/"

func markOf(kind, abs string) string {
	return fmt.Sprintf("%s%x", kind, xxh3.HashString128(abs).Bytes())
}

func hidingMark(abs string) string { return markOf(hidingMarks, abs) }

// mark makes one, which holds the path. Its ID is the time of the lab's file, if that is known.
func (fs *fileSystem) mark(mark, abs string, labsTime int64) error {
	return cmp.Or(fs.Files.Create(mark), fs.Files.WriteAt(mark, []byte(abs), 0), fs.Files.SetID(mark, uint64(labsTime)))
}

func storedTime(nanoseconds int64) int64 { return folder.StoredTime(time.Unix(0, nanoseconds)) }

// unusualMode returns that of a record's item.
func (fs *fileSystem) unusualMode(o folder.Own) uint32 {
	f := &openFile{Kind: regular, Name: []byte(o.Name)}
	if o.Dir {
		f = directoryAt(fs.pathOf(o.Name))
	}
	if mode := fs.permissionsOf(f); fs.isFifo(f) {
		return folder.HasMode | folder.PipeMode | mode
	} else if mode != fs.usualMode(f) {
		return folder.HasMode | mode
	}
	return 0
}

// dropCopiedRecord is for a job that has copied a saved output into its folder, as `cp -a last/. .` does. That record is not true of this folder.
func (fs *fileSystem) dropCopiedRecord() error {
	if info, missing := fs.Files.Stat(folder.RecordName); missing != nil || info.Given || info.Dir || fs.Home.HasNoRecords {
		return nil
	}
	return fs.Files.Remove(folder.RecordName)
}

// describeFolder returns all of the record but for the items of the outputs themselves, and those of links.
func (fs *fileSystem) describeFolder() (r folder.Record, err error) {
	start, startErr := fs.Files.Start()
	all, err := fs.Files.AllOwn()
	if err = cmp.Or(startErr, err); err != nil {
		return nil, err
	}
	before, hasOutput, removed := map[string]folder.Item{}, map[string]bool{}, map[string]int{}
	removedSizes := map[string]uint64{}
	for _, i := range start {
		if i.Kind == folder.File || i.Kind == folder.Earlier || i.Kind == folder.Dropped {
			before[i.Name] = i
		} else if i.Kind == folder.Removed {
			removedSizes[i.Name] = i.Size
		}
	}
	for _, o := range all {
		if !o.Dir && !o.IsRemoved && !o.IsInherited && o.Target == "" && !path.IsAbs(o.Name) && fs.Home.Keep.Keeps(o.Name) {
			for dir := path.Dir(o.Name); !hasOutput[dir]; dir = path.Dir(dir) {
				hasOutput[dir] = true
			}
		}
	}
	removal := func(name string) *folder.Item {
		if _, known := removed[name]; !known {
			removed[name], r = len(r), append(r, folder.Item{Kind: folder.Removed, Name: name})
		}
		return &r[removed[name]]
	}
	for _, o := range all {
		if strings.HasPrefix(o.Name, hidingMarks) || strings.HasPrefix(o.Name, modeMarks) {
			if i, err := fs.itemOfMark(o); err != nil {
				return nil, err
			} else if i.Kind == folder.Removed {
				removal(i.Name).Time = i.Time
			} else if i.Kind != "" {
				r = append(r, i)
			}
		} else if o.IsRemoved && !strings.HasPrefix(o.Name, ".twinstep-") && !path.IsAbs(o.Name) && !fs.isBelowLink(o.Name) {
			given, err := fs.Files.Stat(folder.AsGiven + o.Name)
			if i := removal(o.Name); err != nil {
				return nil, err
			} else if before[o.Name].Kind == "" && !given.IsOutput && given.Origin != 0 {
				i.GivenTime = given.Time
			}
		}
	}
	for at, i := range r {
		if i.Kind == folder.Removed && i.Time == 0 && fs.Home.Lacks(fs.pathOf(i.Name)) { // a later program may have a file of that name
			r[at].Time = folder.NoTime
		} else if i.Kind == folder.Removed && i.Time != 0 && i.Time != folder.NoTime {
			r[at].Size = removedSizes[i.Name] // tonight's trial need not have looked at it
			if e := fs.Home.At(fs.pathOf(i.Name)); e != nil && e.Kind == home.File {
				r[at].Size = e.Size
			}
		}
	}
	var writes []lastWrite
	twins := fs.twinsAmong(all)
	for _, o := range all {
		if o.IsRemoved || o.Target != "" || path.IsAbs(o.Name) || fs.isStream(o.Name) {
			continue
		}
		i, was := folder.Item{Name: o.Name, Mode: fs.unusualMode(o), Twin: twins[o.Name]}, before[o.Name]
		switch _, hidesLabs := removed[o.Name]; {
		case o.Dir && (o.ID != 0 || hidesLabs) && (i.Mode != 0 || !hasOutput[o.Name]), o.Dir && i.Mode != 0 && o.Status.Mode != hasMode|readOnlyDirectoryMode:
			i.Kind = folder.Directory
		case o.Dir, o.IsInherited && was.Kind == folder.File && was.Target == "":
			continue
		case o.IsInherited && was.Kind != folder.Dropped:
			i.Kind, i.Target, i.Size, i.Time, i.Nights = folder.Earlier, cmp.Or(was.Target, o.Name), o.Size, storedTime(o.Time), was.Nights+1
		case o.IsInherited || !fs.Home.Keep.Keeps(o.Name):
			if i.Kind, i.Size = folder.Dropped, o.Size; o.IsInherited && was.Time != 0 && o.Time == folder.RealTime(was.Time) {
				i.Time = was.Time
			} else if !fs.hasOwnTime(o) {
				writes = append(writes, lastWrite{time: o.Time, item: len(r)})
			} else if was.Kind != folder.Dropped || was.Time != 0 { // one that came with no time has got it from this job's clock
				i.Time = storedTime(o.Time)
			}
		default: // the pack goes by the folder, which lacks a mode from before the file was the job's own
			if mode := cmp.Or(i.Mode, usualFileMode) & permissions; (mode^o.Status.Mode)&0o100 != 0 {
				err = cmp.Or(err, fs.Files.SetStatus(o.Name, folder.Status{Time: o.Status.Time, Mode: hasMode | mode}))
			}
			if !fs.hasOwnTime(o) {
				writes = append(writes, lastWrite{time: o.Time, kept: o.Name})
			}
			if i.Kind, i.Mode = folder.File, 0; i.Twin == 0 { // leaveRecord adds the rest
				continue
			}
		}
		r = append(r, i)
	}
	placeDropped(r, writes)
	return r, err
}

// twinsAmong returns the [folder.Item.Twin] of each name of a file that has several.
func (fs *fileSystem) twinsAmong(all []folder.Own) map[string]uint32 {
	first, twins := map[uint64]string{}, map[string]uint32{}
	for _, o := range all {
		if !o.WasLinked || o.Target != "" || path.IsAbs(o.Name) {
			continue
		} else if first[o.ID] == "" {
			first[o.ID] = o.Name
			continue
		}
		twin := uint32(xxh3.HashString(first[o.ID])) | 1 // a job may go on from several outputs
		twins[first[o.ID]], twins[o.Name] = twin, twin
	}
	return twins
}

// describeLink returns the item of one of the job's links. It says what the lab has there, so that a later program's new file is not hidden.
// If the lab seems to have nothing, that may only be hidden tonight, so what was known before stands.
func (fs *fileSystem) describeLink(name, target string, was folder.Item) folder.Item {
	i, abs := folder.Item{Kind: folder.Link, Name: name, Target: target}, fs.pathOf(name)
	if fs.Home.HasNoRecords || fs.Home.Lacks(abs) {
		i.Time, i.Size = was.Time, was.Size
	} else if e := fs.Home.At(abs); e != nil && e.Kind == home.File {
		i.Time, i.Size = storedTime(e.Time), e.Size
	} else {
		i.Time = folder.NoTime
	}
	return i
}

// linksAtStart returns them by name.
func (fs *fileSystem) linksAtStart() (links map[string]folder.Item, _ error) {
	if fs.Home.HasNoRecords {
		return nil, nil
	}
	start, err := fs.Files.Start()
	links = map[string]folder.Item{}
	for _, i := range start {
		if i.Kind == folder.Link {
			links[i.Name] = i
		}
	}
	return links, err
}

// A lastWrite has dated the output's file that is called kept, or else the dropped one of that item in a record.
type lastWrite struct {
	time int64
	kept string
	item int
}

// placeDropped says of each [folder.Dropped] file where it comes in the order of the job's writes.
func placeDropped(r folder.Record, writes []lastWrite) {
	slices.SortStableFunc(writes, func(a, b lastWrite) int { return cmp.Compare(a.time, b.time) })
	keptAt := map[int64]string{}
	for _, w := range writes {
		keptAt[w.time] = cmp.Or(w.kept, keptAt[w.time])
	}
	var waiting []int
	for _, w := range writes {
		if w.kept == "" && keptAt[w.time] != "" { // as after touch -r
			r[w.item].Target = keptAt[w.time]
			continue
		} else if w.kept == "" {
			waiting = append(waiting, w.item)
			r[w.item].Nights = uint32(len(waiting))
			continue
		}
		for n, item := range waiting {
			r[item].Target, r[item].Nights = w.kept, uint32(len(waiting)-n)
		}
		waiting = nil
	}
}

// hasOwnTime reports whether a file's time is not that of a write by this job.
func (fs *fileSystem) hasOwnTime(o folder.Own) bool {
	return o.Time < fs.clock.mm.image.Clock.Date(fs.clock.shift()) || o.Status.Time != 0 && o.Time > o.Status.Time+int64(time.Second)
}

// isBelowLink is true of the copies that an earlier output had in the place of a link.
func (fs *fileSystem) isBelowLink(name string) bool {
	for dir := path.Dir(name); dir != "."; dir = path.Dir(dir) {
		if info, _ := fs.Files.Stat(dir); info.Target != "" {
			return true
		}
	}
	return false
}

// itemOfMark returns one with no kind if the mark does not matter to a later job.
func (fs *fileSystem) itemOfMark(mark folder.Own) (i folder.Item, err error) {
	text := make([]byte, min(mark.Size, maxPathBytes))
	if _, err := fs.Files.ReadAt(mark.Name, text, 0); err != nil {
		return i, err
	}
	abs := string(text)
	if i.Name, _ = fs.folderName(abs); !folder.ValidName(i.Name) {
		return i, nil
	}
	own, err := fs.own(abs)
	labs, findErr := fs.Home.Find(abs)
	if err = cmp.Or(err, withoutUnasked(findErr)); err != nil {
		return i, err
	}
	if strings.HasPrefix(mark.Name, hidingMarks) {
		if (labs == nil || labs.Kind != home.Missing || fs.mayBeHidden(abs, int64(mark.ID))) && (own == nil || own.Kind == home.Directory) {
			i.Kind, i.Time = folder.Removed, int64(mark.ID)
		}
		return i, nil
	}
	info, _ := fs.Files.Stat(i.Name)
	_, notHidden := fs.Files.Stat(hidingMark(abs))
	mode := fs.Modes[fs.inodeOf(abs)] & permissions
	isAsBefore := own == nil && labs != nil && labs.Kind == home.File && mode == labs.Permissions()
	if (info.Given || own == nil && notHidden != nil) && !isAsBefore {
		i.Kind, i.Mode = folder.ModeOnly, folder.HasMode|mode
	}
	return i, nil
}

// mayBeHidden is for a removed path at which the program has nothing. The removal stands if the lab has only hidden its file tonight.
// Whoever states a start has left out the others.
func (fs *fileSystem) mayBeHidden(abs string, labsTime int64) bool {
	_, unstated := fs.Files.Stat(folder.AsGiven + folder.StartName)
	return labsTime != 0 && labsTime != folder.NoTime && (unstated == nil || fs.Home.OnlyHides(abs, folder.RealTime(labsTime)))
}

// leaveRecord adds the items of the outputs: the modes that a pack cannot have, and the times that are not those of a write.
func (fs *fileSystem) leaveRecord(r folder.Record) error {
	if fs.Home.HasNoRecords {
		return fs.listLinks(r)
	}
	twins := map[string]uint32{}
	r = slices.DeleteFunc(r, func(i folder.Item) bool {
		isOutput := i.Kind == folder.File && !i.IsOriginal
		if isOutput {
			twins[i.Name] = i.Twin
		}
		return isOutput
	})
	all, err := fs.Files.AllOwn()
	for _, o := range all {
		if o.Dir || o.IsRemoved || o.IsInherited || o.Target != "" || path.IsAbs(o.Name) || fs.isStream(o.Name) {
			continue
		} else if o.Name == folder.LinksName || o.Name == folder.StartName {
			return failure("it has written a file called %s, and twinstep needs that name: give the file another", o.Name)
		}
		i := folder.Item{Kind: folder.File, Name: o.Name, Twin: twins[o.Name]}
		if mode := fs.unusualMode(o); mode != folder.HasMode|folder.Executable {
			i.Mode = mode
		}
		if fs.hasOwnTime(o) {
			i.Time = storedTime(o.Time)
		}
		if i.Mode != 0 || i.Time != 0 || i.Twin != 0 {
			r = append(r, i)
		}
	}
	if len(r) == 0 || err != nil {
		return err
	}
	return cmp.Or(fs.Files.Create(folder.RecordName), fs.Files.WriteAt(folder.RecordName, r.Bytes(), 0), fs.Files.SetTime(folder.RecordName, 0))
}

// listLinks leaves what an earlier jail did, so that a replay of its job gives the accepted output.
func (fs *fileSystem) listLinks(r folder.Record) error {
	var listed []byte
	for _, i := range r {
		if i.Kind == folder.Link && fs.Home.Keep.Keeps(folder.LinksName) {
			listed = fmt.Appendf(listed, "%q -> %q\n", i.Name, i.Target)
		}
	}
	if listed == nil {
		return nil
	}
	return cmp.Or(fs.Files.Create(folder.LinksName), fs.Files.WriteAt(folder.LinksName, listed, 0), fs.Files.SetTime(folder.LinksName, 0))
}

// checkDropped is for the exit. It fails a job that has only added to a file whose start no output has, and is to bring that back,
// and one that has changed a file under only one of its names.
func (fs *fileSystem) checkDropped(status uint8) error {
	if status != 0 || fs.Files == nil {
		return nil
	}
	all, err := fs.Files.AllOwn()
	for _, o := range all {
		if o.HasUnknown && !o.IsInherited && !path.IsAbs(o.Name) && fs.Home.Keep.Keeps(o.Name) {
			return failure("%v", folder.ErrDropped(o.Name))
		} else if o.IsOutdated {
			return failure("%v", folder.ErrOutdated(o.Name))
		}
	}
	return err
}
