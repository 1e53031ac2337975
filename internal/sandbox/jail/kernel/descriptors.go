package kernel

import (
	"cmp"
	"encoding/binary"
	"path"
	"slices"

	"github.com/twinstep/twinstep/internal/protocol/printed"
	"github.com/twinstep/twinstep/internal/sandbox/jail/home"
	"github.com/twinstep/twinstep/internal/sandbox/jail/image"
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
	pipeEnd
	eventCounter
	epollSet
	socketEnd
	displacedStream // see streams.go
	kinds           // how many there are
)

// An openFile is what open returns a descriptor for.
type openFile struct {
	Kind   kind
	Name   []byte // not a string, which JSON would change unless it is UTF-8
	Flags  uint64
	Offset uint64
	// HomeSize is that of the lab's file, while the job's copy has only what it has written over the start of it. See [Kernel.mayWrite].
	HomeSize uint64 `json:",omitempty"`
	// IsHome says that it is the job's folder, and was reached by way of HOME.
	IsHome bool `json:",omitempty"`
	// Listed is the last name that a directory has given. Counting entries would skip some, if others were removed meanwhile.
	Listed []byte `json:",omitempty"`
	// AtEnd says that it has given all its names. As in ext4, it then gives none that are made later.
	AtEnd bool  `json:",omitempty"`
	Pipe  uint8 `json:",omitempty"` // an index into the table of pipes
	// An epoll set or a socket has a Serial number, and a file that is in a set has an Interest.
	Serial   uint64    `json:",omitempty"`
	Interest *interest `json:",omitempty"`
	// Lock is that of flock, and RangeLock the strongest that it may hold on any part of the file.
	Lock, RangeLock lock `json:",omitempty"`
}

func (k *Kernel) soundFiles(t *tables) bool {
	sound := func(f *openFile) bool {
		return f.Kind < kinds && max(len(f.Name), len(f.Listed)) <= maxPathBytes && max(f.Offset, f.HomeSize) <= maxOffset &&
			(f.Kind != library || k.Home.Entries[string(f.Name)] != nil) && (f.Kind != regular || k.Files != nil)
	}
	return len(t.Descriptors) <= maxDescriptors && len(t.Open) <= maxDescriptors && max(len(t.Directory), len(t.OldName)) <= maxPathBytes && (len(t.Shared) == 0 || k.Files != nil) &&
		!slices.ContainsFunc(t.Open, func(f *openFile) bool { return f != nil && !sound(f) }) &&
		!slices.ContainsFunc(t.Descriptors, func(i int) bool { return i != closed && (uint(i) >= uint(len(t.Open)) || t.Open[i] == nil) })
}

// createOutputs waits for the first call, because state 0 may not touch the files.
func (k *Kernel) createOutputs() error {
	if k.HasOutputs || k.Files == nil {
		return nil
	}
	err := cmp.Or(k.beginAfterInputs(), k.Files.Create(stdoutName), k.Files.Create(stderrName), k.Files.Mkdir(scratchDirectory), k.Files.Mkdir(home.SharedMemory))
	k.HasOutputs = true
	return cmp.Or(err, k.checkExecutable())
}

func (k *Kernel) file(descriptor uint64) (*openFile, error) {
	if n := uint32(descriptor); uint64(n) < uint64(len(k.Descriptors)) && k.Descriptors[n] != closed {
		return k.Open[k.Descriptors[n]], nil
	} else if k.isInherited(n) {
		return nil, staysAtHome(n)
	}
	return nil, badDescriptor
}

// freeDescriptor returns the first that is closed, from the one given.
func (k *Kernel) freeDescriptor(from uint32) (uint32, error) {
	for n := from; n < maxDescriptors; n++ {
		if _, err := k.file(uint64(n)); err == badDescriptor {
			return n, k.within(descriptorsLimit, uint64(n)+1)
		}
	}
	return 0, tooManyFiles()
}

// tooManyFiles is no error number, because the lab's own limit may be higher, and a C++ stream takes such a refusal in silence.
func tooManyFiles() error {
	return failure("it has more than %d files open at once, which a job may not: have it close some", maxDescriptors)
}

