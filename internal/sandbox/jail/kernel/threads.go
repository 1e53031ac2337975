package kernel

import (
	"cmp"
	"slices"
	"unsafe"

	"github.com/twinstep/twinstep/internal/sandbox/jail"
	"github.com/twinstep/twinstep/internal/sandbox/jail/image"
)

// This file starts and ends threads. lane.go says when each one runs.

const (
	maxThreads = 1024
	// A futex that names its owner has this many bits for it.
	maxThreadID = 1<<30 - 1
	// glibc gives each thread as much stack as RLIMIT_STACK says, and takes that from the heap. This is Linux's usual limit.
	usualStackBytes = 8 << 20
)

// A threadGroup is the threads of one process.
type threadGroup struct {
	id      uint32 // the process's, which is that of its first thread
	lane    *Lane
	mm      *addressSpace
	running *thread // whose call is being answered

	// Threads are in order of their IDs.
	Threads []*thread
	// WaitsNoted is the processor's time up to which the threads' contexts say how long they have waited.
	WaitsNoted uint64
}

// A thread's registers are not here, but in the program's memory, at its Context.
type thread struct {
	ID      uint32
	Context uint64
	Wait    *wait
	// Begun is set while it is in a call that it makes again each time that it is woken.
	Begun *begun

	BlockedSignals uint64
	Pending        []signal
	SignalStack    signalStack
	// These are addresses, or zero: the lowest page of its stack, a word to clear when it ends, and its list of robust locks.
	Guard, ClearAtEnd, RobustList uint64
	// Cores is the mask that sched_setaffinity has given it, if any. It is replaced, and never changed.
	Cores []uint64
	// Name is too, and ends in a zero. It is empty while the thread has that of the job's command.
	Name []byte

	// These are for the call that is being answered: whether it has ended the thread, and its mask of signals, if it has one.
	ended bool
	mask  *uint64
}

// deadline returns the time at which the thread's call gives up. That is the one given, unless it has made the call before.
func (t *thread) deadline(until uint64) uint64 {
	if t.Begun != nil {
		return t.Begun.Until
	}
	return until
}

// isSound checks what the kernel relies on. The other fields are addresses, which are checked
// at each use, and numbers, of which any value only changes the order or the time of a wake-up.
func (tg *threadGroup) isSound() bool {
	previous, heap := uint32(firstID-1), tg.mm.image.Heap
	for _, thread := range tg.Threads {
		if thread == nil || thread.ID <= previous {
			return false
		}
		inHeap := thread.Context%image.PageBytes == 0 && heap.Holds(thread.Context, image.PageBytes)
		if !inHeap && thread.Context != image.FirstContextAddr {
			return false
		}
		previous = thread.ID
	}
	return len(tg.Threads) > 0 && previous <= tg.lane.job.LastThread
}

// Flags of clone.
const (
	// A thread shares memory, the working directory, descriptors and signal handlers with the others.
	asThread = 0x100 | 0x200 | 0x400 | 0x800 | 0x1_0000

	asVfork, resetHandlers = 0x4100, 1 << 32

	withThreadPointer, tellParent, clearAtEnd, tellChild = 0x8_0000, 0x10_0000, 0x20_0000, 0x100_0000
	withoutEffect                                        = 0x4_0000 | 0x40_0000 // CLONE_SYSVSEM and CLONE_DETACHED
)

// cloneArguments are Linux's struct clone_args. The older call gives the top of the stack, and no size.
type cloneArguments struct {
	Flags, _, ChildID, ParentID, ExitSignal, Stack, StackBytes, ThreadPointer uint64
}

func (p *Process) clone3(r *jail.Registers, addr uint64) (uint64, error) {
	var c cloneArguments
	if err := p.mm.get(addr, &c); err != nil {
		return 0, err
	}
	return p.clone(r, c)
}

func (p *Process) clone(r *jail.Registers, c cloneArguments) (uint64, error) {
	switch others := c.Flags &^ (resetHandlers | tellParent | clearAtEnd | tellChild); {
	case (others == 0 || others == asVfork) && c.ExitSignal == childSignal:
		return p.fork(r, c)
	case others&^(withThreadPointer|withoutEffect) != asThread:
		return 0, unanswered("clone(%#x)", c.Flags)
	}
	return p.group.start(r, c)
}

