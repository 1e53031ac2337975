package kernel

import (
	"bytes"
	"cmp"
	"slices"

	"github.com/twinstep/twinstep/internal/sandbox/jail"
	"github.com/twinstep/twinstep/internal/sandbox/jail/image"
)

// This file starts and ends threads. turns.go says when each one runs.

const (
	maxThreads = 1024
	// A futex that names its owner has this many bits for it.
	maxThreadID = 1<<30 - 1
	// glibc gives each thread as much stack as RLIMIT_STACK says, and takes that from the heap. This is Linux's usual limit.
	usualStackBytes = 8 << 20
)

// A thread's registers are not here, but in the program's memory, at its Context.
type thread struct {
	ID      uint32
	Context uint64
	Wait    *wait `json:",omitempty"`
	// Begun is set while it is in a call that it makes again each time that it is woken.
	Begun *begun `json:",omitempty"`

	BlockedSignals uint64 `json:",omitempty"`
	// These are addresses, or zero: the lowest page of its stack, a word to clear when it ends, and its list of robust locks.
	Guard, ClearAtEnd, RobustList uint64 `json:",omitempty"`

	ended bool // by the call that is being answered
}

// soundThreads checks what the kernel relies on. The other fields are addresses, which are checked
// at each use, and numbers, of which any value only changes the order or the time of a wake-up.
func (t *tables) soundThreads(heap image.Span) bool {
	previous := uint32(process - 1)
	for _, thread := range t.Threads {
		if thread == nil || thread.ID <= previous {
			return false
		}
		inHeap := thread.Context%image.PageBytes == 0 && heap.Holds(thread.Context, image.PageBytes)
		if !inHeap && thread.Context != image.FirstContextAddr {
			return false
		}
		previous = thread.ID
	}
	return len(t.Threads) > 0 && len(t.Threads) <= maxThreads &&
		previous <= t.LastThread && t.LastThread <= maxThreadID && t.CallsLeft <= callsInTurn
}

// Flags of clone.
const (
	// A thread shares memory, the working directory, descriptors and signal handlers with the others.
	asThread = 0x100 | 0x200 | 0x400 | 0x800 | 0x1_0000

	withThreadPointer, tellParent, clearAtEnd, tellChild = 0x8_0000, 0x10_0000, 0x20_0000, 0x100_0000
	withoutEffect                                        = 0x4_0000 | 0x40_0000 // CLONE_SYSVSEM and CLONE_DETACHED
)

// cloneArguments are Linux's struct clone_args. The older call gives the top of the stack, and no size.
type cloneArguments struct {
	Flags, _, ChildID, ParentID, _, Stack, StackBytes, ThreadPointer uint64
}

func (k *Kernel) clone3(r *jail.Registers, addr uint64) (uint64, error) {
	var c cloneArguments
	if err := k.get(addr, &c); err != nil {
		return 0, err
	}
	return k.clone(r, c)
}