// assign makes a descriptor stand for f, or for nothing if that is nil.
func (k *Kernel) assign(descriptor uint32, f *openFile) error {
	for len(k.Descriptors) <= int(descriptor) {
		k.Descriptors = append(k.Descriptors, closed)
	}
	old, index := k.Descriptors[descriptor], closed
	if f != nil {
		if index = slices.Index(k.Open, f); index < 0 {
			index = slices.Index(k.Open, nil)
		}
		if index < 0 {
			index, k.Open = len(k.Open), append(k.Open, nil)
		}
		k.Open[index] = f
	}
	if k.Descriptors[descriptor] = index; old == closed || slices.Contains(k.Descriptors, old) {
		return nil
	}
	last := k.Open[old]
	if k.unlock(last); last.HomeSize > 0 {
		if err := k.needTail(string(last.Name), maxOffset); err != nil {
			return err
		}
	}
	if k.Open[old] = nil; last.isPipe() {
		k.closeEnd(last)
	}
	if name := string(last.Name); last.Kind == regular && isUnlinked(name) && !k.isOpen(name) {
		return k.Files.Remove(name)
	}
	return nil
}

func (k *Kernel) onDescriptor(call string, a arguments) (uint64, error) {
	f, err := k.file(a[0])
	if err != nil && k.isInherited(uint32(a[0])) && onlyTidies(call, uint32(a[1])) {
		return 0, nil
	} else if err != nil {
		return 0, err
	}
	if f.isPipe() {
		if result, answered, err := k.onPipe(call, f, a); answered {
			return result, err
		}
	}
	switch call {
	case "read", "write":
		return k.transfer(f, call == "write", a[1], a[2], &f.Offset)
	case "pread64", "pwrite64":
		return k.transfer(f, call == "pwrite64", a[1], a[2], &a[3])
	case "readv", "writev":
		return k.transferEach(f, call == "writev", a[1], a[2], &f.Offset)
	case "preadv", "pwritev":
		return k.transferEach(f, call == "pwritev", a[1], a[2], &a[3])
	case "lseek":
		if f.Kind == standardInput && k.Home.InputIsPipe(k.Stdin) {
			return 0, cannotSeek
		}
		return k.seek(f, a[1], uint32(a[2]))
	case "ftruncate":
		if f.Flags&accessModes == readOnly {
			return 0, invalid
		}
		if err := k.mayWrite(f, a[1]); err != nil || f.Kind != regular {
			return 0, cmp.Or[error](err, invalid)
		}
		return 0, k.resize(string(f.Name), a[1])
	case "fallocate":
		return 0, k.fallocate(f, uint32(a[1]), a[2], a[3])
	case "fstat":
		return 0, k.describe(f, a[1], false)
	case "fstatfs":
		return 0, k.put(a[1], fileSystem)
	case "fchmod":
		return 0, k.chmod(f, a[1])
	case "fchdir":
		return 0, k.chdir(f)
	case "getdents64":
		return k.list(f, a[1], uint64(uint32(a[2])))
	case "close":
		return 0, k.assign(uint32(a[0]), nil)
	case "dup":
		return k.addDescriptor(f, 0)
	case "dup2", "dup3":
		if uint32(a[1]) >= maxDescriptors && int32(a[1]) > 0 {
			return 0, tooManyFiles()
		} else if int32(a[1]) < 0 {
			return 0, badDescriptor
		}
		return uint64(uint32(a[1])), k.assign(uint32(a[1]), f)
	case "epoll_ctl", "epoll_wait", "epoll_pwait":
		return k.onEpollSet(call, f, a)
	case "flock":
		return 0, k.flock(f, uint32(a[1]))
	case "fcntl":
		return k.control(f, uint32(a[1]), a[2])
	}
	return 0, k.ioctl(f, uint32(a[1]), a[2])
}

// closeRange leaves open those that are only to be closed at an exec, since there is none.
func (k *Kernel) closeRange(first, last, flags uint32) (err error) {
	const onlyAtExec = 4
	if first > last {
		return invalid
	}
	for n := first; n <= last && int(n) < len(k.Descriptors) && flags&onlyAtExec == 0 && err == nil; n++ {
		err = k.assign(n, nil)
	}
	return err
}

