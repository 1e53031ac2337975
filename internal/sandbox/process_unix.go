//go:build unix

package sandbox

import (
	"bytes"
	"io"
	"os"
	"os/exec"
	"runtime"
	"strconv"
	"sync"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

// startConnected starts a process, and returns the other ends of its standard output and input.
// They are one socket, which holds three times as much as a pipe and so needs fewer wake-ups.
func startConnected(cmd *exec.Cmd) (in io.ReadCloser, out io.Writer, err error) {
	syscall.ForkLock.RLock() // no other child may inherit it
	ends, err := unix.Socketpair(unix.AF_UNIX, unix.SOCK_STREAM, 0)
	if err == nil {
		unix.CloseOnExec(ends[0])
		unix.CloseOnExec(ends[1])
	}
	syscall.ForkLock.RUnlock()
	if err != nil {
		return nil, nil, err
	}
	unix.SetNonblock(ends[0], true)
	// The usual size is less than one of the wire's buffers, so a run would wait for its parent at each of them. A refusal costs only that.
	unix.SetsockoptInt(ends[1], unix.SOL_SOCKET, unix.SO_SNDBUF, 4*bufferBytes)
	ours, theirs := os.NewFile(uintptr(ends[0]), "the child"), os.NewFile(uintptr(ends[1]), "the parent")
	defer theirs.Close()
	cmd.Stdin, cmd.Stdout = theirs, theirs
	if err := cmd.Start(); err != nil {
		ours.Close()
		return nil, nil, err
	}
	return ours, ours, nil
}

func usage() (u unix.Rusage) {
	unix.Getrusage(unix.RUSAGE_SELF, &u)
	return u
}

// ProcessorTime returns what this process has used, without its children.
func ProcessorTime() time.Duration {
	u := usage()
	return time.Duration(u.Utime.Nano() + u.Stime.Nano())
}

var statm = sync.OnceValues(func() (*os.File, error) { return os.Open("/proc/self/statm") })

// residentBytes returns the memory that this process holds, and the part of it that is a file's or the jail's.
func residentBytes() (all, shared uint64) {
	if runtime.GOOS == "darwin" {
		return uint64(usage().Maxrss), 0 // on Linux, this starts at the parent's
	}
	file, err := statm()
	if err != nil {
		return 0, 0
	}
	var line [128]byte
	file.ReadAt(line[:], 0)
	_, rest, _ := bytes.Cut(line[:], []byte(" "))
	next := func() uint64 {
		var field []byte
		field, rest, _ = bytes.Cut(rest, []byte(" "))
		pages, _ := strconv.ParseUint(string(field), 10, 64)
		return pages * uint64(os.Getpagesize())
	}
	all = next()
	return all, min(next(), all)
}
