package kernel

import (
	"path"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"sync"

	"github.com/twinstep/twinstep/internal/protocol/chunk/folder"
	"github.com/twinstep/twinstep/internal/sandbox/jail/home"
)

// A shell can give a command more than three descriptors, as in `./model <(sed ... namelist)`. Those do not travel. A job
// that is told that one is closed may run on its defaults, so it fails instead. Its own files never take their numbers.

func (fds *descriptorTable) isInherited(descriptor uint32) bool {
	_, found := slices.BinarySearch(fds.fs.Home.Inherited, descriptor)
	return found
}

func staysAtHome(descriptor uint32) error {
	return failure("it used descriptor %d, which stays on the lab's machine: in place of <(...) or %[1]d<FILE, give it the name of a plain file", descriptor)
}

// onlyTidies reports whether a call closes a descriptor, or asks or says whether an exec would. Programs do that to all that they inherit.
func onlyTidies(call string, command uint32) bool {
	return call == "close" || call == "fcntl" && (command == getCloseOnExec || command == setCloseOnExec) ||
		call == "ioctl" && (command == keepAtExec || command == closeAtExec)
}

// descriptorAt recognises the paths that stand for a descriptor.
func descriptorAt(abs string) (uint64, bool) {
	if n := slices.Index([]string{"/dev/stdin", "/dev/stdout", "/dev/stderr"}, abs); n >= 0 {
		return uint64(n), true
	}
	dir, name := path.Split(abs)
	n, err := strconv.ParseUint(name, 10, 32)
	return n, err == nil && (dir == "/dev/fd/" || dir == "/proc/self/fd/")
}

// ownLink matches the ways to a link in a process's or a thread's directory.
var ownLink = sync.OnceValue(func() *regexp.Regexp {
	return regexp.MustCompile(`^/+proc/+(self|thread-self|\d+)(?:/+task/+(\d+))?/+((?:exe|cwd|fd|root)(?:/|$))`)
})

// bySelf spells a path through one of the program's own links as the rest of the kernel knows it.
func (fc *fsContext) bySelf(name string) string {
	isOwn := func(id string) bool {
		n, err := strconv.ParseUint(id, 10, 32)
		return id == "" || strings.HasSuffix(id, "self") ||
			err == nil && (uint32(n) == fc.process.group.id || slices.ContainsFunc(fc.process.group.Threads, func(t *thread) bool { return t.ID == uint32(n) }))
	}
	if !strings.Contains(name, "/proc/") {
		return name
	}
	switch found := ownLink().FindStringSubmatch(name); {
	case found == nil || !isOwn(found[1]) || !isOwn(found[2]):
		return name
	case found[3] == "root/":
		return fc.bySelf("/" + name[len(found[0]):])
	default:
		return "/proc/self/" + found[3] + name[len(found[0]):]
	}
}

// leadsToOwnLinks is true of the directories that realpath asks about on its way to those links.
func (fc *fsContext) leadsToOwnLinks(abs string) bool {
	return abs == "/proc" || abs == "/proc/self/fd" || fc.isOwnProcess(abs)
}

// isOwnProcess is true of each name of the program's own directory in /proc. Of those above, stat finds only this one:
// a program that finds /proc or /proc/self/fd goes on to list it, which would fail its job.
func (fc *fsContext) isOwnProcess(abs string) bool {
	return strings.HasPrefix(abs, "/proc/") && fc.bySelf(abs+"/exe") == ownExecutable
}

// procLink returns where a link in /proc leads, if it stands for the working directory, or for an open file that has a name.
func (fc *fsContext) procLink(abs string) (target string, ok bool) {
	if abs == ownDirectory {
		return string(fc.Directory), true
	} else if abs == ownRoot {
		return "/", true
	}
	n, ok := descriptorAt(abs)
	f, err := fc.process.fds.file(n)
	if !ok || err != nil || path.Dir(abs) == "/dev" {
		return "", false
	}
	name := string(f.Name)
	hasName := f.Kind == directory || f.Kind == library || f.Kind == regular && !fc.fs.isStream(name) && !isUnlinked(name)
	return fc.fs.pathOf(strings.TrimPrefix(name, folder.AsGiven)), hasName
}

// throughProc replaces such a link where a path goes on beyond it.
func (fc *fsContext) throughProc(name string) string {
	const longest = len("/proc/self/fd/4294967295")
	for i := range min(len(name), longest+1) {
		if name[i] != '/' || !home.IsMadeUp(name[:i]) {
			continue
		}
		if target, ok := fc.procLink(name[:i]); ok {
			return target + name[i:]
		}
	}
	return name
}

// fileAt is for such a path. One that a shell makes was meant to be there, even if the trial had no such descriptor.
func (fc *fsContext) fileAt(abs string, descriptor uint64) (*openFile, error) {
	switch f, err := fc.process.fds.file(descriptor); {
	case err != badDescriptor:
		return f, err
	case descriptor > 2 && (strings.HasPrefix(abs, "/dev/fd/") || slices.Contains(fc.process.job.Args, abs)):
		return nil, staysAtHome(uint32(descriptor))
	}
	return nil, noSuchFile
}

// reopen opens such a path. As in Linux, a file is opened anew, with its own offset and flags. A pipe goes on from where
// it is, and so does what the program prints.
func (fc *fsContext) reopen(abs string, descriptor, flags uint64) (uint64, error) {
	f, err := fc.fileAt(abs, descriptor)
	switch changing := flags&accessModes != readOnly; {
	case err != nil:
		return 0, err
	case flags&(create|exclusive) == create|exclusive:
		return 0, exists
	case flags&onlyDirectory != 0 && f.Kind != directory:
		return 0, notDirectory
	case changing && f.Kind == directory:
		return 0, isDirectory
	case f.Kind == standardInput && f.Offset > 0 && fc.fs.Home.Input == "":
		return 0, failure("it opened %.100q after it had read from its standard input, which starts a file again but not a pipe: give that input as a file", abs)
	case f.Kind == standardInput && fc.fs.Home.Input == home.FromFile, f.Kind == directory, f.Kind == system:
		return fc.process.fds.addDescriptor(&openFile{Kind: f.Kind, Name: f.Name}, 0)
	case f.Kind == library, f.Kind == regular && !fc.fs.isStream(string(f.Name)):
		n, err := fc.process.fds.addDescriptor(&openFile{Kind: f.Kind, Name: f.Name, Flags: flags & (accessModes | appendOnly)}, 0)
		if err == nil && changing && flags&truncate != 0 {
			_, err = fc.process.onDescriptor("ftruncate", arguments{n, 0})
		}
		return n, err
	}
	return fc.process.fds.addDescriptor(f, 0)
}
