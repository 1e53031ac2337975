package kernel

import (
	"path"
	"slices"
	"strings"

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

var standardStreams = []string{"/dev/stdin", "/dev/stdout", "/dev/stderr"}

// descriptorAt recognises the paths that stand for a descriptor.
func descriptorAt(abs string) (uint64, bool) {
	if n := slices.Index(standardStreams, abs); n >= 0 {
		return uint64(n), true
	}
	dir, name := path.Split(abs)
	n, ok := numberIn(name)
	return uint64(n), ok && (dir == "/dev/fd/" || dir == ownDescriptors+"/")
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

// reopen opens such a path. As in Linux, a file is opened anew, with its own offset and flags. A pipe gets a new end.
// What the program or a rank prints goes on from where it is.
func (fc *fsContext) reopen(abs string, descriptor, flags uint64) (uint64, error) {
	f, err := fc.fileAt(abs, descriptor)
	if err == nil {
		err = fc.fs.mayOpen(f.inFolder(), flags)
	}
	if err != nil {
		return 0, err
	}
	switch again := (&openFile{Kind: f.Kind, Name: f.Name, RemovedName: f.RemovedName, Pipe: f.Pipe, Flags: keptFlags(flags)}); {
	case flags&onlyPath != 0 && f.isPipe():
		return 0, unanswered("open, with O_PATH, of the pipe %.100q", abs)
	case flags&onlyPath != 0:
		f = again
	case (f.Kind == socketEnd || f.Kind == eventCounter || f.Kind == epollSet) && !fc.process.hasFromLauncher(f):
		return 0, noSuchDevice
	case fc.fs.isFifo(f): // from O_PATH
		return fc.process.openFifo(f, flags)
	case f.Kind == standardInput && f.Offset > 0 && fc.fs.Home.Input == "":
		return 0, failure("it opened %.100q after it had read from its standard input, which starts a file again but not a pipe: give that input as a file", abs)
	case f.Kind == standardInput && fc.fs.Home.Input == home.FromFile:
		f, again.Flags = again, again.Flags&^accessModes
	case f.Kind == directory, f.Kind == system, f.Kind == null, f.Kind == zeroDevice:
		f = again
	case f.Kind == pipeEnd && !fc.process.hasFromLauncher(f):
		isRanksInput := fc.process.lane.id != 0 && descriptor == 0 // which at home is a pipe with no name
		if f.isNamedPipe() && !isRanksInput {
			// The same end does not wait for the other again: a writer that at home is still computing may here have had its whole turn.
			if differing := again.Flags ^ f.Flags; differing&accessModes != 0 || flags&noBlocking != 0 {
				return fc.process.openFifo(f, flags)
			} else if differing == 0 {
				break // a duplicate wakes nobody when it is closed, and stored results depend on the order of turns
			}
		}
		f = again
	case f.Kind == library, f.Kind == regular && !fc.fs.isStream(string(f.Name)) && !fc.process.hasFromLauncher(f):
		n, err := fc.process.fds.addDescriptor(again, 0)
		if err == nil && again.allows(true) && flags&truncate != 0 {
			_, err = fc.process.onDescriptor("ftruncate", arguments{n, 0})
		}
		return n, err
	}
	return fc.process.fds.addDescriptor(f, 0)
}
