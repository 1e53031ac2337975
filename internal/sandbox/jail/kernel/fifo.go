package kernel

import (
	"cmp"
	"slices"
)

// A named pipe is an empty file in the job's folder, whose inode is in a list. To open it gives an end of a pipe.

func (p *Process) mknod(from, addr, mode uint64) error {
	const types = 0o170000
	if mode&types != pipeMode || len(p.fs.Fifos) == maxPipes {
		return unanswered("mknod, for a device or for more than %d named pipes", maxPipes)
	}
	_, name, err := p.paths.freeName(from, addr, false)
	if err != nil {
		return err
	} else if err := cmp.Or(p.fs.Files.Create(name), p.fs.register(name), p.paths.giveFirstMode(name, mode, false)); err != nil {
		return err
	}
	p.fs.Fifos = append(p.fs.Fifos, p.fs.inodeOf(name))
	return nil
}

// inheritFifo makes a named pipe again of the file that an earlier night has left for one, unless the job has something else there.
func (fs *fileSystem) inheritFifo(name string) error {
	if info, err := fs.Files.Stat(name); err != nil || info.Given || info.Dir || info.Size > 0 {
		return err
	} else if len(fs.Fifos) == maxPipes {
		return failure("earlier nights have left over %d named pipes: remove each once it is used", maxPipes)
	}
	fs.Made++
	fs.Fifos = append(fs.Fifos, 2*fs.Made)
	return fs.Files.SetID(name, 2*fs.Made)
}

func (fs *fileSystem) isFifo(f *openFile) bool {
	return len(fs.Fifos) > 0 && f.Kind == regular && slices.Contains(fs.Fifos, fs.inodeOf(string(f.Name)))
}

// openFifo waits until the other end has been opened too. It has its descriptor meanwhile, so that the other finds it.
func (p *Process) openFifo(f *openFile, flags uint64) (uint64, error) {
	ft, t, inode := p.fs.opened, p.group.running, p.fs.inodeOf(string(f.Name))
	index := slices.IndexFunc(ft.Pipes, func(fifo *pipe) bool { return fifo != nil && fifo.Inode == inode })
	end := &openFile{Kind: pipeEnd, Name: f.Name, RemovedName: f.RemovedName, Flags: keptFlags(flags), Pipe: uint32(index)}
	var descriptor uint64
	var err error
	switch {
	case flags&(accessModes|noBlocking) == writeOnly|noBlocking && !ft.hasOtherEnd(end):
		return 0, noSuchDevice
	case index >= 0:
		descriptor, err = p.fds.addDescriptor(end, 0)
	default:
		var added []uint32
		if added, err = p.fds.addPipe(&pipe{Inode: inode}, pipeEnd, 0, end.Flags); err == nil {
			descriptor = uint64(added[0])
			end, _ = p.fds.file(descriptor)
			end.Name, end.RemovedName = f.Name, f.RemovedName
		}
	}
	if err != nil {
		return 0, err
	} else if ft.hasOtherEnd(end) {
		ft.Pipes[end.Pipe].Meetings++
		ft.changed(end)
	} else if flags&noBlocking != 0 {
		end.FirstMeeting = ft.Pipes[end.Pipe].Meetings + 1
	} else {
		t.Begun = &begun{IsOpening: true, Descriptor: descriptor, Meetings: ft.Pipes[end.Pipe].Meetings}
		return p.awaitOtherEnd()
	}
	return descriptor, nil
}

// awaitOtherEnd goes on with such a call.
func (p *Process) awaitOtherEnd() (uint64, error) {
	t := p.group.running
	end, err := p.fds.file(t.Begun.Descriptor)
	if !end.isPipe() || p.fs.opened.Pipes[end.Pipe].Meetings != t.Begun.Meetings {
		return t.Begun.Descriptor, err
	}
	t.Wait = &wait{Until: never, Pipes: end.pipeBit()}
	return 0, errAgain
}
