package main

import "golang.org/x/sys/windows"

// lowerPriority puts this process, and all that it starts, below normal ones.
func lowerPriority(int) error {
	return windows.SetPriorityClass(windows.CurrentProcess(), windows.BELOW_NORMAL_PRIORITY_CLASS)
}
