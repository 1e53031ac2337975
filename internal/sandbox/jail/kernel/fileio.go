package kernel

import (
	"cmp"
	"encoding/binary"
	"slices"

	"github.com/twinstep/twinstep/internal/protocol/printed"
)

// This file answers the calls that take a descriptor.

func (p *Process) onDescriptor(call string, a arguments) (uint64, error) {
	f, err := p.fds.file(a[0])
	if err != nil && p.fds.isInherited(uint32(a[0])) && onlyTidies(call, uint32(a[1])) {
		return 0, nil
	} else if err != nil {
		return 0, err
	} else if f.Flags&onlyPath != 0 && !takesOnlyPath(call, uint32(a[1])) {
		return 0, badDescriptor
	}
	if f.isPipe() {
		if result, answered, err := p.onPipe(call, f, a); answered {
			return result, err
		}
	}
	switch call {
	case "read", "write":
		return p.transfer(f, call == "write", a[1], a[2], &f.Offset)
	case "pread64", "pwrite64":
		return p.transfer(f, call == "pwrite64", a[1], a[2], &a[3])
	case "readv", "writev":
		return p.transferEach(f, call == "writev", a[1], a[2], &f.Offset)
	case "preadv", "pwritev":
		return p.transferEach(f, call == "pwritev", a[1], a[2], &a[3])
	case "lseek":
		if p.isPipeAtHome(f) {
			return 0, cannotSeek
		}
		return p.fs.seek(f, a[1], uint32(a[2]))
	case "ftruncate":
		if f.Flags&accessModes == readOnly {
			return 0, invalid
		}
		if err := p.fs.mayWrite(f, a[1]); err != nil || f.Kind != regular {
			return 0, cmp.Or[error](err, invalid)
		}
		return 0, p.resize(string(f.Name), a[1])
	case "fallocate":
		return 0, p.fallocate(f, uint32(a[1]), a[2], a[3])
	case "fstat":
		return 0, p.describe(f, a[1], false)
	case "fstatfs":
		return 0, p.mm.put(a[1], statfs)
	case "fchmod":
		return 0, p.fs.chmod(f.inFolder(), a[1])
	case "fchdir":
		return 0, p.paths.chdir(f)
	case "getdents64":
		return p.list(f, a[1], uint64(uint32(a[2])))
	case "close":
		return 0, p.fds.assign(uint32(a[0]), nil)
	case "dup":
		return p.fds.addDescriptor(f, 0)
	case "dup2", "dup3":
		if uint32(a[1]) >= maxDescriptors && int32(a[1]) > 0 {
			return 0, tooManyFiles()
		} else if int32(a[1]) < 0 {
			return 0, badDescriptor
		}
		switch target := uint32(a[1]); {
		case target == uint32(a[0]):
			return uint64(target), nil
		case call == "dup3":
			return p.fds.madeWith(a[2])(uint64(target), p.fds.assign(target, f))
		default:
			return uint64(target), p.fds.assign(target, f)
		}
	case "epoll_ctl", "epoll_wait", "epoll_pwait":
		return p.onEpollSet(call, f, a)
	case "flock":
		return 0, p.flock(f, uint32(a[1]))
	case "fcntl":
		return p.control(uint32(a[0]), f, uint32(a[1]), a[2])
	}
	if request := uint32(a[1]); request == keepAtExec || request == closeAtExec {
		p.fds.setCloseOnExec(uint32(a[0]), request == closeAtExec)
		return 0, nil
	}
	return 0, p.ioctl(f, uint32(a[1]), a[2])
}

// Commands of fcntl.
const duplicate, getFlags, setFlags, duplicateCloseOnExec = 0, 3, 4, 1030

// takesOnlyPath reports whether a call works on a descriptor from O_PATH.
func takesOnlyPath(call string, command uint32) bool {
	return slices.Contains([]string{"close", "dup", "dup2", "dup3", "fstat", "fstatfs", "fchdir"}, call) ||
		call == "fcntl" && slices.Contains([]uint32{duplicate, duplicateCloseOnExec, getCloseOnExec, setCloseOnExec, getFlags}, command)
}