func (k *Kernel) ioctl(f *openFile, request uint32, argument uint64) error {
	const forTerminals, setBlocking = 'T', 0x5421
	const shareBlocks = 0x4004_9409
	switch {
	case request == shareBlocks: // most file systems cannot, and cp then copies
		return notSupported
	case request == bytesLeft: // libstdc++'s in_avail and readsome
		if f.Kind == standardInput && k.Home.InputIsPipe(k.Stdin) { // only reading it can tell
			if _, err := k.readAt(f, nil, 0); err != nil {
				return err
			}
		}
		size, err := k.size(f)
		return cmp.Or(err, k.put(argument, uint32(size-min(f.Offset, size))))
	case request == setBlocking:
		var isOff uint32
		err := k.get(argument, &isOff)
		f.Flags = f.Flags&^noBlocking | noBlocking*uint64(min(isOff, 1))
		return err
	case request == keepAtExec || request == closeAtExec:
		return nil
	case byte(request>>8) == forTerminals:
		return notTerminal
	}
	return unanswered("ioctl(%#x)", request)
}

func (k *Kernel) addDescriptor(f *openFile, from uint32) (uint64, error) {
	n, err := k.freeDescriptor(from)
	if err != nil {
		return 0, err
	}
	return uint64(n), k.assign(n, f)
}

func (k *Kernel) control(f *openFile, command uint32, argument uint64) (uint64, error) {
	const duplicate, getFlags, setFlags, duplicateCloseOnExec = 0, 3, 4, 1030
	const getLock, lock, waitForLock, getOwnLock, ownLock, waitForOwnLock = 5, 6, 7, 36, 37, 38
	switch command {
	case duplicate, duplicateCloseOnExec:
		return k.addDescriptor(f, uint32(argument))
	case getFlags:
		return f.Flags, nil
	case setFlags:
		f.Flags = f.Flags&accessModes | argument&(appendOnly|noBlocking)
	case getLock:
		return 0, k.put(argument, unlockedRange)
	case getOwnLock, ownLock, waitForOwnLock:
		return 0, k.lockRange(f, argument, command == getOwnLock)
	case lock, waitForLock, getCloseOnExec, setCloseOnExec: // there is no other process, and no exec
	default:
		return 0, unanswered("fcntl(%d)", command)
	}
	return 0, nil
}

// transfer reads or writes at an offset, and moves that on.
func (k *Kernel) transfer(f *openFile, write bool, addr, n uint64, offset *uint64) (done uint64, err error) {
	const maxBytes = 0x7fff_f000 // as in Linux
	n = min(n, maxBytes)
	var view []byte
	switch mode := f.Flags & accessModes; {
	case *offset > maxOffset-n:
		return 0, invalid
	case write && mode == readOnly || !write && mode == writeOnly:
		return 0, badDescriptor
	case write:
		if view, err = k.readable(addr, n); err == nil {
			err = k.mayUse(addr, n, false)
		}
		if err == nil {
			done, err = n, k.writeAt(f, view, offset)
		}
	default:
		if view, err = k.writable(addr, n); err == nil {
			done, err = k.readAt(f, view, *offset)
		}
		if err == nil { // a buffer may be shorter than the program says, if the file is too
			err = k.mayUse(addr, done, true)
		}
	}
	if err == nil {
		*offset = min(*offset+done, maxOffset)
	}
	return done, err
}

func (k *Kernel) transferEach(f *openFile, write bool, vector, count uint64, offset *uint64) (total uint64, err error) {
	// One call may move only so much, so that the limit on a step's time is soon checked again.
	const pieceBytes, enoughBytes = 16, 1 << 30
	if count > maxBuffers {
		return 0, invalid
	}
	pieces, err := k.readable(vector, count*pieceBytes)
	for piece := range slices.Chunk(slices.Clone(pieces), pieceBytes) {
		wanted := binary.LittleEndian.Uint64(piece[8:])
		done, err := k.transfer(f, write, binary.LittleEndian.Uint64(piece), wanted, offset)
		if total += done; err != nil || done < wanted || total > enoughBytes {
			return total, err
		}
	}
	return total, err
}