// start adds a thread, which begins with these registers.
func (tg *threadGroup) start(r *jail.Registers, c cloneArguments) (uint64, error) {
	id, err := tg.lane.job.newID()
	if err != nil {
		return 0, err
	}
	floats, err := tg.mm.memory.Floats()
	if err != nil {
		return 0, err
	}
	t := &thread{ID: id, BlockedSignals: tg.running.BlockedSignals, Cores: tg.running.Cores, Name: tg.running.Name}
	if t.Context, err = tg.mm.allocate(image.PageBytes); err != nil {
		return 0, err
	}
	tg.Threads = append(tg.Threads, t)
	tg.lane.job.observed.Threads = max(tg.lane.job.observed.Threads, len(tg.Threads))
	tg.WaitsNoted = image.ProcessorTime(tg.mm.memory)
	context := image.Context{
		ThreadPointer: r.Fs_base, Rsp: cmp.Or(c.Stack+c.StackBytes, r.Rsp), Rip: r.Rip,
		Rcx: r.Rcx, Rdx: r.Rdx, Rbx: r.Rbx, Rbp: r.Rbp, Rsi: r.Rsi, Rdi: r.Rdi,
		R8: r.R8, R9: r.R9, R10: r.R10, R12: r.R12, R13: r.R13, R14: r.R14, R15: r.R15,
		X87Control: floats.X87Control, MXCSR: floats.MXCSR, Lower: floats.Lower, Upper: floats.Upper, Waited: tg.WaitsNoted,
	}
	if c.Flags&withThreadPointer != 0 {
		context.ThreadPointer = c.ThreadPointer
	}
	if c.Flags&tellParent != 0 {
		tg.mm.put(c.ParentID, t.ID) // Linux too ignores a bad address here
	}
	if c.Flags&tellChild != 0 {
		tg.mm.put(c.ChildID, t.ID)
	}
	if c.Flags&clearAtEnd != 0 {
		t.ClearAtEnd = c.ChildID
	}
	if c.StackBytes > image.PageBytes && c.Stack%image.PageBytes == 0 && tg.mm.isEmpty(c.Stack) {
		t.Guard = c.Stack
	}
	return uint64(t.ID), tg.mm.put(t.Context, context)
}

func threadOverflow() error {
	return failure("one of its threads overflowed its stack: give threads more, for OpenMP with --env OMP_STACKSIZE=64M")
}

// checkStacks is for threads whose guard pages are not forbidden, as when a program has too many. See [maxForbidden].
func (tg *threadGroup) checkStacks(threads ...*thread) error {
	if slices.ContainsFunc(threads, func(t *thread) bool { return t.Guard != 0 && !tg.mm.isEmpty(t.Guard) }) {
		return threadOverflow()
	}
	return nil
}

func (p *Process) exitThread(status uint8) error {
	if len(p.group.Threads) == 1 {
		return p.exit(status)
	}
	p.group.end(p.group.running)
	for _, s := range p.group.running.Pending {
		if s.Code == toThread || p.hasEnded {
			continue
		} else if err := p.send(s, nil); err != nil { // it was meant for the process
			return err
		}
	}
	return nil
}

func (tg *threadGroup) end(t *thread) {
	tg.Threads, t.ended = slices.DeleteFunc(tg.Threads, func(other *thread) bool { return other == t }), true
	tg.abandonLocks(t)
	if t.ClearAtEnd != 0 && tg.mm.put(t.ClearAtEnd, uint32(0)) == nil {
		tg.wake(t.ClearAtEnd, 1, anyBits) // the thread that has called pthread_join
	}
	if t.Context != image.FirstContextAddr {
		tg.mm.munmap(t.Context, image.PageBytes)
	}
}

// abandonLocks marks the robust locks that a thread still holds, so that the next to take one learns that its owner died.
func (tg *threadGroup) abandonLocks(t *thread) {
	const mostLocks, hasWaiters, ownerDied = 2048, 1 << 31, 1 << 30
	var head struct{ First, WordOffset, Pending uint64 }
	if t.RobustList == 0 || tg.mm.get(t.RobustList, &head) != nil {
		return
	}
	abandon := func(entry uint64) {
		var word uint32
		if addr := entry&^1 + head.WordOffset; tg.mm.get(addr, &word) == nil && word&maxThreadID == t.ID {
			tg.mm.put(addr, word&hasWaiters|ownerDied)
			tg.mm.publishPart(image.Span{Addr: addr, Size: 4})
			tg.wake(addr, 1, anyBits)
		}
	}
	for entry, n := head.First, 0; entry != t.RobustList && n < mostLocks; n++ {
		if abandon(entry); tg.mm.get(entry&^1, &entry) != nil {
			break
		}
	}
	if head.Pending != 0 {
		abandon(head.Pending)
	}
}

func (tg *threadGroup) hasThread(id uint32) bool {
	return slices.ContainsFunc(tg.Threads, func(t *thread) bool { return t.ID == id })
}

func (tg *threadGroup) setThreadPointer(r *jail.Registers, operation, addr uint64) error {
	const setFS, firstForShadowStacks = 0x1002, 0x3001
	switch {
	case uint32(operation) >= firstForShadowStacks: // glibc asks, and this processor has none
		return invalid
	case uint32(operation) != setFS || addr > tg.mm.image.Stack.End():
		return unanswered("arch_prctl(%#x)", uint32(operation))
	}
	r.Fs_base = addr
	return tg.mm.put(tg.running.Context+uint64(unsafe.Offsetof(image.Context{}.ThreadPointer)), addr)
}

// A wait is what keeps a thread from running. Any one of its parts ends it.
type wait struct {
	// Until is a time on the program's clock, or never.
	Until uint64
	// Bits is not zero for a wait at a Futex. Those with the lowest Ticket are woken first.
	Futex, Ticket uint64
	Bits          uint32
	// Pipes has a bit for each pipe whose next change wakes it.
	Pipes uint64
	// FileLock says that it is woken when any file is unlocked, and Child when one of its process's has ended.
	FileLock, Child bool
	// Signals is the set of those that wake it.
	Signals uint64
	// Call is the number of the one in which it waits, if that has its answer already. With zero, the thread is going to make its call again.
	Call uint64
}
