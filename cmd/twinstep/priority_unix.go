//go:build unix && !linux

package main

import "golang.org/x/sys/unix"

// lowerPriority makes this process, and all that it starts, at least so nice.
func lowerPriority(nice int) error {
	now, err := unix.Getpriority(unix.PRIO_PROCESS, 0)
	if err != nil || now >= nice {
		return err
	}
	return unix.Setpriority(unix.PRIO_PROCESS, 0, nice)
}
