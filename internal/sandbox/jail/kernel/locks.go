package kernel

import "slices"

// The locks of fcntl belong to a process, and there is only one. But those of flock, and fcntl's "open file
// description" locks, belong to an open file. So threads that each open a file can exclude each other with them.

// A lock is what an open file holds. Only two shared ones can be held together.
type lock uint8

const (
	noLock lock = iota
	sharedLock
	exclusiveLock
)

// isLocked reports whether another opening of the same file holds a lock that rules this one out.
func (ft *fileTable) isLocked(f *openFile, wanted lock, held func(*openFile) lock) bool {
	return wanted != noLock && slices.ContainsFunc(ft.Files, func(other *openFile) bool {
		return other != nil && other != f && held(other) != noLock && max(held(other), wanted) != sharedLock &&
			other.Kind == f.Kind && string(other.Name) == string(f.Name)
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
	case !p.fs.opened.isLocked(f, wanted, func(other *openFile) lock { return other.Lock }):
		f.Lock = wanted
		return nil
	case operation&doNotWait != 0:
		return tryAgain
	}
	p.group.running.Wait = &wait{Until: never, FileLock: true}
	return errAgain
}

// unlock lets every thread that waits for a lock try again.
func (ft *fileTable) unlock(f *openFile) {
	for l, t := range ft.threads {
		if f.Lock != noLock && t.Wait != nil && t.Wait.FileLock {
			t.Wait = nil
			l.endTurn()
		}
	}
	f.Lock = noLock
}

// lockRange keeps no list of ranges, so it fails a program in which two of them could be in conflict.
func (p *Process) lockRange(f *openFile, addr uint64, onlyAsks bool) error {
	const read, write = 0, 1
	var request struct {
		Type, Whence  uint16
		_             uint32
		Start, Length uint64
	}
	if err := p.mm.get(addr, &request); err != nil {
		return err
	}
	switch wanted := map[uint16]lock{read: sharedLock, write: exclusiveLock}[request.Type]; {
	case p.fs.opened.isLocked(f, wanted, func(other *openFile) lock { return other.RangeLock }):
		return unanswered("fcntl, to lock a part of %.100q that it may have locked through another descriptor", f.Name)
	case onlyAsks:
		return p.mm.put(addr, unlockedRange)
	case request.Whence == 0 && request.Start == 0 && request.Length == 0:
		f.RangeLock = wanted
	default:
		f.RangeLock = max(f.RangeLock, wanted)
	}
	return nil
}

const unlockedRange uint16 = 2 // F_UNLCK
