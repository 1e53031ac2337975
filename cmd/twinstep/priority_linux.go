package main

import (
	"errors"
	"os"
	"strconv"

	"golang.org/x/sys/unix"
)

// lowerPriority makes this process, and all that it starts, at least so nice.
// Linux keeps that for each thread, and a new one takes its parent's. So it goes
// over the threads until none is left that was started too early.
func lowerPriority(nice int) error {
	for changed := true; changed; {
		threads, err := os.ReadDir("/proc/self/task")
		if err != nil {
			return err
		}
		changed = false
		for _, thread := range threads {
			id, _ := strconv.Atoi(thread.Name())
			priority, err := unix.Getpriority(unix.PRIO_PROCESS, id)
			if err == nil && 20-priority < nice { // the system call returns 20 less the nice value
				changed, err = true, unix.Setpriority(unix.PRIO_PROCESS, id, nice)
			}
			if err != nil && !errors.Is(err, unix.ESRCH) {
				return err
			}
		}
	}
	return nil
}