func (p *Process) ioctl(f *openFile, request uint32, argument uint64) error {
	const forTerminals, setBlocking = 'T', 0x5421
	const shareBlocks = 0x4004_9409
	switch {
	case request == shareBlocks: // most file systems cannot, and cp then copies
		return notSupported
	case request == bytesLeft: // libstdc++'s in_avail and readsome
		if p.isPipeAtHome(f) { // only reading it can tell
			if _, err := p.readAt(f, nil, 0); err != nil {
				return err
			}
		}
		size, err := p.fs.size(f)
		return cmp.Or(err, p.mm.put(argument, uint32(size-min(f.Offset, size))))
	case request == setBlocking:
		var isOff uint32
		err := p.mm.get(argument, &isOff)
		f.Flags = f.Flags&^noBlocking | noBlocking*uint64(min(isOff, 1))
		return err
	case byte(request>>8) == forTerminals:
		return notTerminal
	}
	return unanswered("ioctl(%#x)", request)
}

func (p *Process) control(descriptor uint32, f *openFile, command uint32, argument uint64) (uint64, error) {
	const getLock, lock, waitForLock, getOwnLock, ownLock, waitForOwnLock = 5, 6, 7, 36, 37, 38
	switch command {
	case getCloseOnExec:
		if slices.Contains(p.fds.CloseOnExec, descriptor) {
			return 1, nil
		}
	case setCloseOnExec:
		p.fds.setCloseOnExec(descriptor, argument&1 != 0)
	case duplicateCloseOnExec:
		return p.fds.madeWith(closeOnExec)(p.fds.addDescriptor(f, uint32(argument)))
	case duplicate:
		return p.fds.addDescriptor(f, uint32(argument))
	case getFlags:
		return f.Flags, nil
	case setFlags:
		const settable = appendOnly | noBlocking | direct | noAccessTime
		f.Flags = f.Flags&^settable | argument&settable
	case getLock, lock, waitForLock:
		return 0, p.lockRange(f, int64(p.group.id), argument, command == getLock, command == waitForLock)
	case getOwnLock, ownLock, waitForOwnLock:
		return 0, p.lockRange(f, ^int64(p.fds.Descriptors[descriptor]), argument, command == getOwnLock, command == waitForOwnLock)
	default:
		return 0, unanswered("fcntl(%d)", command)
	}
	return 0, nil
}

// transfer reads or writes at an offset, and moves that on.
func (p *Process) transfer(f *openFile, write bool, addr, n uint64, offset *uint64) (done uint64, err error) {
	const maxBytes = 0x7fff_f000 // as in Linux
	n = min(n, maxBytes)
	if f.Kind == system && offset != &f.Offset { // pread must not leave it at its end
		f = &openFile{Kind: system, Name: f.Name, Flags: f.Flags}
	}
	var view []byte
	switch {
	case *offset > maxOffset-n:
		return 0, invalid
	case !f.allows(write):
		return 0, badDescriptor
	case write:
		if view, err = p.mm.readable(addr, n); err == nil {
			err = p.mayUse(addr, n, false)
		}
		if err == nil {
			done, err = n, p.writeAt(f, view, offset)
		}
	default:
		if view, err = p.mm.writable(addr, n); err == nil {
			done, err = p.readAt(f, view, *offset)
		}
		if err == nil { // a buffer may be shorter than the program says, if the file is too
			err = p.mayUse(addr, done, true)
		}
	}
	if err == nil {
		*offset = min(*offset+done, maxOffset)
	}
	return done, err
}

func (p *Process) transferEach(f *openFile, write bool, vector, count uint64, offset *uint64) (total uint64, err error) {
	// One call may move only so much, so that the limit on a step's time is soon checked again.
	const pieceBytes, enoughBytes = 16, 1 << 30
	if count > maxBuffers {
		return 0, invalid
	}
	pieces, err := p.mm.readable(vector, count*pieceBytes)
	for piece := range slices.Chunk(slices.Clone(pieces), pieceBytes) {
		wanted := binary.LittleEndian.Uint64(piece[8:])
		done, err := p.transfer(f, write, binary.LittleEndian.Uint64(piece), wanted, offset)
		if total += done; err != nil || done < wanted || total > enoughBytes {
			return total, err
		}
	}
	return total, err
}