func (k *Kernel) readAt(f *openFile, to []byte, offset uint64) (uint64, error) {
	switch f.Kind {
	case regular:
		name, size := string(f.Name), uint64(len(to))
		if err := cmp.Or(k.needTail(name, offset+size), k.store(k.mappingsOf(name, offset, size)...)); err != nil {
			return 0, err
		}
		n, err := k.Files.ReadAt(name, to, offset)
		return uint64(n), err
	case directory:
		return 0, isDirectory
	case library:
		return k.readCaptured(string(f.Name), to, offset)
	case system:
		text, _ := k.systemFile(string(f.Name))
		return uint64(copy(to, text[min(offset, uint64(len(text))):])), nil
	case zeroDevice:
		clear(to)
		return uint64(len(to)), nil
	case standardInput:
		if k.ReadInput = true; len(k.Stdin) == 0 {
			return 0, k.Home.AskForInput()
		}
		return uint64(copy(to, k.Stdin[min(offset, uint64(len(k.Stdin))):])), nil
	case randomDevice:
		k.AskedForRandomness = true
		return k.random(to), nil
	}
	return 0, nil
}

func (k *Kernel) writeAt(f *openFile, data []byte, offset *uint64) (err error) {
	stream := 0
	switch string(f.Name) {
	case stdoutName:
		k.LastOutput, stream = keepEnd(k.LastOutput, data), printed.Stdout
	case stderrName:
		k.LastError, stream = keepEnd(k.LastError, data), printed.Stderr
	}
	if f.Kind == displacedStream && len(data) > 0 {
		return sharedName(string(f.Name))
	}
	if f.Kind != regular && f.Kind != library || len(data) == 0 {
		return nil
	}
	if f.Flags&appendOnly != 0 {
		if *offset, err = k.size(f); err != nil {
			return err
		}
	}
	if err := k.mayWrite(f, *offset); err != nil || f.Kind != regular {
		return err
	}
	if stream != 0 && k.Print != nil && k.Again == nil {
		k.Print(stream, *offset, data)
	}
	name, size := string(f.Name), uint64(len(data))
	if err := cmp.Or(k.within(fileSizeLimit, *offset+size), k.showInPrivate(name, data, *offset, false)); err != nil {
		return err
	}
	return cmp.Or(k.Files.WriteAt(name, data, *offset), k.load(name, *offset, size, false))
}

func (k *Kernel) size(f *openFile) (uint64, error) {
	switch f.Kind {
	case regular:
		info, err := k.Files.Stat(string(f.Name))
		if unfinished := k.unfinished(string(f.Name)); unfinished != nil {
			info.Size = max(info.Size, unfinished.HomeSize)
		}
		return min(info.Size, maxOffset), err
	case library:
		return min(k.Home.Entries[string(f.Name)].Size, maxOffset), nil
	case standardInput:
		if len(k.Stdin) == 0 {
			return min(k.Home.Waiting.Size, maxOffset), nil
		}
		return uint64(len(k.Stdin)), nil
	}
	return 0, nil
}

func (k *Kernel) seek(f *openFile, offset uint64, whence uint32) (uint64, error) {
	const fromStart, fromHere, fromEnd, toData, toHole = 0, 1, 2, 3, 4
	switch whence {
	case fromStart:
	case fromHere:
		offset += f.Offset
	case fromEnd:
		size, err := k.size(f)
		if err != nil {
			return 0, err
		}
		offset += size
	case toData, toHole: // as on a file system that has no holes
		size, err := k.size(f)
		if err != nil || offset >= size {
			return 0, cmp.Or[error](err, noSuchDevice)
		}
		if whence == toHole {
			offset = size
		}
	default:
		return 0, invalid
	}
	if offset > maxOffset {
		return 0, invalid
	}
	if offset != f.Offset {
		f.Offset, f.Listed, f.AtEnd = offset, nil, false
	}
	return offset, nil
}