func (k *Kernel) clone(r *jail.Registers, c cloneArguments) (uint64, error) {
	const asVfork, signalAtEnd, resetHandlers = 0x4100, 0xff, 1 << 32
	switch {
	case c.Flags&^(signalAtEnd|resetHandlers) == asVfork:
		return 0, k.vfork(r, c.Stack+c.StackBytes)
	case c.Flags&asThread != asThread:
		return 0, otherProcess("")
	case c.Flags&^(asThread|withThreadPointer|tellParent|clearAtEnd|tellChild|withoutEffect) != 0:
		return 0, unanswered("clone(%#x)", c.Flags)
	case len(k.Threads) == maxThreads || k.LastThread == maxThreadID:
		return 0, failure("it started more than %d threads at once, or a billion in all: they share one core, so use fewer", maxThreads)
	}
	floats, err := k.memory.Floats()
	if err != nil {
		return 0, err
	}
	t := &thread{ID: k.LastThread + 1, BlockedSignals: k.running.BlockedSignals}
	if t.Context, err = k.allocate(image.PageBytes); err != nil {
		return 0, err
	}
	k.Threads, k.LastThread = append(k.Threads, t), t.ID
	k.WaitsNoted = image.ProcessorTime(k.memory)
	context := image.Context{
		ThreadPointer: r.Fs_base, Rsp: cmp.Or(c.Stack+c.StackBytes, r.Rsp), Rip: r.Rip,
		Rcx: r.Rcx, Rdx: r.Rdx, Rbx: r.Rbx, Rbp: r.Rbp, Rsi: r.Rsi, Rdi: r.Rdi,
		R8: r.R8, R9: r.R9, R10: r.R10, R12: r.R12, R13: r.R13, R14: r.R14, R15: r.R15,
		X87Control: floats.X87Control, MXCSR: floats.MXCSR, Lower: floats.Lower, Upper: floats.Upper, Waited: k.WaitsNoted,
	}
	if c.Flags&withThreadPointer != 0 {
		context.ThreadPointer = c.ThreadPointer
	}
	if c.Flags&tellParent != 0 {
		k.put(c.ParentID, t.ID) // Linux too ignores a bad address here
	}
	if c.Flags&tellChild != 0 {
		k.put(c.ChildID, t.ID)
	}
	if c.Flags&clearAtEnd != 0 {
		t.ClearAtEnd = c.ChildID
	}
	if c.StackBytes > image.PageBytes && c.Stack%image.PageBytes == 0 && k.isEmpty(c.Stack) {
		t.Guard = c.Stack
	}
	return uint64(t.ID), k.put(t.Context, context)
}

func (k *Kernel) isEmpty(page uint64) bool {
	view, ok := k.memory.Memory(page, image.PageBytes)
	return ok && bytes.Equal(view, emptyPage[:])
}

func threadOverflow() error {
	return failure("one of its threads overflowed its stack: give threads more, for OpenMP with the variable OMP_STACKSIZE")
}

// checkStacks is for threads whose guard pages are not forbidden, as when a program has too many. See [maxForbidden].
func (k *Kernel) checkStacks(threads ...*thread) error {
	if slices.ContainsFunc(threads, func(t *thread) bool { return t.Guard != 0 && !k.isEmpty(t.Guard) }) {
		return threadOverflow()
	}
	return nil
}

func (k *Kernel) exitProgram(status uint8) error {
	if k.InMPI && status == 0 {
		return failure("it exited without calling MPI_Finalize, which mpirun takes for a failure")
	}
	return cmp.Or[error](k.checkStacks(k.Threads...), k.checkOldName(), k.needTails(), k.store(k.Shared...), k.checkScratch(status), &Exit{status})
}

func (k *Kernel) exitThread(status uint8) error {
	t := k.running
	if len(k.Threads) == 1 {
		return k.exitProgram(status)
	}
	k.Threads, t.ended = slices.DeleteFunc(k.Threads, func(other *thread) bool { return other == t }), true
	k.abandonLocks(t)
	if t.ClearAtEnd != 0 && k.put(t.ClearAtEnd, uint32(0)) == nil {
		k.wake(t.ClearAtEnd, 1, anyBits) // the thread that has called pthread_join
	}
	if t.Context != image.FirstContextAddr {
		k.munmap(t.Context, image.PageBytes)
	}
	return nil
}

// abandonLocks marks the robust locks that a thread still holds, so that the next to take one learns that its owner died.
func (k *Kernel) abandonLocks(t *thread) {
	const mostLocks, hasWaiters, ownerDied = 2048, 1 << 31, 1 << 30
	var head struct{ First, WordOffset, Pending uint64 }
	if t.RobustList == 0 || k.get(t.RobustList, &head) != nil {
		return
	}
	abandon := func(entry uint64) {
		var word uint32
		if addr := entry&^1 + head.WordOffset; k.get(addr, &word) == nil && word&maxThreadID == t.ID {
			k.put(addr, word&hasWaiters|ownerDied)
			k.wake(addr, 1, anyBits)
		}
	}
	for entry, n := head.First, 0; entry != t.RobustList && n < mostLocks; n++ {
		if abandon(entry); k.get(entry&^1, &entry) != nil {
			break
		}
	}
	if head.Pending != 0 {
		abandon(head.Pending)
	}
}

func (k *Kernel) hasThread(id uint32) bool {
	return slices.ContainsFunc(k.Threads, func(t *thread) bool { return t.ID == id })
}
