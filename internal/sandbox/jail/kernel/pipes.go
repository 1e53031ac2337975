package kernel

import (
	"cmp"
	"encoding/binary"
	"errors"
	"slices"
)

// Pipes, eventfds and pairs of sockets connect a job's processes and threads.

const (
	maxPipes = 1024
	// These are as in Linux: what a pipe holds, and the longest write that is never split.
	pipeBytes, wholeWriteBytes = 64 << 10, 4096
	maxCount                   = 1<<64 - 2
)

// A pipe holds Data. That of an eventfd holds a Count.
type pipe struct {
	// A pair of sockets has one for each end to read, and any other pipe uses the first. Ended says that no more will come.
	Data        [2][]byte
	Ended       [2]bool
	Count       uint64
	IsSemaphore bool
	// IsReset says that a socket was closed with bytes unread, and the other has not yet been told.
	IsReset bool
	// A named pipe has an Inode, and counts the times at which an end was opened and found another.
	Inode, Meetings uint64
}

// incoming and outgoing say which of its pipe's Data an end reads, and which it writes.
func (f *openFile) incoming() uint64 { return f.Serial % 2 }
func (f *openFile) outgoing() uint64 { return f.Serial / 2 % 2 }

// pipeBit stands for the file's pipe in a [wait]. Pipes share bits, so a thread may be woken for nothing.
func (f *openFile) pipeBit() uint64 { return 1 << (f.Pipe % 64) }

// begun is how far a call had got when its thread began to wait.
type begun struct {
	Written, Until uint64
	// These are for the opening of a named pipe.
	IsOpening            bool
	Descriptor, Meetings uint64
}

// errAgain is the answer to a call that the thread must make again when it is woken.
var errAgain = errors.New("the call has to wait")

func (f *openFile) isPipe() bool {
	return f != nil && (f.Kind == pipeEnd || f.Kind == socketEnd || f.Kind == eventCounter)
}

// pipeInode is the same for both ends of a pipe, but not of a pair of sockets.
func (f *openFile) pipeInode() uint64 {
	if f.Kind == socketEnd {
		return 2*uint64(f.Pipe) + f.Serial
	}
	return 1 + uint64(f.Pipe)
}

func (ft *fileTable) soundPipes() bool {
	return !slices.ContainsFunc(ft.Pipes, func(fifo *pipe) bool { return fifo != nil && fifo.Count > maxCount }) &&
		!slices.ContainsFunc(ft.Files, func(f *openFile) bool { return f.isPipe() && (int(f.Pipe) >= len(ft.Pipes) || ft.Pipes[f.Pipe] == nil) })
}

// addPipe returns a descriptor for each of the flags given. The options are those of the call.
func (fds *descriptorTable) addPipe(fifo *pipe, of kind, options uint32, flags ...uint64) (descriptors []uint32, err error) {
	for from := uint32(0); len(descriptors) < len(flags); from++ {
		if from, err = fds.freeDescriptor(from); err != nil {
			return nil, err
		}
		descriptors = append(descriptors, from)
	}
	index := slices.Index(fds.fs.opened.Pipes, nil)
	if index < 0 && len(fds.fs.opened.Pipes) == maxPipes {
		return nil, failure("it has more than %d pipes open at once", maxPipes)
	} else if index < 0 {
		index, fds.fs.opened.Pipes = len(fds.fs.opened.Pipes), append(fds.fs.opened.Pipes, nil)
	}
	fds.fs.opened.Pipes[index] = fifo
	for i, descriptor := range descriptors {
		if err := fds.assign(descriptor, &openFile{Kind: of, Flags: flags[i] | uint64(options&noBlocking), Pipe: uint32(index)}); err != nil {
			return nil, err
		}
		fds.setCloseOnExec(descriptor, options&closeOnExec != 0)
	}
	return descriptors, nil
}

