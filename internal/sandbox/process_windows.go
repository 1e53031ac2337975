package sandbox

import (
	"errors"
	"io"
	"os/exec"
	"time"

	"golang.org/x/sys/windows"
)

// startConnected starts a process, and returns the other ends of its standard output and input.
func startConnected(cmd *exec.Cmd) (in io.ReadCloser, out io.Writer, err error) {
	out, outErr := cmd.StdinPipe()
	in, inErr := cmd.StdoutPipe()
	return in, out, errors.Join(outErr, inErr, cmd.Start())
}

// On Windows only a module's own memory is bounded, and not that of its compiler.
func residentBytes() (all, shared uint64) { return 0, 0 }

// ProcessorTime returns what this process has used, without its children.
func ProcessorTime() time.Duration {
	var created, exited, kernel, user windows.Filetime
	windows.GetProcessTimes(windows.CurrentProcess(), &created, &exited, &kernel, &user)
	span := func(t windows.Filetime) time.Duration {
		return 100 * (time.Duration(t.HighDateTime)<<32 | time.Duration(t.LowDateTime))
	}
	return span(kernel) + span(user)
}
