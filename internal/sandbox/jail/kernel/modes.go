package kernel

import (
	"path"

	"github.com/twinstep/twinstep/internal/protocol/chunk/folder"
	"github.com/twinstep/twinstep/internal/sandbox/jail/home"
)

// A file that the job has made or changed has its mode and its ctime in the job's folder. To store those for any other
// would make an output of it. So the modes that the job gives to others are in a table, with the times at which it did.

const (
	permissions, usualFileMode, usualDirectoryMode, readOnlyDirectoryMode = 0o7777, 0o644, 0o755, 0o555
	// hasMode is set in a stored mode, which may otherwise be zero.
	hasMode  = 1 << 31
	maxModes = 1 << 14
)

// changedByJob returns what the job's folder calls a file that the job has made or changed.
func (fs *fileSystem) changedByJob(f *openFile) (name string, info folder.Info, isOwn bool) {
	name, isOwn = string(f.Name), f.Kind == regular
	if f.Kind == directory {
		name, isOwn = fs.folderName(name)
	}
	if !isOwn || fs.isStream(name) {
		return "", info, false
	}
	info, err := fs.Files.Stat(name)
	return name, info, err == nil && !info.Given
}

// usualMode is that of a file or a directory for which none is stored.
func (fs *fileSystem) usualMode(f *openFile) uint32 {
	if f.Kind != directory {
		return usualFileMode
	}
	switch e := fs.Home.At(string(f.Name)); {
	case e == nil || e.Kind != home.Directory || e.Mode == 0:
		return usualDirectoryMode
	case (e.ReadOnly || e.Unreadable) && fs.wasGiven(string(f.Name)): // it is the job's own copy
		return e.Mode&permissions | 0o700
	default:
		return e.Mode & permissions
	}
}

// permissionsOf is for a regular file or a directory, the lab's or the job's.
func (fs *fileSystem) permissionsOf(f *openFile) uint32 {
	_, info, isOwn := fs.changedByJob(f)
	if isOwn && info.Status.Mode&hasMode != 0 {
		return info.Status.Mode & permissions
	}
	if len(fs.Modes) > 0 {
		if mode, isSet := fs.Modes[fs.inodeOf(string(f.Name))]; isSet {
			return mode & permissions
		}
	}
	if _, mode, ok := wasDirectory(string(f.Name)); ok {
		return mode
	}
	if info.Status.Mode == folder.Executable { // it was given so
		return folder.Executable
	}
	if e := fs.Home.At(string(f.Name)); f.Kind == library && e != nil {
		return e.Permissions()
	}
	return fs.usualMode(f)
}

// hasOwnersMode reports whether a file is one whose mode says what the program may do with it. Those elsewhere may be anybody's.
func (fs *fileSystem) hasOwnersMode(f *openFile) bool {
	_, inFolder := fs.folderName(string(f.Name))
	return f.Kind == regular || f.Kind == library && inFolder
}

// isReadOnly reports whether the lab may not write to what is at a path, unless the job has replaced that or changed its mode.
func (fs *fileSystem) isReadOnly(abs string) bool {
	if e := fs.Home.At(abs); e == nil || !e.ReadOnly {
		return false
	}
	const ownerWrites = 0o200
	if own, _ := fs.own(abs); own != nil {
		return own.Kind == home.Directory && fs.permissionsOf(directoryAt(abs))&ownerWrites == 0
	}
	return len(fs.Modes) == 0 || fs.Modes[fs.inodeOf(abs)]&ownerWrites == 0
}

// isUnreadable reports whether the lab itself may not open a file or a directory.
func (fs *fileSystem) isUnreadable(f *openFile) bool {
	if f.Kind != library && f.Kind != directory {
		return false
	} else if e := fs.Home.At(string(f.Name)); e == nil || !e.Unreadable {
		return false
	}
	own, _ := fs.own(string(f.Name))
	return own == nil
}

// The bits of access.
const toRead, toWrite, toExecute = 4, 2, 1

// permits takes those.
func (fs *fileSystem) permits(f *openFile, wanted uint32) bool {
	const toOwner = 6
	if f.Kind == directory && (fs.Home.Superuser || fs.Home.Session == nil) { // with no session, the lab may have been root too
		return true
	} else if fs.Home.Superuser {
		wanted &= toExecute
	}
	return wanted&^(fs.permissionsOf(f)>>toOwner) == 0
}

