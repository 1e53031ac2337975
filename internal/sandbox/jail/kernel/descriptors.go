package kernel

import "slices"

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

	// Descriptors holds indexes into the [fileTable], or closed. Duplicates share an index.
	Descriptors []int
}

func (fds *descriptorTable) isSound() bool {
	files := fds.fs.opened.Files
	return !slices.ContainsFunc(fds.Descriptors, func(i int) bool { return i != closed && (uint(i) >= uint(len(files)) || files[i] == nil) })
}

func (fds *descriptorTable) file(descriptor uint64) (*openFile, error) {
	if n := uint32(descriptor); uint64(n) < uint64(len(fds.Descriptors)) && fds.Descriptors[n] != closed {
		return fds.fs.opened.Files[fds.Descriptors[n]], nil
	} else if fds.isInherited(n) {
		return nil, staysAtHome(n)
	}
	return nil, badDescriptor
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
		index = fds.fs.opened.indexOf(f)
	}
	if fds.Descriptors[descriptor] = index; old == closed || fds.fs.opened.hasDescriptor(old) {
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

// closeRange leaves open those that are only to be closed at an exec, since there is none.
func (fds *descriptorTable) closeRange(first, last, flags uint32) (err error) {
	const onlyAtExec = 4
	if first > last {
		return invalid
	}
	for n := first; n <= last && int(n) < len(fds.Descriptors) && flags&onlyAtExec == 0 && err == nil; n++ {
		err = fds.assign(n, nil)
	}
	return err
}
