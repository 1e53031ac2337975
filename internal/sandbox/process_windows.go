package sandbox

import (
	"time"

	"golang.org/x/sys/windows"
)

// On Windows only a module's own memory is bounded, and not that of its compiler.
func residentBytes() uint64 { return 0 }

func processorTime() time.Duration {
	var created, exited, kernel, user windows.Filetime
	windows.GetProcessTimes(windows.CurrentProcess(), &created, &exited, &kernel, &user)
	span := func(t windows.Filetime) time.Duration {
		return 100 * (time.Duration(t.HighDateTime)<<32 | time.Duration(t.LowDateTime))
	}
	return span(kernel) + span(user)
}
