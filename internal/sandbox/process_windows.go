package sandbox

import (
	"os"
	"time"

	"golang.org/x/sys/windows"
)

// Windows runs only modules, which cannot print, and whose memory has its own bound.

func claimPipes() (in, out *os.File, err error) { return os.Stdin, os.Stdout, nil }

func residentBytes() uint64 { return 0 }

func processorTime() time.Duration {
	var created, exited, kernel, user windows.Filetime
	windows.GetProcessTimes(windows.CurrentProcess(), &created, &exited, &kernel, &user)
	span := func(t windows.Filetime) time.Duration {
		return 100 * (time.Duration(t.HighDateTime)<<32 | time.Duration(t.LowDateTime))
	}
	return span(kernel) + span(user)
}
