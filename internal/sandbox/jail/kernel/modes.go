package kernel

import (
	"time"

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
func (k *Kernel) changedByJob(f *openFile) (name string, info folder.Info, isOwn bool) {
	name, isOwn = string(f.Name), f.Kind == regular
	if f.Kind == directory {
		name, isOwn = k.folderName(name)
	}
	if !isOwn || k.isStream(name) {
		return "", info, false
	}
	info, err := k.Files.Stat(name)
	return name, info, err == nil && !info.Given
}

func usualMode(isDirectory bool) uint32 {
	if isDirectory {
		return usualDirectoryMode
	}
	return usualFileMode
}

// permissionsOf is for a regular file or a directory, the lab's or the job's.
func (k *Kernel) permissionsOf(f *openFile) uint32 {
	_, info, isOwn := k.changedByJob(f)
	if isOwn && info.Status.Mode&hasMode != 0 {
		return info.Status.Mode & permissions
	}
	if len(k.Modes) > 0 {
		if mode, isSet := k.Modes[k.inodeOf(string(f.Name))]; isSet {
			return mode & permissions
		}
	}
	if info.Status.Mode == folder.Executable { // it was given so
		return folder.Executable
	}
	if e := k.Home.Entries[string(f.Name)]; f.Kind == library && e != nil && e.Mode != 0 {
		return e.Mode & permissions
	} else if f.Kind == library && e != nil && e.Executable {
		return usualFileMode | 0o111
	}
	return usualMode(f.Kind == directory)
}

// hasOwnersMode reports whether a file is one whose mode says what the program may do with it. Those elsewhere may be anybody's.
func (k *Kernel) hasOwnersMode(f *openFile) bool {
	_, inFolder := k.folderName(string(f.Name))
	return f.Kind == regular || f.Kind == library && inFolder
}

// isReadOnly reports whether the lab may not write to what is at a path, unless the job has replaced that or changed its mode.
func (k *Kernel) isReadOnly(abs string) bool {
	if e := k.Home.Entries[abs]; e == nil || !e.ReadOnly {
		return false
	}
	const ownerWrites = 0o200
	if own, _ := k.own(abs); own != nil {
		return own.Kind == home.Directory && k.permissionsOf(&openFile{Kind: directory, Name: []byte(abs)})&ownerWrites == 0
	}
	return len(k.Modes) == 0 || k.Modes[k.inodeOf(abs)]&ownerWrites == 0
}

// permits takes the bits of access: 4 to read, 2 to write and 1 to execute.
func (k *Kernel) permits(f *openFile, wanted uint32) bool {
	const toOwner, execute = 6, 1
	if k.Home.Superuser {
		wanted &= execute
	}
	return wanted&^(k.permissionsOf(f)>>toOwner) == 0
}

// giveFirstMode is for a file or a directory that the program has just made.
func (k *Kernel) giveFirstMode(name string, mode uint64, isDirectory bool) error {
	if first := uint32(mode & permissions &^ k.Umask); first != usualMode(isDirectory) {
		return k.Files.SetStatus(name, folder.Status{Mode: hasMode | first})
	}
	return nil
}

func (k *Kernel) chmod(f *openFile, mode uint64) error {
	if name, _, isOwn := k.changedByJob(f); isOwn {
		return k.Files.SetStatus(name, folder.Status{Time: k.timeOfChange(), Mode: hasMode | uint32(mode&permissions)})
	}
	if f.Kind != regular && f.Kind != library && f.Kind != directory || k.isStream(string(f.Name)) {
		return nil
	}
	if k.Modes == nil || k.ModeTimes == nil {
		k.Modes, k.ModeTimes = map[uint64]uint32{}, map[uint64]int64{}
	}
	inode := k.inodeOf(string(f.Name))
	_, isSet := k.Modes[inode]
	if isFull := !isSet && len(k.Modes) >= maxModes; isFull && uint32(mode&permissions) == k.permissionsOf(f) {
		return nil
	} else if isFull {
		return unanswered("chmod, for more than %d files that it has not made", maxModes)
	}
	k.Modes[inode], k.ModeTimes[inode] = uint32(mode&permissions), k.timeOfChange()
	return nil
}

func (k *Kernel) chmodAt(from, addr, mode uint64) error {
	f, err := k.lookUp(from, addr, followLink)
	if err != nil {
		return err
	}
	return k.chmod(f, mode)
}

// touchStatus follows a change to a file of the job's that leaves its contents alone.
func (k *Kernel) touchStatus(name string) error {
	info, err := k.Files.Stat(name)
	if err != nil {
		return err
	}
	return k.Files.SetStatus(name, folder.Status{Time: k.timeOfChange(), Mode: info.Status.Mode})
}

// timeOfStatus returns a file's ctime, given the time of its contents.
func (k *Kernel) timeOfStatus(f *openFile, modified timespec) timespec {
	var changed int64
	if _, info, isOwn := k.changedByJob(f); isOwn {
		changed = info.Status.Time
	} else if len(k.ModeTimes) > 0 && len(f.Name) > 0 {
		changed = k.ModeTimes[k.inodeOf(string(f.Name))]
	}
	if t := time.Unix(0, changed); changed != 0 {
		return timespec{uint64(t.Unix()), uint64(t.Nanosecond())}
	}
	return modified
}
