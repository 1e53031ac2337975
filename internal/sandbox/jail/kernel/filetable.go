package kernel

import (
	"iter"
	"slices"
)

// maxOpenFiles bounds those of all processes together.
const maxOpenFiles = 4 * maxDescriptors

// A fileTable has the open files of a job. Any number of descriptors, in any process, may stand for one.
type fileTable struct {
	processes iter.Seq[*Process]

	Files     []*openFile // with nil for a free place
	Pipes     []*pipe     // likewise
	Locks     []rangeLock
	EpollSets uint64 // how many there have been
}

// newFileTable has the standard streams. A job with no folder has nowhere to keep what it prints.
func newFileTable(hasFolder bool, processes iter.Seq[*Process]) *fileTable {
	output := null
	if hasFolder {
		output = regular
	}
	return &fileTable{processes: processes, Files: []*openFile{
		{Kind: standardInput},
		{Kind: output, Name: []byte(stdoutName), Flags: writeOnly},
		{Kind: output, Name: []byte(stderrName), Flags: writeOnly},
	}}
}

type kind uint8

const (
	regular   kind = iota // its name is the folder's
	directory             // its name is an absolute path
	library               // or any other file that is part of the program; its name is an absolute path
	system                // its name is an absolute path, in /proc or /sys
	standardInput
	null
	zeroDevice
	randomDevice
	pipeEnd // if it has a name, that is the folder's
	eventCounter
	epollSet
	socketEnd
	displacedStream // see streams.go
	kinds           // how many there are
)

// An openFile is what open returns a descriptor for.
type openFile struct {
	Kind kind
	Name []byte
	// RemovedName is the name that a file had, if it has been removed.
	RemovedName []byte
	Flags       uint64
	Offset      uint64
	// HomeSize is that of the lab's file, while the job's copy has only what it has written over the start of it. See [fileSystem.mayWrite].
	HomeSize uint64
	// Listed is the last name that a directory has given. Counting entries would skip some, if others were removed meanwhile.
	Listed []byte
	// AtEnd says that it has given all its names. As in ext4, it then gives none that are made later.
	AtEnd bool
	Pipe  uint32 // an index into the table of pipes
	// FirstMeeting is for the reader of a named pipe that has not waited for a writer. It sees no hang-up until the pipe has had so many.
	FirstMeeting uint64
	// An epoll set or a socket has a Serial number, and a file that is in a set has an Interest.
	Serial   uint64
	Interest *interest
	// Lock is that of flock.
	Lock lock
}

// indexOf gives a file a place, unless it has one. It returns -1 if there is none left.
func (ft *fileTable) indexOf(f *openFile) int {
	index := slices.Index(ft.Files, f)
	if index < 0 {
		index = slices.Index(ft.Files, nil)
	}
	if index < 0 && len(ft.Files) == maxOpenFiles {
		return -1
	} else if index < 0 {
		index, ft.Files = len(ft.Files), append(ft.Files, nil)
	}
	ft.Files[index] = f
	return index
}

// isInUse reports whether a descriptor stands for the file at an index, or a mapping keeps a lock of its alive.
func (ft *fileTable) isInUse(index int) bool {
	for p := range ft.processes {
		if slices.Contains(p.fds.Descriptors, index) || slices.ContainsFunc(p.mm.Shared, func(m mapping) bool { return m.Opened == index }) && ft.hasLock(index) {
			return true
		}
	}
	return false
}

// threads yields every thread that could wait for a file, with its lane.
func (ft *fileTable) threads(yield func(*Lane, *thread) bool) {
	for p := range ft.processes {
		for _, t := range p.group.Threads {
			if !yield(p.lane, t) {
				return
			}
		}
	}
}

func (ft *fileTable) isOpen(name string) bool {
	return slices.ContainsFunc(ft.Files, func(f *openFile) bool { return f.is(name) })
}

// is reports whether this is an opening of the file or the named pipe that the folder calls so.
func (f *openFile) is(name string) bool {
	return f != nil && (f.Kind == regular || f.isNamedPipe()) && string(f.Name) == name
}

func (f *openFile) isNamedPipe() bool { return f.Kind == pipeEnd && len(f.Name) > 0 }

// inFolder returns the empty file that stands for a named pipe, and any other as it is.
func (f *openFile) inFolder() *openFile {
	if f != nil && f.isNamedPipe() {
		return &openFile{Kind: regular, Name: f.Name, RemovedName: f.RemovedName}
	}
	return f
}

func directoryAt(abs string) *openFile { return &openFile{Kind: directory, Name: []byte(abs)} }

// allows reports whether it was opened for writing, or else for reading.
func (f *openFile) allows(write bool) bool {
	mode := f.Flags & accessModes
	return write && mode != readOnly || !write && mode != writeOnly
}

func (f *openFile) isFile() bool {
	return f.Kind == regular || f.Kind == library || f.Kind == standardInput
}
