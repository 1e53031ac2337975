package kernel

import "cmp"

// An event loop, such as Python's asyncio, makes a pair of sockets with which its threads wake it. Here such a pair is one
// pipe, which either end may write to and the other then reads. A program that has data on its way in both directions fails by name.

const localFamily, stream = 1, 1 // AF_UNIX, SOCK_STREAM

func (p *Process) socketpair(family, kind uint32, to uint64) error {
	if family != localFamily || kind&^(noBlocking|closeOnExec) != stream {
		return unanswered("socketpair(%d, %#x)", family, kind)
	} else if _, err := p.mm.writable(to, 8); err != nil {
		return err
	}
	flags := readAndWrite | uint64(kind&noBlocking)
	descriptors, err := p.fds.addPipe(new(pipe), socketEnd, flags, flags)
	for i, descriptor := range descriptors {
		p.fs.opened.Files[p.fds.Descriptors[descriptor]].Serial = uint64(1 + i)
	}
	return cmp.Or(err, p.mm.put(to, descriptors))
}

// unread returns how many bytes wait for one end of a pipe or of a pair.
func (ft *fileTable) unread(f *openFile) int {
	if fifo := ft.Pipes[f.Pipe]; f.Kind != socketEnd || fifo.Sender != f.Serial {
		return len(fifo.Data)
	}
	return 0
}

func (p *Process) onSocket(call string, a arguments) (uint64, error) {
	switch f, err := p.fds.file(a[0]); {
	case err != nil:
		return 0, err
	case f.Kind != socketEnd:
		return 0, notSocket
	case call == "getsockname" || call == "getpeername": // it has no name, but only a family
		const familyBytes uint32 = 2
		return 0, cmp.Or(p.mm.put(a[1], uint16(localFamily)), p.mm.put(a[2], familyBytes))
	case call != "getsockopt" && uint32(a[3]) == 0 && a[4] == 0: // with no flags and no address
		return p.transferOnPipe(f, call == "sendto", buffer{a[1], a[2]})
	}
	return 0, unanswered("%s, with an option", call)
}
