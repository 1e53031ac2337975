package kernel

import "cmp"

// This file answers the calls that copy from one descriptor to another.

// A copyEnd is the source or the target of a copy. Its offset is at an address, or is the open file's own if that is null.
type copyEnd struct {
	*openFile
	offsetAddr uint64
	offset     *uint64
}

// copyBetween takes the arguments of splice and copy_file_range. It answers sendfile too.
func (p *Process) copyBetween(call string, a arguments) (done uint64, err error) {
	const mostBytes, spliceFlags, doNotWait = 0x7fff_f000, 0xf, 2
	count, flags := min(a[4], mostBytes), uint32(a[5])
	if call == "splice" && count == 0 {
		return 0, nil
	} else if flags > spliceFlags || call != "splice" && flags != 0 {
		return 0, invalid
	}
	from, err := p.copyEnd(a[0], a[1])
	if err == nil && call == "sendfile" { // which is done with its source before it looks at its target
		if !from.allows(false) {
			return 0, badDescriptor
		} else if from.offsetAddr != 0 && p.isPipeAtHome(from.openFile) {
			return 0, cannotSeek
		}
	}
	to, toErr := p.copyEnd(a[2], a[3])
	if err := cmp.Or(err, toErr); err != nil {
		return 0, err
	} else if err := p.mayCopy(call, from, to); err != nil {
		return 0, err
	} else if max(*from.offset, *to.offset) > maxOffset-count {
		return 0, invalid
	}
	if from.isPipe() || to.isPipe() {
		done, err = p.copyWithPipe(call, from, to, count, flags&doNotWait == 0)
	} else {
		done, err = p.copyFile(call, from, to, count)
	}
	if err != nil {
		return 0, p.signalIfBroken(err)
	}
	return done, cmp.Or(p.mm.putIfAsked(from.offsetAddr, *from.offset), p.mm.putIfAsked(to.offsetAddr, *to.offset))
}

func (p *Process) copyEnd(descriptor, offsetAddr uint64) (copyEnd, error) {
	f, err := p.fds.usable(descriptor)
	if err != nil {
		return copyEnd{}, err
	} else if offsetAddr == 0 {
		return copyEnd{f, 0, &f.Offset}, nil
	}
	end := copyEnd{f, offsetAddr, new(uint64)}
	return end, p.mm.get(offsetAddr, end.offset)
}

// isPipeAtHome is also true of a standard input that the lab has piped in.
func (p *Process) isPipeAtHome(f *openFile) bool {
	return f.Kind == pipeEnd || f.Kind == standardInput && p.fs.Home.InputIsPipe(p.job.Stdin)
}

// mayCopy has Linux's refusals, in its order.
func (p *Process) mayCopy(call string, from, to copyEnd) error {
	fromPipe, toPipe := p.isPipeAtHome(from.openFile), to.Kind == pipeEnd
	switch appends := to.Flags&appendOnly != 0 && !toPipe; {
	case call == "copy_file_range" && (from.Kind == directory || to.Kind == directory):
		return isDirectory
	case call == "copy_file_range" && (!from.isFile() || !to.isFile()):
		return invalid
	case fromPipe && from.offsetAddr != 0, toPipe && to.offsetAddr != 0:
		return cannotSeek
	case !from.allows(false) || !to.allows(true), call == "copy_file_range" && appends:
		return badDescriptor
	case appends, from.Kind == directory, call == "splice" && !fromPipe && !toPipe, call == "sendfile" && from.isPipe() && !toPipe:
		return invalid
	case from.isPipe() && !fromPipe, to.isPipe() && !toPipe:
		return unanswered("%s, with a socket or an eventfd", call)
	case call == "splice" && from.Kind == pipeEnd && toPipe && from.Pipe == to.Pipe:
		return invalid
	}
	return nil
}

func (p *Process) copyFile(call string, from, to copyEnd, count uint64) (done uint64, err error) {
	const pieceBytes = 1 << 20
	source, target := *from.offset, *to.offset // the two may be one open file
	size, err := p.fs.size(from.openFile)
	if size > 0 || from.Kind == regular || from.Kind == library && p.fs.Home.At(string(from.Name)).Sent { // or a file that is copied to its own end would never end
		count = min(count, size-min(size, source))
	} else { // a device
		count = min(count, pieceBytes)
	}
	if call == "copy_file_range" && from.Kind == to.Kind && p.fs.isSameFile(string(from.Name), string(to.Name)) && max(source, target)-min(source, target) < count {
		return 0, invalid // the two ranges overlap
	}
	piece := make([]byte, min(count, pieceBytes))
	for n := uint64(1); done < count && n > 0 && err == nil; done += n {
		if n, err = p.readAt(from.openFile, piece[:min(count-done, pieceBytes)], source); err == nil {
			err = p.writeAt(to.openFile, piece[:n], &target)
		}
		source, target = source+n, target+n
	}
	*from.offset, *to.offset = source, target
	return done, err
}

// copyWithPipe moves what it can at once, and waits only if that is nothing.
func (p *Process) copyWithPipe(call string, from, to copyEnd, count uint64, mayWait bool) (done uint64, err error) {
	ft := p.fs.opened
	wait := func(end copyEnd) (uint64, error) {
		if !mayWait || from.isPipe() && from.Flags&noBlocking != 0 || to.isPipe() && to.Flags&noBlocking != 0 {
			return 0, tryAgain
		}
		return p.waitForPipe(end.openFile, 0)
	}
	switch {
	case call == "splice" && from.isPipe() && ft.unread(from.openFile) == 0 && ft.hasOtherEnd(from.openFile):
		return wait(from)
	case to.isPipe() && !ft.hasOtherEnd(to.openFile):
		return 0, brokenPipe
	case to.isPipe() && ft.room(to.openFile) == 0:
		return wait(to)
	case call == "sendfile" && from.isPipe():
		return 0, invalid
	case to.isPipe():
		count = min(count, uint64(ft.room(to.openFile)))
	}
	var data []byte
	if from.isPipe() {
		held := &ft.Pipes[from.Pipe].Data[0]
		done = min(count, uint64(len(*held)))
		data, *held = (*held)[:done], (*held)[done:]
		ft.changed(from.openFile)
	} else {
		data = make([]byte, count)
		if done, err = p.readAt(from.openFile, data, *from.offset); err != nil {
			return 0, err
		}
		data, *from.offset = data[:done], *from.offset+done
	}
	if to.isPipe() {
		ft.Pipes[to.Pipe].Data[0] = append(ft.Pipes[to.Pipe].Data[0], data...)
		ft.changed(to.openFile)
	} else if err = p.writeAt(to.openFile, data, to.offset); err == nil {
		*to.offset += done
	}
	return done, err
}
