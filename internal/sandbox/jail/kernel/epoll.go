package kernel

import (
	"cmp"
	"slices"
	"time"
)

// Go's runtime and Python's selectors make an epoll set even in a program that only computes. Linux lets a set
// watch no file on a disk, so here it can watch only pipes and eventfds, and each of those can be in one set.

// An interest is an open file's place in an epoll set. The file holds it, so it ends when the file is closed, as in Linux.
type interest struct {
	Set        uint64 // the Serial of the set's own open file
	Descriptor uint32 // by which it was added
	epollEvent
}

// An epollEvent is Linux's struct of that name.
type epollEvent struct {
	Events uint32
	Data   uint64
}

func (fds *descriptorTable) epollCreate() (uint64, error) {
	fds.fs.opened.EpollSets++
	return fds.addDescriptor(&openFile{Kind: epollSet, Flags: readAndWrite, Serial: fds.fs.opened.EpollSets}, 0)
}

func (p *Process) onEpollSet(call string, set *openFile, a arguments) (uint64, error) {
	switch {
	case set.Kind != epollSet:
		return 0, invalid
	case call == "epoll_ctl":
		return 0, p.epollControl(set, uint32(a[1]), a[2], a[3])
	case call == "epoll_pwait" && p.group.maskDuringCall(a[4]) != nil:
		return 0, badAddress
	}
	return p.epollWait(set, int32(a[0]), a[1], int32(a[2]), int32(a[3]))
}

func (p *Process) epollControl(set *openFile, operation uint32, descriptor, eventAddr uint64) error {
	const add, remove, change = 1, 2, 3
	const otherThanByLevel = 0xffff_0000 // EPOLLET, EPOLLONESHOT and the like
	f, err := p.fds.usable(descriptor)
	if err != nil {
		return err
	}
	wanted := interest{Set: set.Serial, Descriptor: uint32(descriptor)}
	isIn := f.Interest != nil && f.Interest.Set == wanted.Set && f.Interest.Descriptor == wanted.Descriptor
	switch {
	case f.Kind == epollSet:
		return unanswered("epoll_ctl, to put one set in another")
	case !f.isPipe():
		return notPermitted
	case operation < add || operation > change:
		return invalid
	case operation == add && isIn:
		return exists
	case operation != add && !isIn:
		return noSuchFile
	case operation == remove:
		f.Interest = nil
		return nil
	case p.mm.get(eventAddr, &wanted.epollEvent) != nil:
		return badAddress
	case wanted.Events&otherThanByLevel != 0 || f.Interest != nil && !isIn:
		return unanswered("epoll_ctl(%#x), for edges or for a pipe that is in a set already", wanted.Events)
	}
	f.Interest = &wanted
	p.fs.opened.changed(f)
	return nil
}

// membersOf returns the files in a set, in the order of the descriptors by which they were added.
func (ft *fileTable) membersOf(set *openFile) (members []*openFile) {
	for _, f := range ft.Files {
		if f.isPipe() && f.Interest != nil && f.Interest.Set == set.Serial {
			members = append(members, f)
		}
	}
	slices.SortStableFunc(members, func(a, b *openFile) int { return cmp.Compare(a.Interest.Descriptor, b.Interest.Descriptor) })
	return members
}

func (ft *fileTable) readyIn(set *openFile) (ready []epollEvent) {
	for _, f := range ft.membersOf(set) {
		if found := uint32(ft.events(f)) & (f.Interest.Events | hasFailed | hasHungUp); found != 0 {
			ready = append(ready, epollEvent{found, f.Interest.Data})
		}
	}
	return ready
}

func (p *Process) epollWait(set *openFile, descriptor int32, to uint64, room, milliseconds int32) (uint64, error) {
	if room <= 0 {
		return 0, invalid
	}
	until := uint64(never)
	if milliseconds >= 0 {
		until = p.lane.clock.now() + uint64(milliseconds)*uint64(time.Millisecond)
	}
	if _, err := p.await([]watch{{Descriptor: descriptor, Wanted: mayRead}}, 0, until); err != nil {
		return 0, err
	}
	ready := p.fs.opened.readyIn(set)
	ready = ready[:min(len(ready), int(room))]
	return uint64(len(ready)), p.mm.put(to, ready)
}