func (k *Kernel) describe(f *openFile, to uint64, byName bool) error {
	// Libraries size their buffers by the block size, and every call costs a stop.
	const blockBytes, sectorBytes = 16 * image.PageBytes, 512
	size, err := k.size(f)
	if err != nil {
		return err
	}
	if f.Kind == regular { // a write through a mapping dates it too
		if err := k.store(k.mappingsOf(string(f.Name), 0, maxOffset)...); err != nil {
			return err
		}
	}
	changed := k.timeOf(f, byName)
	s := stat{
		Accessed: changed, Modified: changed, Changed: k.timeOfStatus(f, changed),
		Device: uint64(f.Kind) + 1, Inode: 1, Links: 1, Mode: regularMode | 0o644, User: user, Group: user,
		Size: size, BlockSize: blockBytes, Blocks: (size + sectorBytes - 1) / sectorBytes,
	}
	if f.Kind == directory || f.Kind == library || f.Kind == regular && !k.isStream(string(f.Name)) {
		s.Device, s.Inode = uint64(kinds)+1, k.inodeOf(string(f.Name))
	} else if len(f.Name) > 0 {
		s.Inode = inodeAt(string(f.Name))
	}
	switch f.Kind {
	case regular:
		if s.Mode = regularMode | k.permissionsOf(f); isUnlinked(string(f.Name)) {
			s.Links = 0
		}
	case directory:
		if s.Mode = directoryMode | k.permissionsOf(f); k.isScratchTop(string(f.Name)) {
			s.Mode = directoryMode | 0o1777
		}
	case null, zeroDevice, randomDevice:
		s.Mode = characterMode | 0o666
	case standardInput:
		if k.Home.InputIsPipe(k.Stdin) {
			s.Mode, s.Size, s.Blocks = pipeMode|0o600, 0, 0
		} else if len(k.Stdin) == 0 && k.Home.Waiting.IsDevice {
			s.Mode = characterMode | 0o666
		}
	case pipeEnd:
		s.Mode, s.Inode, s.BlockSize = pipeMode|0o600, 1+uint64(f.Pipe), wholeWriteBytes
	case socketEnd:
		s.Mode, s.Inode = socketMode|0o777, 2*uint64(f.Pipe)+f.Serial
	case library:
		e := k.Home.Entries[string(f.Name)]
		s.Links = max(e.Links, 1)
		if e.Kind == home.Link {
			s.Mode, s.Size = linkMode|0o777, uint64(len(e.Target))
		} else if e.IsPipe {
			s.Mode = pipeMode | usualFileMode
		} else {
			s.Mode = regularMode | k.permissionsOf(f)
		}
	}
	return k.put(to, s)
}

// list is getdents64. The offset of a directory counts entries.
func (k *Kernel) list(f *openFile, addr, size uint64) (uint64, error) {
	const isPipe, isDirectory, isRegular, isLink = 1, 4, 8, 10
	if f.Kind != directory {
		return 0, notDirectory
	}
	view, err := k.writable(addr, size)
	if err != nil || f.AtEnd {
		return 0, err
	}
	names, kinds, err := k.contentsOf(string(f.Name))
	if err != nil {
		return 0, err
	}
	if f.Listed != nil {
		names = slices.DeleteFunc(names, func(name string) bool { return name <= string(f.Listed) })
	} else {
		names = append([]string{".", ".."}, names...)
		names = names[min(f.Offset, uint64(len(names))):]
	}
	var entries []byte
	f.AtEnd = true
	for _, name := range names {
		const headerBytes = 19 // an inode, the next offset, a length and a type
		entry := make([]byte, (headerBytes+len(name)+8)&^7)
		if len(entries)+len(entry) > len(view) {
			f.AtEnd = false
			break
		}
		inside := path.Join(string(f.Name), name)
		switch entry[18] = isDirectory; kinds[name] {
		case home.Link:
			entry[18] = isLink
		case home.File:
			entry[18] = isRegular
			if e := k.Home.Entries[inside]; e != nil && e.IsPipe {
				if own, _ := k.own(inside); own == nil {
					entry[18] = isPipe
				}
			}
		}
		f.Offset = min(f.Offset+1, maxOffset)
		binary.LittleEndian.PutUint64(entry, k.inodeOf(inside))
		binary.LittleEndian.PutUint64(entry[8:], f.Offset)
		binary.LittleEndian.PutUint16(entry[16:], uint16(len(entry)))
		copy(entry[headerBytes:], name)
		if entries = append(entries, entry...); name != "." && name != ".." {
			f.Listed = []byte(name)
		}
	}
	if len(entries) == 0 && len(names) > 0 {
		return 0, invalid
	}
	return uint64(copy(view, entries)), nil
}