func (p *Process) pipe2(to uint64, flags uint32) error {
	if flags&^(noBlocking|closeOnExec) != 0 {
		return unanswered("pipe2(%#x)", flags)
	} else if _, err := p.mm.writable(to, 8); err != nil {
		return err
	}
	descriptors, err := p.fds.addPipe(new(pipe), pipeEnd, flags, readOnly, writeOnly)
	return cmp.Or(err, p.mm.put(to, descriptors))
}

func (fds *descriptorTable) eventfd(count, flags uint32) (uint64, error) {
	const semaphore = 1
	if flags&^(noBlocking|closeOnExec|semaphore) != 0 {
		return 0, invalid
	}
	descriptors, err := fds.addPipe(&pipe{Count: uint64(count), IsSemaphore: flags&semaphore != 0}, eventCounter, flags, readAndWrite)
	if err != nil {
		return 0, err
	}
	return uint64(descriptors[0]), nil
}

// hasOtherEnd reports whether the pipe is open in the other direction too.
func (ft *fileTable) hasOtherEnd(f *openFile) bool {
	mode := f.Flags & accessModes
	return f.Kind == pipeEnd && mode == readAndWrite || slices.ContainsFunc(ft.Files, func(other *openFile) bool {
		return other != f && other.isPipe() && other.Pipe == f.Pipe && (f.Kind != pipeEnd || other.Flags&accessModes != mode)
	})
}

// closeEnd is called when a file has lost its last descriptor.
func (ft *fileTable) closeEnd(f *openFile) {
	isTwin := func(other *openFile) bool {
		return other.isPipe() && other.Pipe == f.Pipe && other.Flags&accessModes == f.Flags&accessModes
	}
	if f.Kind == pipeEnd && ft.Pipes[f.Pipe].Inode == 0 && slices.ContainsFunc(ft.Files, isTwin) {
		return // nobody could tell, and to wake a thread for nothing would change the order of turns
	}
	if f.Kind == socketEnd && ft.unread(f) > 0 {
		ft.Pipes[f.Pipe].IsReset, ft.Pipes[f.Pipe].Data[f.incoming()] = true, nil
	}
	if ft.changed(f); !slices.ContainsFunc(ft.Files, func(other *openFile) bool { return other.isPipe() && other.Pipe == f.Pipe }) {
		ft.Pipes[f.Pipe] = nil
	}
}

// changed wakes the threads that wait for a pipe, so that they look again.
func (ft *fileTable) changed(f *openFile) {
	for _, t := range ft.threads {
		if t.Wait != nil && t.Wait.Pipes&f.pipeBit() != 0 {
			t.Wait = nil
		}
	}
}

func (p *Process) waitForPipe(f *openFile, written uint64) (uint64, error) {
	switch {
	case f.Flags&noBlocking != 0 && written > 0:
		return written, nil
	case f.Flags&noBlocking != 0:
		return 0, tryAgain
	}
	p.group.running.Begun, p.group.running.Wait = &begun{Written: written}, &wait{Until: never, Pipes: f.pipeBit()}
	return 0, errAgain
}

// A buffer is Linux's struct iovec.
type buffer struct{ Addr, Size uint64 }

// transferOnPipe reads or writes. The buffers count as one.
func (p *Process) transferOnPipe(f *openFile, write bool, buffers ...buffer) (uint64, error) {
	if !f.allows(write) {
		return 0, badDescriptor
	}
	access, views, total := p.mm.writable, make([][]byte, len(buffers)), uint64(0)
	if write {
		access = p.mm.readable
	}
	for i, b := range buffers {
		var err error
		if views[i], err = access(b.Addr, b.Size); err != nil {
			return 0, err
		}
		total += b.Size
	}
	switch {
	case f.Kind == eventCounter && (len(views) != 1 || total < 8):
		return 0, invalid
	case f.Kind == eventCounter:
		return p.transferCount(f, write, views[0])
	case total == 0 && (f.Kind != socketEnd || !write):
		return 0, nil
	case write:
		return p.writePipe(f, views, total)
	}
	fifo, done := p.fs.opened.Pipes[f.Pipe], uint64(0)
	if p.fs.opened.unread(f) == 0 && fifo.IsReset {
		fifo.IsReset = false
		return 0, wasReset
	} else if p.fs.opened.unread(f) == 0 && p.fs.opened.hasOtherEnd(f) && !fifo.Ended[f.incoming()] {
		return p.waitForPipe(f, 0)
	} else if p.fs.opened.unread(f) == 0 {
		return 0, nil
	}
	data := &fifo.Data[f.incoming()]
	for i, view := range views {
		n := uint64(copy(view, *data))
		if err := p.mayUse(buffers[i].Addr, n, true); err != nil {
			return 0, err
		}
		*data, done = (*data)[n:], done+n
	}
	p.fs.opened.changed(f)
	return done, nil
}

