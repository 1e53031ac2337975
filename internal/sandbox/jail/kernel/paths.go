package kernel

import (
	"cmp"
	"path"
	"strings"

	"github.com/twinstep/twinstep/internal/sandbox/jail/home"
)

// An fsContext is a process's place in the file system. It resolves the paths that the process gives, and answers the calls that take one.
type fsContext struct {
	process *Process
	fs      *fileSystem

	Directory []byte // the working directory
	Umask     uint64
}

// Whether a link at the end of a path is followed.
const followLink, keepLink = true, false

// The flags AT_SYMLINK_NOFOLLOW and AT_EMPTY_PATH.
const noFollowing, emptyPath = 0x100, 0x1000

// resolve reads a path from the program's memory, and makes it absolute and clean.
func (fc *fsContext) resolve(from, addr uint64, follow bool) (string, error) {
	name, err := fc.process.text(addr)
	if err != nil {
		return "", err
	}
	return fc.resolveText(from, name, follow)
}

func (fc *fsContext) resolveText(from uint64, name string, follow bool) (_ string, err error) {
	var rest string // what comes after the directory in which Linux begins
	switch name = fc.bySelf(name); {
	case name == "":
		return "", noSuchFile
	case fc.fs.Home.IsPythonsNewCache(name):
		return "", denied
	case path.IsAbs(name):
		name, rest = fc.throughProc(name)
	default:
		dir, below, err := fc.startOf(from, name)
		if err != nil || isRemoved(dir) {
			return dir, err
		}
		if name, rest = fc.throughProc(fc.bySelf("/" + fc.fs.asReached([]byte(dir)) + "/" + below)); len(below) < len(rest) {
			rest = below
		}
	}
	if name, err = fc.fs.fromOldHome(name); err != nil {
		return "", err
	}
	if name, err = fc.fs.followFrom(name, rest, follow); name == ownExecutable && follow {
		name = fc.process.ownPath()
	} else if name == ownDirectory && follow {
		name = string(fc.Directory)
	} else if name == ownRoot && follow {
		name = "/"
	} else if err == nil && !follow {
		name = fc.fs.ownFileFor(fc.fs.behindLink(name))
		err = fc.fs.checkLastTwins(name)
	}
	if len(name) > maxPathBytes {
		return "", nameTooLong
	}
	return name, err
}

// startOf returns the directory from which a relative path goes on, and the rest of the path.
func (fc *fsContext) startOf(from uint64, name string) (dir, rest string, err error) {
	if uint32(from) == workingDirectory {
		return fc.fs.leaveRemoved(string(fc.Directory), name)
	}
	f, err := fc.process.fds.file(from)
	if err != nil || f.Kind != directory {
		return "", "", cmp.Or[error](err, notDirectory)
	}
	return fc.fs.leaveRemoved(string(f.Name), name)
}

// changeable resolves a path at which the program wants to change something.
func (fc *fsContext) changeable(from, addr uint64, follow bool) (abs, name string, err error) {
	if abs, err = fc.resolve(from, addr, follow); err != nil {
		return "", "", err
	} else if isRemoved(abs) {
		return "", "", isDirectory
	}
	if name, _ = fc.fs.folderName(abs); !follow {
		return abs, name, fc.fs.mayChangeName(abs)
	}
	return abs, name, fc.fs.mayChange(abs)
}

// find is [fileSystem.find], with the files of /proc and /sys, some of which describe the process that looks.
func (fc *fsContext) find(abs string) (*openFile, error) {
	if isRemoved(abs) {
		return directoryAt(abs), nil
	} else if name, ok := fc.procDirectory(abs); ok {
		return directoryAt(name), nil
	}
	if f, err := fc.findOfOther(abs); f != nil || err != nil {
		return f, err
	}
	f, err := fc.fs.find(abs)
	if err != noSuchFile {
		return f, err
	} else if dir, rest, isOwn := fc.cutOwnTask(abs); isOwn && taskFiles[rest] != nil {
		return &openFile{Kind: system, Name: []byte(dir + "/" + rest)}, nil
	} else if _, ok := fc.process.machineFile(abs); ok {
		return &openFile{Kind: system, Name: []byte(abs)}, nil
	}
	return nil, err
}

func (fc *fsContext) lookUp(from, addr uint64, follow bool) (*openFile, error) {
	abs, err := fc.resolve(from, addr, follow)
	if err != nil {
		return nil, err
	}
	if n, ok := descriptorAt(abs); ok {
		f, err := fc.fileAt(abs, n)
		return f.inFolder(), err
	} else if !follow && fc.fs.isLinkAtHome(abs) && !fc.goesThroughLast(addr) {
		return &openFile{Kind: library, Name: []byte(abs)}, nil
	}
	f, err := fc.find(abs)
	return f, fc.fs.orFree(abs, err)
}

