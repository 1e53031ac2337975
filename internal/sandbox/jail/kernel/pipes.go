package kernel

import (
	"cmp"
	"encoding/binary"
	"errors"
	"slices"
)

// Pipes, eventfds and pairs of sockets connect the threads of the one process.

const (
	maxPipes = 64 // so that a word has a bit for each
	// These are as in Linux: what a pipe holds, and the longest write that is never split.
	pipeBytes, wholeWriteBytes = 64 << 10, 4096
	maxCount                   = 1<<64 - 2
)

// A pipe holds Data. That of an eventfd holds a Count.
type pipe struct {
	Data        []byte `json:",omitempty"`
	Count       uint64 `json:",omitempty"`
	IsSemaphore bool   `json:",omitempty"`
	// Sender is the Serial of the socket that has written the Data.
	Sender uint64 `json:",omitempty"`
}

// begun is how far a call had got when its thread began to wait.
type begun struct{ Written, Until uint64 }

// errAgain is the answer to a call that the thread must make again when it is woken.
var errAgain = errors.New("the call has to wait")

func (f *openFile) isPipe() bool {
	return f != nil && (f.Kind == pipeEnd || f.Kind == socketEnd || f.Kind == eventCounter)
}

func (t *tables) soundPipes() bool {
	return len(t.Pipes) <= maxPipes &&
		!slices.ContainsFunc(t.Pipes, func(p *pipe) bool { return p != nil && (len(p.Data) > pipeBytes || p.Count > maxCount) }) &&
		!slices.ContainsFunc(t.Open, func(f *openFile) bool { return f.isPipe() && (int(f.Pipe) >= len(t.Pipes) || t.Pipes[f.Pipe] == nil) })
}

// addPipe returns a descriptor for each of the flags given.
func (k *Kernel) addPipe(p *pipe, of kind, flags ...uint64) (descriptors []uint32, err error) {
	for from := uint32(0); len(descriptors) < len(flags); from++ {
		if from, err = k.freeDescriptor(from); err != nil {
			return nil, err
		}
		descriptors = append(descriptors, from)
	}
	index := slices.Index(k.Pipes, nil)
	if index < 0 && len(k.Pipes) == maxPipes {
		return nil, failure("it has more than %d pipes open at once", maxPipes)
	} else if index < 0 {
		index, k.Pipes = len(k.Pipes), append(k.Pipes, nil)
	}
	k.Pipes[index] = p
	for i, descriptor := range descriptors {
		k.assign(descriptor, &openFile{Kind: of, Flags: flags[i], Pipe: uint8(index)})
	}
	return descriptors, nil
}

func (k *Kernel) pipe2(to uint64, flags uint32) error {
	if flags&^(noBlocking|closeOnExec) != 0 {
		return unanswered("pipe2(%#x)", flags)
	} else if _, err := k.writable(to, 8); err != nil {
		return err
	}
	descriptors, err := k.addPipe(new(pipe), pipeEnd, readOnly|uint64(flags&noBlocking), writeOnly|uint64(flags&noBlocking))
	return cmp.Or(err, k.put(to, descriptors))
}

func (k *Kernel) eventfd(count, flags uint32) (uint64, error) {
	const semaphore = 1
	if flags&^(noBlocking|closeOnExec|semaphore) != 0 {
		return 0, invalid
	}
	descriptors, err := k.addPipe(&pipe{Count: uint64(count), IsSemaphore: flags&semaphore != 0}, eventCounter, readAndWrite|uint64(flags&noBlocking))
	if err != nil {
		return 0, err
	}
	return uint64(descriptors[0]), nil
}

// hasOtherEnd reports whether another open file uses the same pipe.
func (k *Kernel) hasOtherEnd(f *openFile) bool {
	return slices.ContainsFunc(k.Open, func(other *openFile) bool { return other != f && other.isPipe() && other.Pipe == f.Pipe })
}

// closeEnd is called when a file has lost its last descriptor.
func (k *Kernel) closeEnd(f *openFile) {
	if k.changed(f); !k.hasOtherEnd(f) {
		k.Pipes[f.Pipe] = nil
	}
}

// changed wakes the threads that wait for a pipe, so that they look again.
func (k *Kernel) changed(f *openFile) {
	for _, t := range k.Threads {
		if t.Wait != nil && t.Wait.Pipes>>f.Pipe&1 != 0 {
			t.Wait = nil
		}
	}
}

