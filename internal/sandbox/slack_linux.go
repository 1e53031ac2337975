package sandbox

import (
	"runtime"
	"time"

	"golang.org/x/sys/unix"
)

// slackenTimers lets the timers of a process that this goroutine starts be a little late.
//
// Whenever a child wakes, Go's monitor thread in it starts to poll every 20 µs. On a machine with
// every core busy, each poll preempts a program. A thread can set only its own slack, and the
// monitor starts before main does, so the child has to inherit the slack from this thread.
func slackenTimers() (undo func()) {
	const slack, usualSlack = 2 * time.Millisecond, 0
	runtime.LockOSThread()
	unix.Prctl(unix.PR_SET_TIMERSLACK, uintptr(slack.Nanoseconds()), 0, 0, 0)
	return func() {
		unix.Prctl(unix.PR_SET_TIMERSLACK, usualSlack, 0, 0, 0)
		runtime.UnlockOSThread()
	}
}
