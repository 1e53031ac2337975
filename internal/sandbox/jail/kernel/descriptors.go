package kernel

import (
	"cmp"
	"slices"
)

const (
	maxDescriptors = 1024
	closed         = -1
	maxOffset      = 1 << 60
	maxBuffers     = 1024 // in one call

	bytesLeft = 0x541b // the ioctl FIONREAD

	getCloseOnExec, setCloseOnExec = 1, 2           // commands of fcntl
	keepAtExec, closeAtExec        = 0x5450, 0x5451 // and of ioctl
)

// A descriptorTable says which open file each descriptor of a process stands for.
type descriptorTable struct {
	fs     *fileSystem
	limits *limits
	owner  uint32 // the ID of its process

	// Descriptors holds indexes into the [fileTable], or closed. Duplicates share an index.
	Descriptors []int
	// CloseOnExec has, in order, those that an exec closes.
	CloseOnExec []uint32
}

func (fds *descriptorTable) isSound() bool {
	files := fds.fs.opened.Files
	return !slices.ContainsFunc(fds.CloseOnExec, func(n uint32) bool { return n >= maxDescriptors }) && slices.IsSortedFunc(fds.CloseOnExec, func(a, b uint32) int { return int(a) - int(b) - 1 }) &&
		!slices.ContainsFunc(fds.Descriptors, func(i int) bool { return i != closed && (uint(i) >= uint(len(files)) || files[i] == nil) })
}

func (fds *descriptorTable) file(descriptor uint64) (*openFile, error) {
	if n := uint32(descriptor); uint64(n) < uint64(len(fds.Descriptors)) && fds.Descriptors[n] != closed {
		return fds.fs.opened.Files[fds.Descriptors[n]], nil
	} else if fds.isInherited(n) {
		return nil, staysAtHome(n)
	}
	return nil, badDescriptor
}

// usable is [descriptorTable.file] for a call that needs more than O_PATH gives.
func (fds *descriptorTable) usable(descriptor uint64) (*openFile, error) {
	f, err := fds.file(descriptor)
	if err == nil && f.Flags&onlyPath != 0 {
		return nil, badDescriptor
	}
	return f, err
}

// freeDescriptor returns the first that is closed, from the one given.
func (fds *descriptorTable) freeDescriptor(from uint32) (uint32, error) {
	for n := from; n < maxDescriptors; n++ {
		if _, err := fds.file(uint64(n)); err == badDescriptor {
			return n, fds.limits.within(descriptorsLimit, uint64(n)+1)
		}
	}
	return 0, tooManyFiles()
}

// tooManyFiles is no error number, because the lab's own limit may be higher, and a C++ stream takes such a refusal in silence.
func tooManyFiles() error {
	return failure("it has more than %d files open at once, which a job may not: have it close some", maxDescriptors)
}

// assign makes a descriptor stand for f, or for nothing if that is nil.
func (fds *descriptorTable) assign(descriptor uint32, f *openFile) error {
	for len(fds.Descriptors) <= int(descriptor) {
		fds.Descriptors = append(fds.Descriptors, closed)
	}
	old, index := fds.Descriptors[descriptor], closed
	if f != nil {
		if index = fds.fs.opened.indexOf(f); index < 0 {
			return failure("its processes have more than %d files open at once, which a job may not: have them close some", maxOpenFiles)
		}
	}
	if fds.setCloseOnExec(descriptor, false); old != closed && fds.fs.opened.Files[old].Flags&onlyPath == 0 {
		fds.fs.unlockRanges(fds.fs.opened.Files[old], int64(fds.owner)) // as POSIX has it, whichever descriptor has taken them
	}
	if fds.Descriptors[descriptor] = index; old == closed || fds.fs.opened.isInUse(old) {
		return nil
	}
	return fds.fs.release(old)
}

func (fds *descriptorTable) addDescriptor(f *openFile, from uint32) (uint64, error) {
	n, err := fds.freeDescriptor(from)
	if err != nil {
		return 0, err
	}
	return uint64(n), fds.assign(n, f)
}

func (fds *descriptorTable) setCloseOnExec(descriptor uint32, isWanted bool) {
	if i, isSet := slices.BinarySearch(fds.CloseOnExec, descriptor); isWanted && !isSet {
		fds.CloseOnExec = slices.Insert(fds.CloseOnExec, i, descriptor)
	} else if isSet && !isWanted {
		fds.CloseOnExec = slices.Delete(fds.CloseOnExec, i, i+1)
	}
}

// madeWith returns a function that passes on a new descriptor, and heeds O_CLOEXEC among the flags of the call that made it.
func (fds *descriptorTable) madeWith(flags uint64) func(uint64, error) (uint64, error) {
	return func(descriptor uint64, err error) (uint64, error) {
		if err == nil {
			fds.setCloseOnExec(uint32(descriptor), flags&closeOnExec != 0)
		}
		return descriptor, err
	}
}

func (p *Process) closeAll(descriptors []uint32) (err error) {
	for _, n := range descriptors {
		err = cmp.Or(err, p.fds.assign(n, nil))
	}
	return err
}

func (p *Process) closeRange(first, last, flags uint32) (err error) {
	const onlyAtExec = 4
	if first > last {
		return invalid
	}
	for n := first; n <= last && int(n) < len(p.fds.Descriptors) && err == nil; n++ {
		if flags&onlyAtExec != 0 {
			p.fds.setCloseOnExec(n, p.fds.Descriptors[n] != closed)
		} else {
			err = p.fds.assign(n, nil)
		}
	}
	return err
}
