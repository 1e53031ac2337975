package kernel

import (
	"cmp"
	"path"
	"strings"

	"github.com/twinstep/twinstep/internal/protocol/chunk/folder"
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

// onlyPath is the flag O_PATH.
const onlyPath = 0x20_0000

// resolve reads a path from the program's memory, and makes it absolute and clean.
func (fc *fsContext) resolve(from, addr uint64, follow bool) (string, error) {
	name, err := fc.process.text(addr)
	switch name = fc.bySelf(name); {
	case err != nil:
		return "", err
	case name == "":
		return "", noSuchFile
	case fc.fs.Home.IsPythonsNewCache(name):
		return "", denied
	case path.IsAbs(name):
		name = fc.throughProc(name)
	default:
		dir, rest, err := fc.startOf(from, name)
		if err != nil || isRemoved(dir) {
			return dir, err
		}
		name = fc.throughProc(fc.bySelf("/" + fc.fs.asReached([]byte(dir)) + "/" + rest))
	}
	if name, err = fc.fs.fromOldHome(name); err != nil {
		return "", err
	}
	if name, err = fc.fs.follow(name, follow); name == ownExecutable && follow {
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
		return leaveRemoved(string(fc.Directory), name)
	}
	f, err := fc.process.fds.file(from)
	if err != nil || f.Kind != directory {
		return "", "", cmp.Or[error](err, notDirectory)
	}
	return leaveRemoved(string(f.Name), name)
}

// changeable resolves a path at which the program wants to change something.
func (fc *fsContext) changeable(from, addr uint64, follow bool) (abs, name string, err error) {
	if abs, err = fc.resolve(from, addr, follow); err != nil {
		return "", "", err
	} else if isRemoved(abs) {
		return "", "", noSuchFile
	}
	if name, _ = fc.fs.folderName(abs); !follow && fc.fs.isLinkAtHome(abs) {
		return "", "", failure("it removed or renamed the lab's link %.100q, and was given files beneath that: give it a whole directory under the link's name", name)
	}
	return abs, name, fc.fs.mayChange(abs)
}

// find is [fileSystem.find], with the files of /proc and /sys, some of which describe the process that looks.
func (fc *fsContext) find(abs string) (*openFile, error) {
	if isRemoved(abs) {
		return &openFile{Kind: directory, Name: []byte(abs)}, nil
	} else if name, ok := fc.procDirectory(abs); ok {
		return &openFile{Kind: directory, Name: []byte(name)}, nil
	}
	if f, err := fc.findOfOther(abs); f != nil || err != nil {
		return f, err
	}
	f, err := fc.fs.find(abs)
	if err == noSuchFile {
		if _, ok := fc.process.systemFile(abs); ok {
			return &openFile{Kind: system, Name: []byte(abs)}, nil
		}
	}
	return f, err
}

func (fc *fsContext) lookUp(from, addr uint64, follow bool) (*openFile, error) {
	abs, err := fc.resolve(from, addr, follow)
	if err != nil {
		return nil, err
	}
	if n, ok := descriptorAt(abs); ok {
		return fc.fileAt(abs, n)
	} else if !follow && fc.fs.isLinkAtHome(abs) && !fc.goesThroughLast(addr) {
		return &openFile{Kind: library, Name: []byte(abs)}, nil
	}
	f, err := fc.find(abs)
	return f, fc.fs.orFree(abs, err)
}

func (fc *fsContext) endsInLink(from, addr uint64) bool {
	abs, err := fc.resolve(from, addr, keepLink)
	if err != nil {
		return false
	}
	e, err := fc.fs.entry(abs)
	return err == nil && e.Kind == home.Link || fc.fs.isLinkAtHome(abs) && !fc.goesThroughLast(addr)
}

func (fc *fsContext) open(from, addr, flags, mode uint64) (uint64, error) {
	if b := fc.process.group.running.Begun; b != nil && b.IsOpening {
		return fc.process.awaitOtherEnd()
	}
	const noFollow = 0x2_0000
	if flags&(create|exclusive) == create|exclusive && fc.endsInLink(from, addr) {
		return 0, exists
	} else if flags&noFollow != 0 && fc.endsInLink(from, addr) {
		return fc.openLink(from, addr, flags)
	}
	abs, err := fc.resolve(from, addr, followLink)
	if err != nil {
		return 0, err
	}
	spelled, _ := fc.process.text(addr)
	if n, ok := descriptorAt(abs); ok {
		return fc.reopen(abs, n, flags)
	}
	f, err := fc.find(abs)
	_, inFolder := fc.fs.folderName(abs)
	// Fortran opens its inputs with O_CREAT too. Only if the file is emptied does it not matter whether the lab has one.
	if _, unasked := err.(home.Unasked); unasked && inFolder && flags&(create|truncate|exclusive) == create|truncate && fc.fs.Home.IsReplaceable(abs) {
		err = noSuchFile
	} else if unasked && !inFolder && flags&(create|exclusive) == create|exclusive && (fc.fs.Home.MayLose(abs) || fc.fs.isReadOnly(path.Dir(abs))) {
		return 0, denied // a temporary file, which it cannot make whether or not the lab has one of that name
	} else if flags&create != 0 {
		err = fc.fs.orFree(abs, err)
	}
	switch changing := flags&accessModes != readOnly; {
	case flags&unnamed != 0:
		return 0, notSupported // callers then make a file and remove it
	case err == noSuchFile && !isOptional(abs):
		return 0, unanswered("open of %.100q", abs)
	case err == noSuchFile && flags&create != 0 && strings.HasSuffix(spelled, "/"):
		return 0, isDirectory
	case err == noSuchFile && flags&create != 0 && fc.fs.isReadOnly(path.Dir(abs)):
		return 0, denied
	case err == noSuchFile && flags&create != 0:
		if f, err = fc.create(from, addr); err == nil {
			err = fc.giveFirstMode(string(f.Name), mode, false)
		}
	case err != nil:
	case flags&(create|exclusive) == create|exclusive:
		return 0, exists
	case flags&onlyDirectory != 0 && f.Kind != directory:
		return 0, notDirectory
	case flags&onlyPath == 0 && fc.fs.isUnreadable(f):
		return 0, denied
	case fc.fs.hasOwnersMode(f) && !fc.fs.permits(f, [...]uint32{readOnly: 4, writeOnly: 2, readAndWrite: 6, accessModes: 6}[flags&accessModes]):
		return 0, denied
	case fc.fs.isFifo(f):
		return fc.process.openFifo(fc.fs.inodeOf(string(f.Name)), flags)
	case !changing && flags&truncate != 0 && (f.Kind == regular || f.Kind == library):
		return 0, unanswered("open, to empty %.100q without writing it", abs)
	case changing && f.Kind == directory:
		return 0, isDirectory
	case changing && (f.Kind == system || fc.fs.isReadOnly(abs)):
		return 0, denied
	case changing && (f.Kind == regular || f.Kind == library) && flags&truncate != 0:
		f, err = fc.create(from, addr)
	case changing && f.Kind == regular && strings.HasPrefix(string(f.Name), folder.AsGiven):
		f.Name = f.Name[len(folder.AsGiven):]
		err = fc.fs.displaceStream(string(f.Name))
	}
	if err != nil {
		return 0, err
	}
	if f.Kind == library {
		fc.fs.Home.Open(abs)
	}
	f.Flags = flags & (accessModes | appendOnly)
	return fc.process.fds.addDescriptor(f, 0)
}

// create makes an empty file, in place of any other.
func (fc *fsContext) create(from, addr uint64) (*openFile, error) {
	abs, name, err := fc.changeable(from, addr, followLink)
	if err == nil {
		err = fc.fs.takeOver(abs, discarded)
	}
	if err != nil {
		return nil, err
	}
	fc.process.fs.opened.dropTail(name)
	_, missing := fc.fs.Files.Stat(name)
	if err = fc.fs.Files.Create(name); err == nil && missing != nil {
		err = fc.fs.register(name)
	}
	return &openFile{Kind: regular, Name: []byte(name)}, cmp.Or(err, fc.fs.loadMapped(name, 0, maxOffset, true))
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

func (fc *fsContext) stat(from, addr, to uint64, follow bool) error {
	f, err := fc.lookUp(from, addr, follow)
	if !follow && (err == nil || err == noSuchFile) {
		abs, _ := fc.resolve(from, addr, keepLink)
		if _, isLink := fc.procLink(abs); isLink && !fc.goesThroughLast(addr) {
			return fc.process.mm.put(to, stat{Inode: inodeAt(abs), Links: 1, Mode: linkMode | 0o777, User: fc.fs.user(), Group: fc.fs.group(), BlockSize: 1 << 10})
		}
	}
	byName := true
	if name, textErr := fc.process.text(addr); name == "" && textErr == nil && uint32(from) != workingDirectory {
		f, err = fc.process.fds.file(from) // this is how glibc does fstat
		byName = false
	}
	if err != nil {
		return err
	}
	return fc.process.describe(f, to, byName)
}

// access agrees with stat about what can be executed.
func (fc *fsContext) access(from, addr, mode uint64) error {
	const execute, write, read = 1, 2, 4
	if spelled, _ := fc.process.text(addr); strings.HasPrefix(spelled, home.PythonAsks) {
		return fc.process.answerPython(spelled[len(home.PythonAsks):])
	}
	f, err := fc.lookUp(from, addr, followLink)
	// SQLite tries this one first for its scratch files, and goes on to /tmp.
	if err == nil && mode&write != 0 && string(f.Name) == "/var/tmp" && fc.fs.Home.Folder != "/var/tmp" {
		return denied
	}
	if err == nil && (mode&write != 0 && fc.fs.isReadOnly(string(f.Name)) || mode&(read|write) != 0 && fc.fs.isUnreadable(f)) {
		return denied
	}
	if err == nil && fc.fs.hasOwnersMode(f) && fc.fs.permits(f, uint32(mode&7)) {
		return nil
	} else if err == nil && fc.fs.hasOwnersMode(f) {
		return denied
	}
	if err != nil || mode&execute == 0 || f.Kind == directory || f.Kind == library && fc.fs.Home.At(string(f.Name)).Executable {
		return err
	}
	return denied
}

func (fc *fsContext) chdir(f *openFile) error {
	if f.Kind != directory {
		return notDirectory
	}
	fc.Directory = f.Name
	return nil
}

func (fc *fsContext) mkdir(from, addr, mode uint64) error {
	_, name, err := fc.freeName(from, addr)
	if err == nil {
		err = fc.fs.Files.Mkdir(name)
	}
	if err != nil {
		return err
	}
	return cmp.Or(fc.fs.register(name), fc.giveFirstMode(name, mode, true))
}

func (fc *fsContext) truncate(addr, size uint64) error {
	abs, name, err := fc.changeable(workingDirectory, addr, followLink)
	if err == nil {
		err = fc.access(workingDirectory, addr, 0)
	}
	if err == nil && size == 0 {
		err = fc.fs.takeOver(abs, discarded)
	} else if err == nil {
		err = fc.fs.takeOver(abs, edited)
	}
	if err != nil {
		return err
	}
	return fc.process.resize(name, size)
}

func (fc *fsContext) remove(from, addr uint64, dir bool) error {
	abs, _, err := fc.changeable(from, addr, keepLink)
	if err != nil {
		return err
	}
	if last := fc.dotsAtEnd(addr); dir && last != "" {
		return map[string]errno{".": invalid, "..": notEmpty}[last]
	}
	if err := fc.mayTakeAway(abs); err != nil {
		return err
	}
	return fc.fs.removePath(abs, dir)
}

// mayTakeAway is for a name that is about to be removed or renamed.
func (fc *fsContext) mayTakeAway(abs string) error {
	if _, err := fc.find(abs); err == nil && fc.fs.isReadOnly(path.Dir(abs)) {
		return denied
	}
	return nil
}

// goesThroughLast reports whether a path ends in a slash or a dot. Every call then follows a link at its last name.
func (fc *fsContext) goesThroughLast(addr uint64) bool {
	name, _ := fc.process.text(addr)
	return strings.HasSuffix(name, "/") || fc.dotsAtEnd(addr) != ""
}

// dotsAtEnd returns the last element of a path if that is . or .., which cannot be removed or renamed.
func (fc *fsContext) dotsAtEnd(addr uint64) string {
	if name, _ := fc.process.text(addr); path.Base(name) == "." || path.Base(name) == ".." {
		return path.Base(name)
	}
	return ""
}

func (fc *fsContext) rename(from, addr, toFrom, toAddr uint64) error {
	abs, _, err := fc.changeable(from, addr, keepLink)
	if err != nil {
		return err
	}
	newAbs, _, err := fc.changeable(toFrom, toAddr, keepLink)
	if err != nil {
		return err
	}
	if err := fc.mayTakeAway(abs); err != nil {
		return err
	}
	newName, _ := fc.process.text(toAddr)
	switch f, err := fc.find(abs); {
	case fc.dotsAtEnd(addr)+fc.dotsAtEnd(toAddr) != "":
		return unanswered("rename of the directory %.100q, by a path that ends in a dot", abs)
	case err != nil || abs == newAbs:
		return err
	case fc.fs.isReadOnly(path.Dir(newAbs)):
		return denied
	case f.Kind == directory:
		return fc.fs.renameDirectory(abs, newAbs)
	case strings.HasSuffix(newName, "/"):
		return notDirectory
	}
	if own, _ := fc.fs.own(newAbs); own != nil && fc.fs.isSameFile(abs, newAbs) {
		return nil // Linux leaves both names
	}
	return fc.fs.renameFile(abs, newAbs)
}

func (fc *fsContext) renameWithFlags(from, addr, toFrom, toAddr uint64, flags uint32) error {
	const noReplace = 1
	if flags > noReplace {
		return unanswered("renameat2(%#x)", flags)
	}
	if flags == noReplace {
		if _, err := fc.lookUp(toFrom, toAddr, keepLink); err != noSuchFile {
			return cmp.Or[error](err, exists)
		}
	}
	return fc.rename(from, addr, toFrom, toAddr)
}