func (k *Kernel) waitForPipe(f *openFile, written uint64) (uint64, error) {
	switch {
	case f.Flags&noBlocking != 0 && written > 0:
		return written, nil
	case f.Flags&noBlocking != 0:
		return 0, tryAgain
	}
	k.running.Begun, k.running.Wait = &begun{Written: written}, &wait{Until: never, Pipes: 1 << f.Pipe}
	return 0, errAgain
}

// A buffer is Linux's struct iovec.
type buffer struct{ Addr, Size uint64 }

// transferOnPipe reads or writes. The buffers count as one.
func (k *Kernel) transferOnPipe(f *openFile, write bool, buffers ...buffer) (uint64, error) {
	if mode := f.Flags & accessModes; write && mode == readOnly || !write && mode == writeOnly {
		return 0, badDescriptor
	}
	access, views, total := k.writable, make([][]byte, len(buffers)), uint64(0)
	if write {
		access = k.readable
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
		return k.transferCount(f, write, views[0])
	case total == 0:
		return 0, nil
	case write:
		return k.writePipe(f, views, total)
	}
	p, done := k.Pipes[f.Pipe], uint64(0)
	if k.unread(f) == 0 && k.hasOtherEnd(f) {
		return k.waitForPipe(f, 0)
	} else if k.unread(f) == 0 {
		return 0, nil
	}
	for _, view := range views {
		n := copy(view, p.Data)
		p.Data, done = p.Data[n:], done+uint64(n)
	}
	k.changed(f)
	return done, nil
}

func (k *Kernel) writePipe(f *openFile, views [][]byte, total uint64) (written uint64, err error) {
	const brokenPipeSignal = 13
	p := k.Pipes[f.Pipe]
	if k.running.Begun != nil {
		written = min(k.running.Begun.Written, total)
	}
	switch isHeeded := k.running.BlockedSignals>>(brokenPipeSignal-1)&1 == 0 && k.Actions[brokenPipeSignal][0] != ignored; {
	case k.hasOtherEnd(f):
	case isHeeded:
		return 0, failure("it wrote to a pipe that nothing reads")
	case written > 0:
		return written, nil
	default:
		return 0, brokenPipe
	}
	if len(p.Data) > 0 && p.Sender != f.Serial {
		return 0, unanswered("write, to a socket that has data to be read")
	}
	p.Sender = f.Serial
	if room := uint64(pipeBytes - len(p.Data)); room >= total || total > wholeWriteBytes && room > 0 {
		skipped := written
		for _, view := range views {
			from := min(skipped, uint64(len(view)))
			n := min(uint64(len(view))-from, room)
			p.Data, skipped, room, written = append(p.Data, view[from:from+n]...), skipped-from, room-n, written+n
		}
		k.changed(f)
	}
	if written < total {
		return k.waitForPipe(f, written)
	}
	return written, nil
}

func (k *Kernel) transferCount(f *openFile, write bool, word []byte) (uint64, error) {
	p := k.Pipes[f.Pipe]
	switch added := binary.LittleEndian.Uint64(word); {
	case write && added > maxCount:
		return 0, invalid
	case write && added > maxCount-p.Count, !write && p.Count == 0:
		return k.waitForPipe(f, 0)
	case write:
		p.Count += added
	default:
		taken := p.Count
		if p.IsSemaphore {
			taken = 1
		}
		binary.LittleEndian.PutUint64(word, taken)
		p.Count -= taken
	}
	k.changed(f)
	return 8, nil
}

// onPipe answers the calls in which a pipe differs from a file.
func (k *Kernel) onPipe(call string, f *openFile, a arguments) (result uint64, answered bool, err error) {
	const getSize = 1032
	switch {
	case call == "read" || call == "write":
		result, err = k.transferOnPipe(f, call == "write", buffer{a[1], a[2]})
	case call == "readv" || call == "writev":
		if a[2] > maxBuffers {
			return 0, true, invalid
		}
		buffers := make([]buffer, a[2])
		if err = k.get(a[1], buffers); err == nil {
			result, err = k.transferOnPipe(f, call == "writev", buffers...)
		}
	case slices.Contains([]string{"lseek", "pread64", "pwrite64", "preadv", "pwritev"}, call):
		err = cannotSeek
	case call == "fcntl" && uint32(a[1]) == getSize:
		result = pipeBytes
	case call == "ioctl" && uint32(a[1]) == bytesLeft:
		err = k.put(a[2], uint32(k.unread(f)))
	default:
		return 0, false, nil
	}
	return result, true, err
}