// mayAccess is the one rule for access, open, truncate, and the calls that change a directory.
func (fs *fileSystem) mayAccess(f *openFile, wanted uint32) error {
	switch name := string(f.Name); {
	case wanted&toWrite != 0 && (f.Kind == system && !isThreadsName(f) && !isMemoryFile(f) || fs.isReadOnly(name)), wanted&(toRead|toWrite) != 0 && fs.isUnreadable(f):
	case f.Kind == directory || fs.hasOwnersMode(f):
		if fs.permits(f, wanted) {
			return nil
		}
	case wanted&toExecute == 0, f.Kind == library && fs.Home.At(name).Executable:
		return nil
	}
	return denied
}

// giveFirstMode is for a file or a directory that the program has just made.
func (fc *fsContext) giveFirstMode(name string, mode uint64, isDirectory bool) error {
	const setGroup = 0o2000 // which a directory hands on
	f, first := &openFile{Kind: regular}, uint32(mode&permissions&^fc.Umask)
	if isDirectory {
		abs := fc.fs.pathOf(name)
		f, first = directoryAt(abs), first|fc.fs.permissionsOf(directoryAt(path.Dir(abs)))&setGroup
	}
	if first != fc.fs.usualMode(f) {
		return fc.fs.Files.SetStatus(name, folder.Status{Mode: hasMode | first})
	}
	return nil
}

func (fs *fileSystem) chmod(f *openFile, mode uint64) error {
	if name, _, isOwn := fs.changedByJob(f); isOwn {
		status := folder.Status{Time: fs.timeOfChange(), Mode: hasMode | uint32(mode&permissions)}
		return fs.Files.ForEachName(name, func(name string) error { return fs.Files.SetStatus(name, status) })
	}
	if f.Kind != regular && f.Kind != library && f.Kind != directory || fs.isStream(string(f.Name)) {
		return nil
	}
	if e := fs.Home.At(string(f.Name)); f.Kind == directory && e != nil && e.Foreign {
		return notPermitted
	}
	if fs.Modes == nil || fs.ModeTimes == nil {
		fs.Modes, fs.ModeTimes = map[uint64]uint32{}, map[uint64]int64{}
	}
	inode := fs.inodeOf(string(f.Name))
	_, isSet := fs.Modes[inode]
	if isFull := !isSet && len(fs.Modes) >= maxModes; isFull && uint32(mode&permissions) == fs.permissionsOf(f) {
		return nil
	} else if isFull {
		return unanswered("chmod, for more than %d files that it has not made", maxModes)
	}
	fs.Modes[inode], fs.ModeTimes[inode] = uint32(mode&permissions), fs.timeOfChange()
	if abs := fs.pathOf(string(f.Name)); !isSet && fs.Files != nil && !isRemoved(abs) && home.Within(fs.Home.Folder, abs) {
		return fs.mark(markOf(modeMarks, abs), abs, 0)
	}
	return nil
}

func (fc *fsContext) chmodAt(from, addr, mode uint64) error {
	f, err := fc.lookUp(from, addr, followLink)
	if err != nil {
		return err
	}
	return fc.fs.chmod(f, mode)
}

// touchStatus follows a change to a file of the job's that leaves its contents alone.
func (fs *fileSystem) touchStatus(name string) error {
	info, err := fs.Files.Stat(name)
	if err != nil {
		return err
	}
	return fs.Files.SetStatus(name, folder.Status{Time: fs.timeOfChange(), Mode: info.Status.Mode})
}

// timeOfStatus returns a file's ctime, given the time of its contents.
func (fs *fileSystem) timeOfStatus(f *openFile, modified timespec) timespec {
	var changed int64
	if _, info, isOwn := fs.changedByJob(f); isOwn {
		changed = info.Status.Time
	} else if len(fs.ModeTimes) > 0 && len(f.Name) > 0 {
		changed = fs.ModeTimes[fs.inodeOf(string(f.Name))]
	}
	if changed != 0 {
		return dateOfFile(changed)
	}
	return modified
}
