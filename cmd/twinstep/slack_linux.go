package main

import (
	"os"
	"runtime"
	"time"

	"golang.org/x/sys/unix"
)

// timerSlack is how late Linux may fire the timers of a node or a worker.
const timerSlack = time.Millisecond

// restartWithSlackTimers runs this program again, in the same process, with timers that may
// be a little late. It returns if that has been done already, or cannot be done.
//
// Whenever a Go process wakes, its monitor thread starts to poll every 20 µs. That was a third of
// a node's processor time between messages, and each poll preempts a job. A thread can set only
// its own slack, and the monitor starts before main does, so it has to inherit the slack.
func restartWithSlackTimers() {
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	hasSlack := func() bool {
		ns, err := unix.PrctlRetInt(unix.PR_GET_TIMERSLACK, 0, 0, 0, 0)
		return err == nil && time.Duration(ns) >= timerSlack
	}
	if hasSlack() {
		return
	}
	unix.Prctl(unix.PR_SET_TIMERSLACK, uintptr(timerSlack), 0, 0, 0)
	// Linux ignores the request of a real-time process, which would then restart for ever.
	if self, err := os.Executable(); err == nil && hasSlack() {
		unix.Exec(self, os.Args, os.Environ())
	}
}