func (p *Process) readAt(f *openFile, to []byte, offset uint64) (uint64, error) {
	if len(to) > 0 && f.Kind != directory {
		if err := p.fs.noteRead(f); err != nil {
			return 0, err
		}
	}
	switch f.Kind {
	case regular:
		name, size := string(f.Name), uint64(len(to))
		if err := cmp.Or(p.fs.needTail(name, offset+size), p.fs.storeMapped(name, offset, size)); err != nil {
			return 0, err
		}
		n, err := p.fs.Files.ReadAt(name, to, offset)
		return uint64(n), err
	case directory:
		return 0, isDirectory
	case library:
		return p.readCaptured(string(f.Name), to, offset)
	case system:
		return p.readSystem(f, to, offset)
	case zeroDevice:
		clear(to)
		return uint64(len(to)), nil
	case standardInput:
		if p.job.observed.ReadInput = true; len(p.job.Stdin) == 0 {
			return 0, p.fs.Home.AskForInput()
		}
		return uint64(copy(to, p.job.Stdin[min(offset, uint64(len(p.job.Stdin))):])), nil
	case randomDevice:
		p.job.observed.AskedForRandomness = true
		return p.lane.random(to), nil
	}
	return 0, nil
}

func (p *Process) writeAt(f *openFile, data []byte, offset *uint64) (err error) {
	stream := 0
	switch string(f.Name) {
	case stdoutName:
		p.job.LastOutput, stream = keepEnd(p.job.LastOutput, data), printed.Stdout
	case stderrName:
		p.job.LastError, stream = keepEnd(p.job.LastError, data), printed.Stderr
	}
	if f.Kind == displacedStream && len(data) > 0 {
		return sharedName(string(f.Name))
	}
	if isThreadsName(f) {
		return p.writeThreadsName(f, data)
	} else if isMemoryFile(f) {
		return p.writeMemoryFile(f, data, *offset)
	} else if f.Kind != regular && f.Kind != library || len(data) == 0 {
		return nil
	}
	if f.Flags&appendOnly != 0 {
		if *offset, err = p.fs.size(f); err != nil {
			return err
		}
	}
	if err := p.fs.mayWrite(f, *offset); err != nil || f.Kind != regular {
		return err
	}
	if stream != 0 && p.job.Print != nil && p.job.Again == nil {
		p.job.Print(stream, *offset, data)
	}
	name, size := string(f.Name), uint64(len(data))
	if err := cmp.Or(p.limits.within(fileSizeLimit, *offset+size), p.fs.showInPrivate(name, data, *offset), p.fs.noteHostName(name, data, *offset)); err != nil {
		return err
	}
	return cmp.Or(p.fs.Files.WriteAt(name, data, *offset), p.fs.loadMapped(name, *offset, size, false))
}

func (fs *fileSystem) seek(f *openFile, offset uint64, whence uint32) (uint64, error) {
	const fromStart, fromHere, fromEnd, toData, toHole = 0, 1, 2, 3, 4
	if (f.Kind == null || f.Kind == zeroDevice) && whence <= toHole {
		return 0, nil
	}
	switch whence {
	case fromStart:
	case fromHere:
		offset += f.Offset
	case fromEnd:
		size, err := fs.size(f)
		if err != nil {
			return 0, err
		}
		offset += size
	case toData, toHole: // as on a file system that has no holes
		size, err := fs.size(f)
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

// fallocate can only make a file longer, as some file systems can.
func (p *Process) fallocate(f *openFile, mode uint32, offset, length uint64) error {
	switch {
	case int64(offset) < 0 || int64(length) <= 0:
		return invalid
	case f.Flags&accessModes == readOnly:
		return badDescriptor
	case mode != 0 || f.Kind != regular && f.Kind != library:
		return notSupported
	}
	size, err := p.fs.size(f)
	if err != nil || offset+length <= size {
		return err
	}
	if err := p.fs.mayWrite(f, offset+length); err != nil {
		return err
	}
	return p.resize(string(f.Name), offset+length)
}

func (p *Process) resize(name string, size uint64) error {
	if size > maxOffset {
		return invalid
	}
	if err := cmp.Or(p.limits.within(fileSizeLimit, size), p.fs.needTail(name, size)); err != nil {
		return err
	}
	p.fs.opened.dropTail(name)
	return cmp.Or(p.fs.Files.Truncate(name, size), p.fs.loadMapped(name, size, maxOffset, true))
}