func (p *Process) writePipe(f *openFile, views [][]byte, total uint64) (written uint64, err error) {
	fifo := p.fs.opened.Pipes[f.Pipe]
	if p.group.running.Begun != nil {
		written = min(p.group.running.Begun.Written, total)
	}
	if !p.fs.opened.hasOtherEnd(f) || fifo.Ended[f.outgoing()] {
		if written > 0 {
			return written, nil
		}
		return 0, brokenPipe
	}
	data := &fifo.Data[f.outgoing()]
	if room := uint64(p.fs.opened.room(f)); room >= total || total > wholeWriteBytes && room > 0 {
		skipped := written
		for _, view := range views {
			from := min(skipped, uint64(len(view)))
			n := min(uint64(len(view))-from, room)
			*data, skipped, room, written = append(*data, view[from:from+n]...), skipped-from, room-n, written+n
		}
		p.fs.opened.changed(f)
	}
	if written < total {
		return p.waitForPipe(f, written)
	}
	return written, nil
}

func (p *Process) transferCount(f *openFile, write bool, word []byte) (uint64, error) {
	fifo := p.fs.opened.Pipes[f.Pipe]
	switch added := binary.LittleEndian.Uint64(word); {
	case write && added > maxCount:
		return 0, invalid
	case write && added > maxCount-fifo.Count, !write && fifo.Count == 0:
		return p.waitForPipe(f, 0)
	case write:
		fifo.Count += added
	default:
		taken := fifo.Count
		if fifo.IsSemaphore {
			taken = 1
		}
		binary.LittleEndian.PutUint64(word, taken)
		fifo.Count -= taken
	}
	p.fs.opened.changed(f)
	return 8, nil
}

// onPipe answers the calls in which a pipe differs from a file.
func (p *Process) onPipe(call string, f *openFile, a arguments) (result uint64, answered bool, err error) {
	const getSize = 1032
	switch {
	case call == "read" || call == "write":
		result, err = p.transferOnPipe(f, call == "write", buffer{a[1], a[2]})
	case call == "readv" || call == "writev":
		if a[2] > maxBuffers {
			return 0, true, invalid
		}
		buffers := make([]buffer, a[2])
		if err = p.mm.get(a[1], buffers); err == nil && (!f.allows(call == "writev") || slices.ContainsFunc(buffers, func(b buffer) bool { return b.Size > 0 })) {
			result, err = p.transferOnPipe(f, call == "writev", buffers...)
		}
	case slices.Contains([]string{"lseek", "pread64", "pwrite64", "preadv", "pwritev"}, call):
		err = cannotSeek
	case call == "fcntl" && uint32(a[1]) == getSize:
		result = pipeBytes
	case call == "ioctl" && uint32(a[1]) == bytesLeft:
		err = p.mm.put(a[2], uint32(p.fs.opened.unread(f)))
	default:
		return 0, false, nil
	}
	return result, true, p.signalIfBroken(err)
}

func (p *Process) signalIfBroken(err error) error {
	if err != brokenPipe {
		return err
	}
	return cmp.Or(p.send(signal{Number: pipeSignal, Code: fromUser, Sender: p.group.id}, p.group.running), err)
}
