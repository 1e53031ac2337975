package kernel

import (
	"cmp"
	"fmt"
	"math"
	"slices"
)

// The locks of fcntl belong to a process. Those of flock, and fcntl's "open file description" locks, belong to an open file.

// A lock is what an open file holds. Only two shared ones can be held together.
type lock uint8

const (
	noLock lock = iota
	sharedLock
	exclusiveLock
)

// lockedInode names what a lock on an open file is held on.
func (fs *fileSystem) lockedInode(f *openFile) uint64 {
	if len(f.Name) == 0 {
		return inodeAt(fmt.Sprint(f.Kind, f.pipeInode()))
	}
	return fs.inodeOf(string(f.Name))
}

// isLocked reports whether another opening of the same file holds a lock that rules this one out.
func (fs *fileSystem) isLocked(f *openFile, wanted lock) bool {
	return wanted != noLock && slices.ContainsFunc(fs.opened.Files, func(other *openFile) bool {
		return other != nil && other != f && other.Lock != noLock && max(other.Lock, wanted) != sharedLock &&
			fs.lockedInode(other) == fs.lockedInode(f)
	})
}

func (p *Process) flock(f *openFile, operation uint32) error {
	const share, exclude, doNotWait, unlock = 1, 2, 4, 8
	wanted, ok := map[uint32]lock{share: sharedLock, exclude: exclusiveLock, unlock: noLock}[operation&^doNotWait]
	if !ok {
		return invalid
	}
	if f.Lock != wanted {
		p.fs.opened.unlock(f) // Linux too drops the old lock first
	}
	switch {
	case !p.fs.isLocked(f, wanted):
		f.Lock = wanted
		return nil
	case operation&doNotWait != 0:
		return tryAgain
	}
	p.group.running.Wait = &wait{Until: never, FileLock: true}
	return errAgain
}

func (ft *fileTable) unlock(f *openFile) {
	if f.Lock != noLock {
		ft.wakeLockers()
	}
	f.Lock = noLock
}

// wakeLockers lets every thread that waits for a lock try again.
func (ft *fileTable) wakeLockers() {
	for l, t := range ft.threads {
		if t.Wait != nil && t.Wait.FileLock {
			t.Wait = nil
			l.endTurn()
		}
	}
}

const maxLocks = 4096

// A rangeLock is on a file's bytes from and up to two offsets. Its Owner is the ID of a process, or the complement of an open file's index.
type rangeLock struct {
	Inode           uint64
	Owner, From, To int64
	Kind            lock
}

// A lockRequest is Linux's struct flock. Its Type is an index into lockTypes.
type lockRequest struct {
	Type, Whence  uint16
	_             uint32
	Start, Length int64
	Process       int32
}

var lockTypes = []lock{sharedLock, exclusiveLock, noLock}

func (p *Process) lockRange(f *openFile, owner int64, addr uint64, onlyAsks, waits bool) error {
	var request lockRequest
	size, err := p.fs.size(f)
	origins := []uint64{0, f.Offset, size}
	if err := cmp.Or(err, p.mm.get(addr, &request)); err != nil {
		return err
	} else if int(request.Type) >= len(lockTypes) || int(request.Whence) >= len(origins) {
		return invalid
	}
	start := int64(origins[request.Whence]) + request.Start
	wanted := rangeLock{p.fs.lockedInode(f), owner, min(start, start+request.Length), max(start, start+request.Length), lockTypes[request.Type]}
	if request.Length == 0 {
		wanted.To = math.MaxInt64
	}
	ft, mode := p.fs.opened, f.Flags&accessModes
	i := slices.IndexFunc(ft.Locks, func(held rangeLock) bool {
		return held.Owner != owner && held.meets(wanted) && wanted.Kind != noLock && max(held.Kind, wanted.Kind) != sharedLock
	})
	switch {
	case wanted.From < 0:
		return invalid
	case onlyAsks && i < 0:
		return p.mm.put(addr, uint16(slices.Index(lockTypes, noLock)))
	case onlyAsks:
		held := ft.Locks[i]
		request = lockRequest{Type: uint16(slices.Index(lockTypes, held.Kind)), Start: held.From, Process: int32(max(held.Owner, -1))}
		if held.To != math.MaxInt64 {
			request.Length = held.To - held.From
		}
		return p.mm.put(addr, request)
	case wanted.Kind == sharedLock && mode == writeOnly, wanted.Kind == exclusiveLock && mode == readOnly:
		return badDescriptor
	case i >= 0 && !waits:
		return tryAgain
	case i >= 0:
		p.group.running.Wait = &wait{Until: never, FileLock: true}
		return errAgain
	case len(ft.Locks)+2 > maxLocks:
		return failure("it holds more than %d locks on parts of files", maxLocks-2)
	}
	ft.setLock(wanted)
	return nil
}

func (l rangeLock) meets(other rangeLock) bool {
	return l.Inode == other.Inode && l.From < other.To && other.From < l.To
}

// setLock replaces what its owner has held of those bytes. F_GETLK shows the first lock that is in the way. So as in Linux, an owner's
// locks on a file keep their place in the list, are in the order of their bytes, and are joined where two of one kind touch.
func (ft *fileTable) setLock(wanted rangeLock) {
	isOwn := func(l rangeLock) bool { return l.Owner == wanted.Owner && l.Inode == wanted.Inode }
	joined, place := wanted, len(ft.Locks)
	var own []rangeLock
	for i, held := range ft.Locks {
		if !isOwn(held) {
			continue
		} else if place = min(place, i); held.meets(wanted) {
			ft.wakeLockers()
		}
		if held.Kind == wanted.Kind && held.From <= wanted.To && wanted.From <= held.To {
			joined.From, joined.To = min(joined.From, held.From), max(joined.To, held.To)
			continue
		}
		before, after := held, held
		before.To, after.From = min(held.To, wanted.From), max(held.From, wanted.To)
		own = append(own, before, after)
	}
	own = slices.DeleteFunc(append(own, joined), func(l rangeLock) bool { return l.From >= l.To || l.Kind == noLock })
	slices.SortStableFunc(own, func(a, b rangeLock) int { return cmp.Compare(a.From, b.From) })
	ft.Locks = slices.Insert(slices.DeleteFunc(ft.Locks, isOwn), place, own...)
}

// unlockRanges drops all that an owner holds on a file.
func (fs *fileSystem) unlockRanges(f *openFile, owner int64) {
	if len(fs.opened.Locks) > 0 {
		fs.opened.setLock(rangeLock{Inode: fs.lockedInode(f), Owner: owner, To: math.MaxInt64})
	}
}

// hasLock reports whether the open file at an index owns one.
func (ft *fileTable) hasLock(index int) bool {
	return ft.Files[index].Lock != noLock || slices.ContainsFunc(ft.Locks, func(l rangeLock) bool { return l.Owner == ^int64(index) })
}

// releaseUnmapped follows the end of a mapping, which may have been all that kept a locked file open.
func (fs *fileSystem) releaseUnmapped() (err error) {
	for index, f := range fs.opened.Files {
		if f != nil && fs.opened.hasLock(index) && !fs.opened.isInUse(index) {
			err = cmp.Or(err, fs.release(index))
		}
	}
	return err
}
