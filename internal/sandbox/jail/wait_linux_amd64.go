package jail

import (
	"syscall"
	"time"
	"unsafe"
)

// A waiter makes the waitid calls for one process.
//
// During an ordinary system call, Go's monitor thread polls about 50 times before it
// decides that the call has blocked. On a machine with every core busy, each poll
// preempts a jailed process. So if recent waits were long, the scheduler is told at
// once that this one will block. Before a short wait, that would only cost time.
type waiter struct {
	long uint16 // a bit for each of the last 16 waits
}

func (w *waiter) wait(pid int, info unsafe.Pointer, options uintptr) syscall.Errno {
	began, errno := time.Now(), syscall.EINTR
	for errno == syscall.EINTR {
		if w.long != 0 {
			errno = blockInWaitid(pid, info, options)
		} else {
			_, _, errno = syscall.Syscall6(syscall.SYS_WAITID, byPID, uintptr(pid), uintptr(info), options, 0, 0)
		}
	}
	if w.long <<= 1; time.Since(began) > longWait {
		w.long |= 1
	}
	return errno
}

const (
	byPID    = 1
	longWait = 2 * time.Millisecond
)

//go:nosplit
//go:norace
func blockInWaitid(pid int, info unsafe.Pointer, options uintptr) syscall.Errno {
	entersyscallblock()
	_, _, errno := syscall.RawSyscall6(syscall.SYS_WAITID, byPID, uintptr(pid), uintptr(info), options, 0, 0)
	exitsyscall()
	return errno
}

// The runtime has promised to keep these two: see go.dev/issue/67401.

//go:linkname entersyscallblock runtime.entersyscallblock
func entersyscallblock()

//go:linkname exitsyscall runtime.exitsyscall
func exitsyscall()