func (fc *fsContext) readlink(from, addr, to, size uint64) (uint64, error) {
	abs, err := fc.resolve(from, addr, keepLink)
	if err != nil {
		return 0, err
	}
	target, inProc := fc.procLink(abs)
	if inProc = inProc && !fc.goesThroughLast(addr); inProc && target == "" {
		return 0, unanswered("readlink of %.100q, a standard stream whose place another file has taken", abs)
	} else if !inProc {
		f, err := fc.lookUp(from, addr, keepLink)
		if err != nil {
			return 0, err
		}
		if target, err = fc.fs.targetOf(f); err != nil || target == "" {
			return 0, cmp.Or[error](err, invalid)
		}
	}
	target = target[:min(uint64(len(target)), size)]
	return uint64(len(target)), fc.process.mm.put(to, []byte(target))
}

// isEmptyPath reports whether a call is about the descriptor from which its path would begin. That is how glibc does fstat.
func (fc *fsContext) isEmptyPath(addr, flags uint64) bool {
	if flags&emptyPath == 0 {
		return false
	}
	name, err := fc.process.text(addr)
	return name == "" && err == nil
}

// lookUpWith is [fsContext.lookUp] for a call that has flags.
func (fc *fsContext) lookUpWith(from, addr, flags uint64) (*openFile, error) {
	if !fc.isEmptyPath(addr, flags) {
		return fc.lookUp(from, addr, flags&noFollowing == 0)
	} else if uint32(from) == workingDirectory {
		return directoryAt(string(fc.Directory)), nil
	}
	return fc.process.fds.file(from)
}

func (fc *fsContext) stat(from, addr, to, flags uint64) error {
	f, err := fc.lookUpWith(from, addr, flags)
	if flags&noFollowing != 0 && (err == nil || err == noSuchFile) {
		abs, _ := fc.resolve(from, addr, keepLink)
		if _, isLink := fc.procLink(abs); isLink && !fc.goesThroughLast(addr) {
			return fc.process.mm.put(to, stat{Inode: inodeAt(abs), Links: 1, Mode: linkMode | 0o777, User: fc.fs.user(), Group: fc.fs.group(), BlockSize: 1 << 10})
		}
	}
	if err != nil {
		return err
	}
	return fc.process.describe(f, to, !fc.isEmptyPath(addr, flags))
}

func (fc *fsContext) access(from, addr, mode, flags uint64) error {
	if spelled, _ := fc.process.text(addr); strings.HasPrefix(spelled, home.PythonAsks) {
		return fc.process.answerPython(spelled[len(home.PythonAsks):])
	}
	f, err := fc.lookUpWith(from, addr, flags)
	if err != nil {
		return err
	} else if target, err := fc.fs.targetOf(f); target != "" || err != nil { // a link allows all
		return err
	}
	// SQLite tries this one first for its scratch files, and goes on to /tmp.
	if mode&toWrite != 0 && string(f.Name) == "/var/tmp" && fc.fs.Home.Folder != "/var/tmp" {
		return denied
	}
	return fc.fs.mayAccess(f, uint32(mode)&(toRead|toWrite|toExecute))
}

func (fc *fsContext) chdir(f *openFile) error {
	if f.Kind != directory {
		return notDirectory
	} else if !fc.fs.permits(f, toExecute) {
		return denied
	}
	fc.Directory = f.Name
	return nil
}

func (fc *fsContext) truncate(addr, size uint64) error {
	abs, name, err := fc.changeable(workingDirectory, addr, followLink)
	if err != nil {
		return err
	}
	switch f, err := fc.lookUp(workingDirectory, addr, followLink); {
	case err != nil:
		return err
	case f.Kind == directory:
		return isDirectory
	case fc.fs.isFifo(f):
		return invalid
	case fc.fs.mayAccess(f, toWrite) != nil:
		return denied
	}
	fate := edited
	if size == 0 {
		fate = discarded
	}
	if err := fc.fs.takeOver(abs, fate); err != nil {
		return err
	}
	return fc.process.resize(name, size)
}

// goesThroughLast reports whether a path ends in a slash or a dot. A call that only looks then follows a link at its last name.
func (fc *fsContext) goesThroughLast(addr uint64) bool {
	name, _ := fc.process.text(addr)
	_, last := path.Split(name)
	return last == "" || last == "." || last == ".."
}
